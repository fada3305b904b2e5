//! What the request handlers share.

use std::sync::Arc;

use qvol_catalog::Catalog;
use qvol_core::LoopMetrics;
use qvol_transport::credentials::Credentials;

use crate::{cluster::Cluster, latency::LatencyHistory, page::SurveyCache};

pub struct Service {
    pub cluster: Cluster,
    pub catalog: Catalog,
    pub get_loop_metrics: Arc<dyn Fn() -> LoopMetrics + Send + Sync>,
    pub credentials: Credentials,
    pub seeds: Vec<crate::Seed>,
    pub latency: LatencyHistory,
    pub watched_volumes: crate::voter_watch::WatchedVolumes,
    /// For callers with a certificate, and for those without.
    pub status_caches: [SurveyCache<crate::StatusReport>; 2],
    pub volume_cache: SurveyCache<Vec<crate::volume_lookup::VolumeSummary>>,
    pub quota_locks: crate::tenant_locks::QuotaLocks,
    pub spreading_images: crate::clones::SpreadingImages,
    pub held_origins: crate::images::HeldOrigins,
}
