//! A bad sector in the table of one volume's replica must not stall the other volumes on that disk.

use std::time::Duration;

use crate::cluster::*;

#[test]
fn an_unreadable_table_page_stalls_another_volume_for_under_3_s() {
    run_scenario_with(
        WorldOptions { storage: StorageKind::Engine, ..build_options() },
        |cluster| {
            let other_volume = cluster.create_volumes(16 * 4096, &[vec![A, B, C]])[0];
            let client = cluster.attach_writer(A);
            let other_client = cluster.add_client(A, other_volume);
            cluster.write(other_client, X);
            cluster.write(client, X);
            // A checkpoint writes the map, and an idle node then empties its cache.
            cluster.run_for(from_millis(15_000));
            let member = cluster.get_member(B);
            cluster.make_table_unreadable(member);
            cluster.write(client, X);
            // The write-back needs the table only once B knows that the write is committed.
            cluster.run_for(from_millis(1000));
            // B is now in the only majority, and these writes exceed the capacity of its WAL.
            cluster.cut_power(C);
            let stall: Duration = (0..300).map(|_| cluster.time_write(other_client, X)).sum();
            assert!((from_millis(1000)..from_millis(3000)).contains(&stall), "{stall:?}");
            assert!(cluster.get_adopted_config(member).is_none(), "{member:?} is not in doubt");
            cluster.restore_all();
            cluster
                .run_until(TIMEOUT, |world| !world.get_config(VOLUME).has_member(member.replica));
        },
    );
}
