//! Joins the gateway, the NBD clients and the calls of other threads. Nothing here waits for a disk.

use std::{
    io, mem,
    ops::ControlFlow,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

use qvol_core::{CatalogCopy, Event, Gateway, GatewayOptions, LoopMetrics};
use qvol_transport::{LinkEvent, Links};
use slab::Slab;

use crate::{
    Handle, Shards,
    catalog_cache::{CATALOG_FILE, CatalogWriter},
    clients::{self, Clients},
    event_loop::{Actor, Iteration, METRICS_INTERVAL, WAKER_TOKEN},
    fallback::FallbackFrontend,
    handle::{Callback, MAX_CALL_COUNT, build_overload_error},
    restart::{Progress, Restart, RestartError, SuspendedHost},
};

const HOUSEKEEPING_INTERVAL: Duration = Duration::from_secs(1);
/// Keeps a handover to an unreachable host from delaying a restart.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);
/// If reading the inputs takes longer, the process was probably paused, and the events are stale.
const MAX_EVENT_AGE: Duration = Duration::from_millis(2);

const _: () = assert!(clients::TOKENS.end <= WAKER_TOKEN.0);

pub(crate) struct GatewayActor {
    gateway: Gateway,
    clients: Clients,
    handle: HandleGuard,
    shards: Shards,
    /// The calls in progress, by token.
    callbacks: Slab<Callback>,
    catalog_writer: Option<CatalogWriter>,
    /// `None` once it has started.
    fallback: Option<FallbackFrontend>,
    /// From then on, a listener that opens late is the fallback's.
    fallback_handle: Option<crate::Handle>,
    /// The catalog whose addresses the links have.
    linked_catalog: CatalogCopy,
    has_requests: bool,
    /// Until when a serial writer's next request or acknowledgement is expected.
    poll_deadline: Duration,
    uptime: Duration,
    next_metrics_time: Duration,
    next_housekeeping_time: Duration,
    shutdown_deadline: Option<Duration>,
    restart: Option<Restart>,
    /// Set when a restart has ended the loop.
    pub suspended: Option<Box<SuspendedHost>>,
}

/// Fails the calls of other threads once the gateway is gone, however it ended.
struct HandleGuard(Handle);

impl Drop for HandleGuard {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl GatewayActor {
    pub fn new(
        options: GatewayOptions,
        clients: Clients,
        handle: Handle,
        shards: Shards,
        cache_directory: Option<PathBuf>,
        fallback: FallbackFrontend,
    ) -> io::Result<Self> {
        let catalog_path = cache_directory.map(|directory| directory.join(CATALOG_FILE));
        Ok(Self {
            gateway: Gateway::new(options),
            clients,
            handle: HandleGuard(handle),
            shards,
            callbacks: Slab::new(),
            catalog_writer: catalog_path.map(CatalogWriter::start).transpose()?,
            fallback: Some(fallback),
            fallback_handle: None,
            linked_catalog: CatalogCopy::default(),
            has_requests: true,
            poll_deadline: Duration::ZERO,
            uptime: Duration::ZERO,
            next_metrics_time: Duration::ZERO,
            next_housekeeping_time: HOUSEKEEPING_INTERVAL,
            shutdown_deadline: None,
            restart: None,
            suspended: None,
        })
    }

    /// Continues the sessions and connections of the previous process. Call this before the loop runs.
    pub fn restore(&mut self, SuspendedHost { saved, sockets }: SuspendedHost) -> io::Result<()> {
        self.gateway.restore_frontend(saved.frontend);
        self.clients.restore(saved.clients, sockets, &mut self.gateway)
    }

    /// Returns the time by which a restart needs the next iteration.
    fn advance_restart(&mut self) -> ControlFlow<(), Duration> {
        let Some(restart) = &mut self.restart else { return ControlFlow::Continue(Duration::MAX) };
        match restart.advance(&mut self.gateway, &mut self.clients, self.uptime) {
            Progress::CheckAt(time) => ControlFlow::Continue(time),
            Progress::Failed(error) => {
                self.cancel_restart(error);
                ControlFlow::Continue(Duration::ZERO)
            }
            Progress::Suspended(host) => {
                self.suspended = Some(host);
                ControlFlow::Break(())
            }
        }
    }

    fn cancel_restart(&mut self, error: RestartError) {
        if let Some(restart) = self.restart.take() {
            restart.cancel(error, &mut self.gateway, &mut self.clients);
        }
    }

    pub fn set_instance(&mut self, instance: String) {
        self.gateway.set_instance(instance);
    }

    pub fn get_handle(&self) -> &Handle {
        &self.handle.0
    }

    /// Closes the clients' sockets, fails the calls, and then saves the catalog.
    pub fn finish(self) {
        drop((self.clients, self.fallback, self.handle, self.callbacks));
        if let Some(writer) = self.catalog_writer {
            writer.finish(self.gateway.get_catalog());
        }
    }

    fn handle_requests(&mut self) {
        let requests = self.handle.0.take_requests();
        self.gateway.set_closed_listeners(requests.closed_listeners.into_values().collect());
        if let Some(expiries) = requests.certificate_expiries {
            self.gateway.set_certificate_expiries(expiries);
        }
        if let Some(fallback) = &self.fallback_handle {
            requests.nbd_listener.into_iter().for_each(|it| fallback.add_nbd_listener(it));
        } else if let Some(listener) = requests.nbd_listener {
            if let Some(fallback) = &mut self.fallback {
                fallback.share_tcp_listener(&listener);
            }
            if let Err(error) = self.clients.add_tcp_listener(listener) {
                tracing::error!(%error, "cannot serve NBD over TCP");
            }
        }
        for mut queued in requests.calls {
            if self.callbacks.len() == MAX_CALL_COUNT {
                queued.callback.complete(Err(build_overload_error()));
                continue;
            }
            let token = self.callbacks.insert(queued.callback);
            self.gateway.start_call(token as u64, queued.call, queued.timeout);
        }
        if let Some(request) = requests.restart_step
            && self.shutdown_deadline.is_none()
            && (self.fallback.is_some() || self.restart.is_some())
        {
            let restart = self.restart.get_or_insert_with(|| Restart::start(&mut self.gateway));
            restart.start_step(request, self.uptime);
        }
        if self.handle.0.is_shutdown_requested() && self.shutdown_deadline.is_none() {
            self.cancel_restart(RestartError::Stopping);
            self.shutdown_deadline = Some(self.uptime + SHUTDOWN_TIMEOUT);
            self.clients.stop_accepting();
            self.gateway.start_shutdown();
        }
    }

    fn handle_gateway_events(&mut self, links: &mut Links) {
        let (gateway, now) = (&mut self.gateway, self.uptime);
        let mut has_completion = false;
        while let Some(event) = gateway.pop_event() {
            match event {
                Event::Send { to, message } => {
                    links.send_weighted(to, gateway.get_weight(&message), message)
                }
                Event::Opened { connection, result } => {
                    self.clients.finish_open(connection, result, gateway);
                }
                Event::Refused { connection, message, .. } => {
                    self.clients.refuse_open(connection, message, gateway)
                }
                Event::Close { connection } => self.clients.close_late_writer(connection, gateway),
                Event::CheckSocket { connection } => {
                    self.clients.confirm_socket(connection, gateway)
                }
                Event::CheckClients(check) => self.clients.check_clients(check, gateway),
                Event::Completed { connection, cookie, result } => {
                    has_completion = true;
                    self.clients.complete_request(connection, cookie, result, gateway, now);
                }
                Event::CallCompleted { token, result } => {
                    if let Some(mut callback) = self.callbacks.try_remove(token as usize) {
                        callback.complete(result);
                    }
                }
                Event::CatalogChanged => {
                    if let Some(writer) = &mut self.catalog_writer {
                        writer.mark_changed();
                        writer.save_if_due(now, gateway.get_catalog());
                    }
                }
            }
        }
        if has_completion {
            self.poll_deadline = now + self.shards.get_poll_time();
        }
    }

    fn update_addresses(&mut self, links: &mut Links) {
        let CatalogCopy { hosts, policy, .. } = self.gateway.get_catalog();
        if !Arc::ptr_eq(policy, &self.linked_catalog.policy) {
            links.set_policy(policy.clone());
            self.linked_catalog.policy = policy.clone();
        }
        if !Arc::ptr_eq(hosts, &self.linked_catalog.hosts) {
            links.set_addresses(hosts.iter().map(|(id, host)| (*id, &host.peer_address[..])));
            self.linked_catalog.hosts = hosts.clone();
        }
    }

    /// These tasks wake the loop only once a second. They run more often if it is awake anyway.
    fn run_periodic_tasks(&mut self, links: &Links, instant: Instant) {
        let (router, now) = (links.get_router(), self.uptime);
        if now >= self.next_housekeeping_time {
            self.next_housekeeping_time = now + HOUSEKEEPING_INTERVAL;
            self.clients.run_housekeeping(&mut self.gateway);
            self.gateway.set_duplicate_peers(router.list_duplicate_peers(instant));
            self.gateway.set_incompatible_peers(router.list_incompatible_peers(instant));
            self.gateway.set_relayed_nodes(links.list_relayed_nodes());
            self.gateway.set_wall_clock(UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
        }
        self.next_metrics_time = self.next_housekeeping_time.min(now + METRICS_INTERVAL);
        self.handle.0.set_duplicate(router.is_refused_as_duplicate(instant));
        if let Some(fallback) = self.fallback.take_if(|_| router.was_refused_as_duplicate()) {
            self.clients.stop_serving(&mut self.gateway);
            self.fallback_handle = fallback.start(self.gateway.get_catalog().clone());
        }
        if let Some(writer) = &mut self.catalog_writer {
            writer.save_if_due(now, self.gateway.get_catalog());
        }
        let own_metrics = links.get_metrics();
        let mut metrics = LoopMetrics {
            iteration_count: self.handle.0.get_iteration_count(),
            ..self.clients.get_metrics()
        };
        self.shards.report_gateway_bytes(metrics.request_memory_bytes + own_metrics.queued_bytes);
        for link_metrics in self.shards.list_link_metrics().into_iter().chain([own_metrics]) {
            metrics.link_count += link_metrics.connection_count;
            metrics.link_failure_count += link_metrics.failed_connections;
            metrics.dropped_message_count += link_metrics.dropped_messages;
            metrics.mailbox_overflow_count += link_metrics.mailbox_overflows;
            metrics.oversized_message_count += link_metrics.oversized_messages;
            metrics.unknown_frame_count += link_metrics.unknown_frames;
        }
        self.handle.0.publish_metrics(metrics);
    }
}

impl Actor for GatewayActor {
    fn handle_event(&mut self, event: &mio::event::Event) {
        match event.token() {
            WAKER_TOKEN => self.has_requests = true,
            _ => self.clients.handle_event(event),
        }
    }

    fn run_iteration(
        &mut self,
        links: &mut Links,
        &Iteration { instant, uptime, has_more_events }: &Iteration,
    ) -> ControlFlow<(), Duration> {
        self.uptime = uptime;
        self.gateway.set_time(uptime);
        let has_requests = mem::take(&mut self.has_requests);
        if has_requests {
            self.shards.update_gateway(&mut self.gateway);
        }
        if uptime >= self.next_metrics_time {
            self.run_periodic_tasks(links, instant);
        }
        self.clients.receive(&mut self.gateway, links.get_io_threads(), uptime);
        links.receive(instant, |event| match event {
            LinkEvent::Message { from, message } => self.gateway.handle_message(from, message),
            LinkEvent::Up { peer, channel } => self.gateway.handle_link_up(peer, channel),
            LinkEvent::Down { peer, channel } => self.gateway.handle_link_down(peer, channel),
            LinkEvent::RelayedAnswer(peer) => self.gateway.handle_relayed_answer(peer),
        });
        // After the mail, so that a call sees what a shard has published before it.
        if has_requests {
            self.handle_requests();
        }
        if has_more_events || instant.elapsed() > MAX_EVENT_AGE {
            self.clients.probe_hangups(&mut self.gateway);
        }
        self.gateway.set_path_faults(links.get_path_faults());
        self.gateway.poll();
        self.shards.forward_requests(&mut self.gateway);
        self.update_addresses(links);
        self.handle_gateway_events(links);
        links.set_overloaded(self.gateway.is_overloaded());
        links.flush(instant);
        let client_timeout = self.clients.flush(&mut self.gateway);
        self.handle.0.count_iteration();

        if self.shutdown_deadline.is_some_and(|at| self.gateway.is_stopped() || uptime >= at) {
            return ControlFlow::Break(());
        }
        let deadline = self.advance_restart()?.min(self.next_housekeeping_time);
        let deadline = deadline.min(self.gateway.get_deadline());
        ControlFlow::Continue(deadline.min(uptime.saturating_add(client_timeout)))
    }

    fn get_poll_time(&self) -> Duration {
        self.poll_deadline.saturating_sub(self.uptime)
    }
}
