use std::{
    fs::{self, Permissions},
    io::{self, Read, Write},
    net::TcpListener,
    os::unix::fs::PermissionsExt,
    path::Path,
    sync::Arc,
};

use qvol_core::NodeId;
use qvol_transport::credentials::*;
use rustls::{ClientConnection, Connection, ServerConfig, ServerConnection};
use tempfile::TempDir;

fn issue(authority: &Authority, role: Role, name: &str, directory: &Path) -> Credentials {
    authority.issue(role, name, &["[::1]".to_owned()], directory).unwrap();
    Credentials::load(directory).unwrap()
}

fn create_authority() -> (Authority, TempDir) {
    let directory = TempDir::new().unwrap();
    (Authority::create(directory.path()).unwrap(), directory)
}

fn run_handshake(client: &Credentials, server: Arc<ServerConfig>) -> Result<(), rustls::Error> {
    accept_connection(client, server).map(drop)
}

/// Returns the server's side.
fn accept_connection(
    client: &Credentials,
    server: Arc<ServerConfig>,
) -> Result<Connection, rustls::Error> {
    let client = ClientConnection::new(client.build_client_config(), "any".try_into().unwrap())?;
    let (mut sender, mut receiver) =
        (Connection::from(client), Connection::from(ServerConnection::new(server)?));
    while sender.is_handshaking() || receiver.is_handshaking() {
        let mut flight = Vec::new();
        sender.write_tls(&mut flight).unwrap();
        receiver.read_tls(&mut flight.as_slice()).unwrap();
        receiver.process_new_packets()?;
        (sender, receiver) = (receiver, sender);
    }
    Ok(if matches!(sender, Connection::Server(_)) { sender } else { receiver })
}

#[test]
fn nbd_server_never_requests_a_key_update() {
    const RECORD_BYTES: usize = 1 + 22;
    let (authority, directory) = create_authority();
    let host = issue(&authority, Role::Host, "host", &directory.path().join("host"));
    let config = host.build_nbd_server_config();
    let path = directory.path().join("client");
    authority.issue(Role::NbdClient, "client", &[], &path).unwrap();
    for name in ["cert.pem", "key.pem"] {
        fs::rename(path.join(format!("client-{name}")), path.join(name)).unwrap();
    }
    let client = Credentials::load(&path).unwrap();
    let mut server = accept_connection(&client, config.clone()).unwrap();
    for index in 0..=1 << 24 {
        server.writer().write_all(&[0]).unwrap();
        assert_eq!(server.write_tls(&mut io::sink()).unwrap(), RECORD_BYTES, "record {index}");
    }
    let suite = server.negotiated_cipher_suite().unwrap().suite();
    assert_eq!(suite, rustls::CipherSuite::TLS13_CHACHA20_POLY1305_SHA256);
    for suite in &config.crypto_provider().cipher_suites {
        assert_eq!(suite.tls13().unwrap().common.confidentiality_limit, u64::MAX, "{suite:?}");
    }
}

#[test]
fn admin_api_admits_only_its_clusters_roles_that_read_status() {
    let (authority, directory) = create_authority();
    let issue_role =
        |authority, role: Role| issue(authority, role, "x", &directory.path().join("x"));
    let server = issue_role(&authority, Role::Host).build_admin_server_config();
    run_handshake(&issue_role(&authority, Role::Admin), server.clone()).unwrap();
    run_handshake(&issue_role(&authority, Role::Host), server.clone()).unwrap();
    run_handshake(&issue_role(&authority, Role::Frontend), server.clone()).unwrap();
    // An NBD client's files have the names that QEMU expects.
    let path = directory.path().join("nbd");
    authority.issue(Role::NbdClient, "x", &[], &path).unwrap();
    for name in ["cert.pem", "key.pem"] {
        fs::rename(path.join(format!("client-{name}")), path.join(name)).unwrap();
    }
    let error = run_handshake(&Credentials::load(&path).unwrap(), server.clone()).unwrap_err();
    assert!(error.to_string().contains("the peer is nbd-client \"x\""), "{error}");

    let (foreign, _foreign_directory) = create_authority();
    let error = run_handshake(&issue_role(&foreign, Role::Admin), server).unwrap_err();
    let expected = format!("but this is cluster {}", foreign.get_cluster_id());
    assert!(error.to_string().contains(&expected), "{error}");
}

#[test]
fn certificate_of_the_right_cluster_needs_a_trusted_authority() {
    let (authority, directory) = create_authority();
    let successor = authority.create_successor(&directory.path().join("next")).unwrap();
    let old = issue(&authority, Role::Host, "old", &directory.path().join("old"));
    let new = issue(&successor, Role::Host, "new", &directory.path().join("new"));
    let (old_server, new_server) =
        (old.build_admin_server_config(), new.build_admin_server_config());
    assert!(run_handshake(&new, old_server.clone()).is_err());
    assert!(run_handshake(&old, new_server.clone()).is_err());

    let bundle = |name: &str| directory.path().join(name).join(CA_CERTIFICATE_FILE);
    fs::copy(bundle("next"), bundle("old")).unwrap();
    old.reload().unwrap();
    run_handshake(&new, old_server).unwrap();
    run_handshake(&old, new_server).unwrap();
}

#[test]
fn only_a_host_can_be_a_server() {
    let (authority, directory) = create_authority();
    let admin = issue(&authority, Role::Admin, "admin", directory.path());
    assert!(run_handshake(&admin, admin.build_admin_server_config()).is_err());
}

#[test]
fn failed_reload_keeps_the_previous_credentials() {
    let (authority, directory) = create_authority();
    let host = issue(&authority, Role::Host, "a", directory.path());
    let old_key = fs::read(directory.path().join(KEY_FILE)).unwrap();
    issue(&authority, Role::Host, "b", directory.path());
    assert!(host.reload().unwrap_err().to_string().contains("it names host \"b\""));
    fs::write(directory.path().join(KEY_FILE), old_key).unwrap();
    assert!(host.reload().unwrap_err().to_string().contains("is not the key of cert.pem"));
    assert_eq!(host.get_identity().name, "a");
    run_handshake(&host, host.build_admin_server_config()).unwrap();
}

#[test]
fn keys_are_private_and_exposed_ones_are_refused() {
    let (authority, directory) = create_authority();
    issue(&authority, Role::Host, "a", directory.path());
    for file_name in [KEY_FILE, CA_KEY_FILE] {
        let path = directory.path().join(file_name);
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        fs::set_permissions(path, Permissions::from_mode(0o640)).unwrap();
    }
    assert!(Credentials::load(directory.path()).unwrap_err().to_string().contains("chmod 600"));
    assert!(matches!(Authority::open(directory.path()), Err(CredentialsError::ExposedKey { .. })));
}

#[test]
fn existing_authority_and_bad_names_are_refused() {
    let (authority, directory) = create_authority();
    let path = directory.path();
    assert!(matches!(Authority::create(path), Err(CredentialsError::AuthorityExists { .. })));
    assert_eq!(Authority::open(path).unwrap().get_cluster_id(), authority.get_cluster_id());
    for (name, alternative) in [("", "a"), ("a\n", "a"), (&"a".repeat(65), "a"), ("a", "a:80")] {
        let result = authority.issue(Role::Host, name, &[alternative.to_owned()], path);
        assert!(matches!(result, Err(CredentialsError::InvalidName { .. })), "{name:?}");
    }
}

#[test]
fn frontend_ids_are_disjoint_from_host_ids() {
    let (authority, directory) = create_authority();
    let host = issue(&authority, Role::Host, "a", directory.path()).get_identity();
    let frontend = Identity { role: Role::Frontend, ..host.clone() };
    assert_eq!(host.get_node_id(None), Ok(NodeId::from_name("a")));
    assert!(frontend.get_node_id(None).is_err());
    for text in (0..100).map(|index| index.to_string()) {
        assert!(!NodeId::from_name(&text).is_frontend());
        assert!(frontend.get_node_id(Some(&text)).unwrap().is_frontend());
    }
}

/// Negotiates NBD as far as TLS, and returns the first bytes that the client sends inside it.
fn serve_starttls(listener: TcpListener, config: Arc<ServerConfig>) -> io::Result<[u8; 8]> {
    let (mut socket, _) = listener.accept()?;
    socket.write_all(b"NBDMAGICIHAVEOPT\0\x01")?;
    socket.read_exact(&mut [0; 20])?;
    socket.write_all(b"\0\x03\xe8\x89\x04\x55\x65\xa9\0\0\0\x05\0\0\0\x01\0\0\0\0")?;
    let mut stream = rustls::StreamOwned::new(ServerConnection::new(config).unwrap(), socket);
    let mut magic = [0; 8];
    stream.read_exact(&mut magic)?;
    Ok(magic)
}

#[test]
fn libnbd_and_qemu_complete_starttls_with_an_issued_directory() {
    let (authority, directory) = create_authority();
    let client_directory = directory.path().join("client");
    authority.issue(Role::NbdClient, "guest", &[], &client_directory).unwrap();
    authority.issue(Role::Host, "localhost", &["127.0.0.1".to_owned()], directory.path()).unwrap();
    let config = Credentials::load(directory.path()).unwrap().build_nbd_server_config();
    let client_directory = client_directory.display();
    let commands = [
        format!("nbdinfo nbds://127.0.0.1:PORT/a?tls-certificates={client_directory}"),
        format!("nbdinfo nbds://localhost:PORT/a?tls-certificates={client_directory}"),
        format!(
            "qemu-img info --object tls-creds-x509,id=tls,endpoint=client,dir={client_directory} \
             --image-opts driver=nbd,host=127.0.0.1,port=PORT,export=a,tls-creds=tls"
        ),
    ];
    for command in commands {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let command = command.replace("PORT", &listener.local_addr().unwrap().port().to_string());
        let config = config.clone();
        let server = std::thread::spawn(move || serve_starttls(listener, config));
        let mut words = command.split(' ');
        let output =
            std::process::Command::new(words.next().unwrap()).args(words).output().unwrap();
        let deadline = std::time::Instant::now() + std::time::Duration::from_secs(10);
        while !server.is_finished() {
            assert!(std::time::Instant::now() < deadline, "{command} did not connect: {output:?}");
            std::thread::yield_now();
        }
        let magic = server.join().unwrap();
        assert_eq!(magic.as_ref().ok(), Some(b"IHAVEOPT"), "{command}: {magic:?}, {output:?}");
    }
}

#[test]
fn authorities_of_the_same_second_are_ordered() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name: &str, index: usize| directory.path().join(format!("{name}{index}"));
    let mut authority = Authority::create(&get_path("ca", 0)).unwrap();
    for index in 0..4 {
        let host_directory = get_path("host", index);
        authority.issue(Role::Host, "node1", &[], &host_directory).unwrap();
        // A finished rotation leaves only the newest CA.
        let bundle_path = host_directory.join("ca-cert.pem");
        let bundle = std::fs::read_to_string(&bundle_path).unwrap();
        let newest = bundle.split_inclusive("-----END CERTIFICATE-----\n").next().unwrap();
        std::fs::write(bundle_path, newest).unwrap();
        authority = authority.create_successor(&get_path("ca", index + 1)).unwrap();
    }
    for index in 0..3 {
        let (older, newer) = (get_path("host", index), get_path("host", index + 1));
        assert!(is_outdated(&older, &newer).unwrap(), "{index}");
        assert!(!is_outdated(&newer, &older).unwrap(), "{index}");
    }
}
