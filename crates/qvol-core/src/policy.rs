//! The operator's decisions for the whole cluster.
//!
//! Only a store transaction makes a decision. Copies are combined with [`ClusterPolicy::merge`], which
//! is commutative, associative and idempotent, so no old cache or backup undoes a later decision.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{Hash, Hasher},
};

use serde::{Deserialize, Serialize};

use crate::{ImageId, MAX_SHARED_IMAGE_COUNT, MAX_TENANT_COUNT, NodeId, TenantId, TenantPolicy};

/// The feature level of release 0.3.0.
pub const BASE_FEATURE_LEVEL: u32 = 1;
/// The highest feature level that this release implements.
pub const MAX_FEATURE_LEVEL: u32 = BASE_FEATURE_LEVEL;
/// Of the hosts that were ever drained or removed. With [`MAX_REVOKED_SERIAL_COUNT`], it keeps the
/// policy within one store transaction.
pub const MAX_HOST_POLICY_COUNT: usize = 4096;
pub const MAX_REVOKED_SERIAL_COUNT: usize = 4096;

/// A value that can be changed back. Of two copies, the one with the higher `version` is kept.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Versioned<T> {
    /// The store's history number, which rises with each wipe or restore, and a counter.
    pub version: (u64, u64),
    pub value: T,
}

impl<T> Versioned<T> {
    pub fn set_value(&mut self, value: T, history: u64) {
        self.version = (self.version.0.max(history), self.version.1.saturating_add(1));
        self.value = value;
    }
}

/// Of two copies, the greater is kept, so a removal also ends every earlier drain.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(default)]
pub struct HostPolicy {
    /// A host of this name with a lower [`crate::HostInfo::generation`] is removed.
    pub min_generation: u32,
    pub is_draining: Versioned<bool>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct ClusterPolicy {
    pub hosts: BTreeMap<NodeId, HostPolicy>,
    /// In lowercase hexadecimal, without leading zeros.
    pub revoked_serials: BTreeSet<String>,
    /// The highest feature level that nodes may use, or 0 until the first reconciler has set it.
    pub cluster_version: u32,
    /// The rebalancer starts no move. Drains and replacements continue.
    pub is_rebalancing_paused: Versioned<bool>,
    /// A deleted tenant stays, so that its certificates remain refused and its id is not reused.
    pub tenants: BTreeMap<TenantId, TenantPolicy>,
    /// Whether every tenant may clone the image.
    pub shared_images: BTreeMap<ImageId, Versioned<bool>>,
}

impl ClusterPolicy {
    pub fn get_host(&self, node: NodeId) -> HostPolicy {
        self.hosts.get(&node).copied().unwrap_or_default()
    }

    /// Whether the host admits no new replica.
    pub fn is_draining(&self, node: NodeId) -> bool {
        self.get_host(node).is_draining.value
    }

    pub fn set_draining(&mut self, node: NodeId, is_draining: bool, history: u64) {
        self.hosts.entry(node).or_default().is_draining.set_value(is_draining, history);
    }

    /// Adds a draining flag of a release before 0.3.0. Every later decision outranks it.
    pub fn merge_legacy_drain(&mut self, node: NodeId, is_draining: bool, unix_time: u64) {
        let is_draining = Versioned { version: (0, unix_time), value: is_draining };
        self.merge_host(node, HostPolicy { min_generation: 0, is_draining });
    }

    pub fn is_banned(&self, node: NodeId, generation: u32) -> bool {
        generation < self.get_host(node).min_generation
    }

    /// Bans `generation` of the host, and all earlier ones.
    pub fn ban_host(&mut self, node: NodeId, generation: u32) {
        let min_generation = generation.saturating_add(1);
        self.merge_host(node, HostPolicy { min_generation, ..HostPolicy::default() });
    }

    pub fn get_cluster_version(&self) -> u32 {
        self.cluster_version.max(BASE_FEATURE_LEVEL)
    }

    /// Fails if a binary of `feature_level` cannot read what the cluster may have written.
    pub fn check_feature_level(&self, feature_level: u32) -> Result<(), String> {
        if feature_level < self.cluster_version {
            return Err(format!(
                "the cluster's upgrade to feature level {} is finalized, and this qvol has only \
                 level {feature_level}: install the release that the other hosts run",
                self.cluster_version
            ));
        }
        Ok(())
    }

    /// Changes with each removal.
    pub fn count_removals(&self) -> u64 {
        self.hosts.values().map(|host| u64::from(host.min_generation)).sum()
    }

    pub fn merge(&mut self, other: &Self) {
        let Self {
            hosts,
            revoked_serials,
            cluster_version,
            is_rebalancing_paused,
            tenants,
            shared_images,
        } = other;
        merge_maps(&mut self.tenants, tenants);
        merge_maps(&mut self.shared_images, shared_images);
        self.is_rebalancing_paused = self.is_rebalancing_paused.max(*is_rebalancing_paused);
        merge_maps(&mut self.hosts, hosts);
        self.revoked_serials.extend(revoked_serials.iter().cloned());
        self.cluster_version = self.cluster_version.max(*cluster_version);
    }

    fn merge_host(&mut self, node: NodeId, host: HostPolicy) {
        let known = self.hosts.entry(node).or_default();
        *known = host.max(*known);
    }

    /// Fails if this policy has grown from `previous` past a limit.
    pub fn check_growth(&self, previous: &Self) -> Result<(), String> {
        if self.hosts.len() > MAX_HOST_POLICY_COUNT.max(previous.hosts.len()) {
            return Err(format!(
                "the cluster has drained or removed {MAX_HOST_POLICY_COUNT} host names, which is \
                 the limit"
            ));
        }
        if self.tenants.len() > MAX_TENANT_COUNT.max(previous.tenants.len()) {
            return Err(format!(
                "the cluster has had {MAX_TENANT_COUNT} tenants, which is the limit"
            ));
        }
        if self.shared_images.len() > MAX_SHARED_IMAGE_COUNT.max(previous.shared_images.len()) {
            return Err(format!(
                "the cluster has shared {MAX_SHARED_IMAGE_COUNT} images, which is the limit"
            ));
        }
        if self.revoked_serials.len() > MAX_REVOKED_SERIAL_COUNT.max(previous.revoked_serials.len())
        {
            return Err(format!(
                "the cluster has revoked {MAX_REVOKED_SERIAL_COUNT} certificates, which is the \
                 limit: withdraw others with `qvol cert rotate-ca`"
            ));
        }
        Ok(())
    }

    /// Two releases may compute different digests of one policy, which costs each peer one pull.
    pub(crate) fn compute_digest(&self) -> u64 {
        let mut hasher = std::hash::DefaultHasher::new();
        self.hash(&mut hasher);
        hasher.finish()
    }
}

/// Keeps the greater value of each key.
fn merge_maps<K: Ord + Copy, V: Ord + Clone>(known: &mut BTreeMap<K, V>, other: &BTreeMap<K, V>) {
    for (key, value) in other {
        if known.get(key) < Some(value) {
            known.insert(*key, value.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate_policy(rng: &mut fastrand::Rng) -> ClusterPolicy {
        let mut policy = ClusterPolicy { cluster_version: rng.u32(..3), ..<_>::default() };
        for _ in 0..rng.usize(..6) {
            let node = NodeId(rng.u64(..3));
            match rng.u8(..4) {
                0 => policy.ban_host(node, rng.u32(..2)),
                1 => policy.merge_legacy_drain(node, rng.bool(), rng.u64(..3)),
                2 => _ = policy.revoked_serials.insert(rng.u8(..4).to_string()),
                _ => policy.set_draining(node, rng.bool(), rng.u64(1..3)),
            }
        }
        policy
    }

    fn merge_all<const N: usize>(policies: [&ClusterPolicy; N]) -> ClusterPolicy {
        let mut merged = ClusterPolicy::default();
        policies.into_iter().for_each(|policy| merged.merge(policy));
        merged
    }

    #[test]
    fn merge_ignores_order_and_repetition_and_undoes_no_removal() {
        let mut rng = fastrand::Rng::with_seed(0);
        for _ in 0..1000 {
            let [first, second, third] = [(); 3].map(|()| generate_policy(&mut rng));
            let merged = merge_all([&first, &second, &third]);
            assert_eq!(merged, merge_all([&merge_all([&third, &second]), &first, &third]));
            assert!(merged.revoked_serials.is_superset(&second.revoked_serials));
            assert!(merged.cluster_version >= second.cluster_version);
            for (node, host) in &second.hosts {
                assert!(merged.get_host(*node).min_generation >= host.min_generation);
            }
        }
    }

    #[test]
    fn decision_after_a_wipe_outranks_all_earlier_ones() {
        let (mut before, mut after) = (ClusterPolicy::default(), ClusterPolicy::default());
        before.merge_legacy_drain(NodeId(1), true, u64::MAX);
        before.set_draining(NodeId(1), true, 1);
        after.set_draining(NodeId(1), false, 2);
        assert!(!merge_all([&before, &after]).is_draining(NodeId(1)));
    }
}
