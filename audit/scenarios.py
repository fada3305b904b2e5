"""All scenarios. Each starts on healthy volumes."""

from collections.abc import Callable

import added_disk_scenarios
import clone_scenarios
import command_scenarios
import connection_scenarios
import disk_scenarios
import load_scenarios
import membership_scenarios
import node_scenarios
import recovery_scenarios
import snapshot_scenarios
import writer_scenarios
from nemesis import Nemesis

Scenario = Callable[[Nemesis, str], None]
PROCESS_SCENARIOS: list[Scenario] = [
    node_scenarios.fail_controller,
    node_scenarios.resume_replaced_controller,
    node_scenarios.run_controller_in_attach,
    node_scenarios.restart_two_members,
    node_scenarios.restart_in_place,
    node_scenarios.kill_during_restart,
    node_scenarios.lose_majority,
    node_scenarios.kill_all_nodes,
    disk_scenarios.wipe_replica,
    disk_scenarios.roll_back_replica,
    disk_scenarios.corrupt_replica,
    membership_scenarios.interrupt_move,
    membership_scenarios.abort_move,
    membership_scenarios.wipe_during_move,
    membership_scenarios.overlap_faults,
    writer_scenarios.move_clients,
    writer_scenarios.migrate_writer,
    writer_scenarios.kill_migration_source,
    writer_scenarios.silence_writer_frontend,
    writer_scenarios.start_second_guest,
    writer_scenarios.kill_guest,
    writer_scenarios.yield_to_destination,
    writer_scenarios.restart_with_fences,
    connection_scenarios.delay_writes_in_proxy,
    connection_scenarios.queue_writes_on_paused_node,
    command_scenarios.delay_handover,
    disk_scenarios.corrupt_last_batch,
    disk_scenarios.stop_during_checkpoint,
    disk_scenarios.restore_snapshot,
    disk_scenarios.restore_replica_files,
    disk_scenarios.truncate_replica_files,
    load_scenarios.throttle_through_failover,
    load_scenarios.close_throttled_connections,
]
NETWORK_SCENARIOS: list[Scenario] = [
    node_scenarios.partition_nodes,
    node_scenarios.cut_one_link,
    node_scenarios.block_one_direction,
    connection_scenarios.delay_closed_connection,
    writer_scenarios.silence_guest,
]
# These need the store or replace any node's process, so a soak leaves them out.
OPERATOR_SCENARIOS: list[Scenario] = [
    command_scenarios.resize_volume,
    command_scenarios.recreate_volume,
    command_scenarios.recreate_under_guest,
    command_scenarios.delay_delete,
    snapshot_scenarios.snapshot_through_faults,
    clone_scenarios.clone_through_faults,
    recovery_scenarios.delay_recovery,
    recovery_scenarios.recover_volume,
    disk_scenarios.move_directories,
    disk_scenarios.declare_copies_exact,
    added_disk_scenarios.lose_added_directory,
    writer_scenarios.duplicate_node,
    load_scenarios.fail_beside_heavy_neighbours,
]
# These also need loop devices.
LOOP_DISK_SCENARIOS: list[Scenario] = [
    disk_scenarios.hang_guest_disk,
    added_disk_scenarios.fail_raw_devices,
]
