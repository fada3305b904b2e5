//! The allocator, and the return of its free pages to the system while the process is idle.
//!
//! mimalloc takes half of glibc's CPU (`journal/data-path.md`). By itself it returns free pages only
//! during later allocations, which an idle process does not make.

use std::time::Duration;

use mimalloc::MiMalloc;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::sleep;

#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A tenth of a core. A busier process would only fault the pages in again.
const MAX_IDLE_CPU_TIME: Duration = Duration::from_millis(500);

pub async fn trim_heap_when_idle() {
    loop {
        let start_cpu_time = get_cpu_time();
        sleep(CHECK_INTERVAL).await;
        if get_cpu_time() < start_cpu_time + MAX_IDLE_CPU_TIME {
            trim_heap();
        }
    }
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

fn trim_heap() {
    mimalloc::collect(true);
}

#[cfg(test)]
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
