# One shared config, joining, and formatting

## Per-host values in a shared file

600 hosts should share one file, yet each has a name and a rack. Options: a second file on each host;
environment variables in a systemd drop-in; tables in the shared file. Chosen: the name is the common
name of the host's certificate, so it cannot disagree with what peers authenticate, and it survives a
wiped disk. Everything else is `[hosts.NAME]` laid over `[node]`. The local cluster uses the same
mechanism for its ports, so tests cover it.

A bug on the way: `toml_edit` appends a new table before a file's trailing comments. The commented
defaults of `[node]` then sat under the last host's table, where uncommenting one would have changed
a single host. The template now ends with an explicit `[hosts]`, and a test uncomments every default.

Of 27 generated variants of the file (BOM, CRLF, quoting and so on), 18 gave the same result and 9
were rejected with the cause: bare CR, a Markdown fence, misspelled or missing values. None was misread.

## Joining

| Option | Why not |
|---|---|
| A join token and an enrolment endpoint | An unauthenticated listener, and the CA's key on a running node |
| A signing request from the host | Three steps between two machines |
| Copy a directory | Ownership, modes and formatting are left to the operator |

Chosen: `qvol invite | ssh qvol join`. The key travels over the operator's SSH, the CA can stay off
the hosts, and repeating the command is also how a certificate rotates. The cost is that the host's
key is generated on the admin machine.

## Formatting

An empty data directory is either a new disk or a failed mount, and nothing on the host can tell
which. Formatting is safe for the protocol (a new disk id does not vote), but it would rebuild 9 TB
onto the root file system. So the node never formats. The first join does, because no certificate is
installed yet; a repeated join does not; afterwards it takes `qvol format`. The local cluster has no
mounts, so it passes `--format-if-empty`.
