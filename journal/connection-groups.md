# Late writes are ordered by connection numbers, not by probing sockets

## Problem

A write can reach a node long after its client has closed that connection and written newer data through another.
0.2.0 asked each suspect TCP socket to prove that it was open, by sending the first byte of the next reply. To know which writes were suspect it kept
recent writes, evicted extents and bitmaps of foreign blocks. A connection has only four such bytes, so a long WRITE_ZEROES needed reservations.
A queued `NBD_CMD_DISC` needed read-ahead, with its own memory budget. Each of these had known issues, and a proxy defeated all of them:
it acknowledges the probe for a client that has left (`late_writes.resend_without_id.proxy` lost an acknowledged write).

## Options

| Option | Result |
|---|---|
| Keep probing | 9 of the cases in `cases/clients/` were expected failures of probes, reservations and read-ahead. Every earlier fix had added another |
| The newest connection wins | The model has a counterexample: a late write on the *newer* connection replaces one that the older has since made |
| Number every handshake, and apply a write only if no other group has written since | **Kept.** It needs nothing from the socket, so it holds through a proxy |

The price is that the client must say which TCP connections belong together, by `+TAG`. Without a tag the export no longer advertises multi-connection,
so nbdcopy and qemu-img use one connection. fio ignores that flag, and its second job is closed at its write. The log and `qvol status` then name the tag.

`qvol check` and `qvol bench` drop the tag when they may reconnect, and then use one connection with the depth of all. Changing the tag of all connections
after each loss would keep several, but a checker should not contain the logic that it checks.

## A hangup without NBD_CMD_DISC still drops the unread requests

The plan was that requests run until the end of the input, and that nothing looks ahead. That is safe between groups, but not within one. A client with several
Unix connections abandons one after a timeout, repeats its write on another that is already open, and writes newer data. No handshake follows, so nothing waits
for the abandoned socket, and its write would land last. It would also make a killed, rate-limited fio hold up the next handshake.

So at a hangup the node reads what is left, which the socket's buffer bounds, and goes on only if that ends in `NBD_CMD_DISC`. This is the one look-ahead that remains.
It is exact, because the input is final. `nbd_raw::write_held_back_by_backpressure_takes_effect_only_after_an_orderly_close` holds it.

A handshake takes its number *after* the writes of closed sockets have ended. In the other order those writes would supersede the new number, and a TCP tool
that cannot reconnect would be closed at its first write.

## The TCP timeout

Silence used to move the role, so the node measured it: keepalives retried every 260 ms, window probes rescheduled from `TCP_INFO`, and `TCP_USER_TIMEOUT`
switched off for paused clients. Three variants still lost connections after outages of 26 to 29.5 s.

Now the close only frees memory, so the kernel decides: 50 keepalives a second apart, and retransmissions at most 4 s apart. A longer `TCP_USER_TIMEOUT`
was the obvious choice, but it counts from the first window probe even if the client answers, so it would close a paused guest.
Keepalives stay frequent, because a reconnecting guest is refused until its old connection is known to be dead, and its kernel's reset shows that.
The cases now pass with outages of 40 s, and a dead client with unread replies was closed within the 70 s that its case allows.

## Cost for short tools

A reader is recorded before its first read, so each tool commits two configs. Median milliseconds of a handshake, one read and a disconnect on a Unix socket,
in three alternating runs, with three nodes on a machine whose load average was 70 to 80 on 32 cores:

| Pause between tools | 0.2.0 | Now |
|---|---|---|
| None (300 tools) | 0.99, 0.63, 0.66 | 2.33, 2.87, 2.30 |
| 0.3 s (25) | 3.81, 1.56, 1.65 | 4.29, 4.10, 4.37 |
| 3 s (6) | 2.25, 1.80, 1.91 | 6.20, 7.50, 3.39 |

Keeping the record for a while after the last close would save the commits of back-to-back tools, but a delete right after a tool would then be refused.
