//! The loop itself: wait, give the node every input, poll it once, and send what it produced.

use std::{
    io::{self, ErrorKind},
    ops::Range,
    os::fd::RawFd,
    sync::Arc,
    time::{Duration, Instant},
};

use mio::{Events, Interest, Poll, Token, Waker, unix::SourceFd};
use qvol_core::{CatalogCopy, Event, LoopMetrics, Node, Storage};
use qvol_transport::{LinkEvent, Links};
use slab::Slab;

use crate::{
    Handle, Options,
    catalog_cache::{CatalogWriter, load_catalog},
    clients::{self, Clients},
    fallback::FallbackFrontend,
    handle::{Callback, MAX_CALL_COUNT, build_overload_error},
    idle_cores::IdleCores,
    marker_files::{MarkerWriter, load_evidence},
};

const WAKER_TOKEN: usize = clients::TOKENS.end;
const DISK_TOKEN: usize = WAKER_TOKEN + 1;
const LINK_TOKENS: Range<usize> = DISK_TOKEN + 1..DISK_TOKEN + (1 << 20);

const MAX_EVENT_COUNT: usize = 1024;
const METRICS_INTERVAL: Duration = Duration::from_millis(100);
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_secs(1);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);
/// If reading the inputs takes longer, the process was probably paused, and the events are stale.
const MAX_EVENT_AGE: Duration = Duration::from_millis(2);

pub struct EventLoop<S> {
    poll: Poll,
    events: Events,
    node: Node<S>,
    links: Links,
    clients: Clients,
    handle: HandleGuard,
    /// The calls in progress, by token.
    callbacks: Slab<Callback>,
    catalog_writer: Option<CatalogWriter>,
    marker_writer: Option<MarkerWriter>,
    /// `None` once it has started.
    fallback: Option<FallbackFrontend>,
    /// The catalog whose addresses the links have.
    linked_catalog: CatalogCopy,
    /// The origin of the node's time, and of the times below.
    start_time: Instant,
    next_metrics_time: Duration,
    next_housekeeping_time: Duration,
    shutdown_deadline: Option<Duration>,
    idle_cores: IdleCores,
}

/// Fails the calls of other threads once the loop is gone, however it ended.
struct HandleGuard(Handle);

impl Drop for HandleGuard {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl<S: Storage> EventLoop<S> {
    /// `disk_descriptor` belongs to `storage`, and is readable when disk completions wait.
    pub fn new(
        mut options: Options,
        storage: S,
        disk_descriptor: Option<RawFd>,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        let registry = poll.registry();
        if let Some(descriptor) = disk_descriptor {
            registry.register(&mut SourceFd(&descriptor), Token(DISK_TOKEN), Interest::READABLE)?;
        }
        if let Some(catalog) = options.catalog_cache.as_deref().and_then(load_catalog) {
            options.node.catalog = catalog;
        }
        if let Some(marker) = &options.marker {
            options.node.evidence = load_evidence(marker)?;
        }
        let fallback = Some(FallbackFrontend::prepare(&options)?);
        let (credentials, settings) = (options.links.credentials.clone(), &options.node.settings);
        let clients = Clients::new(options.nbd, credentials, settings.writer_timeout, registry)?;
        let links = Links::new(options.links, registry, LINK_TOKENS)?;
        if let Some(path) = &options.catalog_cache {
            let path = path.with_file_name("addresses");
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            links.get_router().open_address_file(path, &text);
        }
        if let Some(time) = options.node.evidence.wal_identity.and_then(|wal| wal.birth_time) {
            links.get_router().set_birth_time(time);
        }
        let node = Node::new(options.node, storage).map_err(io::Error::other)?;
        if node.get_id() != links.get_id() {
            return Err(io::Error::other(format!(
                "the node's id is {}, but its certificate was issued for {}; check the node's name",
                node.get_id(),
                links.get_id()
            )));
        }
        let waker = Waker::new(registry, Token(WAKER_TOKEN))?;
        let mut event_loop = Self {
            events: Events::with_capacity(MAX_EVENT_COUNT),
            clients,
            handle: HandleGuard(Handle::new(node.get_id(), waker)),
            poll,
            node,
            links,
            callbacks: Slab::new(),
            catalog_writer: options.catalog_cache.map(CatalogWriter::start).transpose()?,
            marker_writer: options.marker.map(MarkerWriter::start).transpose()?,
            fallback,
            linked_catalog: CatalogCopy::default(),
            start_time: Instant::now(),
            next_metrics_time: Duration::ZERO,
            next_housekeeping_time: HOUSEKEEPING_INTERVAL,
            shutdown_deadline: None,
            idle_cores: IdleCores::new(),
        };
        event_loop.update_addresses();
        Ok(event_loop)
    }

    pub fn get_handle(&self) -> Handle {
        self.handle.0.clone()
    }

    /// Runs until [`Handle::request_shutdown`] has taken effect, and returns the storage.
    pub fn run(mut self) -> io::Result<S> {
        let mut timeout = Duration::ZERO;
        loop {
            match self.wait_for_events(timeout) {
                // Resuming from a pause interrupts the wait. No socket may be read before the
                // hangups that happened meanwhile are known.
                Err(error) if error.kind() == ErrorKind::Interrupted => {
                    timeout = Duration::ZERO;
                    continue;
                }
                result => result?,
            }
            if let Some(fallback) =
                self.fallback.take_if(|_| self.links.get_router().was_refused_as_duplicate())
            {
                tracing::error!(
                    "a newer process has this name, so the NBD clients reconnect to a frontend with \
                     another id; stop one of the two processes"
                );
                self.clients.stop_serving(&mut self.node);
                fallback.start(self.node.get_catalog().clone())?;
            }
            timeout = self.run_iteration();
            if let Some(deadline) = self.shutdown_deadline
                && (self.node.is_stopped() || self.start_time.elapsed() >= deadline)
            {
                break;
            }
        }
        if let Some((writer, position)) = self.marker_writer.zip(self.node.get_disk_position()) {
            writer.save_clean_stop(position);
        }
        if let Some(writer) = self.catalog_writer {
            writer.finish(self.node.get_catalog());
        }
        Ok(self.node.into_storage())
    }

    /// Each wake-up adds to a serial writer's latency, so the loop may poll before it sleeps.
    fn wait_for_events(&mut self, mut timeout: Duration) -> io::Result<()> {
        let poll_time = self.node.get_poll_time().min(timeout);
        if !poll_time.is_zero() && self.idle_cores.is_half_idle(Instant::now()) {
            let start_time = Instant::now();
            while start_time.elapsed() < poll_time {
                self.poll.poll(&mut self.events, Some(Duration::ZERO))?;
                if !self.events.is_empty() {
                    return Ok(());
                }
            }
            timeout -= poll_time;
        }
        self.poll.poll(&mut self.events, Some(timeout))
    }

    /// Returns how long the loop may sleep.
    fn run_iteration(&mut self) -> Duration {
        let instant = Instant::now();
        let now = instant - self.start_time;
        self.node.set_time(now);
        let event_count = self.dispatch_events(now);
        if now >= self.next_metrics_time {
            self.run_periodic_tasks(now);
        }
        self.clients.receive(&mut self.node, now);
        self.links.receive(instant, |event| match event {
            LinkEvent::Message { from, message } => self.node.handle_message(from.node, message),
            LinkEvent::Up { peer, channel } => self.node.handle_link_up(peer.node, channel),
            LinkEvent::Down { peer, channel } => self.node.handle_link_down(peer.node, channel),
        });
        if event_count == MAX_EVENT_COUNT || instant.elapsed() > MAX_EVENT_AGE {
            self.clients.probe_hangups(&mut self.node);
        }

        // Peers go before the local disk, because their acknowledgements take longer.
        self.node.start_poll();
        self.handle_node_events(now);
        self.links.flush(instant);
        self.node.finish_poll();
        self.handle_node_events(now);
        self.links.flush(instant);
        let client_timeout = self.clients.flush(&mut self.node, now);
        self.handle.0.count_iteration();

        let deadline = self.node.get_deadline().min(self.next_housekeeping_time);
        let deadline = self.links.get_deadline().min(self.start_time + deadline);
        deadline.saturating_duration_since(Instant::now()).min(client_timeout)
    }

    /// Records what became ready, and returns the number of events.
    fn dispatch_events(&mut self, now: Duration) -> usize {
        let (mut event_count, mut is_woken) = (0, false);
        for event in &self.events {
            event_count += 1;
            match event.token().0 {
                WAKER_TOKEN => is_woken = true,
                // Every poll of the node collects the disk's completions.
                DISK_TOKEN => {}
                token if LINK_TOKENS.contains(&token) => self.links.handle_event(event),
                _ => self.clients.handle_event(event),
            }
        }
        if is_woken {
            self.handle_requests(now);
        }
        event_count
    }

    fn handle_requests(&mut self, now: Duration) {
        let (calls, is_shutdown_requested) = self.handle.0.take_requests();
        for mut queued in calls {
            if self.callbacks.len() == MAX_CALL_COUNT {
                queued.callback.complete(Err(build_overload_error()));
                continue;
            }
            let token = self.callbacks.insert(queued.callback);
            self.node.start_call(token as u64, queued.call, queued.timeout);
        }
        if is_shutdown_requested && self.shutdown_deadline.is_none() {
            self.shutdown_deadline = Some(now + SHUTDOWN_TIMEOUT);
            self.clients.stop_accepting();
            self.node.start_shutdown();
        }
    }

    fn handle_node_events(&mut self, now: Duration) {
        if let Some(writer) = &mut self.marker_writer
            && let Some(position) = self.node.get_disk_position()
        {
            writer.save_start(position);
        }
        while let Some(event) = self.node.pop_event() {
            match event {
                Event::Send { to, message } => self.links.send(to.node, message),
                Event::Opened { connection, result } => {
                    let size_bytes = result.map(|opened| opened.size_bytes);
                    self.clients.finish_open(connection, size_bytes, &mut self.node);
                }
                Event::Close { connection } => {
                    self.clients.close_superseded(connection, &mut self.node)
                }
                Event::Probe { connection } => self.clients.start_probe(connection, &mut self.node),
                Event::CheckClients(check) => self.clients.check_clients(check, &mut self.node),
                Event::Completed { connection, cookie, result } => {
                    self.clients.complete_request(connection, cookie, result, &mut self.node, now);
                }
                Event::CallCompleted { token, result } => {
                    if let Some(mut callback) = self.callbacks.try_remove(token as usize) {
                        callback.complete(result);
                    }
                }
                Event::CatalogChanged => {
                    self.update_addresses();
                    if let Some(writer) = &mut self.catalog_writer {
                        writer.mark_changed();
                    }
                }
            }
        }
    }

    fn update_addresses(&mut self) {
        let hosts = &self.node.get_catalog().hosts;
        if !Arc::ptr_eq(hosts, &self.linked_catalog.hosts) {
            self.links.set_addresses(hosts.iter().map(|(id, host)| (*id, &host.peer_address[..])));
            self.linked_catalog.hosts = hosts.clone();
        }
    }

    /// These tasks wake the loop only once a second. They run more often if it is awake anyway.
    fn run_periodic_tasks(&mut self, now: Duration) {
        if now >= self.next_housekeeping_time {
            self.next_housekeeping_time = now + HOUSEKEEPING_INTERVAL;
            self.clients.run_housekeeping(&mut self.node);
            self.node
                .set_duplicate_peers(self.links.get_router().list_duplicate_peers(Instant::now()));
        }
        self.next_metrics_time = self.next_housekeeping_time.min(now + METRICS_INTERVAL);
        if let Some(writer) = &mut self.catalog_writer {
            writer.save_if_due(now, self.node.get_catalog());
        }
        if let Some(writer) = &mut self.marker_writer
            && let Some(position) = self.node.get_disk_position()
        {
            writer.save_progress(position);
            self.node.set_marker_state(writer.get_state());
        }
        let link_metrics = self.links.get_metrics();
        let client_metrics = self.clients.get_metrics();
        let buffer_bytes = client_metrics.request_memory_bytes + link_metrics.queued_bytes;
        self.node.get_storage_mut().report_buffer_bytes(buffer_bytes as usize);
        self.handle.0.publish_metrics(LoopMetrics {
            link_count: link_metrics.connection_count,
            link_failure_count: link_metrics.failed_connections,
            dropped_message_count: link_metrics.dropped_messages,
            iteration_count: self.handle.0.get_iteration_count(),
            ..client_metrics
        });
    }
}
