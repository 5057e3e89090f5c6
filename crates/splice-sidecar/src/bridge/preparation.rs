//! The steps of a move's source before its pause: copy, drain, and copy what changed meanwhile.

use std::{
    task::{Poll, ready},
    time::{Duration, Instant},
};

use splice_sdk::{Context, Result};

use super::{Bridge, frame::Event};

/// No more parts are requested while this much waits to be written to the target.
const MAX_COPY_BACKLOG_BYTES: usize = 256 << 10;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Preparation {
    /// More `Copy` requests would not shorten the pause.
    pub has_converged: bool,
    needs_drain: bool,
    /// Set while `Drain` is unanswered.
    drain_deadline: Option<Instant>,
}

impl Preparation {
    pub fn new(needs_drain: bool) -> Self {
        Self { needs_drain, ..Self::default() }
    }
}

impl Bridge {
    pub(super) fn poll_preparation(&mut self, context: &mut Context) -> Poll<Result> {
        if let Some(deadline) = self.preparation.drain_deadline {
            if deadline <= context.now() {
                return Poll::Ready(
                    Err(format!("Drain had no answer in {DRAIN_TIMEOUT:?}").into()),
                );
            }
            context.extend_prepare();
        }
        ready!(self.requests.poll_answer())?;
        if self.preparation.drain_deadline.is_some() {
            self.preparation = Preparation::new(false);
            context.restart_copy_rounds();
        }
        if !self.preparation.has_converged {
            if context.copy_backlog_bytes() < MAX_COPY_BACKLOG_BYTES {
                self.send_request(Event::Copy, &[]);
            }
        } else if self.preparation.needs_drain {
            self.preparation.drain_deadline = Some(context.now() + DRAIN_TIMEOUT);
            self.requests.start_request(Event::Drain);
            self.channel.push_event(Event::Drain, self.freeze_timeout.as_millis() as u64, &[]);
        } else {
            return self.poll_unanswered_requests(context);
        }
        Poll::Pending
    }

    fn poll_unanswered_requests(&mut self, context: &mut Context) -> Poll<Result> {
        let requests = &mut self.answers.unanswered_requests;
        if !context.is_move_forced() {
            return Poll::Ready(Ok(requests.check_size()?));
        }
        let streams = requests.take_excess();
        streams.iter().for_each(|&stream| context.interrupt_stream(stream));
        // Each `HttpClose` must reach the service before `Freeze`.
        if streams.is_empty() { Poll::Ready(Ok(())) } else { Poll::Pending }
    }
}
