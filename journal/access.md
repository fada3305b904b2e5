# What a certificate may do, and when it stops

In 0.1.0 each port had a list of roles, and whoever passed the handshake could do everything on it for as long as the
connection lasted. A host's certificate deleted volumes, and Prometheus's wrote to them over NBD.

## Roles

One table maps roles to permissions (`credentials/permission.rs`). The admin API classifies a request by its method, in
middleware around all routes. A permission on each route was the alternative; a route that forgot it would be open.

A host's key can still alter replicas through the peer port. Any node carries admin calls and runs reconcilers and
controllers, so closing that needs commands that the admin signs, and a controller could still overwrite every block.

## Expiry

Closing an NBD connection at expiry hangs its guest: QEMU loads certificates once, so it cannot reconnect. That would
happen to all guests on a date chosen ten years earlier, or when one node's clock jumps. So expiry closes only admin
and peer connections, whose clients reload. Withdrawal is deliberate and closes all three. It is checked at a time
within the certificate's validity, so that an expired certificate can be withdrawn, and survives the removal of another CA.

## Rotation

A server cannot see which CAs a client trusts, yet `activate` strands a guest that lacks the new one. The first idea was to
mark the certificates issued after `prepare`. A guest would then restart twice: for the bundle, and for the certificate. Signing
clients with the new CA from `prepare` on needs one restart and no mark: the issuer proves that the bundle has both CAs.
`cert issue` must then wait until the hosts trust the new CA, and a frontend must redial to show its new certificate.

The command asks each host's API directly, which keeps certificates out of the core's messages.

## Frontends on the peer port

The suspicion that a frontend can send `CallHost` was wrong: the transport closes the connection. The real fault was
`TakeOver`. A config without voters made a candidacy that asked nobody, stayed viable while an election was due, and
kept that election from starting. Repeating it left a volume without a controller.

Refusing `TakeOver` from frontends, and having the controller send it, was rejected: the message also proves that the frontend
reaches the new node. A node now uses its own config if it has one. A frontend can still move a controller, and
displace a silent writer; it may write every volume anyway.

## Shared etcd

A setting would be wrong by default for one kind of user: off fills a dedicated etcd, and on damages a shared one. Two
range reads of one key each tell them apart. Replaying the history would also find a program whose keys are all
deleted at that moment, but transfers every status record once more.

## Unmounted disks

"Not on the root file system" misses a disk under a separate `/var`. A record of the last mount point is missing on hosts of
0.1.0. `format` therefore requires a mount point, as the deployment guide does. The first `join` accepts a custom
plain directory that `/etc/fstab` has no disk for, because scripts install small clusters that way.
