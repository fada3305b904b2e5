//! The endpoints of etcd: those of the config, and those that its members advertise.

use std::{
    fs,
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tonic::{
    Request,
    client::Grpc,
    codegen::http::{Uri, uri::PathAndQuery},
    transport::{Channel, Endpoint},
};
use tonic_prost::ProstCodec;

use super::{STORE_TIMEOUT, etcd_protocol::*};

const REFRESH_INTERVAL: Duration = Duration::from_secs(30);
const MAX_ADVERTISED_COUNT: usize = 16;

pub(super) struct Members {
    configured: Vec<Endpoint>,
    /// Keeps the advertised endpoints across restarts.
    cache_path: Option<PathBuf>,
    state: Mutex<State>,
}

#[derive(Serialize, Deserialize)]
struct Cache {
    configured: Vec<String>,
    advertised: Vec<String>,
}

struct State {
    /// Those that the config lacks.
    advertised: Vec<Endpoint>,
    refreshed_at: Option<Instant>,
}

impl Members {
    /// Ignores a cache that was saved under other `configured` endpoints, which may be another etcd.
    pub fn new(configured: Vec<Endpoint>, cache_path: Option<PathBuf>) -> Arc<Self> {
        let bytes = cache_path.as_ref().and_then(|path| fs::read(path).ok());
        let cache = bytes.and_then(|bytes| serde_json::from_slice::<Cache>(&bytes).ok());
        let cache = cache.filter(|cache| cache.configured == format_urls(&configured));
        let urls = cache.into_iter().flat_map(|cache| cache.advertised);
        let advertised = urls.filter_map(|url| Endpoint::from_shared(url).ok()).collect();
        Arc::new(Self {
            configured,
            cache_path,
            state: State { advertised, refreshed_at: None }.into(),
        })
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Consecutive values of `number` select each endpoint in turn.
    pub fn get_endpoint(&self, number: usize) -> Endpoint {
        let state = self.lock_state();
        let endpoints = Vec::from_iter(self.configured.iter().chain(&state.advertised));
        endpoints[number % endpoints.len()].clone()
    }

    /// Reads the member list in the background. `channel` leads to `uri`, which has just answered.
    pub fn refresh_if_due(self: &Arc<Self>, uri: Uri, channel: Channel) {
        let mut state = self.lock_state();
        if state.refreshed_at.is_none_or(|time| time.elapsed() >= REFRESH_INTERVAL) {
            state.refreshed_at = Some(Instant::now());
            tokio::spawn(tokio::time::timeout(STORE_TIMEOUT, self.clone().refresh(uri, channel)));
        }
    }

    async fn refresh(self: Arc<Self>, uri: Uri, channel: Channel) -> Option<()> {
        let mut client = Grpc::new(channel);
        client.ready().await.ok()?;
        let path = PathAndQuery::from_static("/etcdserverpb.Cluster/MemberList");
        let response =
            client.unary(Request::new(MemberListRequest {}), path, ProstCodec::default());
        let MemberListResponse { members } = response.await.ok()?.into_inner();
        let urls = members.into_iter().filter(|it| !it.is_learner).flat_map(|it| it.client_urls);
        let mut endpoints = Vec::from_iter(urls.filter_map(|url| Endpoint::from_shared(url).ok()));
        // Behind a proxy or an alias, the advertised URLs may not be meant for this machine.
        endpoints.iter().find(|endpoint| *endpoint.uri() == uri)?;
        endpoints.retain(|endpoint| {
            let other = endpoint.uri();
            other.scheme() == uri.scheme()
                // Such a URL of another machine's member could lead to an unrelated etcd here.
                && (!is_local(other) || other.host() == uri.host())
                && self.configured.iter().all(|configured| configured.uri() != other)
        });
        endpoints.truncate(MAX_ADVERTISED_COUNT);
        let advertised = format_urls(&endpoints);
        let previous = std::mem::replace(&mut self.lock_state().advertised, endpoints);
        let path = self.cache_path.clone().filter(|_| format_urls(&previous) != advertised)?;
        let cache = Cache { configured: format_urls(&self.configured), advertised };
        // A torn file does not parse, and counts as absent.
        let bytes = serde_json::to_vec(&cache).ok()?;
        let result = tokio::task::spawn_blocking(|| fs::write(path, bytes)).await.ok()?;
        result.inspect_err(|error| tracing::warn!(%error, "cannot save etcd's members")).ok()
    }
}

fn format_urls(endpoints: &[Endpoint]) -> Vec<String> {
    endpoints.iter().map(|endpoint| endpoint.uri().to_string()).collect()
}

fn is_local(uri: &Uri) -> bool {
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost"
        || host.parse().is_ok_and(|ip: std::net::IpAddr| ip.is_loopback() || ip.is_unspecified())
}
