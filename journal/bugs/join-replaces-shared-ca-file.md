# `join` replaces the system's CA bundle

Found by an independent model-run test of liveness. With `ca_file = "/etc/ssl/certs/ca-certificates.crt"`, `join` overwrote the host's bundle and made it private.

It wrote etcd's TLS files wherever the config named them. It now keeps an existing file outside the config's directory, and says so. The cost: such files are not renewed by a join.

Test: the case `configuration.join_with_shared_ca_file`.
