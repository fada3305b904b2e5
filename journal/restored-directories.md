# Noticing a restored or copied data directory

## Problem

0.1.0 noticed a rollback only through witnesses, and waited 500 ms for them. With the one peer that had seen the later state
paused, a restored disk and a stale one formed a quorum and served old data. Two restored disks revived a membership that had
moved on. Five of the six tests in `crates/qvol/tests/markers.rs` fail on 0.1.0; the sixth is the move that must keep working.

## Design

The marker is a witness on the host's own second file system. It reuses `DiskPosition` and `DiskHistory::is_contradicted_by`,
so there is one rule for "this disk once reached that state". The WAL's inode and birth time cover what the marker's lag leaves
open, for every restore that makes new files.

| Option | Outcome |
|---|---|
| Hold votes in the core until the caller confirms the marker | Not needed. Every vote follows a sync, and that follows the start's record. So the loop saves the marker between the poll that makes the start durable and its events. It costs one blocking sync for each start |
| Replace the file atomically every few seconds | Two syncs and a journal commit each time. One sector overwritten in place needs neither a rename nor space, so it can follow the disk every 100 ms in the page cache, which a killed process leaves behind, and sync every 2 s |
| A default beside `data_directory` | Rejected: moving the directory would lose the marker, and put every moved directory in doubt. The default follows the config |
| One condition for all doubt | Rejected. The operator may overrule "this is a copy", but not "this lacks a state that it once had". `Copied` rises to `Lost` on any such proof: a witness drops its evidence once it has been checked, so it could not be applied later |
| A changed identity with no marker causes no doubt | Rejected: a reinstalled host with a restored backup is exactly that. A missing marker alone causes none |
| Any clean stop in the marker excuses a changed identity | Wrong, found in review: a restored or read-only state directory keeps an old clean stop, and excused a backup of a later start. Only the directory's latest start counts |
| Store the doubt in the node record | Not needed. The old identity and the old marker keep causing the doubt until it is durable on every replica, since both are replaced only afterwards |

## What remains

A rollback in place, within the last start, to a state that the marker had not passed; a rollback of the marker together with the
directory, such as a whole virtual machine's snapshot. Only witnesses show those.
