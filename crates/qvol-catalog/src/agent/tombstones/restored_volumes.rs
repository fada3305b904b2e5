//! Lists a deleted volume again once a restore of its hosts has given it a majority.
//!
//! A majority stores each deletion, so one that lacks it afterwards is from another history. The
//! tombstones in the store and on other hosts then only hide a volume that serves.

use std::{rc::Rc, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use qvol_core::{HostCall, NodeId, ReplicaStatus, Reply, VolumeId};

use crate::{
    Transaction,
    agent::{context::Context, io::Failure},
    records::get_tombstone_key,
};

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds the calls of one check. After an ordinary deletion, the status records are outdated for some seconds.
const SAMPLE_SIZE: usize = 32;
const MAX_CONCURRENT_CALL_COUNT: usize = 128;

pub async fn relist_restored_volumes(context: &Rc<Context>) {
    loop {
        context.io.sleep(CHECK_INTERVAL).await;
        if !context.syncer.state.borrow().is_leader() {
            continue;
        }
        let deletions = context.surveyor.state.borrow().volumes.list_reported_deletions();
        let sample = context.io.rng.borrow_mut().choose_multiple(deletions, SAMPLE_SIZE);
        let checks = sample.iter().map(|(volume, nodes)| check_deletion(context, *volume, nodes));
        if let Some(error) = join_all(checks).await.into_iter().find_map(Result::err) {
            tracing::debug!(%error, "listing a restored volume failed and will be retried");
        }
    }
}

/// Drops the tombstones of `volume` if `nodes` have a majority of it.
async fn check_deletion(
    context: &Context,
    volume: VolumeId,
    nodes: &[NodeId],
) -> Result<(), Failure> {
    let calls = nodes.iter().map(|node| context.io.call_host(*node, HostCall::ListCopies(volume)));
    let mut replicas = Vec::new();
    for reply in join_all(calls).await {
        if let Ok(Reply::Copies(copies)) = reply {
            replicas.extend(copies.replicas);
        }
    }
    let Some(config) = ReplicaStatus::find_live_config(replicas.iter()) else { return Ok(()) };
    tracing::warn!(
        volume = config.name,
        "listing a deleted volume that a restore has brought back"
    );
    let call = HostCall::ForgetDeletion { volume, epoch: config.version.epoch };
    let hosts = context.io.get_local_catalog().await?.hosts;
    // A host that misses the call reports the deletion on its return, which repeats all this.
    let call_host = async |node: &NodeId| _ = context.io.call_host(*node, call.clone()).await;
    stream::iter(hosts.keys()).for_each_concurrent(MAX_CONCURRENT_CALL_COUNT, call_host).await;
    let writes = vec![(get_tombstone_key(volume), None)];
    context.committer.commit(Transaction { guards: Vec::new(), writes }).await?;
    context.surveyor.state.borrow_mut().volumes.unmark_deleted(volume);
    // The index has dropped the volume's record.
    context.surveyor.survey_hosts(Duration::ZERO).await
}
