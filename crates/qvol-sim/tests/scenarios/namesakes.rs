//! A second machine under a host's name lacks the host's replicas, and reports them as lost.

use qvol_core::MemberState;

use crate::cluster::*;

#[test]
fn a_voter_that_a_namesake_reported_lost_confirms_reads_again() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let value = cluster.write(client, X);
        let member = cluster.get_member(B);
        cluster.intercept(Action::Drop, ANY, ANY, |message| {
            matches!(message, Message::AllocateReplica { .. })
        });
        cluster.crash(B);
        // A message of B that is still in flight would direct A's messages to B's machine.
        cluster.run_for(from_millis(10));
        cluster.add_namesake(B);
        cluster.run_for(from_millis(600));
        let status = cluster.get_volume_status(A, VOLUME).expect("A is the controller");
        assert!(
            status.members.iter().any(|it| it.member == member && it.state == MemberState::Lost)
        );
        cluster.retire_namesake();
        cluster.start_node(B);

        // C answers leases, so the controller keeps its own, but only B can confirm a read.
        cluster.intercept(Action::Drop, ANY, &[C], match_request!(Confirm { .. }));
        let start_time = cluster.get_time();
        assert_eq!(cluster.read(client, X), value);
        let latency = cluster.get_time() - start_time;
        assert!(latency < from_millis(2000), "the read took {latency:?}");
    });
}
