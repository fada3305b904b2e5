//! Joins a shard, its disk and its marker. Any call here may wait for that disk.

use std::{
    ops::ControlFlow,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread::JoinHandle,
    time::Duration,
};

use qvol_core::{Endpoint, HostCall, MarkerState, Message, ReplicaReply, Shard, Storage};
use qvol_transport::{LinkEvent, LinkMetrics, Links};

use crate::{
    disk_watch::DiskWatch,
    event_loop::{Actor, Iteration, METRICS_INTERVAL},
    marker_writer::MarkerWriter,
};

/// What a shard's thread shares with the others, apart from messages.
#[derive(Default)]
pub(crate) struct ShardMonitor {
    is_stop_requested: AtomicBool,
    poll_micros: AtomicU64,
    /// This shard's share of the memory that the gateway holds, which its caches must make up for.
    gateway_bytes: AtomicU64,
    link_metrics: Mutex<LinkMetrics>,
}

impl ShardMonitor {
    /// Takes effect in the shard's next iteration.
    pub fn request_stop(&self) {
        self.is_stop_requested.store(true, Relaxed);
    }

    pub fn is_stop_requested(&self) -> bool {
        self.is_stop_requested.load(Relaxed)
    }

    pub fn get_poll_time(&self) -> Duration {
        Duration::from_micros(self.poll_micros.load(Relaxed))
    }

    pub fn set_gateway_bytes(&self, bytes: u64) {
        self.gateway_bytes.store(bytes, Relaxed);
    }

    pub fn get_link_metrics(&self) -> LinkMetrics {
        *self.lock_link_metrics()
    }

    fn lock_link_metrics(&self) -> MutexGuard<'_, LinkMetrics> {
        self.link_metrics.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A [`HostCall::SyncDisks`] and its sender.
type HeldCall = (Endpoint, Message);

pub(crate) struct ShardActor<S> {
    shard: Shard<S>,
    marker_writer: Option<MarkerWriter>,
    /// A write to the marker's disk, and the call that waits for it.
    marker_probe: Option<(JoinHandle<bool>, HeldCall)>,
    disk_watch: DiskWatch,
    monitor: Arc<ShardMonitor>,
    /// Called once the gateway has been sent the shard's state.
    on_serving: Option<Box<dyn FnOnce()>>,
    next_metrics_time: Duration,
}

impl<S: Storage> ShardActor<S> {
    pub fn new(
        shard: Shard<S>,
        marker_writer: Option<MarkerWriter>,
        disk_watch: DiskWatch,
        monitor: Arc<ShardMonitor>,
        on_serving: Box<dyn FnOnce()>,
    ) -> Self {
        let (on_serving, next_metrics_time) = (Some(on_serving), Duration::ZERO);
        Self {
            shard,
            marker_writer,
            marker_probe: None,
            disk_watch,
            monitor,
            on_serving,
            next_metrics_time,
        }
    }

    /// Records the clean stop, and closes the disk. The links must be closed.
    pub fn finish(mut self) {
        // A clean stop would make a copy count as exact, although it was made while the node ran.
        if self.disk_watch.poll_moved_file() {
            return;
        }
        if let Some((writer, marker)) = self.marker_writer.zip(self.shard.get_marker()) {
            writer.save_clean_stop(marker.clone());
        }
    }

    /// Blocks as a hung disk does while a file is moved, so that the shard acknowledges no write that a
    /// restart would miss. Breaks if a stop is requested meanwhile.
    fn wait_for_files(&mut self) -> ControlFlow<()> {
        while self.disk_watch.poll_moved_file() {
            if self.monitor.is_stop_requested() {
                return ControlFlow::Break(());
            }
            std::thread::park_timeout(METRICS_INTERVAL);
        }
        ControlFlow::Continue(())
    }

    fn handle_message(&mut self, from: Endpoint, message: Message) {
        match (&message, &mut self.marker_writer) {
            (
                Message::CallHost { call: HostCall::SyncDisks | HostCall::SyncSlots(_), .. },
                Some(writer),
            ) => {
                // The sender repeats a call that is dropped.
                if self.marker_probe.is_none() {
                    self.marker_probe = writer.start_probe().map(|probe| (probe, (from, message)));
                }
            }
            _ => self.shard.handle_message(from, message),
        }
    }

    fn send_messages(&mut self, links: &mut Links, iteration: &Iteration) {
        // A restore would silently lose what is acknowledged beyond the marker.
        let may_answer = self.save_marker();
        while let Some((to, message)) = self.shard.pop_message() {
            if may_answer
                || matches!(
                    message,
                    Message::ShardUpdate(_) | Message::FromReplica(_, ReplicaReply::Lost)
                )
            {
                links.send_weighted(to, self.shard.get_weight(&message), message);
            }
        }
        links.flush(iteration.instant);
    }

    /// Returns false if the marker lacks a stamp.
    fn save_marker(&mut self) -> bool {
        let Some((writer, marker)) = self.marker_writer.as_mut().zip(self.shard.get_marker())
        else {
            return true;
        };
        let is_saved = writer.save_changes(marker);
        if is_saved {
            self.shard.record_saved_marker();
        }
        is_saved
    }

    fn run_periodic_tasks(&mut self, links: &Links, now: Duration) {
        let [has_data_disk_failed, has_state_disk_failed] =
            self.disk_watch.poll_failures(now, self.shard.get_marker());
        self.shard.set_probe_failure(has_data_disk_failed);
        self.shard.set_pinned(self.disk_watch.is_pinned());
        if let Some(writer) = &mut self.marker_writer {
            if let Some(marker) = self.shard.get_marker() {
                let is_unreadable = self.disk_watch.take_bad_marker_sector();
                writer.retry_failed_save(marker, is_unreadable);
            }
            let state =
                if has_state_disk_failed { MarkerState::Unwritable } else { writer.get_state() };
            self.shard.set_marker_state(state);
        }
        let metrics = links.get_metrics();
        *self.monitor.lock_link_metrics() = metrics;
        let buffer_bytes = self.monitor.gateway_bytes.load(Relaxed) + metrics.queued_bytes;
        self.shard.get_storage_mut().report_buffer_bytes(buffer_bytes as usize);
    }
}

impl<S: Storage> Actor for ShardActor<S> {
    /// Every iteration collects the disk's completions, and looks for a request to stop.
    fn handle_event(&mut self, _: &mio::event::Event) {}

    fn run_iteration(
        &mut self,
        links: &mut Links,
        iteration: &Iteration,
    ) -> ControlFlow<(), Duration> {
        self.shard.set_time(iteration.uptime);
        if iteration.uptime >= self.next_metrics_time {
            self.next_metrics_time = iteration.uptime + METRICS_INTERVAL;
            self.wait_for_files()?;
            self.run_periodic_tasks(links, iteration.uptime);
        }
        if let Some((probe, (from, message))) = self.marker_probe.take_if(|it| it.0.is_finished())
            && probe.join().unwrap_or(false)
        {
            // `ok-to-stop` can follow a move before the periodic check does.
            self.wait_for_files()?;
            self.shard.handle_message(from, message);
        }
        links.receive(iteration.instant, |event| match event {
            LinkEvent::Message { from, message } => self.handle_message(from, message),
            LinkEvent::Down { peer, channel } => self.shard.handle_link_down(peer, channel),
            LinkEvent::Up { .. } | LinkEvent::RelayedAnswer(_) => {}
        });
        links.set_overloaded(self.shard.is_overloaded());
        // Replies go first, because a submission to the disk can block.
        self.shard.start_poll();
        self.monitor.poll_micros.store(self.shard.get_poll_time().as_micros() as u64, Relaxed);
        self.send_messages(links, iteration);
        if self.shard.finish_poll() {
            self.send_messages(links, iteration);
        }
        if let Some(on_serving) = self.on_serving.take() {
            on_serving();
        }
        match self.monitor.is_stop_requested() {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(self.shard.get_deadline()),
        }
    }

    fn get_poll_time(&self) -> Duration {
        self.shard.get_poll_time()
    }
}
