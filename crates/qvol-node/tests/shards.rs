//! Shards that start and stop while their host runs.

use std::{
    collections::BTreeMap,
    os::fd::RawFd,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use qvol_core::*;
use qvol_node::{DiskOpenError, DiskOpener, Handle, Host, NbdOptions, Options};
use qvol_transport::{
    LinkOptions,
    credentials::{self, Authority, Credentials},
};
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(60);

/// Each attempt to open it waits for its outcome.
struct ScriptedDisk(mpsc::Receiver<Result<(), DiskOpenError>>);

impl DiskOpener for ScriptedDisk {
    type Storage = MemoryStorage;

    fn open_storage(&mut self) -> Result<(MemoryStorage, Option<RawFd>), DiskOpenError> {
        self.0.recv().unwrap().map(|()| (MemoryStorage::default(), None))
    }
}

fn build_host() -> Host {
    let directory = TempDir::new().unwrap();
    let authority = Authority::create(&directory.path().join("ca")).unwrap();
    let output_directory = directory.path().join("host");
    authority.issue(credentials::Role::Host, "host", &[], &output_directory).unwrap();
    let credentials = Credentials::load(&output_directory).unwrap();
    let gateway = GatewayOptions {
        role: Role::Host(HostInfo { name: "host".into(), ..HostInfo::default() }),
        settings: Settings::default(),
        machine: MachineId(1),
        seed: 1,
        start_time: Duration::ZERO,
        catalog: CatalogCopy::default(),
        slots: Vec::new(),
    };
    let links = LinkOptions {
        credentials,
        instance: None,
        listener: None,
        seeds: Vec::new(),
        io_thread_count: 0,
    };
    Host::new(Options { gateway, links, nbd: NbdOptions::default(), cache_directory: None })
        .unwrap()
}

#[track_caller]
fn wait_for_states(handle: &Handle, expected: &[(u8, ShardState)]) {
    let expected = BTreeMap::from_iter(expected.iter().map(|(slot, state)| (Slot(*slot), *state)));
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let (sender, receiver) = mpsc::channel();
        let call = Call::Host(handle.get_node_id(), HostCall::GetStatus);
        handle.start_call(call, TIMEOUT, Box::new(move |result| sender.send(result).unwrap()));
        let Ok(Reply::Host(status)) = receiver.recv().unwrap() else { panic!("no status") };
        if status.shards == expected {
            return;
        }
        assert!(Instant::now() < deadline, "{:?} after {TIMEOUT:?}", status.shards);
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn shards_open_fail_and_stop_independently() {
    use ShardState::{Opening, Running};
    let (sender, receiver) = mpsc::channel();
    let gateway = thread::spawn(move || {
        let host = build_host();
        sender.send((host.get_handle(), host.get_shards())).unwrap();
        host.run().unwrap();
    });
    let (handle, shards) = receiver.recv().unwrap();
    let (start_sender, starts) = mpsc::channel();
    let start_shard = |slot| {
        let ((outcomes, receiver), sender) = (mpsc::channel(), start_sender.clone());
        let on_start = move |result: Result<_, _>| sender.send((slot, result.is_ok())).unwrap();
        shards.start_shard(Slot(slot), ScriptedDisk(receiver), None, on_start).map(|()| outcomes)
    };
    let [first, second, third] = [0, 1, 2].map(|slot| start_shard(slot).unwrap());
    assert!(start_shard(1).is_err());

    second.send(Ok(())).unwrap();
    assert_eq!(starts.recv_timeout(TIMEOUT), Ok((1, true)));
    third.send(Err(DiskOpenError::Refused("unformatted".into()))).unwrap();
    assert_eq!(starts.recv_timeout(TIMEOUT), Ok((2, false)));
    wait_for_states(&handle, &[(0, Opening), (1, Running), (2, Opening)]);

    [1, 2].into_iter().for_each(|slot| shards.stop_shard(Slot(slot)));
    wait_for_states(&handle, &[(0, Opening)]);
    first.send(Err(DiskOpenError::Unavailable("EIO".into()))).unwrap();
    first.send(Ok(())).unwrap();
    start_shard(1).unwrap().send(Ok(())).unwrap();
    wait_for_states(&handle, &[(0, Running), (1, Running)]);

    handle.request_shutdown();
    gateway.join().unwrap();
    assert_eq!(shards.list_slots(), []);
}
