//! One contract for all three stores, and the failures of the two real ones.

mod etcd_cluster;

use std::{collections::BTreeMap, net::Ipv4Addr, process::Command, sync::Mutex};

use base64::prelude::*;
use etcd_cluster::{EtcdCluster, wait_until_writable, write_certificates};
use futures::future::{BoxFuture, join_all};
use qvol_catalog::*;
use qvol_core::{ClusterId, ClusterPolicy, TenantId};
use rustix::process::Signal;
use tempfile::TempDir;

const CLUSTER: ClusterId = ClusterId(1);

struct SharedMemoryStore(Mutex<MemoryStore>);

impl Store for SharedMemoryStore {
    fn execute(&self, request: StoreRequest) -> BoxFuture<'_, StoreResult> {
        Box::pin(std::future::ready(self.0.lock().unwrap().execute(request)))
    }
}

fn build_commit(guards: &[Guard], writes: &[(&str, Option<&str>)]) -> StoreRequest {
    let writes = writes.iter().map(|(key, value)| ((*key).into(), value.map(String::from)));
    StoreRequest::Commit(Transaction { guards: guards.to_vec(), writes: writes.collect() })
}

fn build_guard(key: &str, value: Option<&str>) -> Guard {
    Guard::Equals(key.into(), value.map(String::from))
}

fn build_list(prefix: &str, after_key: &str, limit: usize) -> StoreRequest {
    StoreRequest::List { prefix: prefix.into(), after_key: after_key.into(), limit }
}

async fn commit(store: &dyn Store, writes: &[(&str, Option<&str>)]) -> Revision {
    store.execute(build_commit(&[], writes)).await.unwrap().revision
}

async fn list_keys(store: &dyn Store, request: StoreRequest) -> Vec<String> {
    store.execute(request).await.unwrap().entries.into_iter().map(|entry| entry.key).collect()
}

async fn check_contract(store: &dyn Store) {
    check_guards(store).await;
    check_paging(store).await;
    check_changes(store).await;
    check_limits(store).await;
}

async fn check_guards(store: &dyn Store) {
    let revision = commit(store, &[("key", Some("one")), ("empty", Some(""))]).await;
    let reply = store.execute(StoreRequest::Get(vec!["absent".into(), "key".into()])).await;
    let entries = vec![Entry { key: "key".into(), value: Some("one".into()), revision }];
    assert_eq!(reply, Ok(StoreReply { revision, entries }));
    for (guard, is_satisfied) in [
        (build_guard("key", Some("one")), true),
        (build_guard("key", Some("two")), false),
        (build_guard("key", None), false),
        (build_guard("empty", Some("")), true),
        (build_guard("empty", None), false),
        (build_guard("absent", None), true),
        (build_guard("absent", Some("")), false),
        (Guard::WrittenSince("key".into(), revision), true),
        (Guard::WrittenSince("key".into(), revision + 1), false),
        (Guard::WrittenSince("absent".into(), 0), false),
    ] {
        commit(store, &[("target", None)]).await;
        let guards = [build_guard("target", None), guard];
        let result = store.execute(build_commit(&guards, &[("target", Some("written"))])).await;
        assert_eq!(result.err(), (!is_satisfied).then_some(StoreError::Conflict), "{guards:?}");
        let keys = list_keys(store, StoreRequest::Get(vec!["target".into()])).await;
        assert_eq!(keys.len(), usize::from(is_satisfied), "{guards:?}");
    }
    let claim = build_commit(&[build_guard("lock", None)], &[("lock", Some("held"))]);
    let results = join_all((0..10).map(|_| store.execute(claim.clone()))).await;
    assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 1);
}

async fn check_paging(store: &dyn Store) {
    let keys = ["page", "page/a", "page/a.", "page/aa", "page/b", "page/é%_'", "page0"];
    commit(store, &keys.map(|key| (key, Some("value")))).await;
    commit(store, &[("page/b", None)]).await;
    assert_eq!(list_keys(store, build_list("page/", "", 2)).await, ["page/a", "page/a."]);
    assert_eq!(list_keys(store, build_list("page/", "page/a.", 9)).await, ["page/aa", "page/é%_'"]);
    assert!(list_keys(store, build_list("page/", "page/é%_'", 9)).await.is_empty());
    let prefixes = ["page0", "absent", "page/b", "page/a"].map(String::from);
    let keys = list_keys(store, StoreRequest::ListPrefixes(prefixes.into())).await;
    assert_eq!(keys, ["page0", "page/a", "page/a.", "page/aa"]);
}

async fn check_changes(store: &dyn Store) {
    let after = commit(store, &[("log/old", Some("0")), ("log/deleted", Some("0"))]).await;
    commit(store, &[("log/changed", Some("1")), ("other", Some("1"))]).await;
    commit(store, &[("log/deleted", None)]).await;
    let through = commit(store, &[("log/changed", Some("2")), ("log/new", Some("2"))]).await;
    let read_changes =
        |after| store.execute(StoreRequest::ReadChanges { prefix: "log/".into(), after, through });
    store.execute(StoreRequest::Compact(through + 1)).await.unwrap();
    let reply = read_changes(after).await.unwrap();
    assert_eq!(reply.revision, through);
    let changes = reply.entries.iter().map(|entry| (entry.key.as_str(), entry.value.as_deref()));
    let expected = [("log/changed", Some("2")), ("log/deleted", None), ("log/new", Some("2"))];
    assert_eq!(changes.collect::<BTreeMap<_, _>>(), expected.into());

    // Compacting again, or less, succeeds too.
    for revision in [through, through, after] {
        store.execute(StoreRequest::Compact(revision)).await.unwrap();
    }
    assert_eq!(read_changes(after).await, Err(StoreError::Compacted));
    // etcd forgets a deletion at the compaction revision itself, so no store replays that revision.
    assert_eq!(read_changes(through - 1).await, Err(StoreError::Compacted));
    assert_eq!(
        list_keys(store, build_list("log/", "", 9)).await,
        ["log/changed", "log/new", "log/old"]
    );
}

/// The largest transaction that the agent may send, and replies above gRPC's default of 4 MiB.
async fn check_limits(store: &dyn Store) {
    let value = "x".repeat(MAX_TRANSACTION_BYTES / MAX_OPERATION_COUNT - 32);
    for batch in 0..5 {
        let keys =
            Vec::from_iter((0..MAX_OPERATION_COUNT).map(|index| format!("large/{batch}/{index}")));
        let guards = Vec::from_iter(keys.iter().map(|key| build_guard(key, None)));
        let writes = Vec::from_iter(keys.iter().map(|key| (key.as_str(), Some(value.as_str()))));
        store.execute(build_commit(&guards, &writes)).await.unwrap();
        assert_eq!(list_keys(store, StoreRequest::Get(keys.clone())).await, keys);
    }
    assert_eq!(list_keys(store, build_list("large/", "", 1000)).await.len(), 640);
}

async fn check_cluster_isolation(config: &StoreConfig) {
    let other = config.open(ClusterId(2)).unwrap();
    assert!(list_keys(&*other, build_list("", "", 9)).await.is_empty());
}

#[track_caller]
fn assert_unavailable(result: StoreResult, text: &str) {
    assert!(
        matches!(&result, Err(StoreError::Unavailable(cause)) if cause.contains(text)),
        "{result:?}"
    );
}

#[tokio::test]
async fn memory_store_keeps_the_contract() {
    check_contract(&SharedMemoryStore(Mutex::default())).await;
}

#[tokio::test]
async fn sqlite_keeps_the_contract() {
    let directory = TempDir::new().unwrap();
    let config = StoreConfig::Sqlite { path: directory.path().join("store.db") };
    check_contract(&*config.open(CLUSTER).unwrap()).await;
    check_cluster_isolation(&config).await;
}

#[tokio::test]
async fn sqlite_reports_a_held_lock_and_notices_a_deleted_file() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("store.db");
    let store = StoreConfig::Sqlite { path: path.clone() }.open(CLUSTER).unwrap();
    commit(&*store, &[("key", Some("1"))]).await;
    let lock = SqliteLock::acquire(&path).unwrap();
    assert_unavailable(store.execute(StoreRequest::Get(vec!["key".into()])).await, "locked");
    assert_unavailable(store.execute(build_commit(&[], &[("key", None)])).await, "locked");
    drop(lock);
    assert_eq!(list_keys(&*store, build_list("", "", 9)).await, ["key"]);

    for file in directory.path().read_dir().unwrap() {
        std::fs::remove_file(file.unwrap().path()).unwrap();
    }
    assert_eq!(store.execute(build_list("", "", 9)).await, Ok(StoreReply::default()));
}

#[tokio::test]
async fn etcd_keeps_the_contract_over_tls_and_needs_the_right_certificates() {
    let etcd = EtcdCluster::start(1, true).await;
    check_contract(&*etcd.get_config().open(CLUSTER).unwrap()).await;
    check_cluster_isolation(&etcd.get_config()).await;

    let directory = TempDir::new().unwrap();
    let foreign = write_certificates(directory.path(), Ipv4Addr::LOCALHOST);
    let own = etcd.tls.clone().unwrap();
    for (tls, text) in [
        (EtcdTls { identity_files: None, ..own.clone() }, "etcd https://"),
        (EtcdTls { identity_files: foreign.identity_files, ..own.clone() }, "etcd https://"),
        (EtcdTls { ca_file: foreign.ca_file, ..own.clone() }, "invalid peer certificate"),
        (EtcdTls { ca_file: directory.path().join("absent.pem"), ..own }, "absent.pem"),
    ] {
        let config = StoreConfig::Etcd { endpoints: etcd.endpoints.clone(), tls: Some(tls) };
        assert_unavailable(
            config.open(CLUSTER).unwrap().execute(build_list("", "", 1)).await,
            text,
        );
    }
}

#[tokio::test]
async fn etcd_is_compacted_only_while_no_other_program_has_keys_in_it() {
    let etcd = EtcdCluster::start(1, false).await;
    let store = etcd.get_config().open(CLUSTER).unwrap();
    // The other program uses etcd's JSON gateway. Returns whether its request succeeds.
    let call_gateway = |method: &str, key: &str, revision: Revision| {
        let body = format!(r#"{{"key":"{}","revision":{revision}}}"#, BASE64_STANDARD.encode(key));
        let mut curl = Command::new("curl");
        curl.args(["--fail", "--noproxy", "*", "--data", &body]);
        curl.arg(format!("{}/v3/kv/{method}", etcd.endpoints[0])).output().unwrap().status.success()
    };
    let is_compactable = async || {
        let old_revision = commit(&*store, &[("key", Some("1"))]).await;
        let revision = commit(&*store, &[("key", Some("2"))]).await;
        store.execute(StoreRequest::Compact(revision)).await.unwrap();
        !call_gateway("range", "key", old_revision)
    };
    for foreign_key in ["/other/key", "/qvol", "/qvol0", "registry"] {
        assert!(call_gateway("put", foreign_key, 0));
        assert!(!is_compactable().await, "{foreign_key}");
        assert!(call_gateway("deleterange", foreign_key, 0));
    }
    // Another qvol cluster expects compaction.
    commit(&*etcd.get_config().open(ClusterId(2)).unwrap(), &[("key", Some("1"))]).await;
    assert!(is_compactable().await);
}

#[tokio::test]
async fn etcd_client_fails_over_from_each_paused_member() {
    let etcd = EtcdCluster::start(3, false).await;
    let store = etcd.get_config().open(CLUSTER).unwrap();
    for member_index in 0..3 {
        etcd.send_signal(member_index, Signal::STOP);
        wait_until_writable(&*store).await;
        etcd.send_signal(member_index, Signal::CONT);
    }
    (0..3).for_each(|member_index| etcd.send_signal(member_index, Signal::STOP));
    assert_unavailable(store.execute(build_list("", "", 1)).await, "etcd http://");
}

#[tokio::test]
async fn etcd_client_keeps_its_member_after_an_error_that_every_member_gives() {
    let etcd = EtcdCluster::start(1, false).await;
    let mut endpoints = etcd.endpoints.clone();
    // Nothing listens there, so the request after a failover fails.
    endpoints.push(format!("{}:1", endpoints[0].rsplit_once(':').unwrap().0));
    let store = StoreConfig::Etcd { endpoints, tls: None }.open(CLUSTER).unwrap();
    wait_until_writable(&*store).await;
    let value = "x".repeat(1600 << 10);
    let result = store.execute(build_commit(&[], &[("key", Some(&value))])).await;
    assert_unavailable(result, "request is too large");
    commit(&*store, &[("key", Some("1"))]).await;

    let body = r#"{"action":"ACTIVATE","alarm":"NOSPACE"}"#;
    let mut curl = Command::new("curl");
    curl.args(["--fail", "--noproxy", "*", "--data", body]);
    curl.arg(format!("{}/v3/maintenance/alarm", etcd.endpoints[0]));
    assert!(curl.output().unwrap().status.success());
    let result = store.execute(build_commit(&[], &[("key", Some("2"))])).await;
    assert_unavailable(result, "database space exceeded");
    assert_eq!(list_keys(&*store, build_list("key", "", 1)).await, ["key"]);
}

#[test]
fn policy_at_all_its_limits_fits_in_one_transaction() {
    const HISTORY: u64 = 9_999_999_999_999;
    let mut policy = ClusterPolicy::default();
    for index in 0..qvol_core::MAX_HOST_POLICY_COUNT as u64 {
        policy.set_draining(qvol_core::NodeId(u64::MAX - index), false, HISTORY);
    }
    let serials = (0..qvol_core::MAX_REVOKED_SERIAL_COUNT).map(|index| format!("f{index:039}"));
    policy.revoked_serials.extend(serials);
    for index in 0..qvol_core::MAX_TENANT_COUNT as u32 {
        let tenant = policy.tenants.entry(TenantId(TenantId::MAX.0 - index)).or_default();
        tenant.name = format!("{index:063}");
        tenant.quota_bytes.set_value(Some(u64::MAX), HISTORY);
    }
    for index in 0..qvol_core::MAX_SHARED_IMAGE_COUNT as u64 {
        let image = policy.shared_images.entry(qvol_core::ImageId(u64::MAX - index)).or_default();
        image.set_value(false, HISTORY);
    }
    let byte_count = serde_json::to_string(&policy).unwrap().len();
    assert!(byte_count < MAX_TRANSACTION_BYTES - (64 << 10), "{byte_count} bytes");
}

#[tokio::test]
async fn etcd_client_fails_over_to_members_that_its_config_lacks() {
    let etcd = EtcdCluster::start(3, false).await;
    let open_store = |url: &String| {
        StoreConfig::Etcd { endpoints: vec![url.clone()], tls: None }.open(CLUSTER).unwrap()
    };
    // A member advertises its client URLs only once it has started.
    for url in &etcd.endpoints {
        wait_until_writable(&*open_store(url)).await;
    }
    let store = open_store(&etcd.endpoints[0]);
    check_contract(&*store).await;
    etcd.send_signal(0, Signal::KILL);
    wait_until_writable(&*store).await;
}

#[tokio::test]
async fn etcd_client_keeps_the_members_across_a_restart_with_the_same_config() {
    let etcd = EtcdCluster::start(3, false).await;
    let directory = tempfile::tempdir().unwrap();
    let open_store = |url: &str, cache_directory| {
        let config = StoreConfig::Etcd { endpoints: vec![url.into()], tls: None };
        config.open_with_cache(CLUSTER, cache_directory).unwrap()
    };
    for url in &etcd.endpoints {
        wait_until_writable(&*open_store(url, None)).await;
    }
    let cache_directory = Some(directory.path());
    check_contract(&*open_store(&etcd.endpoints[0], cache_directory)).await;
    etcd.send_signal(0, Signal::KILL);
    wait_until_writable(&*open_store(&etcd.endpoints[0], cache_directory)).await;

    let other_config =
        StoreConfig::Etcd { endpoints: vec![etcd.endpoints[0].clone(); 2], tls: None };
    let store = other_config.open_with_cache(CLUSTER, cache_directory).unwrap();
    for _ in 0..4 {
        assert_unavailable(store.execute(build_list("", "", 1)).await, &etcd.endpoints[0]);
    }
}

#[test]
fn etcd_endpoints_must_match_the_tls_setting() {
    let tls = EtcdTls { ca_file: "ca.pem".into(), identity_files: None };
    for (endpoints, tls) in [
        (vec![], None),
        (vec!["etcd.invalid:2379".into()], None),
        (vec!["https://etcd.invalid:2379".into()], None),
        (vec!["http://etcd.invalid:2379".into()], Some(tls)),
    ] {
        let error = StoreConfig::Etcd { endpoints, tls }.open(CLUSTER).err().unwrap();
        assert!(error.to_string().contains("etcd endpoint"), "{error}");
    }
}
