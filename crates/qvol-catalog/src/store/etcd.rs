//! A thin etcd client. It talks to one member, and moves to the next when that one fails.

use std::{
    error::Error,
    io,
    path::Path,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use futures::{StreamExt, future::BoxFuture, stream};
use qvol_core::ClusterId;
use tonic::{
    Code, Request, Status,
    client::Grpc,
    codegen::http::{Uri, uri::PathAndQuery},
    transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity},
};
use tonic_prost::ProstCodec;

use super::{
    etcd_history::{Compactor, ROOT_PREFIX},
    etcd_members::Members,
    etcd_protocol::*,
    *,
};

/// Below [`STORE_TIMEOUT`], so that a member that does not answer is noticed here.
const MEMBER_TIMEOUT: Duration = STORE_TIMEOUT.saturating_sub(Duration::from_millis(100));
/// A watch response holds up to 1,000 revisions of any size.
const MAX_RESPONSE_BYTES: usize = 64 << 20;
const MEMBERS_FILE: &str = "etcd-members";

pub(super) struct EtcdStore {
    members: Arc<Members>,
    tls: Option<EtcdTls>,
    /// Starts every key of this cluster.
    namespace: String,
    connection: Mutex<Connection>,
    compactor: Compactor,
}

struct Connection {
    /// Selects the endpoint, and tells whether a failure is of the current connection.
    number: usize,
    channel: Option<(Uri, Channel)>,
    /// A request has succeeded on it. Until then, a refusal may come from a wrong endpoint.
    has_succeeded: bool,
}

impl EtcdStore {
    pub(super) fn new(
        urls: &[String],
        tls: Option<EtcdTls>,
        cluster: ClusterId,
        cache_directory: Option<&Path>,
    ) -> io::Result<Self> {
        let scheme = if tls.is_some() { "https" } else { "http" };
        let parse_endpoint = |url: &String| {
            let endpoint = Endpoint::from_shared(url.clone()).ok();
            endpoint.filter(|endpoint| endpoint.uri().scheme_str() == Some(scheme)).ok_or_else(
                || {
                    io::Error::other(format!(
                        "invalid etcd endpoint {url:?}: use https://HOST:PORT with a CA file, or \
                     http://HOST:PORT without one"
                    ))
                },
            )
        };
        let endpoints = urls.iter().map(parse_endpoint).collect::<io::Result<Vec<_>>>()?;
        if endpoints.is_empty() {
            return Err(io::Error::other("the list of etcd endpoints is empty: name at least one"));
        }
        // Spreads a fleet's connections over the members.
        let number = std::process::id() as usize;
        let connection = Mutex::new(Connection { number, channel: None, has_succeeded: false });
        let namespace = format!("{ROOT_PREFIX}{cluster}/");
        Ok(Self {
            members: Members::new(endpoints, cache_directory.map(|it| it.join(MEMBERS_FILE))),
            tls,
            namespace,
            connection,
            compactor: Compactor::default(),
        })
    }

    fn lock_connection(&self) -> MutexGuard<'_, Connection> {
        self.connection.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn get_channel(&self) -> Result<(usize, (Uri, Channel)), Box<dyn Error>> {
        let mut connection = self.lock_connection();
        if let Some(channel) = &connection.channel {
            return Ok((connection.number, channel.clone()));
        }
        let mut endpoint = self.members.get_endpoint(connection.number);
        let uri = endpoint.uri().clone();
        if let Some(tls) = &self.tls {
            let read_file = |path: &Path| {
                std::fs::read(path).map_err(|error| format!("{}: {error}", path.display()))
            };
            let ca = Certificate::from_pem(read_file(&tls.ca_file)?);
            let mut config = ClientTlsConfig::new().ca_certificate(ca);
            if let Some((certificate, key)) = &tls.identity_files {
                config =
                    config.identity(Identity::from_pem(read_file(certificate)?, read_file(key)?));
            }
            endpoint = endpoint.tls_config(config)?;
        }
        let channel = endpoint.connect_timeout(MEMBER_TIMEOUT).connect_lazy();
        Ok((connection.number, connection.channel.insert((uri, channel)).clone()))
    }

    /// Makes one attempt on the current member, and fails over if it does not answer in `timeout`.
    pub(super) async fn execute_within(
        &self,
        request: StoreRequest,
        timeout: Duration,
    ) -> StoreResult {
        let (number, (uri, channel)) = self.get_channel().map_err(|error| {
            StoreError::Unavailable(format!("etcd TLS files: {}", get_root_cause(&*error)))
        })?;
        let response = self.send_request(channel.clone(), request);
        let response = tokio::time::timeout(timeout, response).await;
        let mut connection = self.lock_connection();
        let is_current = connection.number == number;
        let (cause, keeps_member) = match response {
            Ok(Ok(result)) => {
                connection.has_succeeded |= is_current;
                self.members.refresh_if_due(uri, channel);
                return result;
            }
            Ok(Err(status)) => (
                status.source().map_or(status.message().into(), get_root_cause),
                connection.has_succeeded && is_refused_by_all_members(&status),
            ),
            Err(_) => (format!("no answer within {timeout:?}"), false),
        };
        if is_current && !keeps_member {
            *connection = Connection { number: number + 1, channel: None, has_succeeded: false };
        }
        Err(StoreError::Unavailable(format!("etcd {uri}: {cause}")))
    }

    async fn send_request(
        &self,
        channel: Channel,
        request: StoreRequest,
    ) -> Result<StoreResult, Status> {
        let mut client = Grpc::new(channel).max_decoding_message_size(MAX_RESPONSE_BYTES);
        client.ready().await.map_err(|error| Status::from_error(error.into()))?;
        let read_range = |range| RequestOp { request_range: Some(range), ..RequestOp::default() };
        let mut transaction = TxnRequest::default();
        match request {
            StoreRequest::Get(keys) => {
                let ranges = keys
                    .iter()
                    .map(|key| RangeRequest { key: self.encode_key(key), ..Default::default() });
                transaction.success = ranges.map(read_range).collect();
            }
            StoreRequest::List { prefix, after_key, limit } => {
                transaction.success = vec![read_range(RangeRequest {
                    key: self.encode_key((&format!("{after_key}\0")).max(&prefix)),
                    range_end: self.encode_prefix_end(&prefix),
                    limit: limit as u64,
                    ..Default::default()
                })];
            }
            StoreRequest::ListPrefixes(prefixes) => {
                let ranges = prefixes.iter().map(|prefix| RangeRequest {
                    key: self.encode_key(prefix),
                    range_end: self.encode_prefix_end(prefix),
                    ..Default::default()
                });
                transaction.success = ranges.map(read_range).collect();
            }
            StoreRequest::Commit(Transaction { guards, writes }) => {
                transaction.compare = guards.into_iter().map(|g| self.encode_guard(g)).collect();
                transaction.success = writes.into_iter().map(|w| self.encode_write(w)).collect();
            }
            StoreRequest::ReadChanges { prefix, after, through } => {
                return self.read_changes(client, &prefix, after, through).await;
            }
            StoreRequest::Compact(revision) => {
                return self.compactor.compact_history(client, revision).await;
            }
        }
        let path = PathAndQuery::from_static("/etcdserverpb.KV/Txn");
        let response = client.unary(Request::new(transaction), path, ProstCodec::default()).await?;
        let TxnResponse { header, succeeded, responses } = response.into_inner();
        let ranges = responses.into_iter().filter_map(|response| response.response_range);
        let entries = ranges.flat_map(|range| range.kvs).map(|kv| self.decode_entry(kv, false));
        let reply = StoreReply { revision: header.revision, entries: entries.collect() };
        Ok(succeeded.then_some(reply).ok_or(StoreError::Conflict))
    }

    /// Replays a watch until the change at `through`. etcd never splits a revision over responses.
    async fn read_changes(
        &self,
        mut client: Grpc<Channel>,
        prefix: &str,
        after: Revision,
        through: Revision,
    ) -> Result<StoreResult, Status> {
        let create_request = WatchCreateRequest {
            key: self.encode_key(prefix),
            range_end: self.encode_prefix_end(prefix),
            // Compaction drops a deletion at its own revision, yet lets a watch start there.
            start_revision: after.max(1),
        };
        // The request stream stays open until this function returns and drops the sender.
        let (_sender, closed) = futures::channel::mpsc::channel(0);
        let requests = Request::new(stream::iter([WatchRequest { create_request }]).chain(closed));
        let path = PathAndQuery::from_static("/etcdserverpb.Watch/Watch");
        let mut responses = client.streaming(requests, path, ProstCodec::default()).await?;
        let mut reply = StoreReply { revision: after, entries: Vec::new() };
        while reply.revision < through {
            let response: Option<WatchResponse> = responses.get_mut().message().await?;
            let response = response.ok_or_else(|| Status::unavailable("the watch ended"))?;
            if response.compact_revision != 0 {
                return Ok(Err(StoreError::Compacted));
            } else if response.canceled {
                return Err(Status::unavailable(response.cancel_reason));
            }
            for event in response.events.into_iter().filter(|event| event.kv.mod_revision > after) {
                reply.revision = event.kv.mod_revision;
                reply.entries.push(self.decode_entry(event.kv, event.is_deletion));
            }
        }
        Ok(Ok(reply))
    }

    fn encode_key(&self, key: &str) -> Vec<u8> {
        [&self.namespace, key].concat().into_bytes()
    }

    /// No UTF-8 text contains the byte 0xff.
    fn encode_prefix_end(&self, prefix: &str) -> Vec<u8> {
        [self.encode_key(prefix), vec![0xff]].concat()
    }

    fn encode_guard(&self, guard: Guard) -> Compare {
        let key = self.encode_key(guard.get_key());
        // An absent key has a modification revision of 0.
        let (result, target, mod_revision, value) = match guard {
            Guard::Equals(_, Some(value)) => {
                (COMPARE_RESULT_EQUAL, COMPARE_TARGET_VALUE, None, Some(value.into_bytes()))
            }
            Guard::Equals(_, None) => (COMPARE_RESULT_EQUAL, COMPARE_TARGET_MOD, Some(0), None),
            Guard::WrittenSince(_, since) => {
                (COMPARE_RESULT_GREATER, COMPARE_TARGET_MOD, Some(since.saturating_sub(1)), None)
            }
        };
        Compare { result, target, key, mod_revision, value }
    }

    fn encode_write(&self, (key, value): (String, Option<String>)) -> RequestOp {
        let key = self.encode_key(&key);
        let mut operation = RequestOp::default();
        match value {
            Some(value) => operation.request_put = Some(PutRequest { key, value: value.into() }),
            None => operation.request_delete_range = Some(DeleteRangeRequest { key }),
        }
        operation
    }

    fn decode_entry(&self, kv: KeyValue, is_deletion: bool) -> Entry {
        let key = kv.key.get(self.namespace.len()..).unwrap_or_default();
        Entry {
            key: String::from_utf8_lossy(key).into_owned(),
            value: (!is_deletion).then(|| String::from_utf8_lossy(&kv.value).into_owned()),
            revision: kv.mod_revision,
        }
    }
}

impl Store for EtcdStore {
    fn execute(&self, request: StoreRequest) -> BoxFuture<'_, StoreResult> {
        Box::pin(self.execute_within(request, MEMBER_TIMEOUT))
    }
}

/// Whether the cause is the request's size, the user's role or the cluster's space alarm. The codes
/// are from etcd's `rpctypes/error.go`, where an overloaded member's error is `ResourceExhausted` too.
fn is_refused_by_all_members(status: &Status) -> bool {
    match status.code() {
        Code::InvalidArgument | Code::PermissionDenied => true,
        Code::ResourceExhausted => status.message().contains("database space exceeded"),
        _ => false,
    }
}

fn get_root_cause(error: &(dyn Error + 'static)) -> String {
    error.source().map_or_else(|| error.to_string(), get_root_cause)
}
