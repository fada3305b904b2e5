//! What the hosts themselves say: which volumes exist, and where there is room for more.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    ops::{RangeBounds, RangeInclusive},
    rc::Rc,
    time::Duration,
};

use futures::{StreamExt, lock::Mutex, stream};
use qvol_core::{
    CatalogCopy, ClusterPolicy, DiskLoad, HostInfo, HostStatus, Image, ImageId,
    MAX_HOST_REPLICA_COUNT, NodeId, PlacementCandidate, REPLICA_COUNT, VolumeId, VolumeTable,
};

use super::{
    host_chooser::HostChooser,
    io::{CALL_TIMEOUT, Failure, Io},
    volume_index::{ReportSource, VolumeIndex},
};
use crate::records::{HostReport, VolumeRecord};
use crate::{STORE_TIMEOUT, VolumeSpec};

/// Bounds the memory that replies take.
const MAX_CONCURRENT_CALL_COUNT: usize = 128;
/// After this long, a survey stops waiting for its last few hosts.
pub(super) const STRAGGLER_DELAY: Duration = Duration::from_millis(300);
/// A node that has swapped its placement into an intent activates it within a store timeout and a
/// call timeout, or reads the intent again.
const ACTIVATION_WINDOW: Duration = STORE_TIMEOUT.saturating_add(CALL_TIMEOUT);
/// How long a host that has refused a replica is chosen only if no other qualifies.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(30);
/// Volumes are thin, so a host only has to have room for their first writes.
const MAX_REQUIRED_BYTES: u64 = 16 << 20;
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Reachability {
    Unknown,
    Reachable,
    Unreachable,
}

struct Observation {
    host: HostInfo,
    is_draining: bool,
    reachability: Reachability,
    has_answered: bool,
    is_being_asked: bool,
    /// Its last call for a status failed. Otherwise, a host that counts as unreachable may only be late.
    has_failed_call: bool,
    /// When it last answered a survey, or created a replica.
    answered_at: Option<Duration>,
    load: DiskLoad,
    /// What a new volume may take of the disk that has most.
    max_available_bytes: u64,
    is_at_replica_limit: bool,
    /// Those with a whole copy on a disk that has room for a new volume.
    images: BTreeSet<ImageId>,
    refused_at: Option<Duration>,
    /// This node has placed a replica here since the last answer, which the next may not count yet.
    has_new_replica: bool,
    /// The volumes of the host's pending replicas, and when each was first seen.
    pending_volumes: BTreeMap<VolumeId, Duration>,
}

/// Returns the space that a host must have available for a replica of a new volume of `size_bytes`.
pub(super) fn get_required_bytes(size_bytes: u64) -> u64 {
    size_bytes.min(MAX_REQUIRED_BYTES)
}

impl Observation {
    fn is_eligible(&self, size_bytes: u64) -> bool {
        self.reachability == Reachability::Reachable
            && !self.is_draining
            && !self.is_at_replica_limit
            && self.max_available_bytes >= get_required_bytes(size_bytes).max(1)
    }

    fn lacks_image(&self, image: Option<ImageId>) -> bool {
        image.is_some_and(|image| !self.images.contains(&image))
    }

    fn is_awaited(&self) -> bool {
        self.is_being_asked && self.reachability != Reachability::Unreachable
    }
}

#[derive(Default)]
pub(super) struct Survey {
    pub volumes: VolumeIndex,
    hosts: BTreeMap<NodeId, Observation>,
    /// `hosts` may be only a sample of them.
    cluster_host_count: usize,
    chooser: HostChooser,
    /// When the last complete survey started and ended.
    period: Option<(Duration, Duration)>,
    is_expired: bool,
    /// Until then, a volume that has neither a replica nor a tombstone has not been deleted.
    pub may_have_forgotten_deletions: bool,
    /// The store has [`crate::records::SURVEYED_KEY`]. Only the reconciler sets this.
    pub may_lack_names: bool,
    /// Counts the resets, to discard replies that were requested before one.
    generation: u64,
}

impl Survey {
    pub fn reset(&mut self) {
        *self = Self { generation: self.generation + 1, ..Self::default() };
    }

    /// Makes the next use ask the hosts again.
    pub fn expire(&mut self) {
        self.is_expired = true;
    }

    /// Whether a pending replica of one of `volumes` may have been activated since its host
    /// answered, under a placement that a wiped or restored store has forgotten.
    pub fn may_be_activating(&self, volumes: impl RangeBounds<VolumeId> + Clone) -> bool {
        let survey_start = self.period.map_or(Duration::ZERO, |(start, _)| start);
        let pending =
            self.hosts.values().flat_map(|host| host.pending_volumes.range(volumes.clone()));
        pending.into_iter().any(|(_, first_seen)| survey_start < *first_seen + ACTIVATION_WINDOW)
    }

    /// Returns the pending replicas of `volumes` on the hosts that answered the last survey.
    pub fn list_pending_replicas(
        &self,
        volumes: RangeInclusive<VolumeId>,
    ) -> Vec<(NodeId, VolumeId)> {
        let hosts =
            self.hosts.iter().filter(|(_, host)| host.reachability == Reachability::Reachable);
        let pending = hosts.flat_map(|(node, host)| {
            host.pending_volumes.range(volumes.clone()).map(|(volume, _)| (*node, *volume))
        });
        pending.collect()
    }

    /// Keeps the names in `cached` unless every host has answered, because a missing one may hold any of
    /// their volumes after moves that `cached` lacks. Such a record has a size of 0 until a replica reports.
    pub fn keep_unanswered_names(&mut self, cached: &VolumeTable) {
        let has_missing_host = self.count_missing_hosts() > Some(0);
        let has_answered = |node| self.hosts.get(node).is_some_and(|host| host.has_answered);
        for (name, location) in cached {
            if has_missing_host
                || location.nodes.is_empty()
                || !location.nodes.iter().all(has_answered)
            {
                self.volumes.insert_if_absent(name, VolumeRecord::from_location(location.clone()));
            }
        }
    }

    /// Whether a host that is still being asked would keep a new volume from repeating a rack.
    fn is_asking_needed_rack(&self) -> bool {
        let eligible = self.hosts.values().filter(|observation| observation.is_eligible(0));
        let racks = BTreeSet::from_iter(eligible.map(|observation| &observation.host.rack));
        let mut asked = self.hosts.values().filter(|it| it.is_being_asked && !it.is_draining);
        racks.len() < REPLICA_COUNT
            && asked.any(|it| !it.host.rack.is_empty() && !racks.contains(&it.host.rack))
    }

    /// Whether the hosts that can hold the volume have as many racks as it can use, or as all hosts have.
    pub fn has_enough_racks(&self, spec: &VolumeSpec) -> bool {
        let count_racks = |is_counted: &dyn Fn(&Observation) -> bool| {
            let hosts = self.hosts.values().filter(|it| is_counted(it));
            BTreeSet::from_iter(hosts.map(|it| &it.host.rack)).len().min(REPLICA_COUNT)
        };
        let image = spec.image.as_deref().map(Image::get_id);
        count_racks(&|it| it.is_eligible(spec.size_bytes) && !it.lacks_image(image))
            == count_racks(&|_| true)
    }

    pub fn release_if_idle(&mut self, now: Duration) {
        if self.period.is_some_and(|(_, end)| now > end + IDLE_TIMEOUT) {
            self.reset();
        }
    }

    /// Returns how many hosts have not answered since the last reset, or `None` if none was asked.
    pub fn count_missing_hosts(&self) -> Option<usize> {
        self.period?;
        Some(self.hosts.values().filter(|observation| !observation.has_answered).count())
    }

    /// Returns the hosts that have not answered since the last reset, with their names.
    pub fn list_missing_hosts(&self) -> BTreeMap<NodeId, String> {
        let missing = self.hosts.iter().filter(|(_, observation)| !observation.has_answered);
        missing.map(|(node, observation)| (*node, observation.host.name.clone())).collect()
    }

    pub fn list_answered_hosts(&self) -> BTreeSet<NodeId> {
        self.hosts.iter().filter(|(_, it)| it.has_answered).map(|(node, _)| *node).collect()
    }

    pub fn count_hosts(&self) -> usize {
        self.hosts.len()
    }

    /// Takes the draining flags from the policy, and forgets the removed hosts.
    pub fn apply_policy(&mut self, policy: &ClusterPolicy) {
        self.hosts.retain(|node, observation| {
            observation.is_draining = policy.is_draining(*node);
            !policy.is_banned(*node, observation.host.generation)
        });
    }

    pub fn is_unreachable(&self, node: NodeId) -> bool {
        self.hosts.get(&node).is_some_and(|host| host.reachability == Reachability::Unreachable)
    }

    /// Whether a host counts as unreachable only because its answer is still outstanding.
    pub fn has_late_host(&self) -> bool {
        self.hosts.values().any(|it| it.is_being_asked && !it.is_awaited() && !it.has_failed_call)
    }

    /// Whether a host that counts as unreachable has answered since `time`.
    pub fn has_lost_host_since(&self, time: Duration) -> bool {
        let mut lost =
            self.hosts.values().filter(|it| it.reachability == Reachability::Unreachable);
        lost.any(|it| it.answered_at >= Some(time))
    }

    pub fn record_new_replica(&mut self, node: NodeId, now: Duration) {
        self.hosts.entry(node).and_modify(|observation| observation.answered_at = Some(now));
    }

    /// Excludes `node` from placement until it answers a survey again.
    pub fn exclude_host(&mut self, node: NodeId) {
        if let Some(observation) = self.hosts.get_mut(&node) {
            observation.reachability = Reachability::Unreachable;
        }
    }

    /// A host can refuse for a cause that its status lacks, such as the space that rebuilds have reserved.
    pub fn record_refusal(&mut self, node: NodeId, now: Duration) {
        self.hosts.entry(node).and_modify(|observation| observation.refused_at = Some(now));
    }

    /// Returns why the hosts cannot hold the new volume now.
    pub fn check_placement(&self, spec: &VolumeSpec) -> Result<(), String> {
        let (size_bytes, image) = (spec.size_bytes, spec.image.as_deref().map(Image::get_id));
        for name in &spec.nodes {
            let problem = match self.hosts.get(&NodeId::from_name(name)) {
                Some(it) if it.is_eligible(size_bytes) && it.lacks_image(image) => {
                    "has no copy of the image on a disk with free space"
                }
                Some(observation) if observation.is_eligible(size_bytes) => continue,
                None => "is unknown",
                Some(observation) if observation.is_draining => "is draining",
                Some(observation) if observation.is_at_replica_limit => {
                    &format!("has reached its limit of {MAX_HOST_REPLICA_COUNT} replicas")
                }
                Some(observation) if observation.reachability == Reachability::Reachable => {
                    "is full"
                }
                Some(_) => "is unreachable or admits no replica",
            };
            return Err(format!("host {name} {problem}"));
        }
        let eligible = self.hosts.values().filter(|it| it.is_eligible(size_bytes));
        match eligible.clone().filter(|it| !it.lacks_image(image)).take(REPLICA_COUNT).count() {
            REPLICA_COUNT => Ok(()),
            count => Err(format!(
                "a volume needs {REPLICA_COUNT} hosts that are reachable, not draining and not \
                 full{}, and {count} of the {} known hosts qualify{}",
                if eligible.count() >= REPLICA_COUNT { crate::IMAGE_REQUIREMENT } else { "" },
                self.hosts.len(),
                match self.hosts.values().filter(|it| it.is_at_replica_limit).count() {
                    0 => String::new(),
                    count => format!(
                        "; {count} have reached the limit of {MAX_HOST_REPLICA_COUNT} replicas"
                    ),
                }
            )),
        }
    }

    pub fn choose_hosts(
        &mut self,
        spec: &VolumeSpec,
        rng: &mut fastrand::Rng,
    ) -> Result<Vec<NodeId>, String> {
        self.check_placement(spec)?;
        let (size_bytes, image) = (spec.size_bytes, spec.image.as_deref().map(Image::get_id));
        let mut nodes: Vec<_> = spec.nodes.iter().map(|name| NodeId::from_name(name)).collect();
        while nodes.len() < REPLICA_COUNT {
            nodes.push(
                self.choose_next_host(&nodes, &[], size_bytes, image, rng)
                    .ok_or("too few hosts qualify")?,
            );
        }
        for node in &nodes {
            self.hosts.entry(*node).and_modify(|observation| {
                observation.load.provisioned_bytes =
                    observation.load.provisioned_bytes.saturating_add(size_bytes);
                observation.has_new_replica = true;
            });
        }
        Ok(nodes)
    }

    /// Picks a host that is not in `excluded`, for one more replica of a volume on `nodes`. It has
    /// a copy of `image`, which a learner does not need.
    pub fn choose_next_host(
        &mut self,
        nodes: &[NodeId],
        excluded: &[NodeId],
        size_bytes: u64,
        image: Option<ImageId>,
        rng: &mut fastrand::Rng,
    ) -> Option<NodeId> {
        let eligible = self.hosts.iter().filter(|(node, observation)| {
            observation.is_eligible(size_bytes)
                && !observation.lacks_image(image)
                && !nodes.contains(node)
                && !excluded.contains(node)
        });
        let has_alternative = eligible.clone().any(|(_, it)| it.refused_at.is_none());
        let eligible = eligible.filter(|(_, it)| !has_alternative || it.refused_at.is_none());
        let candidates = Vec::from_iter(eligible.map(|(&node, observation)| PlacementCandidate {
            node,
            rack: &observation.host.rack,
            load: observation.load,
        }));
        let observations = nodes.iter().filter_map(|node| self.hosts.get(node));
        let racks = Vec::from_iter(observations.map(|it| it.host.rack.as_str()));
        self.chooser.choose_host(&candidates, &racks, size_bytes, self.cluster_host_count, rng)
    }

    fn record_answer(&mut self, node: NodeId, status: Option<Box<HostStatus>>, now: Duration) {
        let Some(observation) = self.hosts.get_mut(&node) else { return };
        let Some(status) = status.filter(|it| it.has_all_disks() || it.get_usable_bytes() > 0)
        else {
            observation.reachability = Reachability::Unreachable;
            (observation.is_being_asked, observation.has_failed_call) = (false, true);
            return;
        };
        // A host with a failed disk takes replicas on its others, but cannot list all that it holds.
        if status.has_all_disks() {
            self.volumes.merge_report(ReportSource::Survey(node), HostReport::from(&*status));
        }
        self.may_have_forgotten_deletions |= status.tombstone_counts.disks_at_limit > 0;
        let pending = status.replicas.iter().filter(|replica| replica.config.is_none());
        let pending_volumes = pending.map(|replica| {
            (
                replica.volume,
                observation.pending_volumes.get(&replica.volume).copied().unwrap_or(now),
            )
        });
        let mut load = status.get_load();
        if observation.has_new_replica {
            load.provisioned_bytes = load.provisioned_bytes.max(observation.load.provisioned_bytes);
        }
        *observation = Observation {
            pending_volumes: pending_volumes.collect(),
            reachability: Reachability::Reachable,
            has_answered: observation.has_answered || status.has_all_disks(),
            is_being_asked: false,
            has_failed_call: false,
            answered_at: Some(now),
            load,
            is_at_replica_limit: (status.replicas.len())
                .max(status.disks.values().map(|disk| disk.replica_count).sum())
                >= MAX_HOST_REPLICA_COUNT,
            max_available_bytes: status
                .list_active_disks()
                .map(|disk| disk.space.get_available_bytes(false))
                .fold(0, u64::max),
            images: (status.list_active_disks())
                .filter(|disk| disk.space.get_available_bytes(false) >= MAX_REQUIRED_BYTES)
                .flat_map(|disk| disk.images.iter().filter(|image| image.content.is_some()))
                .map(|image| image.origin.get_id())
                .collect(),
            refused_at: observation.refused_at.filter(|at| now < *at + REFUSAL_TIMEOUT),
            has_new_replica: false,
            is_draining: observation.is_draining,
            host: status.host,
        };
    }
}

pub(super) fn get_max_straggler_count(host_count: usize) -> usize {
    (host_count / 50).max(REPLICA_COUNT - 1)
}

pub(super) struct Surveyor {
    io: Rc<Io>,
    pub state: RefCell<Survey>,
    lock: Mutex<()>,
    /// The only hosts that it asks. `None` stands for all.
    sample: Option<Vec<NodeId>>,
}

impl Surveyor {
    pub fn new(io: Rc<Io>) -> Self {
        Self { io, state: RefCell::default(), lock: Mutex::new(()), sample: None }
    }

    pub fn for_sample(io: Rc<Io>, sample: Vec<NodeId>) -> Self {
        Self { sample: Some(sample), ..Self::new(io) }
    }

    /// Asks all hosts for their status, unless that was done within `max_age`. Hosts that were
    /// unreachable are asked too, but waited for only if placement needs their rack.
    pub async fn survey_hosts(self: &Rc<Self>, max_age: Duration) -> Result<(), Failure> {
        let io = &self.io;
        let oldest_time = io.get_time().saturating_sub(max_age);
        let is_fresh = || {
            let survey = self.state.borrow();
            let time =
                survey.period.map(|(start, end)| if max_age.is_zero() { start } else { end });
            !survey.is_expired && time.is_some_and(|time| time >= oldest_time)
        };
        if is_fresh() {
            return Ok(());
        }
        let _lock = self.lock.lock().await;
        while !is_fresh() {
            let CatalogCopy { hosts, policy, .. } = self.io.get_local_catalog().await?;
            self.state.borrow_mut().cluster_host_count = hosts.len();
            let is_asked = |node| self.sample.as_ref().is_none_or(|it| it.contains(node));
            let hosts = Vec::from_iter(hosts.iter().filter(|it| is_asked(it.0)).map(|it| it.1));
            let generation = self.start_calls(hosts.iter().copied(), &policy);
            let start = io.get_time();
            let max_straggler_count = match self.sample {
                // A sample has hosts of every rack, and only has to find those of one volume.
                Some(_) => hosts.len().saturating_sub(REPLICA_COUNT),
                None => get_max_straggler_count(hosts.len()),
            };
            loop {
                io.sleep(Duration::from_millis(2)).await;
                let mut survey = self.state.borrow_mut();
                if survey.generation != generation {
                    break;
                }
                if io.get_time() < start + STRAGGLER_DELAY && survey.is_asking_needed_rack() {
                    continue;
                }
                let awaited =
                    survey.hosts.values_mut().filter(|observation| observation.is_awaited());
                let awaited: Vec<_> = awaited.collect();
                let is_overdue = io.get_time() >= start + STRAGGLER_DELAY
                    && awaited.len() <= max_straggler_count;
                if awaited.is_empty() || is_overdue {
                    for straggler in awaited {
                        straggler.reachability = Reachability::Unreachable;
                    }
                    survey.volumes.forget_unreported(io.get_time());
                    (survey.period, survey.is_expired) = (Some((start, io.get_time())), false);
                    break;
                }
            }
        }
        Ok(())
    }

    /// Returns once the hosts can hold the volume, or no answer that may change that is outstanding.
    pub async fn wait_for_late_hosts(&self, spec: &VolumeSpec) {
        let deadline = self.io.get_time() + CALL_TIMEOUT;
        let is_waiting = |it: &Survey| it.check_placement(spec).is_err() && it.has_late_host();
        while self.io.get_time() < deadline && is_waiting(&self.state.borrow()) {
            self.io.sleep(Duration::from_millis(20)).await;
        }
    }

    /// Returns the survey's generation.
    fn start_calls<'a>(
        self: &Rc<Self>,
        hosts: impl Iterator<Item = &'a HostInfo>,
        policy: &ClusterPolicy,
    ) -> u64 {
        let mut survey = self.state.borrow_mut();
        survey.apply_policy(policy);
        let generation = survey.generation;
        let mut nodes = Vec::new();
        for host in hosts {
            let observation = survey.hosts.entry(host.get_id()).or_insert_with(|| Observation {
                host: host.clone(),
                is_draining: policy.is_draining(host.get_id()),
                reachability: Reachability::Unknown,
                has_answered: false,
                is_being_asked: false,
                has_failed_call: false,
                answered_at: None,
                load: DiskLoad::default(),
                max_available_bytes: 0,
                is_at_replica_limit: false,
                images: BTreeSet::new(),
                refused_at: None,
                has_new_replica: false,
                pending_volumes: BTreeMap::new(),
            });
            if host.version > observation.host.version {
                observation.host = host.clone();
            }
            if !std::mem::replace(&mut observation.is_being_asked, true) {
                nodes.push((observation.reachability == Reachability::Unreachable, host.get_id()));
            }
        }
        // Unreachable hosts go last, because each holds a slot for a whole timeout.
        nodes.sort_unstable();
        self.io.spawn(self, async move |surveyor| {
            let ask_host = async |(_, node)| {
                let status = surveyor.io.get_partial_status(node).await.ok();
                let mut survey = surveyor.state.borrow_mut();
                if survey.generation == generation {
                    survey.record_answer(node, status, surveyor.io.get_time());
                }
            };
            stream::iter(nodes).for_each_concurrent(MAX_CONCURRENT_CALL_COUNT, ask_host).await;
        });
        generation
    }
}
