//! Nodes of two releases, and a volume that is raised to the level of the later one.

use std::time::Duration;

use qvol_core::{
    BASE_FEATURE_LEVEL, ClusterPolicy, CommandAction, CommandOutcome, HostCall, Reply,
};
use qvol_sim::NodeIndex;

use crate::cluster::*;

const NEW_LEVEL: u32 = BASE_FEATURE_LEVEL + 1;
/// Long enough for gossip, and for several elections.
const SETTLING_TIME: Duration = Duration::from_secs(15);

fn install_release(cluster: &mut Cluster, nodes: &[NodeIndex], level: u32) {
    for node in nodes {
        cluster.set_feature_level(*node, level);
        cluster.restart(*node);
        cluster.run_for(SETTLING_TIME);
    }
}

fn finalize_upgrade(cluster: &mut Cluster) {
    let policy = ClusterPolicy { cluster_version: NEW_LEVEL, ..ClusterPolicy::default() };
    cluster.call_host(A, HostCall::MergePolicy(policy.into())).unwrap();
    cluster.run_for(SETTLING_TIME);
}

fn try_raise_level(cluster: &mut Cluster) -> Result<(), String> {
    let command = cluster.build_command(VOLUME, CommandAction::RaiseFeatureLevel(NEW_LEVEL));
    let token = cluster.start_call(A, command);
    match cluster.wait_for_call(token) {
        Ok(Reply::Outcome(CommandOutcome::Done)) => Ok(()),
        Ok(Reply::Outcome(CommandOutcome::Refused(reason))) => Err(reason),
        other => panic!("the command returned {other:?}"),
    }
}

#[test]
fn a_level_rises_only_after_finalize_and_once_every_member_has_it() {
    for (old_members, expected_reason) in [(&[][..], "finalize"), (&[C], "host2")] {
        let mut cluster = Cluster::new(build_options(), 1 << 20);
        install_release(&mut cluster, &[A, B, C], NEW_LEVEL);
        install_release(&mut cluster, old_members, BASE_FEATURE_LEVEL);
        if !old_members.is_empty() {
            finalize_upgrade(&mut cluster);
        }
        let reason = try_raise_level(&mut cluster).unwrap_err();
        assert!(reason.contains(expected_reason), "{reason}");
        assert_eq!(cluster.get_config(VOLUME).feature_level, 0);

        install_release(&mut cluster, old_members, NEW_LEVEL);
        finalize_upgrade(&mut cluster);
        try_raise_level(&mut cluster).unwrap();
        assert_eq!(cluster.get_config(VOLUME).feature_level, NEW_LEVEL);
    }
}

#[test]
fn a_node_below_the_level_neither_adopts_a_config_nor_becomes_the_controller() {
    for has_stored_level in [false, true] {
        let mut cluster = Cluster::new(build_options(), 1 << 20);
        install_release(&mut cluster, &[A, B, C], NEW_LEVEL);
        finalize_upgrade(&mut cluster);
        let member = cluster.get_member(C);
        if !has_stored_level {
            cluster.crash(C);
            cluster.run_for(TIMEOUT / 4);
        }
        try_raise_level(&mut cluster).unwrap();
        cluster.run_for(TIMEOUT / 10);
        let raised_version = cluster.get_config(VOLUME).version;
        cluster.set_feature_level(C, BASE_FEATURE_LEVEL);
        cluster.restart(C);

        // A volume prefers its writer's node as the controller. E has never had the level.
        for node in [C, E] {
            let writer = cluster.connect(node);
            let value = cluster.write(writer, X);
            cluster.restart(cluster.get_controller(VOLUME));
            cluster.run_for(SETTLING_TIME);
            assert_eq!(cluster.read(writer, X), value);
            cluster.remove_client(writer);
        }
        for config in cluster.list_configs(VOLUME).filter(|it| it.version >= raised_version) {
            assert_eq!(config.feature_level, NEW_LEVEL);
            assert!([A, B].contains(&cluster.get_node_index(config.version.epoch.node)));
        }
        assert!(cluster.get_config(VOLUME).version.epoch > raised_version.epoch);
        assert!(cluster.get_adopted_config(member).unwrap().version <= raised_version);

        install_release(&mut cluster, &[C], NEW_LEVEL);
        cluster.check_replicas_are_identical(VOLUME);
    }
}
