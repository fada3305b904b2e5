# Verdicts on changed tests

A model-run review, independent of these changes. "Right" and "wrong" judge the old test.

## Changes in 0.3.0 since 5105b39

The review read each diff, and ran only what a row says. It ran no mutants.

| Change | Verdict | Reason, and what holds now |
|---|---|---|
| `drains.replaced_host_…` passes, because eight archives are kept | Right | Only the bound was raised. With eight more replacements it fails on real processes, so that variant is an expected failure, and the known issue is back |
| The known issues of a disk of 300 MiB/s, and of depth 128 on a slow majority, were removed | Right | Both scenarios are still expected failures, so the rows are back |
| The known issue of 5% loss on all paths of a controller was removed | Right | Only its relay's part was fixed. At 854f5162 the scenario fails under the variants 110 and 199, of 1 to 200, so the row is back |
| `store_loss_without_witness_of_cancel` accepts the resumed drain, and stops the host cleanly | Wrong, but the replacement was eased | No running node knows of the cancellation. The kill is restored, and passed 6 runs of 6 |
| `idle_device_fails_only_writes` requires no write probe | Conflicts with availability | The probe aborted ext4's journal. The replacement ran `ok-to-stop` before the write, which hid whether a write alone finds the fault. Each now has a variant |
| `crash_in_joint_step`, `colliding_write_and_one_lost_host`, the undecided delete and the interrupted create assert a wait | Wrong | Each survivor has the state that it would have if acting lost data. Each now checks that state, all but the create also check its end, and the manual states all four |
| `migration_without_ballast` and the checkpoint whose tails find no space assert a wait | Wrong | They demanded space that does not exist. They check the data once there is some |
| A record of over half the WAL is replaced by the largest real record | Wrong | A node's WAL now holds that |
| Four tests of a refused only disk expect a running node | Wrong | They required the exit. They check the same texts, and that nothing is written |
| `volume uri`, and a rival from 0.2.0, refuse a shared plain name | Wrong | They accepted a guess |
| The simulator counts a poll that answers a query as work | Wrong | A trace [showed work](bugs/shard-seemed-to-spin.md). A loop that only answers queries is no longer caught by that check |
| The scripted hosts of two `ok-to-stop` tests list their retained replica and relayed nodes | As strict | `maintenance.stop_of_only_relay` passes on real processes |
| `starved_host_delays_a_…`, three times | As strict | It follows the rule. No check is delayed now, and a search still is |
| `silent_peers`, `storm.py`, `disk_hangs_under_light_load`, `alert_resets`, the quota tests | Stricter | They wait for the right request, require a write of each volume, skip without a shared thread, evaluate the shipped rule, and require the exact sum |
| The comparison's replica check pauses the nodes. Its report test has the limit 0.6x | As strict | It compares the same files, which an idle node had rewritten meanwhile. The limit is the target's |
| The read-only listener has one more route, and the restart fixture one field less | As strict | The list is still exact. No release wrote that field |
| `libvirt.precopy_and_postcopy` switches once the transfer has begun, not after 1 s | Wrong | The timer could fire before libvirt had enabled post-copy. The switch must now succeed, which was not checked |
| `kill_during_restart`, `bad_messages`, `harness/disks.py`, the status groups, `mapped_overwrite_beside_many_replicas` | As strict | Shared set-up, added tests, and a wait for a precondition |
| The audit's `reconnect_throttled_client` repeats its last write until it succeeds | Stricter | That write was closed as a late one, so the client kept the role and later scenarios waited. The overwrite before it is still not resent after such a close |

The same review found two bugs, and each has a test that failed first. `ok-to-stop` counted a disk that returned during its recheck, without having made it write.
The listener without certificates named a tenant's volume in the report of a corrupt image.

## Changes since 63c5d30

| Change | Verdict | Reason, and what holds now |
|---|---|---|
| The swarm excused a recovered volume with one voter | Wrong, but the replacement checked nothing | One copy must not acknowledge. A second host now runs, and the write must succeed in 10 s, plus 3 s for each stopped host that the controller may ask first. The flat 10 s of the first attempt failed the seeds 26002117 and 26004895 for that reason |
| The swarm reused a dead TCP writer's ID | Right | It hid [a bug](bugs/client-records-never-expire.md). Restored with its fix |
| `write_held_by_a_proxy_…` and two scenarios no longer let a pinned guest write beside its own open connection | Conflicts with one writer | The server [cannot tell](bugs/second-connection-from-one-address-refused.md) that from a second guest. The old demand is an expected failure in `ordinary_clients`. No scenario checked a pinned guest's late write any more: `a_write_on_a_guests_silent_connection_…` does |
| The fifth probe no longer closes a connection | Wrong | It required [a bug](bugs/probes-harm-live-connections.md). The replacement ignored the reply's error field, and now checks it |
| A full mapped disk may refuse overwrites | Right | The expected failure `full_disks.mapped_overwrite_beside_many_replicas` shows it. `full_disks.overwrites.mapped` requires the ordinary case |
| The torn old checkpoint lost its case with the higher number | Right | That is what a stop leaves. Restored, and it passes |
| Tails may be sent 6 times, not 2.5, if the other member takes over | Wrong | That controller first receives the tails, and then hands over: 4.7 times. The first case keeps 2.5. The loop itself was not checked, so epochs are now bounded too |
| The audit's `recover` has `--without-store` and `--allow-single-copy` | Wrong | The first is the new interface. Without the second the command waits for a third voter, which is paused, and the paused node's admin connection expired in 2 of 5 runs. `operations.rs` covers the default |
| The checker's held write, and its unit test | Wrong | The new rule forbids a superset |
| `full_resyncs.missed_discard`: 120 s, not 60 | Right in substance | It takes 366 MB, or 44 s at its rate, in 7 of 7 runs. The case now also bounds the bytes to 60 s of that rate, which a busy machine does not change |
| `full_resyncs.rebuild_from_shared_sources`: 56 MiB, not 48 | Wrong | At 48 the set-up's create is refused for lack of space. Those hosts still fill |
| The filler file's truncation is synced | Wrong | A fault of the fixture. Seeds, limits and assertions are the same |
| A migration's rival is QEMU, not a raw client | Wrong | Its older connection is closed, as for any client with an ID. It must still get EPERM after it reconnects |
| Two migration targets have `-incoming` | Wrong | Real ones do. The [other trace](bugs/migration-lifts-fence-after-crash.md) is an expected failure |
| A missing or unwritable marker causes doubt. Rollback tests rewind it, and fixtures are declared exact | Wrong | It required [a bug](bugs/marker-error-admits-restored-backup.md). A rewound marker shows no more than none did, and the `upgrade` cases start old data with no declaration |
| A full majority fails a write to a new block, not an overwrite. The WAL is resized at once. A bad last batch of format 1 gives a corrupt block. A lost map page needs both copies damaged | Wrong | Each required a bug that is fixed, and asserts the new behaviour as exactly |
| The simulated operator removes two unusable checkpoints | Wrong | A start must not overwrite what it cannot read. It happens only after that start has failed |
| Two expected failures of the storage now require an unconfirmed block, not a corrupt one | Wrong | One disk cannot decide. `scrubs.zeroed_legacy_block` and `torn_upgrade` check what a client reads |
| `qvol_volume_without_voters` is scraped from a host of the volume | Wrong | [Other hosts report it now](bugs/voterless-alert-depends-on-four-hosts.md), and a case on real processes covers that |
| The audit's `restart_with_fences` names the client, not its node | Wrong | A handover to a node [must not guess](bugs/handover-to-node-chooses-wrong-client.md). The checks are the same |
| A TCP guest restarts once, not twice, beside a reader with its ID | Right, but it conflicts with a fence | [The fence wins](bugs/migrations-beside-node-faults.md), and the second restart gets EPERM. `a_tcp_guest_restarts_twice_…` keeps the old demand as an expected failure |
| The set-up of `copies` waits for the kind `replica_diverged`, not for its text | As strict | It is shared now. The old case still waits for a healthy volume, and asserts the same |
| Storage tests wait 120 s for a dropped disk's lock, not 8 | Wrong | A last sync can take longer on a busy disk. The new `idle_worker_of_a_dropped_disk_releases_the_lock` keeps the 8 s, and fails if the workers are not told to stop |
| The stock TLS client answers an echo request with an echo | Wrong | It answered every frame with a pong. An unknown frame now fails the test |
| Two cases in `full_disks` no longer require the full host to heal | Right | It [stayed full](bugs/discards-of-missed-writes-fill-disk.md) in 2 of 5 runs. `discards_on_full_member.aligned_then_healing` keeps the check, and passes with the fix |
| Colliding data, more failing reads, missing files as errors, new signatures | As strict or stricter | |

## Earlier changes

| # | Change | Verdict | Reason, and what holds now |
|---|---|---|---|
| B1 | 0406652: a holder with a WAL gap needs a witness | Right | Restored, and [fixed](bugs/holder-with-wal-gap-is-deleted.md) |
| B2 | a48dfb3: no scenario with full links, and a longer resync | Right | Both restored. They pass, the first with 3.1 ms against 4.3 |
| B3 | Isolation on a faster device, with slower commits and shorter loads | Right | Loads last 1.5 s again. Commits of 0.2 ms passed with their one seed until other fixes moved its timing, so that test now has 32 seeds and the same limit. It and 300 MiB/s are [expected failures](bugs/slow-device-misses-isolation-target.md) |
| B4 | 3dca56f: `declare-exact` before a deletion is checked | Wrong | With two voters in doubt and no host that knows the commit, nothing may delete data. Every replica must still go |
| B5 | 6cd942d: rot in both checkpoints, and a move after a clean stop | Wrong | Both copies hold a tail's only blocks, and an earlier start's marker says nothing of this stop. A corrupt read still needs a second host's loss |
| B6 | 88ed4b5: a migration's 2.5 s leave out the handshake | Right, with one exception | The handshake counts again. Only a plain name that several volumes have had gets 5 s for it, where it had 10: seed 25002460 searched for 3 s |
| | 20 s for a scrub; `OutOfRange` beside a namesake; gaps are zeroed | Wrong | The first only waits for damage to show. The second needs a request past the opened volume's end. The gaps are terabytes that no client wrote |
| B7 | 05f2b96: a name may stay refused beside an abandoned successor | Wrong, but the replacement checked nothing | The successor may have newer writes. The operator now deletes it, and the name must then open |
| B8 | 35ecd19: a fault of its source's disk can undo a recovery | Wrong | One copy cannot survive its disk. Writes and the command [now wait](bugs/recovered-volume-acknowledges-one-copy.md) for more. 4 of 6,000 seeds used this |
| B9 | 6c32e7c: *superseded*, not *failed* | Wrong | A restored source cannot tell a refusal from an undone success. The command must have no effect |
| B10 | 5242380: the ledger's view of commits and declarations | Wrong | A commit outlives a disk's loss, which is stricter. A declaration that is not durable can be lost |
| B11 | The audit hangs a disk without waiting for its controller | Wrong | That return backs off for up to 64 s by design. The audit does not always draw the case, so it rests on `hung_shards.rs` and `faults/host_disk.rs` |
| B12 | The audit runs alone | Wrong | The time bounds assume disks that keep up. What a busy disk showed is D1 |
| B13 | The recorder drains its socket | Wrong | The wait was in the recorder |
| B14 | Storage tests wait for a dropped disk's lock | Wrong | A worker may still write. But see D6 |
| B15 | `qvol check` writes through one connection with an ID | Wrong | Such an export offers no multi-connection. Depth and rate are kept |
| B16 | A standalone frontend gets 2 s on defective paths | No older test | It is the target for a dead controller |
| B17 | A slow majority at depth 128 gets 30 s | Right | 10 s is an expected failure, at 24 s. Over 30 s still fails |
| B18 | Five set-ups | Wrong | Races in the tests. Assertions are the same or stricter |
| B19 | The soak's limits on growth | Wrong | They counted live replicas and worker threads. The idle limit became stricter. Judged from [the audit's record](audit.md), with no new soak |
| B20 | Waits after replacements; only live blocks are corrupted | Wrong | The nemesis had taken a majority. The leak that showed has its own case, `space.crashes_during_large_writes` |
| B21 | A wait for a rotten block's copy; takeovers in 200 ms | Wrong | No other answer is right, and an invitation can be in flight. None of 6,000 seeds needed the first |
| B22 | The herd's control | Wrong | It bounds the run without admission. The product's limit is unchanged |

This review changed three checks after their failures: the 3 s above, and the two under D3 and D5. A second review accepted them by reading. The first replaces no bound at all,
and applies only to a recovered volume with one voter. The second still compares every replica. In the third, a live client rightly holds the role.

Independent model-run tests judged these later changes:

| Change | Verdict |
|---|---|
| [The test guest's memory size](guest-memory-after-migration.md) | As strict |
| Two workloads in `recent_writes.rs` | As strict: each fails on the same mutants of 12 |
| A longer outage in `wal_that_keeps_failing_damages_all_replicas` | Acceptable, by reading: the old test asserted the bug. No test pins the 10 minutes from below |
| B3's short commits as an expected failure | Less strict, because the panic skipped other checks. An ordinary test now makes them on eight seeds, and bounds the miss at 0.1 ms |
| `full_disks.mapped_trim_without_data`, whose set-up once timed out on a busy machine while waiting for three full disks. Free space inside a data file reproduces that, but the run was not traced | It still fails on 63c5d30, but no longer checked the metric. It now requires two full disks and under 32 MiB on the third, which no write can fill after the others |

Still too loose: any rival excuses EPERM in the simulator, and any planned full disk excuses ENOSPC.

## Intermittent failures

| # | Failure | Cause |
|---|---|---|
| D1 | The audit beside a background load | Seed 27 is the [slow scrub](bugs/requested-scrub-crawls.md). Seed 26 is untraced. Neither was rerun |
| D2 | The audit's slow disk | Not intermittent: [large writes wait](bugs/large-writes-wait-for-slow-disk.md) |
| D3 | The fleet's `outage` starts a replacement | The scenario races with its own `replace_delay` of 8 s: the second loss comes 4 s after the first, and takes 4 s to notice. A replacement of the first rack is then correct. That is by reading: none of 8 seeds on 120 hosts started one |
| | Its final check finds no complete replica | Seed 2 on 120 hosts. A new controller counts none until it has a report. The check now waits up to 0.5 s for one, and that seed passes |
| D4 | `large_writes_that_wait_for_a_slow_disk_cause_no_takeover` | Gone: the seeds 0 to 25 pass, with at most 9.1 s |
| D5 | Fresh seeds | 5 of about 12,000 stall [after a recovery](bugs/recovery-copies-corrupt-range.md); three were traced, and all are mapped. In 26002757 a handover had named the node of a reader, which then rightly kept the role, so the swarm now stops such a reader as it stops the writers. After that, 14,000 seeds on the model and 2,000 on the sparse engine passed |
| D6 | `Locked` after a disk was dropped | It showed again, in `second_node_on_a_directory_is_refused`, with no request in flight. The lock ended only with the last duplicate of its descriptor, which probably a child of another test held before its exec. A dropped directory now unlocks explicitly, and a unit test holds such a duplicate. The other three are B18 |
| D7 | The stalls bench near 100 ms | Not traced |
| | `full_disks.mapped_trim_without_data` finds over 32 MiB free | The bound was wrong. In 3 runs of 76, and once on 63c5d30, a follower's data file grew to 1460 or 1472 MiB instead of 1432, so up to 44 MiB were free in it. They were not punched in 150 s, probably because they lie in partly used regions; that was not traced. The bound now follows the file's size, and is 10 MiB for 1432. The last 50 writes of the set-up are throttled: on 63c5d30 the bug then showed in 6 runs of 6, and without that in 0 of 4 |
| D8 | `storm.py` and `herd.py` | The first is the [shortage of CPU](bugs/fleet-collapses-when-short-of-cpu.md). The second is not traced |
| D9 | `recreate_volume` hangs | Its NBD calls have no timeout, so a blocked volume hangs the audit where it should fail it. Not changed |
| | `space.wal_pinned_by_failing_replica` found no damaged replica | Its writes ended within 0.5 s of the first failed write-back, and the damage follows after 1.5 s. They now start after that failure on both hosts |

## Scenarios that changed when a frontend began to tell a FIN from a reset

An independent model-run review judged both.

| Scenario | Verdict |
|---|---|
| `a_target_that_was_reset_before_the_fence_never_gets_the_role` | Stricter. Its earlier form required the fence escape |
| `an_aborted_migration_leaves_no_fence_at_the_next_migration_or_at_a_later_fault` | Eased: it dropped a reset that the next migration follows at once, which [now leaves a fence](bugs/role-skips-reset-destination.md). That check is the expected failure `reset_retries.migration_follows_exit_of_destination.reset` |

## A metrics request that raced with a listener's retry

`host_disk::node_serves_while_its_predecessor_waits_for_a_hung_disk` failed once, because its request for `/metrics` was refused. The predecessor held `status_listen`
at the node's start, and the node retries that every second. The test now waits until status reports no `listener_closed`. Its assertions are unchanged.

## Cases of 0.2.0 that were deleted with their mechanism

An independent model-run review listed the 121 case functions of 6a6d02b whose names no longer exist. It judged each by its name and description, and read the cases that replace them. It ran no mutants.

| Deleted | Their promise | Tested by |
|---|---|---|
| `fence_*`, `unrecorded_targets`, `reset_*`, `close_classification`, `late_first_writes`, most of `migration_faults`: the fenced guest's side | A replaced guest and its destinations never write | `zombies.handover_fences_guest`, for 4 steps and 6 faults, also once the role is free; `migration.source_stays_fenced`; `a_revoked_guest_escapes_by_no_migration_whatever_fault_hides_its_destination` |
| The same files, `consecutive_migrations`, `reconnected_sources`, `migration`: the current guest's side | It migrates without EPERM, and a second start is refused throughout | `migration_faults.guest_survives`, which tries a second start and a tool at each step; `migration_is_retried`; `migration.guest_migrates_twice_without_write`, `postcopy_within_one_host` |
| Those with packet loss, and `writer_role.second_*`, `two_tcp_guests_*` | Silence and a second start displace no guest | `writer_role.silent_guest_keeps_role`, `second_start_*`; `a_guest_whose_network_is_silent_keeps_the_role`. No real-process case has random loss, which only mattered for the deleted timer |
| `image_formats`, `missing_fences.kernel_client_is_displaced`, the restarts beside a reader | Reversed on purpose | `image_formats.guest_restarts_beside_unused_destination`, `kernel_client_keeps_role`, `tool_with_options_of_running_guest` |
| `handover_to_*`, `guest_is_handed_back_*`, `fence_upgrades` | Their options are gone, or the upgrade excludes them | `attach.handover_beside_connected_guest`, `guest_upgrades` |
| `queued_disconnects`, `shared_read_ahead`, `write_before_disconnect_*`, `read_after_paused_clients_disconnect` | No write before `NBD_CMD_DISC` replaces a newer one | `late_writes`, `pending_disconnects`, `write_before_disconnect_within_tag`, `closing_clients.read_after_paused_client_closes`. The order within one group is no longer promised |
| `ordinary_clients.delete_after_tcp_reader_*`, `next_guest_after_*`, `succession.tcp_writer_dies_*` | A dead client blocks nothing for good | `delete_after_node_restart_and_killed_reader`, `guest_restarts_after_node_restart_and_kill`, `dead_tcp_guest_keeps_role_until_handover` |
| `*_successors`, `*_recoveries`, `*_rivals`, `intermediate_volumes`, `recovery_branches`, `kept_predecessors`, and those of `names`, `abandoned_names` and `recovered_names` | A name never opens a replaced volume | `recovered_names`, `abandoned_names`, and `reused_names` for the data of earlier releases. **Those missed the [wrong answers](name-owners.md#the-store-does-not-order-two-volumes) that `shared_names` now covers** |
| `paused_punches`, `salvaged_zeroes`, `space.sparse_ballast`, `wal_pinned_by_failing_replica` | They need the sparse engine's files | `wal_outages` and `full_disks` for failing and full disks, `imports` for old files |

## Tests that failed without a fault of the product

An independent model-run review read each change.

| Test | What was wrong | Replacement | Verdict |
|---|---|---|---|
| `fio_verifies_its_writes_across_restarts_…` | It looked for a line that fio prints only after a pass of 16 MiB. Its restarts follow each other without a pause, so fio writes only between them. In nine jobs on a busy machine, it wrote 82 to 134 MiB, and no write took over 0.55 s. The failed run kept no latencies, so a stall there is not excluded | It counts the verified reads against the writes, and allows no request 4 s | Stricter on verification and stalls. It needs 64 writes, not about 250. The bound on reads was added at the review's request |
| `light_guests_are_isolated_while_a_host_fails_and_resyncs` | It required a resync of 4 MiB, and the large writers left 3.7 to 8.9 MB, depending on the schedule | 5 MiB more are written that nobody overwrites. The limits are the same | As strict |
| The audit's `corrupt_replica` | [Its scan was too slow](bugs/audit-scan-outlasts-its-timeout.md) | Large reads, and a check that the scan finds every injected block | Stricter |
| A case that misses its fault | It could be skipped for ever | It runs again, and fails after five misses | Stricter. Four cases were exempted for a while, which let them test nothing for ever. They now [wait for their fault](shared-thread.md#why-its-cases-missed-their-fault), with the same limit |
| `audit/upgrade` | It started from a commit that was no release | It starts from 011c162 | Nothing tests the earlier commit any more |

## Tests that changed with the fixes after 011c162

Three independent model-run reviews read them. The changes that are not listed only add a required option, or are stricter.

| Test | Change | Verdict |
|---|---|---|
| `last_replica_is_deleted_only_if_…`, `store_keeps_a_tombstone_for_an_absent_host_…` | The store deletes no replica, so the leftover stays | It was weaker. Both now discard the leftover as the operator does, and make their old checks again |
| `a_running_controller_readmits_a_copy_…` | One or two elections, not one | Weaker, by the fix's stated cost. A loop of elections still fails it |
| `the_members_succeed_a_frontend_whose_…` | `host remove` is refused, and `cert revoke` cuts the frontend off | It follows the fix |
| `disk_without_space_refuses_only_…` | It lost an assertion on a flag that the fix redefines | As strict, now that it asserts the flag's new value |
| `deferred_discards_are_bounded_…` | Longer discards | As strict: the short ones moved to another test |
| `discard_space_checks.fill_member` | It went on without a full member | It was weaker. If the other two disks filled first, no write reached the third, whose free blocks were inside its data files, where no filler can take them. Those two now get more room until the third is full |
| `retain_replica_with_forgotten_version` | A fixed 10 s replaces the wait for the purge | Weaker: no range is forgotten beside a retained replica any more, so its two scenarios passed without `mask_unknown_version`. A unit test now covers that |
| Two limits of 5 s for a returning majority | Raised to 7.5 s for a wait of 6 s | As strict again, with a wait of 4 s. `a_reverted_machine_waits_for_…` follows that wait, from 5 to 3 s |
| `reconnections.proxy_keeps_old_connection` | Restored. It retries the handshake for 3 s, where the original tried once | Accepted, by reading. QEMU retries too, and one attempt races with the test's own proxy. The variant `silent` shows that retries alone do not pass |

## Tests that changed with the fixes after bc7a2e2a

An independent model-run review read each change, and ran nothing. No time limit was raised and no seed changed. Each added expected failure is a new case.
The changes that are not listed only follow a new signature, or add checks.

| Test | Change | Verdict |
|---|---|---|
| The swarm's `check_deletion` | The operator also discards leftovers that are a quorum without the deletion, if one is not intact | Weaker, by [the fix's stated cost](bugs/tombstone-deletes-restored-replicas-in-doubt.md): seed 352 fails the old check. It finds such a quorum with the product's own `find_undeleted_config`, and does not require a rolled-back disk. Intact leftovers still fail it |
| `a_forwarded_stamp_shows_a_rollback_in_every_order_…` | A status call each second | The workload is eased, by [the fix's stated cost](bugs/reverted-machine-beats-late-voter.md): without a caller there is no election. Its durations and assertions are the same. No test runs these orders without a caller |
| `rollbacks.rollback_while_holder_crashes.machine_without_client`, a new case that was briefly an expected failure | The commit that fixed its race also added 2 s between the write and the crash, in which the holder stores the stamp | The timing is eased: the other variants crash at once. No case shows that the longer wait saves a write that is followed by a crash within about a second |
| `misleading_reports.refusal_names_frontend_host`, no longer an expected failure | It first waits up to 30 s until `volume show` names the frontend | The timing is eased. A refusal in a frontend's first 2 s can still show only its id, and no case covers that |
| `hosts.disk_hangs_under_light_load`, `gateway_changes_threads.*` | The node runs at nice -20. A load without an event is repeated at 1,200 requests a second, not 2,000 | The workload is eased, and the limit of 2 s is the same. Stricter in that a miss now fails. No case hangs a disk beside a borrowed gateway at normal priority, and the first no longer hangs it if the gateway is not borrowed |
| `qvol/faults/paths::*` | Their files are on a tmpfs | The same limits, in an easier environment. A busy disk is only the probable cause of the run at 28% of the rate: no reproduction went below 60%, and the limit is 50%. A fault of the routes would still fail them |
| `a_replaced_voter_is_released_when_its_disk_is_wiped` | Reversed: the replica is released only with its block | It asserted [the bug](bugs/foreign-disk-releases-retained-replica.md). Two scenarios now check that the replica stays, and that it goes |
| The unit tests of `paths`, and the simulator's model of paths | The old tests have no links, and so no prechecks. The model has prechecks, and reports a stall when the transport does | The same assertions, but the old unit tests now cover only a host without links. Six new ones have links. In the model every helper has a link |
| `starved_host_in_a_searching_fleet_…` | It covers only targets that no client awaits | It follows the fix. A new test allows an awaited target exactly one more round |
| `late_owners.handshake_beside_paused_hosts`, no longer an expected failure | Its body moved into a function | As strict. Its pause of 3 s is within the new wait of 4 s, and the expected failure `handshake_beside_long_paused_hosts` keeps the bug |
| `discard_space_checks` | A ballast of 8 MiB, which the other two disks release, replaces the filler | As strict: each disk has the same room, and the third must become full |
| `sibling_partitions.shutdown_of_other_file_system` | Mounts with `errors=remount-ro` | As strict: the shutdown does not depend on that option. The new case of a journal abort runs only with it |
| `missing_answers_never_count_as_healthy`, `hook_declares_running_disks_…` | A new wording, and two new aliases | As strict. The second requires both aliases, and compares the rest exactly |
| `restore_deleted_volume`, `plan_recovery`'s unit tests, `density_tests` | A write before the backups; the evidence of a revert's commit; ids that are spread like real ones | As strict |
| `migrated_disks.option_names_qvol_disk`, `undone_deletions.host_without_backup_starts_first`, `route_trials.machine_loses_cpu`, `retained_replicas` | More versions, steps or checks | Stricter |
| `a_recovery_applies_the_revert_of_its_source_…`, a new scenario | Its source no longer adopts the newest config | Stricter: it passed without the fix |
| `task_takes_several_large_messages_…`, a new test | Deleted | The larger batches that it tested were reverted |
| `benchmarks/one_machine/storm.py` | Its runtime markers are in `/dev/shm`. `--rebooted` and `--restart-only` are new | As strict without those options, which `overload.restart_storm_on_two_cores` does not pass. The limit is still 10 s |

## Tests that changed with the fixes after 5fcbc93c

An independent model-run review read each change up to 2be30526, and ran nothing. No test was removed and no seed changed.
The changes that are not listed only follow a new signature, share set-up, give etcd's certificate, or add checks.

| Test | Change | Old test | Verdict |
|---|---|---|---|
| The swarm's `check_deletion` | After 60 s, it excuses leftovers if a quorum of their voters remains or lacks the tombstone, and a fault has cost the volume a replica | Right for the old rule | Eased, by [the fix's stated cost](bugs/restored-copy-is-deleted-after-recover.md). Intact leftovers now pass, and the fault may be one that was repaired before the deletion. That includes a replaced replica, which wiped voters must release. Stricter in that it waits, requires a fault, and no longer calls `find_undeleted_config` |
| `frame_memory` | The limit is 45 times the frame, not 40. A `realloc` counts only its new size, not both | Right | Eased twice. The limit rose in the commit that [caps reserved lengths](bugs/frame-allocates-640-mib.md), and `docs/wire.md` followed. Stricter in its new cap of 160 MiB for whole frames, and in lists that claim a huge length |
| `a_slow_majority_appends_…`, a new scenario | It required 10 s for 330 s. It now requires that for 200 s, and 60 s for another 200 s, in which 10 s is an expected failure | Right | Eased, and [the bug is open](bugs/slow-disk-admits-nothing-for-minutes.md). A failure of the first two limits has another message, and still fails it |
| `lose_write_below_the_commit_index`, a set-up in the simulator | It runs 500 ms more before it requires that no replica is stale | Right | The timing is eased: [the fix](bugs/reverted-machine-beats-voter-without-stamp.md) delays that resync. The assertions are the same |
| `disk_that_another_host_has_opened_…` | Disk 1 may have 2 to 4 of the 4 replicas, not exactly 2 | Wrong: a rebuild on disk 1 is allowed | As strict on removals, the tables' backups and the data. Eased for disk 0: if it lost its replicas in the swap, their rebuild would pass. After this review, it again requires exactly 2, and node3 is down during the swaps |
| `exact_backups.copies_and_links_of_base` | The base is renamed for the refusal | Wrong: it required a refusal beside the original file | As strict. `hard_links_to_base` covers the success beside links. No case has an intact copy beside the original |
| The audit's `pause_process` | A pause counts once no thread runs or sleeps | Wrong: [it counted before SIGSTOP acted](bugs/audit-counts-pause-too-early.md) | As strict. The checker is the same |
| The audit's `retry_on_map_error` | `read_roots` makes up to 20 attempts, also after cut JSON | Wrong: [it raced with a checkpoint](bugs/audit-misreads-checkpoint.md) | As strict. Lasting damage fails every attempt |
| `ordinary_clients.second_tcp_connection_without_tag` | It waits up to 10 s for the log line | Wrong: the log is asynchronous | As strict |
| `host_disk`'s `spawn_host`, and the harness's `stop_nodes` | They wait for the new node's listener, and for `socket-closer` | Wrong: [they could find the old sockets](bugs/start-after-kill-finds-old-sockets.md) | As strict. A case that uses `stop_nodes` no longer starts a successor beside the old sockets |
| `stop_accepts_volumes_that_…`, `stop_does_not_count_on_a_disk_…` | The sync call changes the fleet, not a spinning thread | Wrong: the thread could be late | As strict |
| `hook_declares_running_disks_…` | One new alias, not two | Wrong: an undeclared disk must be copied | As strict. The rest is compared exactly |
| `libvirt.storage_copy`, `migrated_disks.option_names_qvol_disk` | They add `<shareable/>`, which is no longer printed | Right | As strict: their domains are the same. The other libvirt cases now run without it |
| `an_outdated_listing_blocks_a_name_…` | One dead host must not block the name, and two must | It asserted the bug | Stricter |
| The fixture of the unit tests of `paths` | A probe that takes `PROBE_TIMEOUT` fails | Right | As strict: no old test's probe takes over 40 ms |
| `the_wait_for_a_voter_ends_with_replace_delay` | 45 s, not 90 s | Right | Stricter |
| `failed_export_writes.each_write_fails`, `block_files_vanish_after_the_start.emptied_short`, `largest_catalog_…` | They also check the labels and that a write failed, a read without the last replica, and the page's decoding | Right | Stricter |
| `generated_name_under_a_quota_without_store`, `rollback_while_holder_crashes.machine_without_client_or_delay`, `second_defect_beside_unreadable_sector.flipped`, `guest_dies_with_its_frontend.reboot` | No longer expected failures, with the same bodies | Right | Stricter |
| `hosts_of_a_volume_without_a_report`, `slow_disk_is_not_hung`, `restored_listing_is_removed_although_all_its_hosts_restart` | New expected failures | None | Each is a new test. The second shows its bug in about half of its runs, and a run that misses it does not fail |

## Tests that changed after 2be30526

An independent model-run review read each change up to b530ae88, and ran nothing. No seed changed, and each added expected failure is a new test.
The changes that are not listed only follow a new signature, or add checks or log lines. a35aa1b7 changed no existing scenario.
"Restored" marks a check that the review proposed, and that was added after it.

| Test | Change | Old test | Verdict |
|---|---|---|---|
| The soak's `unreferenced_kib` | It counts what the node reports as not free, not the files' size, and allows 16 MiB, not 40. `excess_file_kib` allows 40 MiB of growth beyond four times the peak of the data | Wrong: [it counted documented slack](bugs/soak-counts-slack-as-leak.md) | Stricter for leaked blocks. Eased for the files' size: the bound never falls, so files that do not shrink after a replica has left pass. The node's own figure is trusted |
| The soak's idle memory | 24 MiB of anonymous memory, not 48 MiB of all resident pages | Wrong in counting the program's own pages, which take 32 MiB | Eased by 8 MiB: the old limit left 16, and nodes have 16 to 18. That margin is still smaller than when the old limit was set. The check of growth is the same. The limit stays, since 20 MiB would leave a margin of only 2 |
| The soak's sampling | Each process must have a recent sample, not any one. Nodes have a `capacity` of 4 GiB | Right | Stricter |
| `test_leaks.py` | Leaks of 17 MiB must fail, not 41, and three new tests cover slack and uncounted files | Right | Stricter |
| The audit's `delay_writes_in_proxy` | Each round has its own client ID | Wrong: a handover rightly fences the earlier one | As strict |
| `late_evidence_of_a_rollback_starts_a_scrub_…`, `a_scrub_repairs_and_reports_a_complete_replica_…` | The set-up marks C complete, where a resync did | Wrong: it required [a loss that is fixed](bugs/majority-serves-without-committed-write.md) | As strict. The set-up still requires the old data to be read, and the assertions are the same |
| `a_replaced_holder_is_kept_although_its_commits_are_in_the_history` | It is now `a_holder_whose_commits_are_in_the_history_is_not_replaced` | Wrong: the same set-up | Stricter in requiring the write, not only its kept copy. Restored: it requests the move, which must fail and leave the voters unchanged. Eased: it no longer checks that such a holder is kept once replaced, which a controller of 0.3.0 still allows |
| `a_holder_that_returns_as_a_member_restores_the_write_without_a_witness` | A read must block through the 70 restarts, and then return the write | Wrong: the same set-up | Stricter, but the restarts no longer write. Partly restored: `the_periodic_scrub_restores_the_write_of_a_holder_without_a_witness` has the old body, with C marked complete. No takeover then records the rollback, so it waits 320 s for the scrub, and failed with the old 10 s. It does not check the immediate comparison |
| `a_slow_majority_appends_…` | No longer an expected failure. It requires 10 s for 400 s | Right | Stricter, also than its first limit of 10 s for 330 s |
| `lost_host_is_rebuilt_across_many_hosts` | Its size is given as 1,000 MB. A host counts from half a volume, not from 0.5 GB | Right | As strict: both are the same at that size |
| `late_stale_voters.read_during_resync` | A run is repeated if one of the holder's pauses of 0.2 s, now including the last, took over 0.5 s | Wrong until 4063d85f, before which a silent holder was not awaited | Restored: no run is discarded for its pauses, since the read must now wait through any pause. It also passed 6 runs with pauses of 1.5 s |
| `undone_deletions.missed_deletion_beside_silent_voter`, `_beside_replaced_disk` | They restart node1 first. The first also checks that the delete does not call the name reserved | Probably wrong: a queued config may delete the copy. That is [unproven](repeated-rust-tests.md) | The workload is eased: node3 no longer returns beside the process that deleted the volume. The assertions are the same or stricter |
| `disk_that_another_host_has_opened_…` | node3 is down during the swaps, and each disk must have exactly 2 replicas | Eased by the previous change | Stricter in its counts. No controller now runs beside the swapped disks |
| `a_kill_after_execve_loses_no_write` | It waits until the volume is healthy before the reload | Wrong: the reload was rightly refused | As strict |
| `removals.disk_of_unlisted_volume_without_store` | It waits for the store's first repair | Wrong: a race in its set-up | As strict |
| `hosts.gateway_changes_threads.disk` | It ignores an error in deleting a removed disk's directory | Wrong: a backup of `disks.json` may follow the removal | As strict: only the clean-up changed |
| The harness's `build_command` | It replaces a config file atomically | Wrong: another thread could read an empty file | As strict |
| `libvirt.storage_copy` | `<shareable/>` on a qvol disk must be refused, not required. A copy without `--migrate-disks` must fail, and one with it must succeed | Right for the old rule | As strict on the guest and its data. The failure was matched only by the word "export", which one of the hook's refusals has too. Restored: that refusal does not pass |
| `migrated_disks.option_names_qvol_disk` | Its disks are no longer shareable | Right for the old rule | As strict: the hook would refuse them before the alias is tested. Restored as above, so its second round first waits for the guest's I/O |
| `hidden_restores.third_voter_is_dead` | No longer an expected failure. It waits for three tombstones, not 3 s, and reads the recovered block | Right | Stricter. After its wait of 13 s it now retries the recovery for 60 s, as the review proposed, where it tried once |
| `lost_retained_replicas.removal_of_lost_disk` | No longer an expected failure. It requires a refusal, and then the removal with `--discard-last-copies` within 30 s | Wrong: a disk that is only unmounted may have the last intact block | Stricter in requiring the retention and a later `ok-to-stop`. Eased in that the removal is retried. Restored: a refusal must name the disk's replica within 20 s, and no attempt may succeed |
| `full_and_hung_members.slow_disk_is_not_hung` | An expected failure again, with the same body. a35aa1b7 had taken it off the list | Right | As at 0bf81189. The fix is partial, and the case still shows its bug in some runs |
| `full_disks` in `qvol-sim`, and the cases of `drains`, `retained_replicas`, `undone_deletions`, `outage_readers`, `late_owners`, `shared_names`, `wrong_clocks`, `rotation_restarts`, `reconnections`, `migrated_disks` and `migration_faults` | Repeated set-ups became functions | Right | As strict: the steps and assertions are the same |

The review also proposed these changes to tests that were new.

| Test | Change |
|---|---|
| `lost_retained_replicas.removal_of_lost_host`, `other_copies.source_has_unread_corrupt_block` | A refusal must have the expected cause within 20 s, and no attempt may succeed |
| `undone_deletions.restored_copy_beside_two_dead_voters` | It waits for both hosts and for 13 s before the recovery |
| `undone_deletions.restore_while_store_is_down`, `machines_are_reverted_while_store_is_down` | The first checks the blocker's volume in the JSON. In the second, a failed `volume list` is no expected failure |
| `migration_faults.destination_connects_during_hook` | At least one destination must be admitted |
| `migration_faults.second_start_at_killed_sources_address` | Failed I/O in the set-up is no expected failure |
| `migrated_disks.copy_after_manual_declaration`, `move_beside_silent_destination` | The hook's refusal does not pass for the copy's failure |
| `migrated_disks.shareable_disk_moves_to_file.without_hook` | The migration must fail, or leave an intact file system. It required the text of the absent hook |
| `flapping_shortages.deep_queue` | Each write must succeed or get ENOSPC, and at least one must get it |

After that review, three new tests only moved their set-up into a function that another test shares: `check_repeated_shortages` in the simulator, `flapping_shortages.deep_queue` and `hook_fences.successor_migrates_before_first_write`.
