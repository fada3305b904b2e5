use super::*;

#[test]
fn hosts_that_swapped_addresses_are_identified_by_certificate() {
    let cluster = Cluster::new();
    let [mut a, mut x, mut y] = ["a", "x", "y"].map(|name| cluster.start_host(name));
    a.links.set_addresses([(x.id, y.address.as_str())]);
    for number in 1..=3 {
        a.events.clear();
        a.links.send(x.id, build_data_message(number, 10));
        run_until([&mut a, &mut y], |[a, y]| {
            a.has_link_down(x.id) && (number > 1 || a.has_link_up(y.id))
        });
    }
    deliver(&mut a, &mut y, 4);
    assert_eq!(y.events.len(), 2, "one link-up, and no message that was meant for x");
    assert_eq!(a.get_connection_count(), 1);

    a.learn_address(&x);
    deliver(&mut a, &mut x, 5);
}

#[test]
fn new_address_abandons_a_hung_dial_and_keeps_the_queue() {
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    let (_paused_listener, old_address) = bind_port();
    a.links.set_addresses([(b.id, old_address.as_str())]);
    a.links.send(b.id, build_data_message(1, 10));
    run_until([&mut a], |[a]| a.get_connection_count() == 1);
    a.learn_address(&b);
    run_until([&mut a, &mut b], |[a, b]| b.has_message(a.id, 1));
    assert!(!a.has_link_down(b.id));
}

#[test]
fn peer_dials_back_for_a_message_that_needs_no_answer() {
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    b.learn_address(&a);
    b.links.send(a.id, build_control_message(1));
    run_until([&mut a, &mut b], |[a, b]| a.has_message(b.id, 1));

    a.links.set_addresses([(b.id, "no-port")]);
    a.links.send(b.id, build_data_message(2, 10));
    let link_up = LinkEvent::Up { peer: b.id.into(), channel: Channel::Data };
    run_until([&mut a, &mut b], |[a, _]| a.events.contains(&link_up));
    a.links.send(b.id, build_data_message(3, 10));
    run_until([&mut a, &mut b], |[a, b]| b.has_message(a.id, 3));
}

#[test]
fn redial_closes_a_silent_connection_but_a_slow_crossed_dial_does_not() {
    for is_crossed in [true, false] {
        let cluster = Cluster::new();
        let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
        a.learn_address(&b);
        b.learn_address(&a);
        let listener = a.links.listener.take();
        b.links.send(a.id, build_data_message(1, 10));
        run_until([&mut b], |[b]| b.get_connection_count() == 1);
        deliver(&mut a, &mut b, 2);
        run_until([&mut a, &mut b], |[a, b]| a.has_message(b.id, 1));

        a.links.listener = listener;
        if is_crossed {
            a.links.accept_connections();
        }
        a.clock_offset += HANDSHAKE_TIMEOUT / 2;
        let key = LinkKey { peer: b.id.into(), channel: Channel::Data };
        run_until([&mut a, &mut b], |[a, _]| {
            a.links.peers.get_or_insert_link(key).accepted.is_some()
        });
        assert_eq!(a.links.peers.get_or_insert_link(key).dialed.is_some(), is_crossed);
    }
}

#[test]
fn lower_id_uses_the_accepted_connection_if_its_crossed_dial_fails() {
    let cluster = Cluster::new();
    let mut hosts = ["a", "b"].map(|name| cluster.start_host(name));
    hosts.sort_by_key(|host| host.id);
    let [mut lower, mut higher] = hosts;
    lower.learn_address(&higher);
    higher.learn_address(&lower);
    lower.links.send(higher.id, build_data_message(1, 10));
    // The higher id runs first, so the hello that the lower id sends last stays unread.
    run_until([&mut higher, &mut lower], |[_, lower]| {
        lower.links.connections.iter().any(|(_, connection)| connection.identity.is_some())
    });
    let unanswered_connection = higher.links.connections.remove(0);

    // A dial back carries no message that would make the lower id choose its connection.
    higher.links.dial_back(LinkKey { peer: lower.id.into(), channel: Channel::Data });
    let key = LinkKey { peer: higher.id.into(), channel: Channel::Data };
    run_until([&mut higher, &mut lower], |[_, lower]| {
        lower.links.peers.get_or_insert_link(key).accepted.is_some()
    });
    assert!(!lower.has_link_up(higher.id));
    drop(unanswered_connection);
    run_until([&mut higher, &mut lower], |[higher, lower]| {
        higher.has_message(lower.id, 1) || lower.has_link_down(higher.id)
    });
    assert!(lower.has_link_up(higher.id) && !lower.has_link_down(higher.id));
}

#[test]
fn restarted_peer_replaces_its_silent_connections() {
    let cluster = Cluster::new();
    let [mut a, mut dead, mut restarted] = ["a", "b", "b"].map(|name| cluster.start_host(name));
    dead.learn_address(&a);
    deliver(&mut dead, &mut a, 1);
    restarted.learn_address(&a);
    restarted.links.send(a.id, build_control_message(2));
    run_until([&mut a, &mut restarted], |[a, restarted]| a.has_message(restarted.id, 2));
    deliver(&mut a, &mut restarted, 3);
    assert_eq!(a.get_connection_count(), 1);
}

#[test]
fn refused_process_joins_no_other_host_until_the_newer_one_has_stopped() {
    let cluster = Cluster::new();
    let [mut a, mut restarted, mut old, mut new] =
        ["a", "c", "b", "b"].map(|it| cluster.start_host(it));
    new.learn_address(&a);
    old.learn_address(&a);
    old.learn_address(&restarted);
    deliver(&mut old, &mut a, 1);
    deliver(&mut new, &mut a, 2);
    run_until([&mut a, &mut old], |[a, old]| {
        old.links.send(a.id, build_control_message(3));
        old.links.get_router().was_refused_as_duplicate()
    });
    old.links.send(restarted.id, build_control_message(4));
    run_until([&mut restarted, &mut old], |[restarted, old]| {
        assert!(!restarted.has_link_up(old.id));
        old.has_link_down(restarted.id)
    });

    drop(new);
    run_until([&mut a, &mut old], |[a, old]| {
        old.clock_offset += Duration::from_millis(5);
        old.links.send(a.id, build_control_message(5));
        a.has_message(old.id, 5)
    });
}

#[test]
fn host_names_are_resolved_and_a_bad_address_is_a_link_down() {
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    a.links.set_addresses([(b.id, "no-port")]);
    a.links.send(b.id, build_control_message(1));
    run_until([&mut a], |[a]| a.has_link_down(b.id));

    a.links.set_addresses([(b.id, b.address.replace("127.0.0.1", "localhost").as_str())]);
    // The name may resolve to ::1 first, and that failed dial drops the queue.
    run_until([&mut a, &mut b], |[a, b]| {
        a.links.send(b.id, build_control_message(2));
        b.has_message(a.id, 2)
    });
}

#[test]
fn seeds_are_released_when_idle_and_dialed_again_when_isolated() {
    let cluster = Cluster::new();
    let (mut seed, mut other) = (cluster.start_host("seed"), cluster.start_host("other"));
    let mut a = cluster.start_seeded_host("a", &[&seed.address, &seed.address]);
    a.links.seeds.push(Seed::new(a.address.clone()));
    run_until([&mut a, &mut seed], |[a, seed]| {
        a.has_link_up(seed.id) && seed.has_link_up(a.id) && a.get_connection_count() == 1
    });
    assert_eq!(a.events, [LinkEvent::Up { peer: seed.id.into(), channel: Channel::Control }]);

    a.clock_offset += IDLE_TIMEOUT * 2;
    run_until([&mut a, &mut seed], |[a, _]| a.get_connection_count() == 0);
    a.clock_offset += IDLE_TIMEOUT * 2;
    a.run_iteration();
    assert_eq!(a.get_connection_count(), 0);

    a.learn_address(&other);
    deliver(&mut a, &mut other, 1);
    a.events.clear();
    drop(other);
    run_until([&mut a, &mut seed], |[a, seed]| a.has_link_up(seed.id));
}

#[test]
fn redials_back_off_to_between_one_and_two_a_second() {
    let mut a = Cluster::new().start_host("a");
    a.links.set_addresses([(NodeId(1), "no-port")]);
    a.links.send(NodeId(1), build_control_message(1));
    run_until([&mut a], |[a]| a.has_link_down(NodeId(1)));
    let start = Instant::now();
    for step in 0..6000 {
        a.links.send(NodeId(1), build_control_message(1));
        a.links.flush(start + Duration::from_millis(10) * step);
    }
    let dial_count = a.links.get_metrics().failed_connections;
    assert!((60..=130).contains(&dial_count), "{dial_count} dials in 60 s");
}

#[test]
fn rotation_keeps_links_until_the_old_authority_is_removed() {
    let mut cluster = Cluster::new();
    let [mut a, mut b, mut stale] = ["a", "b", "stale"].map(|name| cluster.start_host(name));
    b.learn_address(&a);
    stale.learn_address(&a);
    deliver(&mut stale, &mut a, 1);

    cluster.authority = cluster.authority.create_successor(&cluster.get_directory("next")).unwrap();
    for (name, node) in [("a", &a), ("b", &b)] {
        cluster.issue(Role::Host, name);
        node.links.credentials.reload().unwrap();
    }
    a.clock_offset += MAX_MAINTENANCE_INTERVAL;
    deliver(&mut b, &mut a, 2);
    deliver(&mut stale, &mut a, 3);
    assert!(!a.has_link_down(stale.id));

    cluster.withdraw_old_authorities("a", &a);
    run_until([&mut a], |[a]| a.has_link_down(stale.id));
    deliver(&mut b, &mut a, 4);
    assert!(!a.has_link_down(b.id));
}
