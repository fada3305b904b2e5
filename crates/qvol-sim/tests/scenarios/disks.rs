//! Hosts with several disks. The ledger checks in every run that no voter set has a host twice.

use qvol_core::{DiskMode, Settings, Slot};
use qvol_sim::LinkConditions;

use crate::cluster::*;

const RANDOM_SEED_COUNT: u64 = 150;

/// Three hosts, so that a replica can only move to another disk of its own host.
fn run_on_three_hosts(scenario: impl Fn(&mut Cluster)) {
    let settings = Settings { replace_delay: from_millis(3000), ..Settings::default() };
    run_scenario_with(WorldOptions { host_count: 3, settings, ..build_options() }, |cluster| {
        for host in [A, B, C] {
            cluster.add_disk(host);
        }
        let client = cluster.attach_writer(A);
        cluster.set_workload(client, Some(Workload::default()));
        cluster.run_for(from_millis(3000));
        scenario(cluster);
        cluster.stop_workload(client);
        cluster.check_no_request_failed();
        let stall = cluster.get_longest_stall();
        assert!(stall <= from_millis(100), "{stall:?}");
    });
}

fn wait_for_slot(cluster: &mut Cluster, host: NodeIndex, slot: Slot) {
    let node = cluster.get_node_id(host);
    cluster.run_until(2 * TIMEOUT, |world| {
        world.get_config(VOLUME).voters.iter().any(|it| (it.node, it.slot) == (node, slot))
    });
}

#[test]
fn drains_of_every_host_at_once_move_the_replicas_to_their_other_disks() {
    run_on_three_hosts(|cluster| {
        [A, B, C].into_iter().for_each(|it| cluster.set_disk_mode(it, Slot(0), DiskMode::Draining));
        [A, B, C].into_iter().for_each(|host| wait_for_slot(cluster, host, Slot(1)));
    });
}

#[test]
fn the_replica_of_a_failed_disk_is_rebuilt_on_another_disk_of_its_host() {
    for host in [A, B] {
        run_on_three_hosts(|cluster| {
            cluster.set_disk_failed(host, Slot(0), true);
            wait_for_slot(cluster, host, Slot(1));
            cluster.set_disk_failed(host, Slot(0), false);
        });
    }
}

#[test]
fn a_drain_without_a_target_waits_for_an_added_disk() {
    run_on_three_hosts(|cluster| {
        [0, 1].into_iter().for_each(|it| cluster.set_disk_mode(B, Slot(it), DiskMode::Draining));
        cluster.run_for(from_millis(8000));
        assert!(cluster.list_configs(VOLUME).all(|config| config.learners.is_empty()));
        let slot = cluster.add_disk(B);
        wait_for_slot(cluster, B, slot);
    });
}

#[test]
fn a_drain_starts_beside_a_dead_voter_that_no_host_can_replace() {
    let settings = Settings { replace_delay: from_millis(3000), ..Settings::default() };
    run_scenario_with(WorldOptions { host_count: 3, settings, ..build_options() }, |cluster| {
        let slot = cluster.add_disk(B);
        cluster.cut_power(C);
        cluster.run_for(TIMEOUT);
        cluster.set_disk_mode(B, Slot(0), DiskMode::Draining);
        wait_for_slot(cluster, B, slot);
    });
}

#[test]
fn a_move_to_the_same_host_changes_the_disk() {
    run_on_three_hosts(|cluster| {
        cluster.start_move(B, B);
        wait_for_slot(cluster, B, Slot(1));
    });
}

#[test]
fn a_deletion_settles_although_a_former_members_disk_was_removed() {
    let settings = Settings { max_settled_tombstone_count: 0, ..Settings::default() };
    let mut cluster =
        Cluster::new(WorldOptions { host_count: 3, settings, ..build_options() }, 4096);
    cluster.add_disk(C);
    cluster.set_disk_mode(C, Slot(0), DiskMode::Removed);
    wait_for_slot(&mut cluster, C, Slot(1));
    cluster.wait_until_healthy(VOLUME);
    let action = qvol_core::CommandAction::Delete(qvol_core::DeleteCondition::NoWriter);
    let call = cluster.build_command(VOLUME, action);
    let token = cluster.start_call(A, call);
    cluster.wait_for_call(token).unwrap();
    cluster.wait_until_forgotten(VOLUME);
}

/// Ends every fault, and gives each host an active disk.
fn restore_world(world: &mut World) {
    world.remove_all_rules();
    world.link_conditions = LinkConditions::default();
    for host in world.list_hosts() {
        world.start_node(host);
        let slots = world.list_slots(host);
        slots.iter().for_each(|slot| world.set_disk_failed(host, *slot, false));
        if slots.iter().all(|slot| world.get_disk_mode(host, *slot) != DiskMode::Active) {
            world.add_disk(host);
        }
    }
}

fn has_member_on(world: &World, host: NodeIndex, slot: Slot) -> bool {
    let mut members = world.list_volumes().flat_map(|it| world.get_config(it).get_members());
    members.any(|it| (it.node, it.slot) == (world.get_node_id(host), slot))
}

fn wait_until_drained(world: &mut World) {
    world.run_until(6 * TIMEOUT, |world| {
        let members = world.list_volumes().flat_map(|it| world.get_config(it).get_members());
        let mut modes =
            members.map(|it| world.get_disk_mode(world.get_node_index(it.node), it.slot));
        modes.all(|mode| mode == DiskMode::Active)
    });
    world.list_volumes().for_each(|volume| world.wait_until_healthy(volume));
}

fn inject_fault(world: &mut World, rng: &mut fastrand::Rng) {
    let voter =
        *rng.choice(&world.get_config(rng.clone().usize(world.list_volumes())).voters).unwrap();
    let host = world.get_node_index(voter.node);
    let slots = world.list_slots(host);
    let slot =
        *slots.iter().find(|it| **it == voter.slot && rng.bool()).or(rng.choice(&slots)).unwrap();
    match rng.u32(..16) {
        0 => world.crash(host),
        1 => world.cut_power(host),
        2 => _ = world.partition(&[host], ANY),
        3 => world.link_conditions.loss_percent = 10,
        4 | 5 => world.set_disk_failed(host, slot, true),
        6 | 7 => world.set_disk_mode(host, slot, DiskMode::Draining),
        8 => world.set_disk_mode(host, slot, DiskMode::Active),
        9 => _ = world.add_disk(host),
        10 => {
            let is_unused = |it: &&Slot| {
                world.get_disk_mode(host, **it) == DiskMode::Draining
                    && !has_member_on(world, host, **it)
            };
            if let Some(slot) = slots.iter().find(is_unused).filter(|_| slots.len() > 1) {
                world.set_disk_mode(host, *slot, DiskMode::Removed);
            }
        }
        11 => {
            let to = Some(world.get_node_id(rng.usize(world.list_hosts()))).filter(|_| rng.bool());
            let volume = rng.usize(world.list_volumes());
            world.start_volume_call(host, volume, VolumeCall::Move { from: voter.node, to });
        }
        // Data is lost only while every volume has three complete replicas.
        12 => {
            restore_world(world);
            world.run_for(TIMEOUT);
            wait_until_drained(world);
            world.replace_disk(host, slot);
            world.start_node(host);
            world.run_for(from_millis(3000));
            wait_until_drained(world);
        }
        _ => restore_world(world),
    }
}

/// Returns how many joint configs had two replicas on one host.
fn run_random_plan(seed: u64) -> usize {
    println!("seed {seed}");
    let mut rng = fastrand::Rng::with_seed(seed);
    let replace_delay = from_millis([2000, 5000, 600_000][rng.usize(..3)]);
    let mut world = World::new(WorldOptions {
        seed,
        host_count: rng.usize(3..=5),
        storage: if seed.is_multiple_of(4) { StorageKind::Engine } else { StorageKind::Model },
        settings: Settings { replace_delay, ..Settings::default() },
        ..build_options()
    });
    for host in world.list_hosts() {
        (0..rng.usize(..4)).for_each(|_| _ = world.add_disk(host));
    }
    world.run_for(from_millis(100));
    let mut hosts = Vec::from_iter(world.list_hosts());
    let placements = [(); 3].map(|()| {
        rng.shuffle(&mut hosts);
        hosts[..3].to_vec()
    });
    let frontend = world.list_nodes().end - 1;
    let volumes = world.create_volumes(16 * 4096, &placements);
    let clients = Vec::from_iter(volumes.iter().map(|volume| world.add_client(frontend, *volume)));
    let workload = Workload { max_think_time: from_millis(400), ..Workload::default() };
    clients.iter().for_each(|client| world.set_workload(*client, Some(workload.clone())));
    for _ in 0..rng.usize(10..30) {
        inject_fault(&mut world, &mut rng);
        world.run_for(from_millis(1 << rng.u32(..13)));
    }
    restore_world(&mut world);
    clients.iter().for_each(|client| world.set_workload(*client, None));
    world.run_until(TIMEOUT, |world| clients.iter().all(|it| world.get_pending_count(*it) == 0));
    world.run_for(TIMEOUT);
    wait_until_drained(&mut world);
    volumes.iter().for_each(|volume| world.check_replicas_are_identical(*volume));
    world.check_history();
    let configs = volumes.iter().flat_map(|volume| world.list_configs(*volume));
    configs
        .filter(|config| {
            let mut incoming = config.next_voters.iter().filter(|it| !config.voters.contains(it));
            incoming.any(|new| config.voters.iter().any(|old| old.node == new.node))
        })
        .count()
}

#[test]
fn random_disk_faults_and_changes_lose_nothing() {
    let seeds = match std::env::var("QVOL_SIM_DISK_SEEDS") {
        Ok(text) => {
            let (start, end) = text.split_once("..").expect("the seeds are START..END");
            start.parse().unwrap()..end.parse().unwrap()
        }
        Err(_) => 0..RANDOM_SEED_COUNT,
    };
    let seed_count = seeds.clone().count();
    let change_count: usize = seeds.map(run_random_plan).sum();
    assert!(change_count >= seed_count, "only {change_count} replicas changed disks within a host");
}
