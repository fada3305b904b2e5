//! One event loop with no peer, driven through its handle and its socket.

use std::{
    io::Read,
    os::unix::net::{UnixListener, UnixStream},
    path::Path,
    sync::mpsc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use qvol_core::{
    Call, CallError, CallResult, CatalogCopy, GatewayOptions, HostCall, NodeClient, NodeId, Reply,
    Role, Settings, VolumeId, VolumeLocation,
};
use qvol_node::{Handle, Host, NbdOptions, Options};
use qvol_transport::{
    LinkOptions,
    credentials::{self, Authority, Credentials},
};
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(60);

fn create_directory() -> TempDir {
    let directory = TempDir::new().unwrap();
    let authority = Authority::create(&directory.path().join("ca")).unwrap();
    let output_directory = directory.path().join("credentials");
    authority.issue(credentials::Role::Frontend, "test", &[], &output_directory).unwrap();
    directory
}

fn start_loop(directory: &Path, nbd: NbdOptions) -> (Handle, JoinHandle<()>) {
    let credentials = Credentials::load(&directory.join("credentials")).unwrap();
    let id = credentials.get_identity().get_node_id(Some("test")).unwrap();
    let options = Options {
        gateway: GatewayOptions {
            role: Role::Frontend { id, preferred_controller: None },
            settings: Settings::default(),
            machine: Default::default(),
            seed: 1,
            start_time: Duration::ZERO,
            catalog: CatalogCopy::default(),
            slots: Vec::new(),
        },
        links: LinkOptions {
            credentials,
            instance: Some("test".into()),
            listener: None,
            seeds: Vec::new(),
            io_thread_count: 0,
        },
        nbd,
        cache_directory: Some(directory.into()),
    };
    let (sender, receiver) = mpsc::channel();
    let thread = thread::spawn(move || {
        let host = Host::new(options).unwrap();
        sender.send(host.get_handle()).unwrap();
        host.run().unwrap();
    });
    (receiver.recv().unwrap(), thread)
}

fn start_call(handle: &Handle, call: Call) -> mpsc::Receiver<CallResult> {
    let (sender, receiver) = mpsc::channel();
    handle.start_call(call, TIMEOUT, Box::new(move |result| sender.send(result).unwrap()));
    receiver
}

fn run_call(handle: &Handle, call: Call) -> CallResult {
    start_call(handle, call).recv_timeout(TIMEOUT).unwrap()
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timeout after {TIMEOUT:?}");
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn catalog_survives_a_restart() {
    let directory = create_directory();
    let location = VolumeLocation::new(VolumeId(7), vec![NodeId(1)]);
    let volumes = qvol_core::VolumeTable::unit("disk".into(), location);
    let catalog = CatalogCopy { volumes, ..CatalogCopy::default() };
    for (call, expected) in [
        (Call::SetCatalog(catalog.clone()), Reply::Done),
        (Call::GetCatalog, Reply::Catalog(catalog)),
    ] {
        let (handle, thread) = start_loop(directory.path(), NbdOptions::default());
        assert_eq!(run_call(&handle, call), Ok(expected));
        handle.request_shutdown();
        thread.join().unwrap();
    }
}

#[test]
fn calls_during_and_after_a_shutdown_are_answered() {
    let directory = create_directory();
    let (handle, thread) = start_loop(directory.path(), NbdOptions::default());
    let pending_call = start_call(&handle, Call::Host(NodeId(1), HostCall::GetStatus));
    let iteration_count = handle.get_iteration_count();
    wait_until(|| handle.get_iteration_count() > iteration_count + 2);
    handle.request_shutdown();
    thread.join().unwrap();
    assert!(matches!(pending_call.try_recv(), Ok(Err(CallError::Busy(_)))));
    assert!(matches!(run_call(&handle, Call::GetCatalog), Err(CallError::Busy(_))));
}

#[test]
fn connection_past_the_limit_is_closed_until_another_leaves() {
    let directory = create_directory();
    let path = directory.path().join("nbd.sock");
    let unix_listener = Some(UnixListener::bind(&path).unwrap());
    let options = NbdOptions { unix_listener, max_connections: 2, ..NbdOptions::default() };
    let (handle, thread) = start_loop(directory.path(), options);
    let connect_client = || {
        let mut socket = UnixStream::connect(&path).unwrap();
        socket.read_exact(&mut [0; 18]).ok().map(|()| socket)
    };
    let mut sockets = [connect_client(), connect_client(), connect_client()];
    assert_eq!(sockets.each_ref().map(Option::is_some), [true, true, false]);
    wait_until(|| handle.get_metrics().rejected_connection_count >= 1);
    sockets[0] = None;
    wait_until(|| handle.get_metrics().connection_count < 2);
    assert!(connect_client().is_some());
    handle.request_shutdown();
    thread.join().unwrap();
}
