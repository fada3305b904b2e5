//! Compacts etcd's history, but only if qvol is alone there: a compaction applies to all keys, and
//! breaks other programs' watches and reads of old revisions.

use std::{
    sync::{Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use tonic::{
    Code, Request, Status, client::Grpc, codegen::http::uri::PathAndQuery, transport::Channel,
};
use tonic_prost::ProstCodec;

use super::{etcd_protocol::*, *};

/// Starts the keys of every qvol cluster.
pub(super) const ROOT_PREFIX: &str = "/qvol/";

const WARNING_INTERVAL: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Compactor {
    /// When a shared etcd was last checked for compaction by others, and its revision then.
    last_check: Mutex<Option<(Instant, Revision)>>,
}

impl Compactor {
    pub async fn compact_history(
        &self,
        mut client: Grpc<Channel>,
        revision: Revision,
    ) -> Result<StoreResult, Status> {
        if let Some(evidence) = find_other_program(&mut client).await? {
            self.warn_if_uncompacted(&mut client, revision, &evidence).await?;
        } else {
            let request = CompactionRequest { revision };
            let result =
                call_method::<_, CompactionResponse>(&mut client, "Compact", request).await;
            // Another client has compacted further, or the store was restored.
            ignore_code(result, Code::OutOfRange)?;
        }
        Ok(Ok(StoreReply { revision, entries: Vec::new() }))
    }

    fn lock_last_check(&self) -> MutexGuard<'_, Option<(Instant, Revision)>> {
        self.last_check.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Warns at the first call, and after each [`WARNING_INTERVAL`] in which nobody compacted.
    async fn warn_if_uncompacted(
        &self,
        client: &mut Grpc<Channel>,
        revision: Revision,
        evidence: &str,
    ) -> Result<(), Status> {
        let last_check = *self.lock_last_check();
        let is_compacted = match last_check {
            Some((time, _)) if time.elapsed() < WARNING_INTERVAL => return Ok(()),
            Some((_, revision)) => {
                let request =
                    RangeRequest { key: ROOT_PREFIX.into(), revision, ..Default::default() };
                read_range(client, request)
                    .await
                    .is_err_and(|status| status.code() == Code::OutOfRange)
            }
            None => false,
        };
        *self.lock_last_check() = Some((Instant::now(), revision));
        if !is_compacted {
            tracing::warn!(
                "etcd is shared ({evidence}), so qvol does not compact its history; it fills up \
                 unless another program does, or it runs with --auto-compaction-retention"
            );
        }
        Ok(())
    }
}

/// Returns why this etcd counts as shared, if it does.
async fn find_other_program(client: &mut Grpc<Channel>) -> Result<Option<String>, Status> {
    // "\0" is the lowest key and, as an end, stands for no end. "0" follows "/".
    let prefix_end = ROOT_PREFIX.trim_end_matches('/').to_owned() + "0";
    for (start, end) in [("\0", ROOT_PREFIX), (&prefix_end, "\0")] {
        let request = RangeRequest {
            key: start.into(),
            range_end: end.into(),
            limit: 1,
            keys_only: true,
            ..Default::default()
        };
        let response = ignore_code(read_range(client, request).await, Code::PermissionDenied)?;
        let Some(response) = response else {
            return Ok(Some(format!("qvol's user may not read outside {ROOT_PREFIX}")));
        };
        if let Some(entry) = response.kvs.first() {
            return Ok(Some(format!("it has the key {:?}", String::from_utf8_lossy(&entry.key))));
        }
    }
    Ok(None)
}

async fn read_range(
    client: &mut Grpc<Channel>,
    request: RangeRequest,
) -> Result<RangeResponse, Status> {
    call_method(client, "Range", request).await
}

async fn call_method<T: prost::Message + 'static, R: prost::Message + Default + 'static>(
    client: &mut Grpc<Channel>,
    method: &str,
    request: T,
) -> Result<R, Status> {
    let path = PathAndQuery::try_from(format!("/etcdserverpb.KV/{method}"));
    let path = path.map_err(|error| Status::from_error(error.into()))?;
    client.ready().await.map_err(|error| Status::from_error(error.into()))?;
    Ok(client.unary(Request::new(request), path, ProstCodec::default()).await?.into_inner())
}

fn ignore_code<T>(result: Result<T, Status>, code: Code) -> Result<Option<T>, Status> {
    result.map(Some).or_else(|status| if status.code() == code { Ok(None) } else { Err(status) })
}
