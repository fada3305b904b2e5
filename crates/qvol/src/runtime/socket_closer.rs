//! A child process that closes the sockets of a killed node.
//!
//! A thread in uninterruptible disk I/O outlives SIGKILL and keeps the descriptor table. Guests would
//! wait on their open connections, and no successor could bind the ports. The child shares that table,
//! and touches no disk. See `journal/bugs/killed-node-keeps-sockets.md`.

use std::{
    fs::File,
    io,
    mem::MaybeUninit,
    os::{fd::RawFd, unix::fs::FileExt},
    ptr,
};

use rustix::{
    fs::{Mode, OFlags, RawDir},
    process::{self, Pid, Signal, WaitId, WaitIdOptions, WaitOptions},
    thread::{UnshareFlags, unshare_unsafe},
};

const CORE_DUMP_POLL_INTERVAL: libc::timespec = libc::timespec { tv_sec: 1, tv_nsec: 0 };

/// Dropping it ends the child, and closes nothing.
pub struct SocketCloser {
    child: Pid,
    /// The child reads it through the shared descriptor table.
    _status_file: File,
}

impl SocketCloser {
    /// The sockets are closed when the calling thread dies, or its process starts a core dump.
    pub fn spawn() -> io::Result<Self> {
        let parent = process::getpid();
        let status_file = File::open("/proc/self/status")?;
        let flags = libc::c_long::from(libc::CLONE_FILES | libc::SIGCHLD);
        // SAFETY: as after fork, the child has a copy of the memory and only this thread. It neither
        // allocates nor locks, and never returns.
        unsafe {
            match libc::syscall(libc::SYS_clone, flags, 0usize, 0usize, 0usize, 0usize) {
                ..0 => Err(io::Error::last_os_error()),
                0 => libc::_exit(run_child(parent, &status_file).is_err().into()),
                pid => Ok(Self {
                    child: Pid::from_raw_unchecked(pid as i32),
                    _status_file: status_file,
                }),
            }
        }
    }

    /// Leaves the sockets to the calling thread alone, so that they close when it is killed. `execve`
    /// waits for the other threads, and no child can outlast it: that would hold the old descriptors.
    pub fn release_other_threads(self) {
        // SAFETY: the other threads keep valid descriptors, and `execve` ends them next. The caller
        // takes no descriptor from them.
        if unsafe { unshare_unsafe(UnshareFlags::FILES) }.is_ok()
            && process::kill_process(self.child, Signal::USR1).is_ok()
        {
            let options = WaitIdOptions::EXITED | WaitIdOptions::STOPPED | WaitIdOptions::NOWAIT;
            _ = process::waitid(WaitId::Pid(self.child), options);
        }
    }
}

impl Drop for SocketCloser {
    fn drop(&mut self) {
        _ = process::kill_process(self.child, Signal::KILL);
        _ = process::waitpid(Some(self.child), WaitOptions::empty());
    }
}

fn run_child(parent: Pid, status_file: &File) -> rustix::io::Result<()> {
    // A signal to the node's process group or name must not reach the child.
    process::setpgid(None, None)?;
    rustix::thread::set_name(c"socket-closer")?;
    // Opened now, because the table may be full later.
    let directory = rustix::fs::open(c"/proc/self/fd", OFlags::CLOEXEC, Mode::empty())?;
    wait_for_parent_death(parent, status_file)?;

    let mut buffer = [MaybeUninit::uninit(); 4096];
    let (mut entries, mut last_descriptor) = (RawDir::new(directory, &mut buffer), 0);
    while let Some(entry) = entries.next() {
        let descriptor = entry?.file_name().to_str().ok().and_then(|name| name.parse().ok());
        last_descriptor = descriptor.unwrap_or(0).max(last_descriptor);
    }
    // The peer port closes last: a successor that has bound it expects the other listeners to be free.
    (libc::STDERR_FILENO + 1..=last_descriptor).rev().for_each(close_if_socket);
    Ok(())
}

fn wait_for_parent_death(parent: Pid, status_file: &File) -> rustix::io::Result<()> {
    // SAFETY: zeroes are valid for both structures, and each pointer is to a live local or may be null.
    unsafe {
        let (mut signals, mut info): (libc::sigset_t, libc::siginfo_t) = std::mem::zeroed();
        libc::sigfillset(&mut signals);
        libc::sigprocmask(libc::SIG_BLOCK, &signals, ptr::null_mut());
        process::set_parent_process_death_signal(Some(Signal::USR1))?;
        // While a thread of `parent` hangs, `getppid` does not change. The death signal is from `parent`.
        while process::getppid() == Some(parent)
            && info.si_pid() != parent.as_raw_pid()
            && !is_dumping_core(status_file)
        {
            libc::sigtimedwait(&signals, &mut info, &CORE_DUMP_POLL_INTERVAL);
        }
    }
    Ok(())
}

/// A core dump waits for every thread, even after SIGKILL, so a hung one prevents the death signal.
fn is_dumping_core(status_file: &File) -> bool {
    let mut buffer = [0; 16 << 10];
    let length = status_file.read_at(&mut buffer, 0).unwrap_or(0);
    buffer[..length].split(|byte| *byte == b'\n').any(|line| line == b"CoreDumping:\t1")
}

/// Files stay open, so the data directory stays locked until the node's last I/O has ended.
fn close_if_socket(descriptor: RawFd) {
    let mut length = 0;
    // SAFETY: `length` is zero, so `getsockname` writes no address. The descriptor's owner is dead.
    unsafe {
        // Unlike `fstat`, this never waits for a file system.
        if libc::getsockname(descriptor, ptr::null_mut(), &mut length) == 0 {
            // The number stays taken, because the node's other threads may make one more system call.
            libc::dup2(libc::STDIN_FILENO, descriptor);
        }
    }
}
