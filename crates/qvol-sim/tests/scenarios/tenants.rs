//! A standalone frontend with a tenant's certificate.

use qvol_core::TenantId;

use crate::cluster::*;

#[test]
fn a_tenants_frontend_follows_its_volume_and_opens_no_other() {
    let options = WorldOptions { tenant: Some(TenantId(1)), ..build_options() };
    run_scenario_with(options, |cluster| {
        let strangers = [Some(TenantId(2)), None].map(|tenant| {
            cluster.options.tenant = tenant;
            let volume = cluster.create_volumes(4096, &[vec![A, B, C]])[0];
            [cluster.add_client(F, volume), cluster.add_pinned_client(F, volume)]
        });
        let check_refusals = |cluster: &mut Cluster| {
            // Each client retries its handshake several times meanwhile.
            let end_time = cluster.get_time() + from_millis(3000);
            cluster.run_until(TIMEOUT, |world| {
                assert!(!strangers.iter().flatten().any(|it| world.is_connected(*it)));
                world.get_time() >= end_time
            });
        };
        let client = cluster.attach_remote_writer();
        let value = cluster.write(client, X);
        check_refusals(cluster);

        cluster.start_move(A, D);
        cluster.wait_for_voters(&[B, C, D]);
        assert_eq!(cluster.get_config(VOLUME).tenant, Some(TenantId(1)));
        cluster.crash(E);
        assert_eq!(cluster.read(client, X), value);
        let value = cluster.write(client, X);
        cluster.restart(F);
        assert_eq!(cluster.read_via(F, X), value);
        check_refusals(cluster);
        strangers.into_iter().flatten().for_each(|stranger| cluster.remove_client(stranger));
    });
}
