//! The holder's part of a checkpoint: all tunnels, with their streams and logs.

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{Holder, OwnedTunnel, Phase, handover::HandoverStep};
use crate::{
    frame::append_encoded,
    id::{Epoch, Generation, InstanceId, ServiceId},
    listen::Refusals,
    route::{GatewayRoster, Placement},
    tunnel::{CheckpointError, Tunnel, take_decoded},
    version::check_checkpoint_version,
};

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Header {
    target: (Generation, Epoch, InstanceId),
    roster: GatewayRoster,
    next_tunnel_id: u64,
    pub tunnel_count: usize,
    service_id: Option<ServiceId>,
    refusals: Refusals,
}

impl<T> Holder<T> {
    /// Returns the target epoch of the checkpoint that this instance may restore.
    pub fn get_checkpoint_epoch(&self) -> Epoch {
        self.checkpoint_target.0
    }

    /// Lets this replica restore the checkpoint of the move to `epoch` and `instance_id`.
    pub fn set_checkpoint_target(&mut self, epoch: Epoch, instance_id: InstanceId) {
        self.checkpoint_target = (epoch, instance_id);
    }

    pub(super) fn build_header(&self, target: &Placement) -> Header {
        Header {
            target: (self.generation, target.epoch, target.instance_id),
            roster: self.roster.clone(),
            next_tunnel_id: self.next_tunnel_id,
            tunnel_count: self.tunnels.values().len(),
            service_id: self.service_id,
            refusals: self.refusals.clone(),
        }
    }
}

impl<T: Serialize + DeserializeOwned> Holder<T> {
    /// Selects the backlogs that the target of the current move has no copy of, for
    /// [`Self::write_backlogs`], and returns their size in bytes.
    pub fn select_backlogs(&mut self) -> usize {
        let Phase::Holding(Some(handover)) = &mut self.phase else { return 0 };
        let tunnels = self.tunnels.values().filter(|_| self.settings.budget.backlogs.used() > 0);
        tunnels.map(|owned| handover.sent_buffers.select_buffers(&owned.tunnel)).sum()
    }

    /// Appends about `limit_bytes` bytes of selected backlogs to `output`. The checkpoint then
    /// omits them, so each output must reach the target's [`Self::restore_backlogs`], in order.
    pub fn write_backlogs(&mut self, output: &mut Vec<u8>, limit_bytes: usize) {
        if let Some(handover) = self.handover_mut() {
            handover.sent_buffers.write_buffers(output, limit_bytes);
        }
    }

    /// Keeps one output of the source's [`Self::write_backlogs`] for the checkpoint.
    pub fn restore_backlogs(&mut self, input: &[u8]) -> Result<(), CheckpointError> {
        self.received_buffers.read_buffers(input, &self.settings.budget.backlogs)
    }

    /// Like [`Self::select_backlogs`], for [`Self::write_segments`].
    pub fn select_segments(&mut self) -> usize {
        let Phase::Holding(Some(handover)) = &mut self.phase else { return 0 };
        let tunnels = self.tunnels.values().filter(|_| self.settings.budget.backlogs.used() > 0);
        handover.sent_buffers.select_segments(tunnels.map(|owned| &owned.tunnel))
    }

    /// Appends the segments of some selected backlogs to `output`. Each output must reach the target's
    /// [`Self::restore_segments`], in order with those of [`Self::write_backlogs`].
    pub fn write_segments(&mut self, output: &mut Vec<u8>, limit_bytes: usize) {
        if let Phase::Holding(Some(handover)) = &mut self.phase {
            let find_tunnel = |id| self.tunnels.get(&id).map(|owned| &owned.tunnel);
            handover.sent_buffers.write_segments(find_tunnel, output, limit_bytes);
        }
    }

    /// Keeps one output of the source's [`Self::write_segments`] for the checkpoint.
    pub fn restore_segments(&mut self, input: &[u8]) -> Result<(), CheckpointError> {
        self.received_buffers.read_segments(input, &self.settings.budget.backlogs, self.now)
    }

    /// Selects the long logs for [`Self::write_logs`], and returns the size of their frames that the
    /// target of the current move has no copy of.
    pub fn select_logs(&mut self) -> usize {
        let Phase::Holding(Some(handover)) = &mut self.phase else { return 0 };
        self.tunnels.values().map(|owned| handover.sent_logs.select_log(&owned.tunnel)).sum()
    }

    /// Appends about `limit_bytes` bytes of selected logs to `output`. The checkpoint then omits
    /// them, so each output must reach the target's [`Self::restore_logs`], in order.
    pub fn write_logs(&mut self, output: &mut Vec<u8>, limit_bytes: usize) {
        if let Phase::Holding(Some(handover)) = &mut self.phase {
            let find_tunnel = |id| self.tunnels.get(&id).map(|owned| &owned.tunnel);
            handover.sent_logs.write_logs(find_tunnel, output, limit_bytes);
        }
    }

    /// Keeps one output of the source's [`Self::write_logs`] for the checkpoint.
    pub fn restore_logs(&mut self, input: &[u8]) -> Result<(), CheckpointError> {
        self.received_logs.read_logs(input, &self.settings.budget.logs)
    }

    /// Stops delivering events and appends the checkpoint to `output`. Call it between two events.
    ///
    /// Returns false, and does nothing, unless the move to `epoch` is prepared and every
    /// `TunnelLost` action has been polled.
    #[must_use]
    pub fn freeze(&mut self, epoch: Epoch, output: &mut Vec<u8>) -> bool {
        let now = self.now;
        let has_lost_tunnel =
            self.actions.iter().any(|action| matches!(action, super::Action::TunnelLost { .. }));
        let Some(handover) = self.find_handover(epoch).filter(|_| !has_lost_tunnel) else {
            return false;
        };
        handover.step = match handover.step {
            HandoverStep::Prepared => HandoverStep::Frozen { pause_time: now },
            HandoverStep::Quiescing { pause_time } => HandoverStep::Frozen { pause_time },
            _ => return false,
        };
        let copies = std::mem::take(&mut handover.sent_buffers);
        let logs = std::mem::take(&mut handover.sent_logs);
        let target = handover.grant.target;
        append_encoded(&(self.get_checkpoint_version(), self.build_header(&target)), output);
        for owned in self.tunnels.values() {
            append_encoded(&owned.owner, output);
            owned.tunnel.write_checkpoint(&copies, &logs, output);
        }
        if !logs.is_empty() {
            append_encoded(&self.sum_log_ends(), output);
        }
        true
    }

    /// Restores the bytes that the source's [`Self::freeze`] appended. Evidence of release then
    /// activates this instance, so answer `Staged` only after the service's state is restored too.
    pub fn restore_checkpoint(&mut self, mut checkpoint: &[u8]) -> Result<(), CheckpointError> {
        if !matches!(self.phase, Phase::Empty) {
            return Err(CheckpointError::WrongTarget);
        }
        check_checkpoint_version(take_decoded(&mut checkpoint)?)?;
        let header = self.read_tunnels(checkpoint).inspect_err(|_| self.tunnels.clear())?;
        self.next_tunnel_id = header.next_tunnel_id;
        self.handle_roster(&header.roster);
        self.service_id = self.service_id.or(header.service_id);
        self.handle_refusals(&header.refusals);
        self.phase = Phase::Staged;
        Ok(())
    }

    /// Ends a checkpoint that omits copied logs, so that a target which lacks a copy refuses it.
    fn sum_log_ends(&self) -> u64 {
        self.tunnels().map(Tunnel::log_end).fold(0, u64::wrapping_add)
    }

    fn read_tunnels(&mut self, mut input: &[u8]) -> Result<Header, CheckpointError> {
        let header: Header = take_decoded(&mut input)?;
        if header.target != (self.generation, self.checkpoint_target.0, self.checkpoint_target.1) {
            return Err(CheckpointError::WrongTarget);
        }
        let mut copies = std::mem::take(&mut self.received_buffers);
        let mut logs = std::mem::take(&mut self.received_logs);
        let has_copied_logs = !logs.is_empty();
        for _ in 0..header.tunnel_count {
            let owner = take_decoded(&mut input)?;
            let tunnel = Tunnel::read_checkpoint(
                &mut input,
                &mut copies,
                &mut logs,
                &self.settings,
                self.now,
            )?;
            self.tunnels.insert(tunnel.id(), OwnedTunnel { tunnel, owner, link_id: None });
        }
        if has_copied_logs && take_decoded::<u64>(&mut input)? != self.sum_log_ends()
            || !input.is_empty()
        {
            return Err(CheckpointError::Malformed);
        }
        drop(copies);
        let budget = &self.settings.budget;
        let pools = [&budget.base_windows, &budget.extra_windows, &budget.backlogs];
        // A replica has the only copy, so it restores even if it must then abort some backlogs.
        match pools.into_iter().find(|it| it.used() > it.limit() && self.promotion.is_none()) {
            Some(pool) => {
                Err(CheckpointError::BudgetExceeded { required: pool.used(), limit: pool.limit() })
            }
            None => Ok(header),
        }
    }
}

#[test]
fn released_checkpoint_types_decode() {
    splice_golden::assert_samples_decode!("holder_header", Header);
    splice_golden::assert_samples_decode!("tunnel_owner", super::Owner);
}
