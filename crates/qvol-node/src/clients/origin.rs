//! Tells the target of a live migration from a fresh start, which sends the same NBD requests.
//!
//! QEMU accepts a migration only if its command line has `-incoming`.

use std::{
    fs::{self, File},
    io::Read,
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use qvol_core::Origin;

const MAX_COMMAND_LINE_BYTES: usize = 1 << 20;
const MAX_THREAD_COUNT: usize = 256;
/// The handshake then goes on with [`Origin::Unknown`].
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

/// Reading `/proc/PID/cmdline` waits for that process's memory, so each lookup has its own thread.
#[derive(Default)]
pub struct OriginLookups {
    /// Each thread holds a clone.
    thread_counter: Arc<()>,
}

pub struct OriginLookup {
    pid: u32,
    deadline: Duration,
    thread: Option<JoinHandle<Origin>>,
}

impl OriginLookup {
    pub fn new(pid: u32, now: Duration) -> Self {
        Self { pid, deadline: now + LOOKUP_TIMEOUT, thread: None }
    }
}

impl OriginLookups {
    /// Returns `None` to be called again.
    pub fn poll_lookup(&self, lookup: &mut OriginLookup, now: Duration) -> Option<Origin> {
        if let Some(thread) = lookup.thread.take_if(|thread| thread.is_finished()) {
            return Some(thread.join().unwrap_or_default());
        }
        if lookup.thread.is_none() && Arc::strong_count(&self.thread_counter) <= MAX_THREAD_COUNT {
            let (pid, counter) = (lookup.pid, self.thread_counter.clone());
            let run_thread = move || {
                let _counter = counter;
                read_origin(pid).unwrap_or_default()
            };
            lookup.thread = thread::Builder::new().name("nbd-origin".into()).spawn(run_thread).ok();
        }
        (now >= lookup.deadline).then_some(Origin::Unknown)
    }
}

/// Saves most other clients a lookup. Reading `/proc/PID/comm` does not wait for the process.
pub fn has_qemu_name(pid: u32) -> bool {
    fs::read(format!("/proc/{pid}/comm")).is_ok_and(|it| it.starts_with(b"qemu") || it == b"kvm\n")
}

fn read_origin(pid: u32) -> Option<Origin> {
    let (file, mut bytes) = (File::open(format!("/proc/{pid}/cmdline")).ok()?, Vec::new());
    let length = file.take(MAX_COMMAND_LINE_BYTES as u64).read_to_end(&mut bytes).ok()?;
    (length < MAX_COMMAND_LINE_BYTES).then(|| parse_origin(&String::from_utf8_lossy(&bytes)))
}

/// Any other program, such as `qemu-storage-daemon`, may serve a guest in another process.
fn parse_origin(command_line: &str) -> Origin {
    let mut arguments = command_line.split('\0');
    let program = arguments.next().and_then(|path| path.rsplit('/').next()).unwrap_or_default();
    let is_qemu = program.starts_with("qemu-system-")
        || ["qemu", "qemu-kvm", "kvm", "qemu-img", "qemu-io"].contains(&program);
    match is_qemu {
        true if arguments.any(|it| ["-incoming", "--incoming"].contains(&it)) => Origin::Migration,
        true => Origin::ColdStart,
        false => Origin::Unknown,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_command_line_of_qemu_shows_an_origin() {
        for (command_line, expected) in [
            ("/usr/bin/qemu-system-x86_64 -S -incoming defer ", Origin::Migration),
            ("/usr/libexec/qemu-kvm --incoming tcp::4444 ", Origin::Migration),
            ("kvm -name incoming ", Origin::ColdStart),
            ("qemu-img info disk ", Origin::ColdStart),
            ("qemu-storage-daemon --blockdev disk ", Origin::Unknown),
            ("/opt/qemu-system-x86_64/socat -incoming ", Origin::Unknown),
            ("", Origin::Unknown),
        ] {
            assert_eq!(parse_origin(&command_line.replace(' ', "\0")), expected, "{command_line}");
        }
    }
}
