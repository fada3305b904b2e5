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
/// The kernel closes a connection after 15 unanswered window probes, which must outlast `CLOSE_TIMEOUT`.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(3);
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
    limit_retransmit_interval(socket, MAX_PROBE_INTERVAL).ok();
    sockopt::set_tcp_keepidle(socket, KEEPALIVE_INTERVAL)?;
    Ok(sockopt::set_tcp_keepintvl(socket, KEEPALIVE_INTERVAL)?)
}

#[derive(Default)]
pub struct SilenceMonitor {
    is_silent: bool,
    /// The client reads nothing, and its kernel has not left probes unanswered for [`CLOSE_TIMEOUT`].
    is_paused: bool,
    /// [`MIN_PROBE_INTERVAL`] is set, which needs Linux 6.15.
    has_min_probe_interval: bool,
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
        let needs_min_interval = info.tcpi_backoff > 0
            && info.tcpi_retransmits == 0
            && info.tcpi_probes < SILENT_WINDOW_PROBE_COUNT;
        let interval = if needs_min_interval { MIN_PROBE_INTERVAL } else { MAX_PROBE_INTERVAL };
        if self.has_min_probe_interval != needs_min_interval
            && limit_retransmit_interval(&socket, interval).is_ok()
        {
            self.has_min_probe_interval = needs_min_interval;
        }
        // One probe may still be on its way.
        let is_unanswered =
            (info.tcpi_probes >= 2 && !self.has_min_probe_interval) || info.tcpi_retransmits >= 1;
        // The client may have had nothing to answer before the first keepalive.
        let timeout = timeout + KEEPALIVE_INTERVAL;
        // Before Linux 6.15 the next of those may be minutes away.
        let is_silent = quiet_time >= timeout && (is_unanswered || quiet_time >= CLOSE_TIMEOUT);
        // The user timeout counts from the first window probe, even if the client has answered it.
        let is_paused = info.tcpi_backoff > 0
            && info.tcpi_retransmits == 0
            && (!is_unanswered || quiet_time < CLOSE_TIMEOUT);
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
