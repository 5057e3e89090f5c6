//! The source's steps in the move of an image.

use std::{
    task::Poll,
    thread,
    time::{Duration, Instant},
};

use splice_image::{
    Convergence, ImageError, ImageSource, Program, RoundDecision, RoundSummary, SourceEvent, Waker,
};
use splice_sdk::{Context, MoveRefusal, Result};

use super::{
    FORMAT_VERSION, HEADER_PART_KEY, Header, OUTBOUND_PART_KEY, QUERIES_PART_KEY, RECORD_PART_KEY,
    Relays, WAKE_KEY, convert_error,
    monitor::{DIRECT_CONNECTION_TIMEOUT, describe_peers},
};
use crate::network::{DirectConnections, DnsQueries, HostRelay, OutboundSource};

/// The engine's records wait while this much waits for the network.
const MAX_BACKLOG_BYTES: usize = 512 << 10;
/// How long new direct connections may wait while the open ones end. Their clients stall meanwhile.
const ADMISSION_PAUSE_TIMEOUT: Duration = Duration::from_millis(500);
/// Spaces the rounds that only keep the target current while direct connections end.
const CONNECTION_POLL_INTERVAL: Duration = Duration::from_millis(10);
const THAW_POLL_INTERVAL: Duration = Duration::from_micros(50);

pub(crate) struct MoveSource {
    engine: ImageSource,
    step: Step,
    convergence: Convergence,
    round_start_time: Instant,
    direct: DirectConnections,
    outbound: OutboundSource,
    dns_queries: DnsQueries,
    start_time: Instant,
    freeze_time: Instant,
    /// Since when new direct connections wait.
    admission_pause_time: Option<Instant>,
    wake: Waker,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Step {
    Copying,
    RoundEnded(RoundSummary),
    /// The next poll comes when the target has applied the round.
    Syncing(RoundSummary),
    /// The next round starts at this time.
    Waiting(Instant),
    Converged,
    Freezing,
    Frozen,
    /// The engine has given up, and the program runs.
    Resumed,
}

impl MoveSource {
    pub fn start(
        context: &mut Context,
        header: &Header,
        program: &Program,
        host_relay: &HostRelay,
        wake: Waker,
    ) -> Result<Self> {
        context.copy_part(HEADER_PART_KEY, Some(&postcard::to_vec(&(FORMAT_VERSION, header))?));
        let engine = ImageSource::start(program, wake.clone())?;
        let (outbound, part) = OutboundSource::start(host_relay.gateways().clone())?;
        context.copy_part(OUTBOUND_PART_KEY, Some(&part));
        let direct = host_relay.direct().clone();
        let convergence = Convergence::new(context.get_freeze_timeout() / 2);
        let (step, start_time) = (Step::Copying, Instant::now());
        Ok(Self {
            convergence,
            round_start_time: start_time,
            engine,
            step,
            direct,
            outbound,
            dns_queries: host_relay.dns_queries(),
            freeze_time: start_time,
            start_time,
            admission_pause_time: None,
            wake,
        })
    }

    /// Copies rounds until the engine has converged and no direct connection is open.
    pub fn poll_prepare(&mut self, context: &mut Context, relays: &mut dyn Relays) -> Poll<Result> {
        self.handle_events(context, relays)?;
        match self.step {
            Step::RoundEnded(summary) => {
                self.step = Step::Syncing(summary);
                context.repeat_prepare_before_pause();
                return Poll::Ready(Ok(()));
            }
            Step::Syncing(summary) => self.step = self.select_next_step(context, summary)?,
            // With a large program, the engine may work for a long time without a record.
            Step::Copying if context.copy_backlog_bytes() == 0 => context.extend_prepare(),
            _ => {}
        }
        match self.step {
            Step::Converged => return Poll::Ready(Ok(())),
            Step::Waiting(time) if time > context.now() => {
                context.set_timer(WAKE_KEY.into(), time - context.now());
            }
            Step::Waiting(_) => {
                (self.step, self.round_start_time) = (Step::Copying, Instant::now());
                self.engine.push_reply(context.take_target_reply());
                self.engine.start_round(self.convergence.get_mode());
            }
            _ => {}
        }
        Poll::Pending
    }

    fn select_next_step(&mut self, context: &mut Context, summary: RoundSummary) -> Result<Step> {
        let duration = self.round_start_time.elapsed();
        let decision = self.convergence.handle_round(summary, duration);
        tracing::debug!(?summary, ?duration, ?decision, "copied a round of the image");
        match decision {
            RoundDecision::Copy(_) => Ok(Step::Waiting(context.now())),
            // A refusal would make a forced move restart the program, so that one tries the pause.
            RoundDecision::Abort(cause) if !context.is_move_forced() => {
                Err(MoveRefusal(cause.to_string()).into())
            }
            _ if self.poll_direct_connections(context)?.is_ready() => Ok(Step::Converged),
            _ => Ok(Step::Waiting(context.now() + CONNECTION_POLL_INTERVAL)),
        }
    }

    pub fn poll_freeze(&mut self, context: &mut Context, relays: &mut dyn Relays) -> Poll<Result> {
        if self.step == Step::Converged {
            (self.step, self.freeze_time) = (Step::Freezing, Instant::now());
            self.engine.freeze([relays.suspend_relays(), self.outbound.freeze()].concat());
        }
        self.handle_events(context, relays)?;
        if self.step == Step::Frozen { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    /// Returns once the program runs, and the relays may use their sockets.
    pub fn abort(mut self, relays: &mut dyn Relays) {
        self.engine.thaw();
        let has_suspended_relays = self.is_paused();
        while has_suspended_relays && self.step != Step::Resumed {
            match self.engine.poll_event() {
                Some(SourceEvent::Detached(connections)) => {
                    relays.detach_connections(self.outbound.detach_connections(connections))
                }
                Some(SourceEvent::Resumed(_)) => self.step = Step::Resumed,
                Some(_) => {}
                None => thread::sleep(THAW_POLL_INTERVAL),
            }
        }
        self.outbound.resume();
        self.direct.resume_admission();
        self.dns_queries.resume_requests();
    }

    /// Returns whether another instance may have the program's latest state.
    pub fn is_frozen(&self) -> bool {
        self.step == Step::Frozen
    }

    /// Kills the frozen program.
    pub fn release(self) {
        self.engine.release();
    }

    fn is_paused(&self) -> bool {
        matches!(self.step, Step::Freezing | Step::Frozen)
    }

    fn handle_events(&mut self, context: &mut Context, relays: &mut dyn Relays) -> Result {
        let had_space = context.copy_backlog_bytes() < MAX_BACKLOG_BYTES;
        while context.copy_backlog_bytes() < MAX_BACKLOG_BYTES {
            match self.engine.poll_event() {
                None => return Ok(()),
                Some(SourceEvent::Record(record)) => {
                    if let Some(part) = self.outbound.poll_part()? {
                        context.copy_part(OUTBOUND_PART_KEY, Some(&part));
                    }
                    context.copy_part(RECORD_PART_KEY, Some(&record))
                }
                Some(SourceEvent::RoundEnded(summary)) => self.step = Step::RoundEnded(summary),
                Some(SourceEvent::Detached(connections)) => {
                    relays.detach_connections(self.outbound.detach_connections(connections))
                }
                Some(SourceEvent::Frozen) => {
                    let part = self.outbound.export_image(context.is_move_forced())?;
                    context.copy_part(OUTBOUND_PART_KEY, Some(&part));
                    let queries = self.dns_queries.list_queries(self.freeze_time)?;
                    if !queries.is_empty() {
                        context.copy_part(QUERIES_PART_KEY, Some(&postcard::to_vec(&queries)?));
                    }
                    self.step = Step::Frozen;
                }
                Some(SourceEvent::Resumed(error)) => {
                    self.step = Step::Resumed;
                    let error = error.unwrap_or(ImageError::Failed("the capture has ended".into()));
                    return Err(convert_error(error));
                }
            }
        }
        // If the socket takes the whole backlog now, it has no event that would cause a turn.
        if had_space {
            (self.wake)();
        }
        Ok(())
    }

    /// Waits for the connections that are older than the move, and then briefly for all others.
    fn poll_direct_connections(&mut self, context: &mut Context) -> Poll<Result> {
        if self.admission_pause_time.is_none() && !self.dns_queries.defer_requests(self.start_time)
        {
            return Poll::Pending;
        }
        let is_forced = context.is_move_forced();
        let (elapsed_time, min_age, timeout) = match self.admission_pause_time {
            None => {
                (self.start_time.elapsed(), self.start_time.elapsed(), DIRECT_CONNECTION_TIMEOUT)
            }
            Some(time) => (time.elapsed(), Duration::ZERO, ADMISSION_PAUSE_TIMEOUT),
        };
        let peers = self.direct.list_blocking_peers(min_age);
        if self.admission_pause_time.is_none() && (peers.is_empty() || is_forced) {
            self.admission_pause_time = Some(Instant::now());
        } else if let Some(cause) = describe_peers(&peers).filter(|_| elapsed_time >= timeout) {
            if !is_forced {
                return Poll::Ready(Err(MoveRefusal(cause).into()));
            }
            tracing::warn!(?peers, "resetting the program's direct connections for a forced move");
            self.direct.reset_connections();
        } else if peers.is_empty()
            && (elapsed_time >= timeout || self.direct.are_all_older(timeout))
        {
            // Any that are open are resettable, and unlikely to end by themselves.
            self.direct.reset_connections();
        }
        if self.admission_pause_time.is_some() && self.direct.pause_admission() {
            return Poll::Ready(Ok(()));
        }
        Poll::Pending
    }
}
