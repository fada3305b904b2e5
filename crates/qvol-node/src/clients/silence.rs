//! Tells a TCP client whose machine has gone silent from one that is idle or paused.

use std::{io, os::fd::AsFd, time::Duration};

use qvol_transport::{limit_retransmit_interval, read_tcp_info, set_silence_timeout};
use rustix::net::sockopt;

/// The shortest that Linux allows.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// Linux answers at most one keepalive in 500 ms (`tcp_invalid_ratelimit`), so every second retry.
const KEEPALIVE_RETRY_INTERVAL: Duration = Duration::from_millis(260);
/// From the client's last packet. The kernel's keepalive timer may be late.
const KEEPALIVE_RETRY_DELAY: Duration = Duration::from_millis(1300);
/// The retries end at this count, because the kernel counts keepalives as window probes.
const MAX_UNANSWERED_KEEPALIVE_COUNT: u8 = 12;
/// Frees a silent connection. Its client keeps the writer role, and may reconnect.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_RETRANSMIT_INTERVAL: Duration = Duration::from_secs(3);
/// The kernel closes a connection after this many unanswered window probes (`tcp_retries2`).
const MAX_WINDOW_PROBE_COUNT: u8 = 15;
/// From the client's last packet to the last window probe. The close follows after
/// [`MIN_PROBE_INTERVAL`], which leaves 0.3 s of [`CLOSE_TIMEOUT`] for late kernel timers.
const LAST_PROBE_DELAY: Duration = Duration::from_millis(28_700);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// For the first [`SILENT_WINDOW_PROBE_COUNT`] window probes. It is the shortest that Linux allows.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// At 10% packet loss, fewer unanswered window probes in a row are common.
const SILENT_WINDOW_PROBE_COUNT: u8 = 8;
/// For a connection whose state may change at any moment.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Batches the checks of many connections, and so delays a keepalive retry.
pub const CHECK_BATCH_INTERVAL: Duration = Duration::from_millis(20);

pub fn enable_keepalive(socket: &impl AsFd) -> io::Result<()> {
    set_silence_timeout(socket, CLOSE_TIMEOUT)?;
    // A closed window gets no keepalive, only probes with a backoff of up to two minutes.
    limit_retransmit_interval(socket, MAX_RETRANSMIT_INTERVAL).ok();
    sockopt::set_tcp_keepidle(socket, KEEPALIVE_INTERVAL)?;
    Ok(sockopt::set_tcp_keepintvl(socket, KEEPALIVE_INTERVAL)?)
}

#[derive(Default)]
pub struct SilenceMonitor {
    is_silent: bool,
    /// The client reads nothing, and its kernel has not left probes unanswered for [`CLOSE_TIMEOUT`].
    is_paused: bool,
    /// Set instead of [`MAX_RETRANSMIT_INTERVAL`] while the window is closed, which needs Linux 6.15.
    probe_interval: Option<Duration>,
    /// The unanswered probes at the last check.
    probe_count: u8,
    next_check_time: Duration,
}

impl SilenceMonitor {
    pub fn get_next_check_time(&self) -> Duration {
        self.next_check_time
    }

    /// Call this when data arrives. Returns whether the client was silent until now.
    pub fn record_input(&mut self) -> bool {
        std::mem::take(&mut self.is_silent)
    }

    /// Returns the interval after the next window probe, whose own timer is already running.
    fn compute_probe_interval(&self, probe_count: u8, quiet_time: Duration) -> Duration {
        if !(SILENT_WINDOW_PROBE_COUNT..MAX_WINDOW_PROBE_COUNT - 1).contains(&probe_count) {
            return MIN_PROBE_INTERVAL;
        }
        let current_interval = self.probe_interval.unwrap_or(MAX_RETRANSMIT_INTERVAL);
        if probe_count == self.probe_count {
            return current_interval;
        }
        // The short intervals come last, because the kernel's timers are more exact for them.
        let later_count = u32::from(MAX_WINDOW_PROBE_COUNT - 2 - probe_count);
        LAST_PROBE_DELAY
            .saturating_sub(quiet_time + current_interval + MIN_PROBE_INTERVAL * later_count)
            .clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL)
    }

    /// Returns whether the client is silent, if that has changed. It is silent once its kernel has
    /// sent nothing for `timeout`, though it was asked to.
    pub fn check(&mut self, socket: impl AsFd, timeout: Duration, now: Duration) -> Option<bool> {
        if now < self.next_check_time {
            return None;
        }
        self.next_check_time = now + MIN_CHECK_INTERVAL;
        let info = read_tcp_info(&socket).ok()?;
        let quiet_time =
            Duration::from_millis(info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv).into());
        let is_window_closed = info.tcpi_backoff > 0 && info.tcpi_retransmits == 0;
        let interval = self.compute_probe_interval(info.tcpi_probes, quiet_time);
        self.probe_count = info.tcpi_probes;
        let interval = is_window_closed.then_some(interval);
        if self.probe_interval != interval
            && limit_retransmit_interval(&socket, interval.unwrap_or(MAX_RETRANSMIT_INTERVAL))
                .is_ok()
        {
            self.probe_interval = interval;
        }
        // One probe may still be on its way.
        let min_probe_count = self.probe_interval.map_or(2, |_| SILENT_WINDOW_PROBE_COUNT);
        let is_unanswered = info.tcpi_probes >= min_probe_count || info.tcpi_retransmits >= 1;
        // The client may have had nothing to answer before the first keepalive.
        let timeout = timeout + KEEPALIVE_INTERVAL;
        // Before Linux 6.15 the next of those may be minutes away.
        let is_silent = quiet_time >= timeout && (is_unanswered || quiet_time >= CLOSE_TIMEOUT);
        // The user timeout counts from the first window probe, even if the client has answered it.
        let is_paused = is_window_closed && (!is_unanswered || quiet_time < CLOSE_TIMEOUT);
        if std::mem::replace(&mut self.is_paused, is_paused) != is_paused {
            let timeout_millis = if is_paused { 0 } else { CLOSE_TIMEOUT.as_millis() as u32 };
            sockopt::set_tcp_user_timeout(&socket, timeout_millis).ok();
        }
        let retry_delay = KEEPALIVE_RETRY_DELAY.saturating_sub(quiet_time);
        // `quiet_time` is rounded to the kernel's tick.
        let is_retry_due = retry_delay < CHECK_BATCH_INTERVAL;
        if is_retry_due && info.tcpi_probes < MAX_UNANSWERED_KEEPALIVE_COUNT {
            // An idle time that has already elapsed makes the keepalive timer expire at once.
            sockopt::set_tcp_keepidle(&socket, KEEPALIVE_INTERVAL).ok();
        }
        let retry_delay = if is_retry_due { KEEPALIVE_RETRY_INTERVAL } else { retry_delay };
        let delay = timeout.saturating_sub(quiet_time).min(retry_delay);
        self.next_check_time = self.next_check_time.max(now + delay);
        (std::mem::replace(&mut self.is_silent, is_silent) != is_silent).then_some(is_silent)
    }
}
