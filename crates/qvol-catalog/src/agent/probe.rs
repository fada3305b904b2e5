//! Asks every host whether it holds a replica of some names. Concurrent creates share each round.
//!
//! A survey would tell the same, but its replies describe every replica in the fleet.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc, time::Duration};

use futures::{StreamExt, channel::oneshot, stream::FuturesUnordered};
use qvol_core::{HostCall, NodeId, Reply, VolumeId, compute_name_hash};

use super::{
    io::Io,
    survey::{STRAGGLER_DELAY, Surveyor, get_max_straggler_count},
};

/// Lets a round collect the creates of several store transactions.
const ROUND_INTERVAL: Duration = Duration::from_millis(20);

struct Probe {
    name_hash: u32,
    volume: VolumeId,
    sender: oneshot::Sender<bool>,
}

#[derive(Default)]
struct ProbeQueue {
    /// At most one for each task.
    probes: Vec<Probe>,
    has_worker: bool,
}

pub(super) struct Prober {
    io: Rc<Io>,
    surveyor: Rc<Surveyor>,
    probes: RefCell<ProbeQueue>,
}

impl Prober {
    pub fn new(io: Rc<Io>, surveyor: Rc<Surveyor>) -> Self {
        Self { io, surveyor, probes: RefCell::default() }
    }

    /// Returns whether the reachable hosts, asked after this call started, hold no replica that may
    /// have `name` except those of `volume`. Pending replicas count.
    pub async fn is_sole_holder(self: &Rc<Self>, name: &str, volume: VolumeId) -> bool {
        let (sender, receiver) = oneshot::channel();
        {
            let mut queue = self.probes.borrow_mut();
            queue.probes.push(Probe { name_hash: compute_name_hash(name), volume, sender });
            if !std::mem::replace(&mut queue.has_worker, true) {
                self.io.spawn(self, Self::run_worker);
            }
        }
        receiver.await.expect("the worker answers every probe")
    }

    async fn run_worker(self: &Rc<Self>) {
        loop {
            let probes = std::mem::take(&mut self.probes.borrow_mut().probes);
            if probes.is_empty() {
                self.probes.borrow_mut().has_worker = false;
                return;
            }
            let next_round_time = self.io.get_time() + ROUND_INTERVAL;
            let found = self.find_replicas(probes.iter().map(|probe| probe.name_hash)).await;
            for Probe { name_hash, volume, sender } in probes {
                let range = (name_hash, VolumeId(0))..=(name_hash, VolumeId(u64::MAX));
                let is_sole = |found: &BTreeSet<_>| found.range(range).all(|(_, id)| *id == volume);
                let _ = sender.send(found.as_ref().is_some_and(is_sole));
            }
            self.io.sleep_until(next_round_time).await;
        }
    }

    /// Waits for the same hosts as a survey does. Returns `None` if the local node does not answer.
    async fn find_replicas(
        &self,
        name_hashes: impl Iterator<Item = u32>,
    ) -> Option<BTreeSet<(u32, VolumeId)>> {
        let hosts = self.io.get_local_catalog().await.ok()?.hosts;
        let call = HostCall::FindReplicas(name_hashes.collect());
        let ask_host = async |node: &NodeId| (*node, self.io.call_host(*node, call.clone()).await);
        let mut calls = FuturesUnordered::from_iter(hosts.keys().map(ask_host));
        let mut awaited = BTreeSet::from_iter(hosts.keys().copied());
        awaited.retain(|node| !self.surveyor.state.borrow().is_unreachable(*node));
        let straggler_deadline = self.io.get_time() + STRAGGLER_DELAY;
        let mut found = BTreeSet::new();
        while !awaited.is_empty() {
            let answer = if awaited.len() > get_max_straggler_count(hosts.len()) {
                calls.next().await
            } else {
                self.io.run_until(straggler_deadline, calls.next()).await.flatten()
            };
            let Some((node, result)) = answer else { break };
            awaited.remove(&node);
            match result {
                Ok(Reply::Replicas(replicas) | Reply::PartialReplicas(replicas)) => {
                    found.extend(replicas)
                }
                _ => self.surveyor.state.borrow_mut().exclude_host(node),
            }
        }
        Some(found)
    }
}
