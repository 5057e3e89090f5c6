//! The source's steps of a state transfer: copy ahead, quiesce, freeze.

use std::time::{Duration, Instant};

use splice_proto::{frame::AbortReason, holder::HandoverStep, id::Epoch};

use super::{
    Channel,
    difference::BaseSnapshot,
    parts::{PartCopier, SLICE_BYTES},
    record::{FORMAT_VERSION, Kind, Record},
};
use crate::{Context, Result, Service};

const STREAMS_PER_SLICE: usize = 512;
/// Backlogs get another round of copying while this much of them has no copy.
const MIN_BACKLOG_ROUND_BYTES: usize = 128 * 1024;
const MAX_BACKLOG_ROUND_COUNT: u32 = 3;

/// An error from any method means that the move must be aborted.
pub(crate) struct Source {
    pub(crate) epoch: Epoch,
    step: Step,
    base: Option<BaseSnapshot>,
    /// The entries of the stream table that are still to be copied ahead.
    uncopied_ids: Vec<u64>,
    backlog_round_count: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    /// The service pushes parts, until `poll_prepare` is ready.
    Preparing,
    /// The SDK copies the base snapshot, and then parts.
    Copying,
    /// The pause has begun, and the service finishes its work in progress.
    Quiescing {
        start_time: Instant,
    },
    Frozen {
        start_time: Instant,
    },
}

impl Source {
    pub(crate) fn start(epoch: Epoch, service: &mut impl Service, context: &mut Context) -> Self {
        context.record_writer.push(Kind::Hello, FORMAT_VERSION, &epoch.0.to_le_bytes());
        let uncopied_ids = context.start_table_copy();
        let stream_count = uncopied_ids.len();
        let duration = if context.is_move_urgent {
            Duration::ZERO
        } else {
            context.options.copy_ahead_duration
        };
        context.record_writer.push(Kind::SizeHint, stream_count as u64, &[]);
        context.part_copier = Some(PartCopier::new(service.list_parts(), duration, stream_count));
        service.handle_prepare(context);
        Self { epoch, step: Step::Preparing, base: None, uncopied_ids, backlog_round_count: 0 }
    }

    pub(crate) fn pause_duration(&self) -> Duration {
        match self.step {
            Step::Preparing | Step::Copying => Duration::ZERO,
            Step::Quiescing { start_time } | Step::Frozen { start_time } => start_time.elapsed(),
        }
    }

    /// Returns whether the service must get no events although the holder still runs.
    pub(crate) fn is_quiescing(&self) -> bool {
        matches!(self.step, Step::Quiescing { .. })
    }

    /// Returns when [`Self::advance`] must run again even without input.
    pub(crate) fn next_deadline(&self, channel: &Channel, context: &Context) -> Instant {
        let has_output = context.record_writer.backlog_bytes() > 0;
        let copier = context.part_copier.as_ref().filter(|_| channel.is_writable());
        match self.step {
            _ if channel.is_readable() || has_output && channel.is_writable() => context.now,
            Step::Copying
                if let Some(time) = copier.and_then(|it| it.next_slice_time(context.now)) =>
            {
                time
            }
            Step::Preparing | Step::Copying => channel.idle_deadline(),
            Step::Quiescing { start_time } | Step::Frozen { start_time } => {
                start_time + context.options.freeze_timeout
            }
        }
    }

    pub(crate) fn handle_record(&mut self, record: Record<'_>, context: &mut Context) -> Result {
        match (record.kind, &mut context.part_copier) {
            (Kind::Synced, Some(copier)) => copier.handle_synced(),
            (Kind::Staged, None) => context.holder.handle_staged(self.epoch),
            (Kind::Failed, _) => {
                let reason = String::from_utf8_lossy(record.payload);
                return Err(format!("the target cannot restore the checkpoint: {reason}").into());
            }
            (kind, _) => {
                return Err(format!("the target sent an unexpected {kind:?} record").into());
            }
        }
        Ok(())
    }

    /// Copies one slice ahead, or takes the checkpoint if its time has come.
    pub(crate) fn advance(
        &mut self,
        channel: &mut Channel,
        service: &mut impl Service,
        context: &mut Context,
    ) -> Result {
        if self.step == Step::Preparing && service.poll_prepare(context)?.is_ready() {
            self.step = Step::Copying;
            if context.options.chunk_differences {
                self.base = Some(BaseSnapshot::new(take_snapshot(service)?));
            }
        }
        if self.step == Step::Copying {
            channel.write_records(&mut context.record_writer)?;
            self.copy_ahead(service, context)?;
        }
        if let Step::Quiescing { start_time } = self.step
            && service.poll_freeze(context)?.is_ready()
        {
            let tunnels = context.freeze_holder(self.epoch)?;
            self.step = Step::Frozen { start_time };
            self.send_checkpoint(tunnels, channel, service, context)?;
        }
        channel.write_records(&mut context.record_writer)?;
        match self.step {
            Step::Preparing | Step::Copying => channel.check_progress(context.now),
            Step::Quiescing { .. } | Step::Frozen { .. } => Ok(()),
        }
    }

    /// Calls `handle_abort`, unless an event after the thaw has already caused that.
    pub(crate) fn notify_abort(&self, service: &mut impl Service, context: &mut Context) {
        match self.step {
            Step::Frozen { .. } => context.dispatch_resumption(service),
            _ => service.handle_abort(context),
        }
    }

    fn copy_ahead(&mut self, service: &mut impl Service, context: &mut Context) -> Result {
        if context.record_writer.backlog_bytes() > 0 || self.copy_own_state(context)? {
            return Ok(());
        }
        let Some(copier) = &mut context.part_copier else { return Ok(()) };
        if !(copier.is_ready()
            && context.holder.handover_step(self.epoch) == Some(HandoverStep::Prepared))
        {
            copier.copy_slice(service, &mut context.record_writer)?;
        } else if self.backlog_round_count < MAX_BACKLOG_ROUND_COUNT
            && context.holder.select_backlogs() >= MIN_BACKLOG_ROUND_BYTES
        {
            self.backlog_round_count += 1;
            copier.start_round();
        } else if !copier.start_warm_up(&mut context.record_writer) {
            self.start_pause(service, context);
        }
        Ok(())
    }

    /// Copies a slice of the stream table, the base snapshot or the backlogs, if any is left.
    fn copy_own_state(&mut self, context: &mut Context) -> Result<bool> {
        if !self.uncopied_ids.is_empty() {
            let start = self.uncopied_ids.len().saturating_sub(STREAMS_PER_SLICE);
            let record = context.encode_steady_streams(&self.uncopied_ids[start..])?;
            context.record_writer.push(Kind::SteadyStreams, 0, &record);
            self.uncopied_ids.truncate(start);
        } else if let Some(base) = self.base.as_mut().filter(|base| !base.is_sent()) {
            base.copy_slice(&mut context.record_writer);
        } else {
            let mut record = Vec::new();
            context.holder.write_backlogs(&mut record, SLICE_BYTES);
            if record.is_empty() {
                return Ok(false);
            }
            context.record_writer.push(Kind::Backlogs, 0, &record);
        }
        Ok(true)
    }

    fn start_pause(&mut self, service: &mut impl Service, context: &mut Context) {
        tracing::debug!(epoch = %self.epoch, "pausing for the checkpoint");
        self.step = Step::Quiescing { start_time: Instant::now() };
        context.holder.start_pause(self.epoch, Instant::now());
        if context.options.move_refusal.is_some() {
            context.abort_all(AbortReason::Takeover);
            context.dispatch_notifications(service);
        }
    }

    /// Writes each record as soon as it exists, so that the target decodes it while the source
    /// encodes the next.
    fn send_checkpoint(
        &self,
        tunnels: Vec<u8>,
        channel: &mut Channel,
        service: &mut impl Service,
        context: &mut Context,
    ) -> Result {
        context.record_writer.push_owned(Kind::Tunnels, tunnels);
        channel.write_records(&mut context.record_writer)?;

        let streams = context.encode_streams()?;
        let writer = &mut context.record_writer;
        writer.push_owned(Kind::Streams, streams);
        channel.write_records(writer)?;

        if let Some(mut copier) = context.part_copier.take() {
            while copier.copy_next_part(service, writer)? {
                if writer.backlog_bytes() >= SLICE_BYTES {
                    channel.write_records(writer)?;
                }
            }
        }
        if context.options.move_refusal.is_some() {
            writer.push(Kind::NoSnapshot, 0, &[]);
        } else if let Some(base) = &self.base {
            writer.push_owned(Kind::Difference, base.encode_difference(&take_snapshot(service)?)?);
        } else {
            writer.push_owned(Kind::Snapshot, take_snapshot(service)?);
        }
        Ok(())
    }
}

fn take_snapshot(service: &mut impl Service) -> Result<Vec<u8>> {
    service.snapshot().map_err(|error| format!("the service's snapshot failed: {error}").into())
}
