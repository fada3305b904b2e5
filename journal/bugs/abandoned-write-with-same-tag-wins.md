# An abandoned write can replace a newer one with the same tag

**Open.** Found by the model that fixed [late writes](late-tcp-write-replaces-other-clients-write.md).

**Symptom.** A client closes a connection with an unanswered write that a proxy holds, reconnects with the same `+TAG`, and overwrites the block. The proxy then delivers the old write, which wins.

**Cause.** A tag makes its connections one group, whose writes may arrive in any order.

**No fix is possible.** The server sees two open connections, a write on the second, and then one on the first. A client with two live connections sends exactly that, and its last write must win.
The proxy answers any probe. A plain name through a proxy on a Unix socket is the same, since the proxy is the peer of both connections. Closing the older connection is safe, and is what an export name without a tag selects.
If the client of such a proxy reconnects through another node, the server sees a tool that idles while another writes, and then writes itself. Closing that connection would fail every such direct tool, since none reconnects. `NAME@ID` selects it.

**Test.** `late_writes.resend_without_id.proxy_and_tag`, an expected failure.
