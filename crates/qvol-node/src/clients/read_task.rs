//! Reads a client's small writes on an I/O thread, so that a saturated gateway never touches their data.
//! See `journal/io-threads.md`.
//!
//! A task only fills the input and prepares payloads. The gateway still decodes and admits each request,
//! after a later wait for events, so to it the task's bytes are still in the socket.

use std::{
    collections::VecDeque,
    io,
    os::fd::OwnedFd,
    sync::{Arc, Mutex, PoisonError},
};

use qvol_core::{BLOCK_BYTES, BlockData};
use qvol_nbd::{INPUT_CAPACITY, Input};
use qvol_transport::{IoThreads, Task};

use super::stream::{Reception, receive_plaintext};

/// What the task takes from its connection, and what it returns.
pub struct Read {
    socket: Arc<OwnedFd>,
    pub input: Input,
    /// `None` until the task has run.
    pub reception: Option<io::Result<Reception>>,
    /// The payloads of whole blocks in `input`, in order.
    pub payloads: VecDeque<BlockData>,
}

pub struct ReadTask {
    /// `None` once the connection has taken it back.
    read: Arc<Mutex<Option<Read>>>,
    /// While it exists, the end of the task wakes the loop.
    _task: Task<()>,
}

impl ReadTask {
    /// The next request starts after `payload_bytes` of the unread and the received bytes.
    pub fn start(
        io_threads: &mut IoThreads,
        socket: Arc<OwnedFd>,
        input: Input,
        payload_bytes: u64,
    ) -> Self {
        let read = Read { socket, input, reception: None, payloads: VecDeque::new() };
        let read = Arc::new(Mutex::new(Some(read)));
        let shared = read.clone();
        let task = io_threads.add_task(INPUT_CAPACITY / 2, move || {
            if let Some(read) = &mut *shared.lock().unwrap_or_else(PoisonError::into_inner) {
                read.run(payload_bytes);
            }
        });
        Self { read, _task: task }
    }

    pub fn is_finished(&self) -> bool {
        self.read
            .try_lock()
            .is_ok_and(|read| read.as_ref().is_some_and(|it| it.reception.is_some()))
    }

    /// Cancels the task if it has not started. Otherwise waits for it, which never blocks.
    pub fn finish(self) -> Read {
        let mut read = self.read.lock().unwrap_or_else(PoisonError::into_inner);
        read.take().expect("only this call empties `read`")
    }
}

impl Read {
    fn run(&mut self, payload_bytes: u64) {
        self.reception = Some(receive_plaintext(&self.socket, self.input.get_receive_buffer()));
        self.input.copy_payloads(payload_bytes, |header, payload| {
            if (header.offset | u64::from(header.length)).is_multiple_of(BLOCK_BYTES) {
                self.payloads.push_back(BlockData::new(payload.clone()));
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read as _, Write},
        net::Shutdown,
        os::unix::net::UnixStream,
        thread,
        time::Duration,
    };

    use mio::{Events, Poll, Token};
    use qvol_core::{
        CloseKind, ConnectionId, Gateway, GatewayOptions, NodeId, Peer, Role, VolumeSelector,
        flow::WorkBudget,
    };
    use qvol_nbd::{Export, Session, wire};
    use qvol_transport::Pool;

    use super::{
        super::{
            ExportPolicy,
            budget::Account,
            connection::{Connection, Phase, Readiness},
            identity::BootScope,
            negotiation::Target,
            requests::Requests,
            stream::Stream,
        },
        *,
    };

    const WRITE_COUNT: u64 = 2000;
    const POLICY: ExportPolicy =
        ExportPolicy { allowed_volumes: None, is_read_only: false, boot_scope: BootScope::Kernel };

    fn encode_request(command_type: u16, cookie: u64, length: u32) -> Vec<u8> {
        let (magic, command_type) = (wire::REQUEST_MAGIC.to_be_bytes(), command_type.to_be_bytes());
        let (cookie, payload) = (cookie.to_be_bytes(), vec![7; length as usize]);
        [&magic, &[0; 2][..], &command_type, &cookie, &[0; 8], &length.to_be_bytes(), &payload]
            .concat()
    }

    /// Its volume is deleted, so it answers each request at once.
    fn create_connection(socket: UnixStream, poll: &Poll) -> (Connection, Gateway) {
        let export =
            Export { size_bytes: 1 << 30, is_read_only: false, allows_multi_connection: false };
        let account = Account::new(Default::default(), Default::default());
        let requests =
            Requests::new(ConnectionId(1), None, Session::new(export, false, false), account);
        let connection = Connection::new(
            Stream::register(socket.into(), poll.registry(), Token(0)).unwrap(),
            Phase::Serving(Box::new(requests)),
            Target::new(&Peer::Boot(String::new()), VolumeSelector::default().into()),
            Default::default(),
        );
        let gateway = Gateway::new(GatewayOptions {
            role: Role::Frontend { id: NodeId(1), preferred_controller: None },
            settings: Default::default(),
            machine: Default::default(),
            seed: 1,
            start_time: Duration::ZERO,
            catalog: Default::default(),
            slots: Vec::new(),
        });
        (connection, gateway)
    }

    fn create_io_threads() -> IoThreads {
        let mut io_threads = IoThreads::new(Arc::new(Pool::new(1)), || {});
        io_threads.set_saturated(true);
        io_threads
    }

    /// Returns whether the connection is still open.
    fn run_iteration(
        poll: &mut Poll,
        (connection, gateway): &mut (Connection, Gateway),
        io_threads: &mut IoThreads,
    ) -> bool {
        let mut events = Events::with_capacity(1);
        poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        events.iter().for_each(|event| connection.stream.handle_event(event));
        let (mut budget, now) = (WorkBudget::default(), Duration::ZERO);
        (connection.get_readiness() != Readiness::Runnable
            || connection.receive(gateway, &POLICY, &mut budget, Some(io_threads), now).is_ok())
            && connection.flush(poll.registry(), &mut WorkBudget::default()).is_ok()
    }

    #[test]
    fn every_write_before_a_disconnect_is_answered_whether_its_task_runs_or_is_cancelled() {
        let ((socket, client), mut poll) = (UnixStream::pair().unwrap(), Poll::new().unwrap());
        let (mut server, mut io_threads) = (create_connection(socket, &poll), create_io_threads());
        let (mut task_count, mut replies) = (0, Vec::new());
        thread::scope(|scope| {
            scope.spawn(|| {
                let lengths = [4096, 512, 8192, 4096, 20_000].into_iter().cycle();
                let writes = (0..WRITE_COUNT).zip(lengths);
                let writes = writes.map(|(cookie, it)| encode_request(wire::CMD_WRITE, cookie, it));
                let requests = writes.chain([encode_request(wire::CMD_DISC, 0, 0)]);
                (&client).write_all(&Vec::from_iter(requests).concat()).unwrap();
                client.shutdown(Shutdown::Write).unwrap();
            });
            scope.spawn(|| (&client).read_to_end(&mut replies).unwrap());
            while run_iteration(&mut poll, &mut server, &mut io_threads) {
                if io_threads.has_unsubmitted_tasks() {
                    task_count += 1;
                    if task_count % 3 == 0 {
                        assert_eq!(server.0.finish_read_task(), None);
                    }
                    io_threads.submit_tasks(|| {});
                }
            }
            drop(server);
        });
        let cookies = replies.chunks(16).map(|it| u64::from_be_bytes(it[8..].try_into().unwrap()));
        assert!(cookies.eq(0..WRITE_COUNT) && task_count >= 3, "{task_count} tasks");
    }

    #[test]
    fn no_write_that_a_task_has_read_starts_after_a_hangup() {
        let ((socket, mut client), mut poll) = (UnixStream::pair().unwrap(), Poll::new().unwrap());
        let (mut server, mut io_threads) = (create_connection(socket, &poll), create_io_threads());
        for cookie in 0..2 {
            client.write_all(&encode_request(wire::CMD_WRITE, cookie, 8192)).unwrap();
            assert!(run_iteration(&mut poll, &mut server, &mut io_threads));
        }
        assert!(io_threads.has_unsubmitted_tasks());
        io_threads.submit_tasks(|| {});
        while server.0.get_readiness() == Readiness::Blocked {
            thread::yield_now();
        }
        client.shutdown(Shutdown::Write).unwrap();
        assert!(!run_iteration(&mut poll, &mut server, &mut io_threads));
        assert!(server.0.output.is_empty());
        assert_eq!(server.0.classify_close(), CloseKind::Closed);
    }
}
