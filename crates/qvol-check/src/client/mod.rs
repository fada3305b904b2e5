//! An NBD client that drives many connections from one thread.

mod connection;
mod query;
mod wire;

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    fmt, io,
    os::fd::{AsRawFd, OwnedFd},
    time::{Duration, Instant},
};

use mio::{Events, Interest, Poll, Token, unix::SourceFd};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

use self::{connection::Connection, wire::Command};
pub use self::{query::query_export, wire::ExportInfo};
use crate::NbdUri;

pub const MAX_REQUEST_BYTES: u64 = 32 << 20;
const TIMER: Token = Token(usize::MAX);
const FAST_RETRY_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Reconnect {
    /// A lost connection is an error
    Never,
    /// Retry every 20 ms, and resend the unanswered requests. A TCP connection counts as lost once the
    /// server's kernel has been silent for 10 s
    Fast,
    /// Retry as QEMU does, after 0, 1, 3, 7, 15, 31, 47... s, and resend
    Qemu,
}

impl Reconnect {
    fn get_delay(self, failure_count: u32) -> Option<Duration> {
        match (self, failure_count) {
            (Self::Never, _) => None,
            (_, 0) => Some(Duration::ZERO),
            (Self::Fast, _) => Some(FAST_RETRY_DELAY),
            (Self::Qemu, count) => Some(Duration::from_secs(1 << (count - 1).min(4))),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RequestError {
    /// The error number in the server's reply.
    Server(u32),
    /// The connection was lost. The caller may submit the request again.
    Disconnected,
}

impl fmt::Display for RequestError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            // NBD's error numbers are those of Linux.
            Self::Server(number) => io::Error::from_raw_os_error(number as i32).fmt(formatter),
            Self::Disconnected => formatter.write_str("the connection was lost"),
        }
    }
}

pub enum Event<'a, T> {
    Connected {
        size: u64,
    },
    /// The data of a write's result is empty.
    Completed {
        tag: T,
        result: Result<&'a [u8], RequestError>,
    },
    /// The connection, or an attempt to connect, failed.
    Disconnected {
        error: anyhow::Error,
    },
}

/// Connections are named by their index. Each request carries a tag of type `T`. Requests that are
/// submitted while a connection is down wait for it.
pub struct Client<T> {
    poll: Poll,
    events: Events,
    /// epoll's own timeout is in milliseconds, which would add to every latency at a fixed rate.
    timer: OwnedFd,
    timer_deadline: Option<Instant>,
    reconnect: Reconnect,
    connections: Vec<Connection<T>>,
    connect_times: BinaryHeap<Reverse<(Instant, usize)>>,
    unsent_connections: Vec<usize>,
}

impl<T> Client<T> {
    pub fn new(uris: impl IntoIterator<Item = NbdUri>, reconnect: Reconnect) -> io::Result<Self> {
        let poll = Poll::new()?;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), TIMER, Interest::READABLE)?;
        let connections: Vec<_> =
            uris.into_iter().map(|uri| Connection::new(uri, reconnect)).collect();
        let now = Instant::now();
        Ok(Self {
            poll,
            events: Events::with_capacity(256),
            timer,
            timer_deadline: None,
            reconnect,
            connect_times: (0..connections.len()).map(|index| Reverse((now, index))).collect(),
            connections,
            unsent_connections: Vec::new(),
        })
    }

    pub fn submit_read(&mut self, index: usize, offset: u64, length: u32, tag: T) {
        self.get_connection_for_output(index).enqueue(Command::Read, offset, length, tag);
    }

    /// Returns the write's payload, which the caller fills.
    pub fn submit_write(&mut self, index: usize, offset: u64, length: u32, tag: T) -> &mut [u8] {
        self.get_connection_for_output(index).enqueue(Command::Write, offset, length, tag)
    }

    fn get_connection_for_output(&mut self, index: usize) -> &mut Connection<T> {
        if !self.connections[index].has_output() {
            self.unsent_connections.push(index);
        }
        &mut self.connections[index]
    }

    pub fn list_pending(&self, index: usize) -> impl Iterator<Item = &T> {
        self.connections[index].list_pending()
    }

    /// Sends the submitted requests, and waits for I/O until `deadline` at the latest.
    pub fn poll(
        &mut self,
        deadline: Instant,
        mut handle_event: impl FnMut(usize, Event<T>),
    ) -> io::Result<()> {
        let mut failures = self.connect_due_connections();
        for index in self.unsent_connections.drain(..) {
            // The readiness event reports a failure, after the replies that preceded it.
            let _ = self.connections[index].send();
        }
        let next_connect = self.connect_times.peek().map_or(deadline, |Reverse((time, _))| *time);
        let should_wait = failures.is_empty() && self.arm_timer(deadline.min(next_connect))?;
        match self.poll.poll(&mut self.events, (!should_wait).then_some(Duration::ZERO)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            result => result?,
        }
        for event in self.events.iter().filter(|event| event.token() != TIMER) {
            let (index, connection) = (event.token().0, &mut self.connections[event.token().0]);
            let is_closed = event.is_read_closed() || event.is_error();
            let mut result = Ok(());
            if event.is_readable() || is_closed {
                result = connection.receive(is_closed, &mut |event| handle_event(index, event));
            }
            failures.extend(result.and_then(|()| connection.send()).err().map(|e| (index, e)));
        }
        for (index, error) in failures {
            let connection = &mut self.connections[index];
            let delay = self.reconnect.get_delay(connection.failure_count);
            connection.failure_count += 1;
            self.connect_times.extend(delay.map(|delay| Reverse((Instant::now() + delay, index))));
            handle_event(index, Event::Disconnected { error });
            connection.close(delay.is_some(), &mut |event| handle_event(index, event));
        }
        Ok(())
    }

    fn connect_due_connections(&mut self) -> Vec<(usize, anyhow::Error)> {
        let (now, mut failures) = (Instant::now(), Vec::new());
        while let Some(&Reverse((time, index))) = self.connect_times.peek()
            && time <= now
        {
            self.connect_times.pop();
            match self.connections[index].connect(self.poll.registry(), index) {
                // A Unix socket's backlog is full. A blocking client would wait.
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.connect_times.push(Reverse((now + FAST_RETRY_DELAY, index)));
                }
                Err(error) => failures.push((index, error.into())),
                Ok(()) => {}
            }
        }
        failures
    }

    /// Makes the timer fire by `deadline`. Returns false if that time has passed.
    fn arm_timer(&mut self, deadline: Instant) -> io::Result<bool> {
        let now = Instant::now();
        if deadline > now && self.timer_deadline.is_none_or(|time| time <= now || time > deadline) {
            let it_value = Timespec::try_from(deadline - now).map_err(io::Error::other)?;
            let value = Itimerspec { it_interval: Timespec::default(), it_value };
            rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &value)?;
            self.timer_deadline = Some(deadline);
        }
        Ok(deadline > now)
    }
}

/// Each connection takes a descriptor, and the usual soft limit is 1,024.
pub(crate) fn raise_open_file_limit() -> io::Result<()> {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}
