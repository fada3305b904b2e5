//! Structured logs on standard error that are rate-limited and never block the caller.

use std::{
    collections::HashMap,
    io,
    mem::ManuallyDrop,
    sync::{Arc, Mutex, mpsc},
    thread,
    time::Duration,
};

use tracing::{Event, Metadata, Subscriber, callsite, level_filters::LevelFilter};
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::{Layer, filter::Targets, layer::Context, prelude::*};

use crate::config::{LogFormat, LogLevel, NodeConfig};

const WINDOW: Duration = Duration::from_secs(10);
/// Enough for one line about each of a host's replicas, and few enough that a failure which repeats
/// for every request cannot fill a disk.
const MAX_EVENTS_PER_CALLSITE: u64 = 100;
/// Lines beyond these are dropped while standard error blocks.
const MAX_QUEUED_LINES: usize = 4096;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// Counts the events of each log statement in the current window.
#[derive(Clone, Default)]
struct RateLimiter(Arc<Mutex<HashMap<callsite::Identifier, (&'static Metadata<'static>, u64)>>>);

impl<S: Subscriber> Layer<S> for RateLimiter {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let metadata = event.metadata();
        if metadata.target() == qvol_admin::AUDIT_LOG_TARGET {
            return true;
        }
        let mut counts = self.0.lock().unwrap();
        let (_, count) = counts.entry(metadata.callsite()).or_insert((metadata, 0));
        *count += 1;
        *count <= MAX_EVENTS_PER_CALLSITE
    }
}

impl RateLimiter {
    fn start_window(&self) {
        let counts = std::mem::take(&mut *self.0.lock().unwrap());
        for (metadata, count) in counts.into_values() {
            if count > MAX_EVENTS_PER_CALLSITE {
                let suppressed_count = count - MAX_EVENTS_PER_CALLSITE;
                tracing::warn!(
                    source = metadata.name(),
                    suppressed_count,
                    "log rate limit exceeded"
                );
            }
        }
    }
}

/// Resets the rate limits, and logs what was lost.
pub struct LogMonitor {
    limiter: RateLimiter,
    dropped_lines: ErrorCounter,
}

impl LogMonitor {
    pub async fn run(self) {
        let mut reported_count = 0;
        loop {
            tokio::time::sleep(WINDOW).await;
            self.limiter.start_window();
            let dropped_count = self.dropped_lines.dropped_lines() - reported_count;
            if dropped_count > 0 {
                tracing::warn!(dropped_count, "log lines dropped while standard error was blocked");
                reported_count += dropped_count;
            }
        }
    }
}

/// Flushes the queued lines when it is dropped, for at most [`FLUSH_TIMEOUT`].
pub struct LogGuard(Option<WorkerGuard>);

impl Drop for LogGuard {
    fn drop(&mut self) {
        // On a full queue, `WorkerGuard` prints to standard output, which can block as well.
        let (guard, (sender, receiver)) = (ManuallyDrop::new(self.0.take()), mpsc::channel::<()>());
        let flush = move || drop((ManuallyDrop::into_inner(guard), sender));
        if thread::Builder::new().name("log-flush".into()).spawn(flush).is_ok() {
            receiver.recv_timeout(FLUSH_TIMEOUT).ok();
        }
    }
}

/// Installs the global subscriber.
pub fn start_logging(config: &NodeConfig) -> (LogMonitor, LogGuard) {
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LINES)
        .lossy(true)
        .thread_name("log")
        .finish(io::stderr());
    let monitor =
        LogMonitor { limiter: RateLimiter::default(), dropped_lines: writer.error_counter() };
    let level = match config.log_level {
        LogLevel::Error => LevelFilter::ERROR,
        LogLevel::Warn => LevelFilter::WARN,
        LogLevel::Info => LevelFilter::INFO,
        LogLevel::Debug => LevelFilter::DEBUG,
        LogLevel::Trace => LevelFilter::TRACE,
    };
    let output = tracing_subscriber::fmt::layer().with_writer(writer).with_ansi(false);
    let output = match config.log_format {
        LogFormat::Text => output.with_target(false).boxed(),
        LogFormat::Json => output.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry()
        .with(output)
        .with(monitor.limiter.clone())
        .with(Targets::new().with_default(LevelFilter::ERROR).with_target("qvol", level))
        .init();
    (monitor, LogGuard(Some(guard)))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Seek};

    use super::*;

    #[test]
    fn limits_each_statement_separately_and_reports_the_suppressed_count() {
        let mut file = tempfile::tempfile().unwrap();
        let output = tracing_subscriber::fmt::layer().with_ansi(false);
        let limiter = RateLimiter::default();
        let subscriber = tracing_subscriber::registry()
            .with(output.with_writer(file.try_clone().unwrap()))
            .with(limiter.clone());
        tracing::subscriber::with_default(subscriber, || {
            let log_frequent_event = || tracing::info!("frequent");
            (0..MAX_EVENTS_PER_CALLSITE + 7).for_each(|_| log_frequent_event());
            tracing::info!("rare");
            limiter.start_window();
            log_frequent_event();
        });
        let mut text = String::new();
        file.rewind().unwrap();
        file.read_to_string(&mut text).unwrap();
        assert_eq!(text.matches("frequent").count() as u64, MAX_EVENTS_PER_CALLSITE + 1);
        assert!(text.contains("rare") && text.contains("suppressed_count=7"), "{text}");
    }
}
