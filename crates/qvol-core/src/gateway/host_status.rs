//! Builds this host's status, in pages that each hold a range of volume ids.

use std::sync::Arc;

use super::Gateway;
use crate::{
    DiskSpace, HostStatus, Reply, StatusScope, VolumeConfig, VolumeId, status::pages::compress_page,
};

/// Of each list that holds configs.
const MAX_PAGE_CONFIG_COUNT: usize = 256;
/// Of the client records in such a list, each under 1 KiB. They are most of a large config, so a page
/// stays below [`crate::MAX_MESSAGE_BYTES`].
const MAX_PAGE_RECORD_COUNT: usize = 8 << 10;
const MAX_PAGE_ID_COUNT: usize = 16 << 10;

impl Gateway {
    pub(super) fn list_busy_volumes(&self, first_volume: VolumeId) -> Reply {
        let statuses = self.list_volume_statuses(first_volume, |_| true);
        let busy =
            statuses.filter(|it| it.usage.as_ref().is_some_and(|it| it.totals != it.earlier));
        let mut statuses = Vec::from_iter(busy.take(MAX_PAGE_CONFIG_COUNT + 1));
        let limits = [
            statuses.get(MAX_PAGE_CONFIG_COUNT).map(|status| status.config.volume),
            find_record_limit(statuses.iter().map(|status| &status.config)),
        ];
        let next_volume = limits.into_iter().flatten().filter(|it| *it > first_volume).min();
        statuses.retain(|it| next_volume.is_none_or(|next_volume| it.config.volume < next_volume));
        statuses.iter_mut().for_each(|status| remove_history(&mut status.config));
        Reply::Volumes { statuses, next_volume }
    }

    /// Unless `is_compressed`, returns [`Reply::HostPage`], or [`Reply::Host`] for the last page.
    pub(super) fn build_status_page(
        &self,
        first_volume: VolumeId,
        scope: &StatusScope,
        is_compressed: bool,
    ) -> Option<Reply> {
        let mut status = self.build_status(first_volume, scope)?;
        let HostStatus { volumes, replicas, attachments, deleted_volumes, .. } = &mut *status;
        replicas.sort_by_key(|replica| replica.volume);
        attachments.sort_by_key(|attachment| attachment.volume);
        let limits = [
            volumes.get(MAX_PAGE_CONFIG_COUNT).map(|status| status.config.volume),
            replicas.get(MAX_PAGE_CONFIG_COUNT).map(|replica| replica.volume),
            find_record_limit(volumes.iter().map(|status| &status.config)),
            find_record_limit(replicas.iter().filter_map(|replica| replica.config.as_ref())),
            attachments.get(MAX_PAGE_CONFIG_COUNT).map(|attachment| attachment.volume),
            deleted_volumes.get(MAX_PAGE_ID_COUNT).copied(),
        ];
        let next_volume = limits.into_iter().flatten().filter(|it| *it > first_volume).min();
        let is_in_page = |volume| next_volume.is_none_or(|next_volume| volume < next_volume);
        volumes.retain(|status| is_in_page(status.config.volume));
        replicas.retain(|replica| is_in_page(replica.volume));
        attachments.retain(|attachment| is_in_page(attachment.volume));
        deleted_volumes.retain(|volume| is_in_page(*volume));
        if *scope == StatusScope::Brief {
            let replica_configs = replicas.iter_mut().filter_map(|replica| replica.config.as_mut());
            replica_configs
                .chain(volumes.iter_mut().map(|it| &mut it.config))
                .for_each(remove_history);
        }
        Some(match next_volume {
            _ if is_compressed => {
                Reply::CompressedHostPage { page: compress_page(&status)?, next_volume }
            }
            Some(next_volume) => Reply::HostPage { status, next_volume },
            None => Reply::Host(status),
        })
    }

    /// Its lists start at `first_volume`, and each has the first entry past a page, if there is one.
    fn build_status(&self, first_volume: VolumeId, scope: &StatusScope) -> Option<Box<HostStatus>> {
        let context = &self.context;
        let disks = || self.shards.list_disks().map(|(_, disk)| disk);
        let first_disk = disks().next();
        let space = DiskSpace {
            reserve_bytes: disks().map(|disk| disk.space.reserve_bytes).sum(),
            capacity_bytes: disks().map(|disk| disk.space.capacity_bytes).sum(),
            free_bytes: disks().map(|disk| disk.space.free_bytes).sum(),
            is_full: first_disk.is_some() && disks().all(|disk| disk.space.is_full),
        };
        let replicas =
            self.shards.list_statuses(context, first_volume, scope, MAX_PAGE_CONFIG_COUNT + 1);
        Some(Box::new(HostStatus {
            host: context.directory.get_own_host()?.clone(),
            uptime: self.clock.get_uptime(),
            shards: self.shards.list_states(context),
            disks: self.shards.list_disk_statuses(),
            space,
            boot_number: first_disk.map_or(0, |disk| disk.boot_number),
            marker: disks().map(|disk| disk.marker).max().unwrap_or_default(),
            is_pinned: first_disk.is_some() && disks().all(|disk| disk.is_pinned),
            volumes: (self.list_volume_statuses(first_volume, |name| scope.includes(name)))
                .take(MAX_PAGE_CONFIG_COUNT + 1)
                .collect(),
            replicas: replicas.into_iter().map(|it| self.mark_blocked_replica(it)).collect(),
            attachments: (self.frontend.list_statuses(context, first_volume))
                .filter(|attachment| scope.includes(&attachment.name))
                .take(MAX_PAGE_CONFIG_COUNT + 1)
                .collect(),
            deleted_volumes: self.shards.list_deleted_volumes(
                first_volume,
                scope,
                MAX_PAGE_ID_COUNT + 1,
            ),
            tombstone_counts: self.shards.count_tombstones(),
            resync_limits: self.shards.resync_override.limits.unwrap_or(context.settings.resync),
            is_replacement_suspended: context.is_replacement_suspended(),
            incidents: self.list_incidents(),
            path_faults: self.context.path_faults.to_vec(),
            unix_time: context.unix_time,
            certificate_expiries: self.certificate_expiries.clone(),
            relayed_nodes: Some(self.relayed_nodes.clone()),
            vm_names: self.vm_names.clone(),
            frontends: self.frontend_statuses.list_frontends(context.now),
            incompatible_peers: self.incompatible_peers.clone(),
            closed_listeners: self.closed_listeners.clone(),
            duplicate_peers: (self.duplicate_peers.iter())
                .map(|peer| context.directory.get_host_name(*peer))
                .collect(),
            counters: disks()
                .fold(context.counters.clone(), |sum, disk| sum + disk.counters.clone()),
        }))
    }
}

/// Returns the first volume whose client records exceed [`MAX_PAGE_RECORD_COUNT`], with all before it.
fn find_record_limit<'a>(
    mut configs: impl Iterator<Item = &'a Arc<VolumeConfig>>,
) -> Option<VolumeId> {
    let mut record_count = 0;
    configs.find_map(|config| {
        record_count += config.writer.fences.len() + config.writer.list_unfenced_records().count();
        record_count += config.writer.former_holders.len() + config.writer.unrecorded_readers.len();
        (record_count > MAX_PAGE_RECORD_COUNT).then_some(config.volume)
    })
}

fn remove_history(config: &mut Arc<VolumeConfig>) {
    let config = Arc::make_mut(config);
    (config.events, config.epoch_history, config.epoch_archives) = Default::default();
    config.rollbacks = Default::default();
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClientRecord, MAX_FENCE_COUNT};

    #[test]
    fn page_ends_before_the_config_that_exceeds_the_record_limit() {
        let (session, machine, connection) = Default::default();
        let client = "vm@192.0.2.1".parse().unwrap();
        let record = ClientRecord { client, session, machine, connection };
        let configs = Vec::from_iter((0..17).map(|index| {
            let mut config = VolumeConfig { volume: VolumeId(index), ..VolumeConfig::default() };
            config.writer.fences = vec![record.clone(); MAX_FENCE_COUNT];
            Arc::new(config)
        }));
        assert_eq!(find_record_limit(configs[..16].iter()), None);
        assert_eq!(find_record_limit(configs.iter()), Some(VolumeId(16)));
    }
}
