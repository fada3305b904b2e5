# A reload held a guest, hung, lost connections or failed needlessly

Found by independent model-run tests of the clients and of the operator's tools.

| Symptom | Cause | Fix | Case in `reloads` |
|---|---|---|---|
| A guest waited 25 s for a neighbour's backlog | A drained connection stayed paused | It resumes after as long as it took to drain, with one request at a time. At its full depth, as in the first fix, 14 guests of different depths kept refilling their queues for 30 s | `guest_beside_burst_of_other_volume`, `different_queue_depths` |
| One large request under a limit, or two writes to one block, failed the reload | Only the oldest request's end counted as progress | Each piece of its connection counts | `one_large_request`, `two_writes_to_one_block` |
| The reload hung while the log was blocked | tracing-appender's guard prints on a full queue | It is dropped on a thread, with a timeout of 1 s | `blocked_log` |
| `qvol attach` closed its connections, or exited | Its hostname or socket had changed, and so its identity | The running process refuses. A new line among the fixed settings would have refused every reload to an earlier release | `frontend_identity_changes` |
| A reload could not correct `admin_listen` | `ok-to-stop` went only to that port | It then tries the other hosts | `admin_port_is_corrected` |
| A disk that a reload added stayed unpinned | `qvol pin --watch` read the config once | It rereads it | `systemd_reloads.reload_adds_disk` |

Cost: a reload beside a blocked log holds its guests for 1 s. A guest that has drained a backlog runs at depth 1 until the reload ends.
