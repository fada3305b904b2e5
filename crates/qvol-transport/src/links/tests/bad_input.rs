//! The peer here is stock rustls, so these tests also check our record layer against it.

use std::{
    io::{Read, Write},
    net::TcpStream,
    sync::mpsc,
};

use rustls::{ClientConnection, StreamOwned};

use super::*;
use crate::wire::{Frame, FrameDecoder, Hello, Purpose, WIRE_VERSIONS};

type Client = StreamOwned<ClientConnection, TcpStream>;

fn encode_frame(frame: &Frame) -> Vec<u8> {
    let mut output = Vec::new();
    frame.write(&mut output).unwrap();
    output
}

fn encode_message(message: Message) -> Vec<u8> {
    encode_frame(&Frame::Message(Envelope {
        from: Part::Gateway,
        to: Part::Gateway,
        message,
        weight: Default::default(),
    }))
}

fn encode_hello(hello: Hello) -> Vec<u8> {
    let mut output = Vec::new();
    hello.write(WIRE_VERSIONS, &mut output).unwrap();
    output
}

fn encode_later_hello() -> Vec<u8> {
    let (mut output, version) = (Vec::new(), WIRE_VERSIONS.end() + 1);
    Hello::for_test(None).write(version..=version, &mut output).unwrap();
    output
}

fn connect_client(credentials: &Credentials, host: &TestNode) -> Client {
    let server_name = "host".try_into().unwrap();
    let connection = ClientConnection::new(credentials.build_client_config(), server_name).unwrap();
    StreamOwned::new(connection, TcpStream::connect(&host.address).unwrap())
}

/// Writes `bytes`, waits for the host to close the connection, and checks that it delivered nothing.
#[track_caller]
fn assert_refused(
    host: &mut TestNode,
    mut stream: impl Read + Write + Send + 'static,
    bytes: Vec<u8>,
) {
    host.events.clear();
    let failure_count = host.links.get_metrics().failed_connections;
    let client = thread::spawn(move || {
        _ = stream.write_all(&bytes).and_then(|()| stream.read_to_end(&mut Vec::new()));
    });
    // Less than a handshake timeout, which would also close the connection.
    let start = Instant::now();
    run_until([host], |_| client.is_finished());
    assert!(start.elapsed() < HANDSHAKE_TIMEOUT);
    assert_eq!(host.links.get_metrics().failed_connections, failure_count + 1);
    assert!(host.list_messages().is_empty());
}

#[test]
fn bad_frames_and_identities_close_only_their_connection() {
    let cluster = Cluster::new();
    let (mut host, mut bystander) = (cluster.start_host("host"), cluster.start_host("bystander"));
    bystander.learn_address(&host);
    deliver(&mut bystander, &mut host, 1);

    let (host_hello, frontend_hello) =
        (encode_hello(Hello::for_test(None)), encode_hello(Hello::for_test(Some("x"))));
    let message = encode_message(build_control_message(1));
    let host_only = encode_message(Message::Catalog(Box::default()));
    let targets = vec![qvol_core::SearchTarget::Name(0); 1 << 18];
    let long_list = encode_message(Message::StartSearch(targets));
    let from_shard = Envelope {
        weight: Default::default(),
        from: Part::Shard(Slot(0)),
        to: Part::Gateway,
        message: build_control_message(1),
    };
    let to_shard = Envelope { from: Part::Gateway, to: Part::Shard(Slot(0)), ..from_shard.clone() };
    let shard_hello = Hello { from: Part::Shard(Slot(0)), ..Hello::for_test(Some("x")) };
    let hello_to_shard = Hello { to: Part::Shard(Slot(0)), ..Hello::for_test(Some("x")) };
    let oversized = (MAX_MESSAGE_BYTES as u32 + 1).to_le_bytes().to_vec();
    let length = (message.len() - size_of::<u32>() + 1) as u32;
    let with_trailing_byte = [&length.to_le_bytes(), &message[size_of::<u32>()..], &[0]].concat();
    let cases = [
        (Role::Host, [encode_later_hello(), vec![]]),
        (Role::Host, [message.clone(), vec![]]),
        (Role::Host, [host_hello.clone(), oversized]),
        (Role::Host, [host_hello.clone(), encode_frame(&Frame::Pong { ping_count: 1 })]),
        (Role::Host, [host_hello.clone(), vec![1, 0, 0, 0, 127]]),
        (Role::Host, [host_hello.clone(), vec![0, 0, 0, 0]]),
        (Role::Host, [host_hello.clone(), with_trailing_byte]),
        (Role::Host, [frontend_hello.clone(), encode_frame(&Frame::Message(from_shard.clone()))]),
        (Role::Host, [encode_hello(shard_hello.clone()), vec![]]),
        (Role::Frontend, [frontend_hello.clone(), host_only]),
        (Role::Frontend, [frontend_hello.clone(), long_list]),
        (Role::Frontend, [frontend_hello.clone(), encode_frame(&Frame::Message(from_shard))]),
        (Role::Frontend, [frontend_hello.clone(), encode_frame(&Frame::Message(to_shard))]),
        (Role::Frontend, [encode_hello(shard_hello), vec![]]),
        (Role::Frontend, [encode_hello(hello_to_shard), vec![]]),
        (Role::Frontend, [host_hello.clone(), vec![]]),
        (Role::Admin, [frontend_hello.clone(), vec![]]),
    ];
    for (role, frames) in cases {
        let client = connect_client(&cluster.issue(role, "client"), &host);
        assert_refused(&mut host, client, [frames.concat(), message.clone()].concat());
    }
    let plain_client = TcpStream::connect(&host.address).unwrap();
    assert_refused(&mut host, plain_client, b"GET / HTTP/1.1\r\n\r\n".to_vec());

    deliver(&mut bystander, &mut host, 2);
    assert!(!bystander.has_link_down(host.id));
}

#[test]
fn unknown_frame_is_counted_and_skipped() {
    let cluster = Cluster::new();
    let mut host = cluster.start_host("host");
    let mut client = connect_client(&cluster.issue(Role::Host, "client"), &host);
    let unknown_frame = vec![3, 0, 0, 0, 255, 255, 1];
    let message = encode_message(build_control_message(1));
    let frames = [encode_hello(Hello::for_test(None)), unknown_frame, message].concat();
    let writer = thread::spawn(move || client.write_all(&frames).map(|()| client));
    run_until([&mut host], |[host]| !host.list_messages().is_empty());
    assert_eq!(host.links.get_metrics().unknown_frames, 1);
    assert_eq!(host.links.get_metrics().failed_connections, 0);
    writer.join().unwrap().unwrap();
}

#[test]
fn both_ends_learn_of_a_version_mismatch() {
    let cluster = Cluster::new();
    let mut host = cluster.start_host("host");
    let mut client = connect_client(&cluster.issue(Role::Host, "client"), &host);
    let dialer = thread::spawn(move || {
        let mut answer = [0; size_of::<u32>() + 1];
        client.write_all(&encode_later_hello()).unwrap();
        client.read_exact(&mut answer).unwrap();
        answer[size_of::<u32>()]
    });
    run_until([&mut host], |_| dialer.is_finished());
    assert_eq!(dialer.join().unwrap(), *WIRE_VERSIONS.end());
    let peers = host.links.get_router().list_incompatible_peers(Instant::now());
    let wire_version = WIRE_VERSIONS.end() + 1;
    assert_eq!(
        peers,
        [qvol_core::IncompatiblePeer { name: "client".into(), is_host: true, wire_version }]
    );
}

#[test]
fn node_of_another_cluster_is_refused() {
    let (mut host, mut foreign) = (Cluster::new().start_host("a"), Cluster::new().start_host("b"));
    foreign.learn_address(&host);
    foreign.links.send(host.id, build_control_message(1));
    run_until([&mut host, &mut foreign], |[host, foreign]| {
        foreign.has_link_down(host.id) && host.links.get_metrics().failed_connections == 1
    });
    assert_eq!(host.events, []);
}

#[test]
fn silent_client_is_closed_after_the_handshake_timeout() {
    let mut host = Cluster::new().start_host("host");
    let _client = TcpStream::connect(&host.address).unwrap();
    run_until([&mut host], |[host]| host.get_connection_count() == 1);
    host.clock_offset += HANDSHAKE_TIMEOUT;
    host.run_iteration();
    assert_eq!(host.get_connection_count(), 0);
}

#[test]
fn stock_rustls_follows_records_key_updates_and_close() {
    let cluster = Cluster::new();
    let mut host = cluster.start_host("host");
    let mut client = connect_client(&cluster.issue(Role::Host, "client"), &host);
    let client_id = NodeId::from_name("client");
    let messages = Vec::from_iter((0..20).map(|number| build_data_message(number, 100_000)));
    let frames = Vec::from_iter(messages.iter().cloned().flat_map(encode_message));
    let (message_sender, received) = mpsc::channel();
    let client = thread::spawn(move || {
        client.write_all(&encode_hello(Hello::for_test(None))).unwrap();
        // This asks the host to update its key too.
        client.conn.refresh_traffic_keys().unwrap();
        client.write_all(&frames).unwrap();
        let (mut decoder, mut buffer) = (FrameDecoder::default(), [0; 1 << 16]);
        let (mut message_count, mut has_hello) = (0, false);
        // This fails at an end of file without close_notify.
        while let length @ 1.. = client.read(&mut buffer).unwrap() {
            let handle_payload = |payload: &[u8]| {
                if mem::replace(&mut has_hello, true) {
                    match Frame::decode(payload)?.unwrap() {
                        Frame::Message(envelope) => {
                            message_count += 1;
                            message_sender.send(envelope.message).unwrap();
                        }
                        // A pong after the last message could restart the idle timeout.
                        _ if message_count == 20 => {}
                        Frame::Ping => {
                            client.write_all(&encode_frame(&Frame::Pong { ping_count: 1 }))?
                        }
                        Frame::EchoRequest(padding) => {
                            let scheduling_delay = Duration::ZERO;
                            let reply = Frame::EchoReply { padding, scheduling_delay };
                            client.write_all(&encode_frame(&reply))?
                        }
                        frame => panic!("unexpected {frame:?}"),
                    }
                }
                Ok(())
            };
            decoder.decode(&buffer[..length], handle_payload).unwrap();
        }
    });
    run_until([&mut host], |[host]| host.has_message(client_id, 19));
    assert!(host.list_messages().into_iter().eq(&messages));
    messages.iter().for_each(|message| host.links.send(client_id, message.clone()));
    let mut echoed = Vec::new();
    run_until([&mut host], |_| {
        echoed.extend(received.try_iter());
        echoed.len() == messages.len()
    });
    while host.run_iteration() {}
    host.clock_offset += IDLE_TIMEOUT * 2;
    run_until([&mut host], |_| client.is_finished());
    client.join().unwrap();
    assert!(echoed == messages);
}

fn encode_relay_request(target: NodeId) -> Vec<u8> {
    encode_hello(Hello { purpose: Purpose::Relay(target), ..Hello::for_test(None) })
}

#[test]
fn relay_forwards_only_for_a_peer_to_another_known_host() {
    let cluster = Cluster::new();
    let (mut relay, target) = (cluster.start_host("relay"), cluster.start_host("target"));
    relay.learn_address(&target);
    relay.links.set_addresses([(relay.id, relay.address.as_str())]);
    for (role, node) in [
        (Role::Host, NodeId::from_name("unknown")),
        (Role::Host, relay.id),
        (Role::Admin, target.id),
    ] {
        let client = connect_client(&cluster.issue(role, "client"), &relay);
        assert_refused(&mut relay, client, encode_relay_request(node));
    }
}

#[test]
fn relayed_stream_reaches_its_target_but_no_second_relay() {
    let cluster = Cluster::new();
    let [mut first, mut second, mut third] = ["a", "b", "c"].map(|name| cluster.start_host(name));
    first.learn_address(&second);
    second.learn_address(&third);
    let credentials = cluster.issue(Role::Host, "client");
    let mut open_tunnel = |bytes: Vec<u8>, second: &mut TestNode| {
        let (mut outer, target) = (connect_client(&credentials, &first), second.id);
        let config = credentials.build_client_config();
        let client = thread::spawn(move || {
            outer.write_all(&encode_relay_request(target)).unwrap();
            assert!(outer.read(&mut [0; 256]).unwrap() > 0);
            let inner = ClientConnection::new(config, "host".try_into().unwrap()).unwrap();
            let mut inner = StreamOwned::new(inner, outer.sock);
            inner.write_all(&bytes).unwrap();
            inner.read(&mut [0; 256]).is_ok_and(|hello_bytes| hello_bytes > 0)
        });
        run_until([&mut first, second], |_| client.is_finished());
        client.join().unwrap()
    };
    assert!(!open_tunnel(encode_relay_request(third.id), &mut second));
    assert!(!third.run_iteration() || third.get_connection_count() == 0);
    let frames = [encode_hello(Hello::for_test(None)), encode_message(build_control_message(1))];
    assert!(open_tunnel(frames.concat(), &mut second));
    assert!(second.has_message(NodeId::from_name("client"), 1));
}

#[test]
fn relay_closes_only_the_tunnels_of_a_withdrawn_certificate() {
    let mut cluster = Cluster::new();
    let stale = cluster.issue(Role::Host, "stale");
    cluster.authority = cluster.authority.create_successor(&cluster.get_directory("next")).unwrap();
    let (current, mut relay) = (cluster.issue(Role::Host, "current"), cluster.start_host("relay"));
    // The stale node trusts the relay's new certificate.
    let bundle = std::fs::read(cluster.get_directory("relay").join("ca-cert.pem")).unwrap();
    std::fs::write(cluster.get_directory("stale").join("ca-cert.pem"), bundle).unwrap();
    stale.reload().unwrap();
    // This target closes no connection, so only the relay can.
    let (target, (listener, address)) = (NodeId::from_name("target"), bind_port());
    relay.links.set_addresses([(target, address.as_str())]);
    let [(mut stale, _stale_end), (mut current, mut current_end)] =
        [stale, current].map(|credentials| {
            let mut client = connect_client(&credentials, &relay);
            let client = thread::spawn(move || {
                client.write_all(&encode_relay_request(target)).unwrap();
                assert!(client.read(&mut [0; 256]).unwrap() > 0);
                client.sock
            });
            run_until([&mut relay], |_| client.is_finished());
            (client.join().unwrap(), listener.accept().unwrap().0)
        });

    cluster.withdraw_old_authorities("relay", &relay);
    relay.clock_offset += MAX_MAINTENANCE_INTERVAL;
    relay.run_iteration();
    stale.set_read_timeout(Some(HANDSHAKE_TIMEOUT)).unwrap();
    assert_eq!(stale.read(&mut [0]).map_err(|error| error.kind()), Ok(0));

    current_end.write_all(b"x").unwrap();
    let client = thread::spawn(move || current.read(&mut [0]).unwrap());
    run_until([&mut relay], |_| client.is_finished());
    assert_eq!(client.join().unwrap(), 1);
}

#[test]
fn relay_has_room_for_300_tunnels_of_frontends() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let cluster = Cluster::new();
    let (mut relay, mut target) = (cluster.start_host("relay"), cluster.start_host("target"));
    relay.learn_address(&target);
    let route = PeerRoute { version: 1, owner: Some(target.id), relay: Some(relay.id) };
    let credentials = cluster.issue(Role::Frontend, "frontend");
    let mut connections = Vec::new();
    for number in 0..300 {
        let mut frontend = TestNode::start(credentials.clone(), Some(&number.to_string()), &[]);
        frontend.learn_address(&relay);
        frontend.links.set_addresses([(target.id, "no-port")]);
        frontend.links.router.set_route(target.id, route);
        frontend.links.send(target.id, build_data_message(number, 10));
        run_until([&mut frontend, &mut relay, &mut target], |[frontend, _, target]| {
            assert!(!frontend.has_link_down(target.id), "tunnel {number} was refused");
            target.has_message(frontend.id, number)
        });
        connections.extend(frontend.links.connections.drain());
    }
}
