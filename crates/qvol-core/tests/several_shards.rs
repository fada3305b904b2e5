//! One gateway with no shard, or with several.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    future::ready,
    pin::pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use qvol_core::*;

const SLOTS: [Slot; 2] = [Slot(0), Slot(1)];
const STEP: Duration = Duration::from_millis(10);

struct Host {
    gateway: Gateway,
    shards: BTreeMap<Slot, Shard<MemoryStorage>>,
    /// This shard does not run, and its messages are dropped.
    hung_slot: Option<Slot>,
    /// The shards' updates with these indexes, counted from 0, are dropped.
    lost_updates: Vec<usize>,
    update_count: usize,
    max_message_bytes: usize,
    /// How long the gateway's messages take to reach a shard.
    shard_delay: Duration,
    /// With the time at which each was sent.
    shard_messages: VecDeque<(Duration, Slot, Message)>,
    now: Duration,
}

impl Host {
    fn new(slots: &[Slot]) -> Self {
        Self::with_storage(slots, &MemoryStorage::default())
    }

    /// Each shard starts on a copy of `storage`.
    fn with_storage(slots: &[Slot], storage: &MemoryStorage) -> Self {
        let gateway = Gateway::new(GatewayOptions {
            machine: Default::default(),
            role: Role::Host(HostInfo::new("host".into(), String::new())),
            settings: Settings::default(),
            seed: 100,
            start_time: Duration::ZERO,
            catalog: CatalogCopy::default(),
            slots: slots.to_vec(),
        });
        let open_shard = |&slot: &Slot| {
            let options = ShardOptions {
                node: gateway.get_id(),
                slot,
                host_generation: 0,
                settings: Settings::default(),
                seed: slot.0.into(),
                start_time: Duration::ZERO,
                evidence: DiskEvidence::default(),
            };
            (slot, Shard::new(options, storage.clone()).unwrap())
        };
        let shards = slots.iter().map(open_shard).collect();
        let mut host = Self {
            gateway,
            shards,
            hung_slot: None,
            lost_updates: Vec::new(),
            update_count: 0,
            max_message_bytes: 0,
            shard_delay: Duration::ZERO,
            shard_messages: VecDeque::new(),
            now: Duration::ZERO,
        };
        host.run_step();
        host
    }

    /// Returns the result of a call, if one has completed.
    fn run_step(&mut self) -> Option<CallResult> {
        self.now += STEP;
        let is_running = |slot: &Slot| Some(*slot) != self.hung_slot;
        for (_, shard) in self.shards.iter_mut().filter(|(slot, _)| is_running(slot)) {
            shard.set_time(self.now);
            shard.poll();
            while let Some((_, message)) = shard.pop_message() {
                let is_update = matches!(message, Message::ShardUpdate(_));
                self.max_message_bytes = self.max_message_bytes.max(message.estimate_bytes());
                if !(is_update && self.lost_updates.contains(&self.update_count)) {
                    self.gateway.handle_message(shard.get_endpoint(), message);
                }
                self.update_count += usize::from(is_update);
            }
        }
        self.gateway.set_time(self.now);
        self.gateway.poll();
        let mut call_result = None;
        while let Some(event) = self.gateway.pop_event() {
            match event {
                Event::Send { to: Endpoint { part: Part::Shard(slot), .. }, message }
                    if is_running(&slot) =>
                {
                    self.shard_messages.push_back((self.now, slot, message));
                }
                Event::CallCompleted { result, .. } => call_result = Some(result),
                _ => {}
            }
        }
        while let Some((_, slot, message)) = self
            .shard_messages
            .pop_front_if(|(sent_at, ..)| *sent_at + self.shard_delay <= self.now)
        {
            let sender = self.gateway.get_id().into();
            self.shards.get_mut(&slot).unwrap().handle_message(sender, message);
        }
        call_result
    }

    fn run_call(&mut self, call: Call) -> CallResult {
        self.gateway.start_call(0, call, Duration::from_secs(3));
        std::iter::repeat_with(|| self.run_step()).flatten().next().unwrap()
    }

    fn call_host(&mut self, call: HostCall) -> CallResult {
        self.run_call(Call::Host(self.gateway.get_id(), call))
    }

    fn get_status(&mut self) -> Box<HostStatus> {
        match self.call_host(HostCall::GetStatus) {
            Ok(Reply::Host(status)) => status,
            other => panic!("GetStatus returned {other:?}"),
        }
    }

    /// Lets the gateway notice the change.
    fn set_hung_slot(&mut self, slot: Option<Slot>) {
        self.hung_slot = slot;
        let end_time = self.now + Settings::default().failure_timeout * 2;
        while self.now < end_time {
            self.run_step();
        }
    }

    /// Returns the only member of the new volume, once that has a controller.
    fn create_volume(&mut self, volume: VolumeId) -> Member {
        let reply = self.call_host(HostCall::CreateReplica {
            volume,
            required_bytes: 0,
            is_learner: false,
            image: None,
        });
        let Ok(Reply::Replica(member)) = reply else { panic!("CreateReplica returned {reply:?}") };
        let config = VolumeConfig::new(volume, format!("disk{}", volume.0), 4096, vec![member]);
        let location = VolumeLocation::from(&config);
        self.call_host(HostCall::ActivateVolume(config.into())).unwrap();
        self.run_call(Call::Volume(location, VolumeCall::GetStatus)).unwrap();
        member
    }
}

#[test]
fn a_gateway_without_shards_reports_its_status_and_refuses_replicas() {
    let mut host = Host::new(&[]);
    assert!(host.get_status().shards.is_empty());
    let result = host.call_host(HostCall::CreateReplica {
        volume: VolumeId(1),
        required_bytes: 0,
        is_learner: false,
        image: None,
    });
    assert_eq!(result, Err(CallError::Refused("host host has no disk".into())));
}

#[test]
fn volumes_are_created_and_served_on_one_shard_while_the_other_hangs() {
    let mut host = Host::new(&SLOTS);
    for [hung, running] in [SLOTS, [SLOTS[1], SLOTS[0]]] {
        host.set_hung_slot(Some(hung));
        assert_eq!(host.create_volume(VolumeId(running.0.into())).slot, running);
        let expected = BTreeMap::from([(hung, ShardState::Hung), (running, ShardState::Running)]);
        assert_eq!(host.get_status().shards, expected);
    }
    assert_eq!(host.get_status().replicas.len(), 2);
}

#[test]
fn a_call_to_the_whole_host_succeeds_only_once_every_shard_has_stored_it() {
    let mut host = Host::new(&SLOTS);
    host.set_hung_slot(Some(SLOTS[1]));
    assert_eq!(host.call_host(HostCall::SyncDisks), Err(CallError::Timeout));
    host.set_hung_slot(None);
    assert_eq!(host.call_host(HostCall::SyncDisks), Ok(Reply::Done));
}

#[test]
fn a_disk_that_missed_a_change_of_the_resync_limits_gets_it_from_the_others() {
    let configured = Host::new(&SLOTS).get_status().resync_limits;
    let [first, second] = [9, 2].map(|concurrency| ResyncLimits { concurrency, ..configured });
    for limits in [Some(second), None] {
        let mut host = Host::new(&SLOTS);
        assert_eq!(host.call_host(HostCall::SetResyncLimits(Some(first))), Ok(Reply::Done));
        host.set_hung_slot(Some(SLOTS[0]));
        assert_eq!(host.call_host(HostCall::SetResyncLimits(limits)), Ok(Reply::Done));
        host.set_hung_slot(None);
        assert_eq!(host.get_status().resync_limits, limits.unwrap_or(configured));
        for shard in host.shards.into_values() {
            let mut restarted = Host::with_storage(&SLOTS[..1], &shard.into_storage());
            assert_eq!(restarted.get_status().resync_limits, limits.unwrap_or(configured));
        }
    }
}

#[test]
fn a_member_that_was_stored_without_a_slot_is_in_the_first() {
    let member: Member = serde_json::from_str(r#"{"replica": "01", "node": "02"}"#).unwrap();
    assert_eq!(
        member,
        Member { replica: ReplicaId(1), node: NodeId(2), slot: Slot(0), host_generation: 0 }
    );
}

/// Returns a disk with `replica_count` pending replicas, and `tombstone_count` tombstones after their ids.
fn create_large_disk(replica_count: u64, tombstone_count: u64) -> MemoryStorage {
    let mut host = Host::new(&SLOTS[..1]);
    let (node, mut shard) = (host.gateway.get_id(), host.shards.remove(&SLOTS[0]).unwrap());
    for volume in (0..replica_count + tombstone_count).map(VolumeId) {
        let call =
            HostCall::CreateReplica { volume, required_bytes: 0, is_learner: false, image: None };
        shard.handle_message(node.into(), Message::CallHost { token: volume.0, call });
        if volume.0 >= replica_count {
            let config = Arc::new(VolumeConfig { volume, is_deleted: true, ..Default::default() });
            let location = Location { config, is_committed: true, has_controller: false };
            shard.handle_message(node.into(), Message::Location(location));
        }
    }
    shard.into_storage()
}

#[test]
fn a_large_disk_opens_in_pages_and_no_status_shows_a_part_of_it() {
    let storage = create_large_disk(2100, 0);
    for lost_updates in [vec![], vec![1], vec![2, 5]] {
        let mut host = Host { lost_updates, ..Host::with_storage(&SLOTS[..1], &storage) };
        let mut status = host.get_status();
        while !status.has_all_disks() {
            assert!(host.now < Duration::from_secs(2), "the disk does not open");
            status = host.get_status();
        }
        assert!(status.replicas.iter().map(|replica| replica.volume.0).eq(0..2100));
        assert!(host.max_message_bytes < 600 << 10, "an update has {}", host.max_message_bytes);
    }
}

/// A gateway that lags asks for the whole state several times, so one copy can be lost after another.
#[test]
fn no_pattern_of_lost_updates_hides_a_replica() {
    const REPLICA_COUNT: u64 = 12;
    for pattern in 0..1u32 << 8 {
        let lost_updates = Vec::from_iter((0..8).filter(|index| pattern >> index & 1 == 1));
        let mut host = Host {
            lost_updates: lost_updates.clone(),
            update_count: 0,
            shard_delay: 2 * STEP,
            ..Host::new(&SLOTS[..1])
        };
        for volume in (0..REPLICA_COUNT).map(VolumeId) {
            let call = HostCall::CreateReplica {
                volume,
                required_bytes: 0,
                is_learner: false,
                image: None,
            };
            let message = Message::CallHost { token: u64::MAX - volume.0, call };
            host.shards.get_mut(&SLOTS[0]).unwrap().handle_message(NodeId(1).into(), message);
            host.run_step();
        }
        host.set_hung_slot(None);
        let volumes = Vec::from_iter(host.get_status().replicas.iter().map(|it| it.volume.0));
        assert_eq!(volumes, Vec::from_iter(0..REPLICA_COUNT), "{lost_updates:?}");
    }
}

#[test]
fn a_status_travels_in_pages() {
    let mut host = Host::with_storage(&SLOTS[..1], &create_large_disk(300, 20));
    let (caller, mut call, mut page_lengths) = (NodeId(1), HostCall::GetBriefStatus, Vec::new());
    loop {
        host.gateway.handle_message(caller.into(), Message::CallHost { token: 1, call });
        let Some(Event::Send { message: Message::CallReply { result, .. }, .. }) =
            host.gateway.pop_event()
        else {
            panic!("the gateway sent no reply");
        };
        let Ok(Reply::Host(status) | Reply::HostPage { status, .. }) = &result else {
            panic!("{result:?}")
        };
        page_lengths.push((status.replicas.len(), status.deleted_volumes.len()));
        let Ok(Reply::HostPage { next_volume, .. }) = result else { break };
        call = HostCall::GetStatusPage {
            first_volume: next_volume,
            scope: StatusScope::Brief,
            is_paged_by_caller: false,
        };
    }
    assert_eq!(page_lengths, [(256, 0), (44, 20)]);
}

/// Returns the result of `fetch_pages`, whose calls complete at once.
fn fetch_brief_status(
    mut call_host: impl FnMut(HostCall) -> CallResult,
) -> Result<Box<HostStatus>, CallError> {
    let fetch = HostStatus::fetch_pages(StatusScope::Brief, |call| ready(call_host(call)));
    match pin!(fetch).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(result) => result,
        Poll::Pending => panic!("fetch_pages waits for something else than its calls"),
    }
}

#[test]
fn a_gateway_neither_decodes_nor_joins_the_pages_that_a_caller_fetches() {
    let mut host = Host::with_storage(&SLOTS[..1], &create_large_disk(300, 20));
    let mut pages = Vec::new();
    let remote = fetch_brief_status(|call| {
        host.gateway.handle_message(NodeId(1).into(), Message::CallHost { token: 1, call });
        let Some(Event::Send { message: Message::CallReply { result, .. }, .. }) =
            host.gateway.pop_event()
        else {
            panic!("the gateway sent no reply");
        };
        let Ok(Reply::CompressedHostPage { page, .. }) = &result else { panic!("{result:?}") };
        pages.push(page.clone());
        result
    });
    let mut local_call_count = 0;
    let local = fetch_brief_status(|call| {
        local_call_count += 1;
        host.call_host(call)
    });
    assert_eq!((pages.len(), local_call_count), (2, 2));
    for status in [remote.unwrap(), local.unwrap()] {
        let volumes = BTreeSet::from_iter(status.replicas.iter().map(|it| it.volume));
        assert_eq!((volumes.len(), status.deleted_volumes.len()), (300, 20));
    }
    let page_bytes = pages[0].len();
    assert!(page_bytes < 256 * 250, "256 replicas take {page_bytes} bytes");

    let oversized = [&u32::MAX.to_le_bytes(), &pages[0][4..]].concat().into();
    for (page, next_volume) in [
        (pages[0].slice(..page_bytes / 2), None),
        (oversized, None),
        (pages[0].clone(), Some(VolumeId(5))),
    ] {
        let reply = Reply::CompressedHostPage { page, next_volume };
        assert!(fetch_brief_status(|_| Ok(reply.clone())).is_err());
    }
}

#[test]
fn a_named_status_lists_no_other_volume() {
    let mut host = Host::new(&SLOTS);
    for volume in (1..=3).map(VolumeId) {
        host.create_volume(volume);
    }
    let Ok(Reply::Host(status)) = host.call_host(HostCall::GetNamedStatus("disk2".into())) else {
        panic!("the call returned no status");
    };
    assert!(status.replicas.iter().map(|replica| replica.volume).eq([VolumeId(2)]));
    assert!(status.volumes.iter().map(|volume| volume.config.volume).eq([VolumeId(2)]));
}
