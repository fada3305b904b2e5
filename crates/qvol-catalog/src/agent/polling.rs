//! The task that polls the store, and then runs the election and the host's report.

use std::{rc::Rc, time::Duration};

use super::{context::Context, reconciler::Election, reporter::Reporter, sync::MIN_POLL_INTERVAL};

pub(super) async fn run_polling(context: &Rc<Context>) {
    let io = &context.io;
    let (mut reporter, mut election) = (Reporter::default(), Election::default());
    // A fleet that starts at once spreads its polls over one interval.
    let _ = context.syncer.read_local_catalog().await;
    let spread = context.syncer.state.borrow().get_poll_interval() - MIN_POLL_INTERVAL;
    io.sleep(io.generate_jitter(spread)).await;
    loop {
        let is_available = context.syncer.poll_store(true).await.is_ok();
        election.advance(context, is_available).await;
        if is_available && let Err(error) = reporter.report_if_due(context).await {
            tracing::debug!(%error, "the host's report failed and will be retried");
        }
        if !context.syncer.state.borrow().is_leader() {
            context.surveyor.state.borrow_mut().release_if_idle(io.get_time());
        }
        let interval = context.syncer.state.borrow().get_poll_interval();
        // After one failure the store's client has moved to another member, so try that at once.
        let is_failing_over = io.health.borrow().consecutive_failure_count == 1;
        let delay = if is_failing_over { Duration::ZERO } else { interval * 3 / 4 };
        io.sleep(delay + io.generate_jitter(interval / 4)).await;
    }
}
