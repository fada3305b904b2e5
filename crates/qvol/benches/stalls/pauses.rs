//! Measures how long the machine itself withholds a core, as a hypervisor does.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const SLEEP_TIME: Duration = Duration::from_millis(4);

/// A thread on each core, which ends once this is dropped. For root, no other process delays it.
pub struct PauseProbe {
    longest_micros: Arc<AtomicU64>,
}

impl PauseProbe {
    pub fn start() -> Self {
        let (longest_micros, cores) =
            (Arc::<AtomicU64>::default(), sched_getaffinity(None).unwrap());
        for core in (0..CpuSet::MAX_CPU).filter(|core| cores.is_set(*core)) {
            let longest_micros = Arc::downgrade(&longest_micros);
            thread::spawn(move || {
                let mut own_core = CpuSet::new();
                own_core.set(core);
                sched_setaffinity(None, &own_core).unwrap();
                let parameters = libc::sched_param { sched_priority: 1 };
                // SAFETY: the pointer is to a live local.
                unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &parameters) };
                let mut woke_at = Instant::now();
                loop {
                    thread::sleep(SLEEP_TIME);
                    let Some(longest_micros) = longest_micros.upgrade() else { return };
                    let previous = std::mem::replace(&mut woke_at, Instant::now());
                    let pause = (woke_at - previous).saturating_sub(SLEEP_TIME);
                    longest_micros.fetch_max(pause.as_micros() as u64, Relaxed);
                }
            });
        }
        Self { longest_micros }
    }

    /// Returns the longest pause of any core since the last call.
    pub fn take_longest_pause(&self) -> Duration {
        Duration::from_micros(self.longest_micros.swap(0, Relaxed))
    }
}
