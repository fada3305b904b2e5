# Declaring a migration from a hypervisor

The writer rules need every live migration to be declared. libvirt users should type nothing, so a hook on the destination host does it.

## The hook had no right to declare

Joined hosts hold only a host certificate, which could only read through the admin API, and a `qvol attach` machine's frontend certificate could not
connect to it at all. I had assumed that a host could run commands.

| Option | Result |
|---|---|
| Copy an admin certificate to each hypervisor | Any hypervisor could delete every volume through the API. It is also a setup step that is found missing at the first migration |
| Send the declaration over the peer port | A second path for commands, with its own retries |
| A permission for `migrate`, `cancel_migration` and `cancel` (chosen) | Hosts and frontends can already write any volume under any client's name, so they gain nothing |

Frontends also got the right to read status, because the command first reads the volume's version.

## Who makes the guest ID

The caller of a handover must know its ID even if the reply is lost. If the request carried the ID, an API user could send an old one, and bring a
revoked guest back. The node and the caller therefore both derive it from the command's id and the expected version, which never repeats.

A handover used to be repeated only while the writer's generation was unchanged. Each handshake of a guest now changes that, so a reconnecting zombie
would have made its own handover fail. It is now repeated while the guest ID is unchanged.

A new volume has no ID, and `volume uri` changes nothing. A random default made two calls print different guests, of which the second could never start
once the first had written. The default now comes from the volume's id.

## What real libvirt showed

The prototype's server was a mock on Unix sockets. Two libvirtds against real nodes passed on Unix sockets at once. TCP found two things:

- Under libvirt 9.0 the guest paused right after a successful migration. The node closes a TCP destination's connection at its first write, because the source
  has written since its handshake, and that libvirt cannot make QEMU reconnect. Admitting the write instead is the model's `GuestsSkipNumberCheck`, in which a crashed
  destination's late write replaces the resumed source's. The hook now refuses that migration before it starts.
- Two guests at one address cannot share a read-only disk under a guest's name, since they are one client. The plain name works.

A fenced QEMU that has lost its connection did not exit within 30 s of SIGTERM: its last flush waits for a reconnection that is refused. libvirt kills it.

## XML

A parser that writes the document again changes quotes, entities and the declaration. `roxmltree` gives each attribute's byte range, so only the export names are replaced.

libvirt makes a CD-ROM read-only without a `<readonly/>` element, and XML that people write often has none. `handover --domain` took such a disk for writable, which revoked every
other guest of a shared image.
