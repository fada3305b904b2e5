# `ok-to-stop` approved stops that took a volume's majority

## Found by

An independent model-run test of the operator's tools, and one of the operator's procedures.

## Symptom

It counted a replica on a disk that had failed while idle. It approved hosts that the answering node could not reach. And it
approved the only relay between two voters.

## Cause

A disk was judged only by I/O that something else started. Only known volumes were checked, and only those with a replica on
a stopping host.

## Fix

Each remaining host of an affected volume must sync a record within 3 s. A silent host is approved only with a current
catalog, or if all other hosts answered. Volumes whose relay stops are checked too.

The first version lacked that exception, and `stop_does_not_count_on_an_idle_member_that_can_receive_no_block` failed once on a busy machine. By reading,
the host on the failing path had missed the survey while the store was down. `stop_of_the_only_silent_host_needs_no_current_catalog` covers that.

## Test

`stop_needs_that_the_remaining_disks_complete_a_write`, `stop_of_silent_hosts_is_refused_without_a_current_catalog` and
`stop_of_the_relay_between_two_voters_is_refused` in qvol-admin, and the cases `maintenance.stop_*`.

## Cost

One sync on each of those hosts. A relay is refused even if another host could take over, since nothing has verified that.

## Rejected or left open

`status` still learns of an idle disk's failure only at its next I/O.
