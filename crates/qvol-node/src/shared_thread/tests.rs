use std::{
    sync::{Arc, mpsc},
    thread::{self, JoinHandle, ThreadId},
};

use mio::Waker;
use qvol_core::Slot;
use qvol_transport::{
    LinkOptions, Links,
    credentials::{Authority, Credentials, Role},
};

use super::*;
use crate::event_loop::Iteration;

const TIMEOUT: Duration = Duration::from_secs(120);
const NO_LIMITS: Limits = Limits { max_utilization: 2.0, min_iterations_per_second: 0.0 };

type Command = Box<dyn FnOnce() -> ControlFlow<()> + Send>;

/// Runs its commands only after an event, so that a lost event shows.
struct ScriptedActor {
    commands: mpsc::Receiver<Command>,
    has_event: bool,
}

impl Actor for ScriptedActor {
    fn handle_event(&mut self, _: &mio::event::Event) {
        self.has_event = true;
    }

    fn run_iteration(
        &mut self,
        links: &mut Links,
        iteration: &Iteration,
    ) -> ControlFlow<(), Duration> {
        if std::mem::take(&mut self.has_event) {
            self.commands.try_iter().try_for_each(|command| command())?;
        }
        links.flush(iteration.instant);
        ControlFlow::Continue(iteration.uptime + Duration::from_millis(5))
    }

    fn get_poll_time(&self) -> Duration {
        Duration::ZERO
    }
}

struct TestLoop {
    commands: mpsc::Sender<Command>,
    waker: Arc<Waker>,
    thread: JoinHandle<()>,
}

impl TestLoop {
    fn start(waker: Arc<Waker>, run: impl FnOnce(ScriptedActor) + Send + 'static) -> Self {
        let (sender, commands) = mpsc::channel();
        let thread = thread::spawn(|| run(ScriptedActor { commands, has_event: false }));
        Self { commands: sender, waker, thread }
    }

    fn send_command(&self, command: impl FnOnce() -> ControlFlow<()> + Send + 'static) {
        self.commands.send(Box::new(command)).unwrap();
        self.waker.wake().unwrap();
    }

    /// Returns the thread that runs the actor now. Ends the loop if that is `last_thread`.
    fn find_thread(&self, last_thread: Option<ThreadId>) -> ThreadId {
        let (sender, receiver) = mpsc::channel();
        self.send_command(move || {
            let id = thread::current().id();
            sender.send(id).unwrap();
            if Some(id) == last_thread { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        receiver.recv_timeout(TIMEOUT).unwrap()
    }

    fn get_own_thread(&self) -> ThreadId {
        self.thread.thread().id()
    }

    fn wait_until_borrowed(&self, shard: &Self, should_end: bool) {
        let (deadline, id) = (Instant::now() + TIMEOUT, shard.get_own_thread());
        while self.find_thread(should_end.then_some(id)) != id {
            assert!(Instant::now() < deadline, "the shard did not borrow within {TIMEOUT:?}");
            thread::sleep(Duration::from_millis(1));
        }
    }

    fn stop(self) {
        self.send_command(|| ControlFlow::Break(()));
        self.thread.join().unwrap();
    }
}

fn start_gateway_and_shard() -> (TestLoop, TestLoop) {
    let directory = tempfile::TempDir::new().unwrap();
    let authority = Authority::create(&directory.path().join("ca")).unwrap();
    authority.issue(Role::Host, "host", &[], &directory.path().join("host")).unwrap();
    let credentials = Credentials::load(&directory.path().join("host")).unwrap();
    let options = LinkOptions {
        credentials,
        instance: None,
        listener: None,
        seeds: Vec::new(),
        io_thread_count: 0,
    };
    let (gateway_loop, waker) =
        EventLoop::new(|it, tokens| Links::new(options, it, tokens)).unwrap();
    let router = gateway_loop.get_links().get_router().clone();
    let (shard_loop, shard_waker) =
        EventLoop::new(|it, tokens| Links::for_shard(router, Slot(0), it, tokens)).unwrap();
    let exchange = Arc::new(Exchange {
        start_limits: NO_LIMITS,
        stop_limits: NO_LIMITS,
        ..Exchange::default()
    });
    let shard_exchange = exchange.clone();
    let shard = TestLoop::start(shard_waker.into(), move |mut actor| {
        shard_exchange.run_shard(shard_loop, &mut actor, true).unwrap();
    });
    let shard_waker = shard.waker.clone();
    let gateway = TestLoop::start(waker.into(), move |actor| {
        exchange.run_gateway(gateway_loop, actor, || shard_waker.wake().unwrap()).1.unwrap();
    });
    (gateway, shard)
}

#[test]
fn gateway_serves_on_its_own_thread_while_the_borrower_hangs() {
    let (gateway, shard) = start_gateway_and_shard();
    gateway.wait_until_borrowed(&shard, false);
    let (sender, receiver) = mpsc::sync_channel(0);
    shard.send_command(move || {
        receiver.iter().for_each(drop);
        ControlFlow::Continue(())
    });
    sender.send(()).unwrap();
    for _ in 0..100 {
        assert_eq!(gateway.find_thread(None), gateway.get_own_thread());
    }
    gateway.stop();
    drop(sender);
    shard.stop();
}

#[test]
fn gateway_outlives_its_borrower() {
    let (gateway, shard) = start_gateway_and_shard();
    gateway.wait_until_borrowed(&shard, false);
    shard.stop();
    assert_eq!(gateway.find_thread(None), gateway.get_own_thread());
    gateway.stop();
}

#[test]
fn gateway_that_ends_while_borrowed_returns_on_its_own_thread() {
    let (gateway, shard) = start_gateway_and_shard();
    gateway.wait_until_borrowed(&shard, true);
    gateway.thread.join().unwrap();
    shard.stop();
}

#[test]
fn gateway_that_panics_while_borrowed_runs_no_more_and_panics_on_its_own_thread() {
    let (gateway, shard) = start_gateway_and_shard();
    let (deadline, shard_thread) = (Instant::now() + TIMEOUT, shard.get_own_thread());
    loop {
        let (sender, receiver) = mpsc::channel();
        gateway.send_command(move || {
            assert_ne!(thread::current().id(), shard_thread, "the expected panic");
            sender.send(()).unwrap();
            ControlFlow::Continue(())
        });
        if receiver.recv().is_err() {
            break;
        }
        assert!(Instant::now() < deadline, "the shard did not borrow within {TIMEOUT:?}");
        thread::sleep(Duration::from_millis(1));
    }
    // A gateway that still ran would end without a panic.
    _ = gateway.commands.send(Box::new(|| ControlFlow::Break(())));
    gateway.waker.wake().unwrap();
    assert!(gateway.thread.join().is_err());
    shard.stop();
}

#[test]
fn only_two_light_and_active_loops_share_a_thread() {
    for (utilization, iterations_per_second, expected) in
        [(0.2, 2000.0, true), (0.5, 2000.0, false), (0.01, 50.0, false)]
    {
        let load = Load { utilization, iterations_per_second, ..Load::default() };
        let other = Load { utilization: 0.2, iterations_per_second: 2000.0, ..load };
        assert_eq!(START_LIMITS.allow_sharing([load, other]), expected, "{load:?}");
        assert!(!START_LIMITS.allow_sharing([load, Load { has_polled: true, ..other }]));
    }
}
