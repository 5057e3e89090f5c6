//! The SDK's part of a checkpoint: streams, undelivered events and timers.

use splice_proto::id::Epoch;

use super::{Context, ServicePhase, table::StreamTable};
use crate::{
    Result,
    timers::{TimerSnapshot, Timers},
};

impl Context {
    /// Stops all events, and returns the checkpoint of the tunnels.
    pub(crate) fn freeze_holder(&mut self, epoch: Epoch) -> Result<Vec<u8>> {
        let mut tunnels = Vec::new();
        if !self.holder.freeze(epoch, &mut tunnels) {
            return Err(
                format!("the instance is not prepared for the move to epoch {epoch}").into()
            );
        }
        self.service_phase = ServicePhase::Frozen;
        Ok(tunnels)
    }

    pub(crate) fn encode_streams(&self) -> Result<Vec<u8>> {
        Ok(postcard::to_vec(&(&self.table, self.timers.snapshot(self.now)))?)
    }

    pub(crate) fn restore_streams(&mut self, checkpoint: &[u8]) -> Result {
        let (table, timers): (StreamTable, TimerSnapshot) = postcard::from_bytes_exact(checkpoint)
            .map_err(|error| format!("the checkpoint's stream table is malformed: {error}"))?;
        for state in table.streams.values() {
            self.request_bytes += state.framing.request_bytes();
            let reserved_bytes = &mut self.reassembly_pool.reserved_bytes;
            *reserved_bytes = (reserved_bytes.checked_add(state.framing.reassembly_bytes()))
                .ok_or("the checkpoint's reassembly reservations overflow")?;
        }
        self.table = table;
        self.timers = Timers::restore(timers, self.now);
        Ok(())
    }

    /// Forgets what a restored service would have been told, for a target that starts empty.
    pub(crate) fn discard_service_events(&mut self) {
        self.timers = Timers::default();
        self.table.notifications.clear();
    }

    /// Returns the number of streams and QUIC connections together.
    pub(crate) fn count_streams(&self) -> usize {
        self.table.streams.len() + self.table.connections.len()
    }

    /// Returns the number of client connections.
    pub(crate) fn count_connections(&self) -> usize {
        let streams = self.table.streams.values();
        self.table.connections.len() + streams.filter(|it| it.info.connection.is_none()).count()
    }
}
