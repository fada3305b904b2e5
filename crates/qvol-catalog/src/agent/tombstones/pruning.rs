//! Removes the store's oldest tombstones and tokens.

use std::time::Duration;

use qvol_core::VolumeId;

use crate::{
    Entry, MAX_OPERATION_COUNT, Revision, Transaction,
    agent::{context::Context, io::Failure, sync::PAGE_SIZE},
    records::{DELETED_PREFIX, TOKEN_PREFIX, get_tombstone_key, is_deletion},
};

/// The store keeps this many of the newest, and each of a volume that a host's last report has.
pub const MAX_STORED_TOMBSTONE_COUNT: usize = 4096;
/// The store keeps this many of the newest, and each one of the last [`PRUNING_INTERVAL`]. A node
/// whose last token is pruned reads the whole catalog.
const MAX_STORED_TOKEN_COUNT: usize = 4096;
const PRUNING_INTERVAL: Duration = Duration::from_secs(20);
/// The volumes of an older survey would keep their tombstones for ever.
const MAX_SURVEY_AGE: Duration = Duration::from_secs(30);
/// Bounds how long one pass of the reconciler prunes tombstones.
const MAX_PRUNED_COUNT: usize = 16 << 10;

#[derive(Default)]
pub struct Pruner {
    next_time: Duration,
    /// When the tokens were last pruned, and the store's revision at that time.
    last_token_pruning: (Duration, Revision),
}

impl Pruner {
    /// The survey must have merged the status records. A volume that one of them has would otherwise
    /// be listed again.
    pub async fn prune_if_due(&mut self, context: &Context) -> Result<(), Failure> {
        if context.io.get_time() < self.next_time {
            return Ok(());
        }
        self.next_time = context.io.get_time() + PRUNING_INTERVAL;
        self.prune_tokens(context).await?;
        self.prune_tombstones(context).await
    }

    async fn prune_tokens(&mut self, context: &Context) -> Result<(), Failure> {
        let (now, (last_time, last_revision)) = (context.io.get_time(), self.last_token_pruning);
        if now < last_time + PRUNING_INTERVAL {
            return Ok(());
        }
        let mut tokens = Vec::new();
        let visit = |entry: Entry| tokens.push((entry.revision, entry.key));
        context.io.list_entries(TOKEN_PREFIX, PAGE_SIZE, visit).await?;
        tokens.sort_unstable();
        self.last_token_pruning = (now, tokens.last().map_or(0, |(revision, _)| *revision));
        tokens.truncate(tokens.len().saturating_sub(MAX_STORED_TOKEN_COUNT));
        tokens.retain(|(revision, _)| *revision < last_revision);
        delete_keys(context, tokens.into_iter().map(|(_, key)| key)).await
    }

    async fn prune_tombstones(&mut self, context: &Context) -> Result<(), Failure> {
        let mut tombstones = Vec::new();
        let visit = |entry: Entry| {
            if let Ok(volume) = entry.key[DELETED_PREFIX.len()..].parse::<VolumeId>()
                && is_deletion(&entry)
            {
                tombstones.push((entry.revision, volume));
            }
        };
        context.io.list_entries(DELETED_PREFIX, PAGE_SIZE, visit).await?;
        if tombstones.len() <= MAX_STORED_TOMBSTONE_COUNT {
            return Ok(());
        }
        context.surveyor.survey_hosts(MAX_SURVEY_AGE).await?;
        let reported = context.surveyor.state.borrow().volumes.list_reported();
        tombstones.retain(|(_, volume)| !reported.contains(volume));
        tombstones.sort_unstable();
        let excess_count = tombstones.len().saturating_sub(MAX_STORED_TOMBSTONE_COUNT);
        let pruned = &tombstones[..excess_count.min(MAX_PRUNED_COUNT)];
        delete_keys(context, pruned.iter().map(|(_, volume)| get_tombstone_key(*volume))).await?;
        if excess_count > MAX_PRUNED_COUNT {
            self.next_time = Duration::ZERO;
        }
        Ok(())
    }
}

async fn delete_keys(context: &Context, keys: impl Iterator<Item = String>) -> Result<(), Failure> {
    // One at a time, which leaves the committer's other workers to the operator's requests.
    for page in Vec::from_iter(keys.map(|key| (key, None))).chunks(MAX_OPERATION_COUNT) {
        context.committer.commit(Transaction { guards: Vec::new(), writes: page.into() }).await?;
    }
    Ok(())
}
