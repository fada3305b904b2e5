//! A scripted cluster: each host answers with the status that the test gave it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use qvol_core::*;

pub const COMMIT_INDEX: LogIndex = 1000;

/// Host `index` is called `host{index}`. The server runs on host 0.
#[derive(Default)]
pub struct Fleet {
    pub hosts: BTreeMap<NodeId, HostStatus>,
    pub volumes: BTreeMap<String, VolumeLocation>,
    pub duplicates: BTreeMap<String, Vec<VolumeLocation>>,
    pub abandoned_volumes: BTreeMap<VolumeId, String>,
    /// What these hosts' catalogs say about any name.
    pub listings: BTreeMap<NodeId, StoredName>,
    /// Calls to these hosts are never answered.
    pub silent_hosts: BTreeSet<NodeId>,
    /// These hosts answer, but complete no write.
    pub hosts_with_failed_disks: BTreeSet<NodeId>,
    /// How long each of these hosts takes to answer.
    pub answer_delays: BTreeMap<NodeId, Duration>,
    /// Runs once, when a host is asked to sync. `ok-to-stop` does that after its first survey.
    pub on_first_sync: Option<fn(&mut Fleet)>,
    /// The catalog's own calls are among them.
    pub calls: Vec<Call>,
    pub policy: qvol_core::ClusterPolicy,
}

pub fn get_node_id(index: usize) -> NodeId {
    NodeId::from_name(&format!("host{index}"))
}

impl Fleet {
    /// Puts the hosts in racks of 20.
    pub fn new(host_count: usize) -> Self {
        let hosts = (0..host_count).map(|index| {
            let status = HostStatus {
                host: HostInfo {
                    name: format!("host{index}"),
                    rack: format!("rack{}", index / 20),
                    peer_address: format!("host{index}.invalid:7400"),
                    admin_address: format!("host{index}.invalid:7401"),
                    nbd_socket: Some("/run/qvol/nbd.sock".into()),
                    nbd_address: None,
                    version: 1,
                    ..HostInfo::default()
                },
                uptime: Duration::from_secs(3600),
                shards: Default::default(),
                disks: Default::default(),
                boot_number: 1,
                marker: Default::default(),
                is_pinned: true,
                space: DiskSpace {
                    capacity_bytes: 12 << 40,
                    free_bytes: 3 << 40,
                    reserve_bytes: 0,
                    is_full: false,
                },
                volumes: Vec::new(),
                replicas: Vec::new(),
                attachments: Vec::new(),
                deleted_volumes: Vec::new(),
                tombstone_counts: Default::default(),
                resync_limits: ResyncLimits::default(),
                is_replacement_suspended: false,
                duplicate_peers: Vec::new(),
                incompatible_peers: Vec::new(),
                path_faults: Vec::new(),
                closed_listeners: Vec::new(),
                incidents: Vec::new(),
                unix_time: 1_800_000_000,
                certificate_expiries: Vec::new(),
                vm_names: Vec::new(),
                frontends: Vec::new(),
                relayed_nodes: Some(Vec::new()),
                counters: Counters::default(),
            };
            (get_node_id(index), status)
        });
        Self { hosts: hosts.collect(), ..Self::default() }
    }

    /// 600 hosts and 9,000 volumes, each in three racks. Rack 7 and hosts 33 and 410 do not answer.
    pub fn build_large() -> Self {
        let mut fleet = Self::new(600);
        for index in 0..9000 {
            let hosts =
                [0, 21 + index / 600 * 7, 270 + index / 600 * 13].map(|n| (index + n) % 600);
            fleet.add_volume(&format!("vm-{index}"), hosts);
        }
        (140..160).chain([33, 410]).for_each(|index| fleet.silence_host(index));
        fleet
    }

    /// Adds a healthy volume whose controller is on the first host.
    pub fn add_volume(&mut self, name: &str, hosts: [usize; 3]) -> Arc<VolumeConfig> {
        let volume = VolumeId(fastrand::u64(..));
        let voters =
            hosts.map(|index| Member::new(ReplicaId(fastrand::u64(..)), get_node_id(index)));
        let mut config = VolumeConfig::new(volume, name.into(), 200 << 30, voters.into());
        config.version.epoch = Epoch { number: 5, node: voters[0].node, ..Epoch::default() };
        let config = Arc::new(config);
        self.volumes.insert(name.into(), VolumeLocation::from(&*config));
        self.get_host(hosts[0]).volumes.push(VolumeStatus {
            snapshot_usage: Vec::new(),
            config: config.clone(),
            state: VolumeState::Healthy,
            state_age: Duration::from_secs(90),
            commit_index: COMMIT_INDEX,
            members: Vec::from(voters.map(|member| MemberStatus {
                member,
                is_voter: true,
                state: MemberState::Complete,
                is_slow: false,
                silence: Duration::ZERO,
                complete_index: COMMIT_INDEX,
                has_corrupt_blocks: false,
            })),
            connected_clients: Vec::new(),
            untagged_writer: None,
            usage: None,
            frontends: Vec::new(),
            failed_read_count: 0,
        });
        for (index, member) in hosts.into_iter().zip(voters) {
            self.get_host(index).replicas.push(ReplicaStatus {
                replica: member.replica,
                volume,
                config: Some(config.clone()),
                condition: ReplicaCondition::Intact,
                is_rejecting_requests: false,
                commit_index: COMMIT_INDEX,
                complete_index: COMMIT_INDEX,
                version: ReplicaVersion {
                    volume,
                    replica: member.replica,
                    last_index: COMMIT_INDEX,
                    ..ReplicaVersion::default()
                },
                allocated_bytes: 1 << 30,
                controller_absence: None,
                resync: None,
                import: None,
            });
        }
        config
    }

    pub fn get_host(&mut self, index: usize) -> &mut HostStatus {
        self.hosts.get_mut(&get_node_id(index)).unwrap()
    }

    pub fn get_replica(&mut self, index: usize, name: &str) -> &mut ReplicaStatus {
        let mut replicas = self.get_host(index).replicas.iter_mut();
        replicas.find(|replica| replica.config.as_ref().unwrap().name == name).unwrap()
    }

    pub fn get_controller(&mut self, name: &str) -> &mut VolumeStatus {
        let mut volumes = self.hosts.values_mut().flat_map(|host| &mut host.volumes);
        volumes.find(|volume| volume.config.name == name).unwrap()
    }

    pub fn silence_host(&mut self, index: usize) {
        self.silent_hosts.insert(get_node_id(index));
    }

    /// Silences a host that no controller and no replica has heard for `silence`.
    pub fn stop_host(&mut self, index: usize, silence: Duration) {
        let node = get_node_id(index);
        self.silence_host(index);
        for host in self.hosts.values_mut() {
            let members = host.volumes.iter_mut().flat_map(|volume| &mut volume.members);
            for status in members.filter(|status| status.member.node == node) {
                (status.state, status.silence) = (MemberState::Unreachable, silence);
            }
            for replica in &mut host.replicas {
                if replica.config.as_ref().is_some_and(|it| it.version.epoch.node == node) {
                    replica.controller_absence = Some(silence);
                }
            }
        }
    }

    /// Leaves the volume's replicas without a controller for 42 s.
    pub fn remove_controller(&mut self, name: &str) {
        let id = self.volumes[name].volume;
        for host in self.hosts.values_mut() {
            host.volumes.retain(|volume| volume.config.volume != id);
            for replica in host.replicas.iter_mut().filter(|replica| replica.volume == id) {
                replica.controller_absence = Some(Duration::from_secs(42));
            }
        }
    }

    /// Returns the calls to hosts that change something.
    pub fn list_changes(&self) -> Vec<(NodeId, HostCall)> {
        let changes = self.calls.iter().filter_map(|call| match call {
            Call::Host(node, call)
                if !matches!(
                    call,
                    HostCall::GetStatus
                        | HostCall::GetBriefStatus
                        | HostCall::GetStatusPage { .. }
                        | HostCall::GetNamedStatus(_)
                        | HostCall::GetListing(_)
                        | HostCall::FindReplicas(_)
                        | HostCall::ListCopies(_)
                ) =>
            {
                Some((*node, call.clone()))
            }
            _ => None,
        });
        changes.collect()
    }

    fn answer_call(&self, call: &Call) -> Option<Reply> {
        match call {
            Call::Host(node, _) if self.silent_hosts.contains(node) => None,
            _ if self.silent_hosts.contains(&get_node_id(0)) => None,
            Call::Host(
                node,
                HostCall::GetStatus
                | HostCall::GetBriefStatus
                | HostCall::GetStatusPage { .. }
                | HostCall::GetNamedStatus(_),
            ) => Some(Reply::Host(self.hosts[node].clone().into())),
            Call::Host(node, HostCall::SyncDisks)
                if self.hosts_with_failed_disks.contains(node) =>
            {
                None
            }
            Call::Host(node, HostCall::ListBusyVolumes { first_volume }) => {
                // One volume a page.
                let volumes = self.hosts[node].volumes.iter().filter(|it| it.usage.is_some());
                let mut volumes =
                    Vec::from_iter(volumes.filter(|it| it.config.volume >= *first_volume));
                volumes.sort_by_key(|it| it.config.volume);
                let next_volume = volumes.get(1).map(|it| it.config.volume);
                Some(Reply::Volumes {
                    statuses: volumes.into_iter().take(1).cloned().collect(),
                    next_volume,
                })
            }
            Call::Host(node, HostCall::Image(ImageCall::Find(_))) => {
                let disks = &self.hosts[node].disks;
                let copies = disks
                    .iter()
                    .flat_map(|(slot, it)| it.images.iter().map(|it| (*slot, it.clone())));
                Some(Reply::Images(ImageReport {
                    copies: copies.collect(),
                    admitting_slots: disks.keys().copied().collect(),
                    available_bytes: 1 << 40,
                }))
            }
            Call::Host(node, HostCall::GetListing(_)) => Some(Reply::Listing(
                self.listings.get(node).cloned().unwrap_or(StoredName::Unknown),
            )),
            Call::Host(node, HostCall::ListCopies(volume)) => {
                let mut replicas = self.hosts[node].replicas.clone();
                replicas.retain(|replica| replica.volume == *volume);
                let config = replicas.first().and_then(|replica| replica.config.clone());
                let location = config.map(|config| Location {
                    config,
                    is_committed: false,
                    has_controller: false,
                });
                Some(Reply::Copies(Copies { replicas, location, cached_config: None }))
            }
            Call::Host(_, HostCall::CommandReplica(_)) => {
                Some(Reply::Outcome(CommandOutcome::Done))
            }
            Call::GetCatalog => Some(Reply::Catalog(CatalogCopy {
                hosts: Arc::new(self.hosts.iter().map(|(id, h)| (*id, h.host.clone())).collect()),
                policy: Arc::new(self.policy.clone()),
                volumes: self.volumes.clone().into(),
                duplicates: Arc::new(self.duplicates.clone()),
                abandoned_volumes: Arc::new(
                    self.abandoned_volumes
                        .iter()
                        .map(|(&volume, name)| {
                            let location = VolumeLocation::new(volume, Vec::new());
                            (volume, qvol_core::AbandonedVolume { name: name.clone(), location })
                        })
                        .collect(),
                ),
                ..CatalogCopy::default()
            })),
            _ => Some(Reply::Done),
        }
    }
}

pub struct FleetNode(pub Mutex<Fleet>);

impl NodeClient for FleetNode {
    fn get_node_id(&self) -> NodeId {
        get_node_id(0)
    }

    fn start_call(
        &self,
        call: Call,
        timeout: Duration,
        on_result: Box<dyn FnOnce(CallResult) + Send>,
    ) {
        let mut fleet = self.0.lock().unwrap();
        let delay = match &call {
            Call::Host(node, _) => fleet.answer_delays.get(node).copied(),
            _ => None,
        };
        match (fleet.answer_call(&call), delay) {
            (Some(reply), None) => on_result(Ok(reply)),
            (Some(reply), Some(delay)) => drop(tokio::spawn(async move {
                tokio::time::sleep(delay).await;
                on_result(Ok(reply));
            })),
            // Later than the real node would, as from an overloaded event loop.
            (None, _) => drop(tokio::spawn(async move {
                tokio::time::sleep(timeout + Duration::from_secs(3600)).await;
                on_result(Err(CallError::Timeout));
            })),
        }
        if matches!(call, Call::Host(_, HostCall::SyncDisks))
            && let Some(change) = fleet.on_first_sync.take()
        {
            change(&mut fleet);
        }
        fleet.calls.push(call);
    }
}
