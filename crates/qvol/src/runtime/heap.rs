//! Returns the heap's free pages to the system while the process is idle.
//!
//! glibc by itself returns only the free memory at the end of the heap, so one long-lived allocation
//! from a burst keeps all of the burst's memory resident. See `journal/read-path.md`.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::time::sleep;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A tenth of a core. Trimming blocks the event loop's allocations, so a busier process is left alone.
const MAX_IDLE_CPU_TIME: Duration = Duration::from_millis(500);
/// The free bytes that glibc keeps at the end of each thread's heap. With its default, it shrinks and
/// regrows the heap for every few requests of 1 MiB.
const IDLE_TRIM_BYTES: i32 = 16 << 20;
/// Covers the buffers of a deep queue of such requests, whose page faults would stall the thread.
const BUSY_TRIM_BYTES: i32 = 64 << 20;

pub async fn trim_heap_when_idle() {
    set_trim_threshold(BUSY_TRIM_BYTES);
    loop {
        let start_cpu_time = get_cpu_time();
        sleep(CHECK_INTERVAL).await;
        let is_idle = get_cpu_time() < start_cpu_time + MAX_IDLE_CPU_TIME;
        set_trim_threshold(if is_idle { IDLE_TRIM_BYTES } else { BUSY_TRIM_BYTES });
        if is_idle {
            trim_heap();
        }
    }
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// Takes effect in a thread's heap when it next frees a large block. [`trim_heap`] shrinks only the
/// main thread's.
fn set_trim_threshold(bytes: i32) {
    #[cfg(target_env = "gnu")]
    // SAFETY: The calls are thread-safe, and only set parameters.
    unsafe {
        libc::mallopt(libc::M_TRIM_THRESHOLD, bytes);
        // Setting either threshold stops glibc from adapting both.
        libc::mallopt(libc::M_MMAP_THRESHOLD, 4 << 20);
    }
}

fn trim_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: The call is thread-safe, and affects only memory that is free.
    unsafe {
        libc::malloc_trim(0);
    }
}

#[cfg(all(test, target_env = "gnu"))]
mod tests {
    use std::{fs, hint::black_box};

    use super::*;

    fn get_resident_bytes() -> usize {
        let statistics = fs::read_to_string("/proc/self/statm").unwrap();
        statistics.split(' ').nth(1).unwrap().parse::<usize>().unwrap() * 4096
    }

    #[test]
    fn free_memory_between_live_allocations_is_returned() {
        const BURST_BYTES: usize = 128 << 20;
        let burst: Vec<_> = (0..BURST_BYTES / 4096).map(|_| black_box(vec![1u8; 4096])).collect();
        let survivors: Vec<_> = burst.into_iter().rev().step_by(256).collect();
        let untrimmed_bytes = get_resident_bytes();
        trim_heap();
        let trimmed_bytes = get_resident_bytes();
        assert!(
            trimmed_bytes + BURST_BYTES / 2 < untrimmed_bytes,
            "{trimmed_bytes} of {untrimmed_bytes} bytes are still resident"
        );
        assert!(survivors.iter().flatten().all(|byte| *byte == 1));
    }
}
