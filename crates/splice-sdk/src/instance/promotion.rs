//! Takes a replica from its start to its activation. After its promotion it is a move's target.

use splice_api::InstanceReport;

use super::{Driver, Instance, Socket};
use crate::{
    Service,
    transfer::{Result, target::Target},
};

impl<S: Service, K: Socket> Instance<S, K> {
    /// Returns whether this instance is a replica that has not been promoted.
    pub fn is_replica(&self) -> bool {
        self.replica.is_some()
    }

    /// Takes a connection of a replica's authenticated holder, and returns its index.
    pub fn accept_holder(&mut self, socket: K) -> Option<usize> {
        self.replica.as_mut()?.accept_holder(socket)
    }

    pub fn holder_socket_mut(&mut self, index: usize) -> Option<&mut K> {
        self.replica.as_mut()?.socket_mut(index)
    }

    /// Stores checkpoints, or restores the last one after the promotion.
    pub(super) fn advance_replica(&mut self, driver: &mut impl Driver) {
        let result = match self.context.holder.is_promoted() {
            true => self.restore_replica(),
            false => self.store_checkpoints(driver),
        };
        if let Err(error) = result {
            (self.replica, self.target) = (None, None);
            self.context.fail(format!("the replica failed: {error}"));
        }
    }

    fn store_checkpoints(&mut self, driver: &mut impl Driver) -> Result {
        let Some(replica) = &mut self.replica else { return Ok(()) };
        let (epoch, now) = (self.context.holder.placement().epoch, self.context.now);
        replica.advance(&mut self.read_buffer, epoch, now)?;
        if replica.poll_promotion_request(now) {
            tracing::warn!(%epoch, "the holder is silent; asking control for the promotion");
            driver.queue_report(InstanceReport::HolderLost { epoch });
        }
        Ok(())
    }

    fn restore_replica(&mut self) -> Result {
        if let Some(replica) = self.replica.take() {
            let epoch = self.context.holder.placement().epoch;
            tracing::info!(%epoch, "promoted");
            self.context.peak_delay = replica.get_inherited_delay(self.context.now);
            let records = replica.into_store().into_records(epoch, self.context.now)?;
            self.target = Some(Target::from_records(records));
        }
        if let Some(target) = &mut self.target
            && target.apply_stored_records(&mut self.service, &mut self.context)?
        {
            self.context.holder.activate_replica();
        }
        Ok(())
    }
}
