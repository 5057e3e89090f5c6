//! Changes a replica's private address while it stores checkpoints.
//!
//! The replica listens on both addresses from before control names the new one until the holder has
//! moved its connection and its probes there. See `journal/replica-readdress.md`.

use std::{
    mem,
    net::SocketAddr,
    time::{Duration, Instant},
};

use splice_api::{InstanceReport, InstanceView};
use splice_proto::{id::Epoch, route::Placement};

use super::{Driver, Instance, Socket};
use crate::Service;

const REDIAL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ReplicaAddress {
    is_support_requested: bool,
    is_support_reported: bool,
    /// The last change that this replica has started.
    change_epoch: Epoch,
    /// The second placement on which it listens during that change.
    next_placement: Option<Placement>,
    /// The replica in control's last view.
    listed_replica: Option<Placement>,
    /// The placement of its replica that this holder dialled last, and when.
    last_dial: Option<(Placement, Instant)>,
}

impl<S: Service, K: Socket> Instance<S, K> {
    /// Call it before anything else uses this instance's address for the view.
    pub(super) fn handle_address_view(&mut self, view: &InstanceView, driver: &mut impl Driver) {
        self.replica_address.listed_replica = view.replica;
        let ReplicaAddress { is_support_reported, is_support_requested, .. } =
            &mut self.replica_address;
        // A restored control cluster asks again.
        let was_requested = mem::replace(is_support_requested, view.should_report_replica_support);
        *is_support_reported &= was_requested || !*is_support_requested;
        if view.accepts_termination_deadline
            && view.is_replicated
            && !mem::replace(is_support_reported, true)
        {
            driver.queue_report(InstanceReport::SupportsReplicaReaddress);
        }
        let placement = *self.context.holder.placement();
        let holder = view.route.as_ref().and_then(|route| route.holder);
        let own_holder = holder.filter(|holder| holder.instance_id == placement.instance_id);
        if let Some(holder) = own_holder {
            self.finish_address_change(holder.private_address, driver);
        }
        let Some(assigned) = view.next_address else { return };
        let (epoch, private_address) = (assigned.epoch, assigned.address);
        if epoch <= self.replica_address.change_epoch {
            return;
        }
        // Control starts a change only once the previous one is finished.
        self.replica_address.change_epoch = epoch;
        let next_placement = Placement { private_address, ..placement };
        let is_bound = own_holder.is_none()
            && self.is_replica()
            && (driver.bind_address(&next_placement))
                .inspect_err(|error| tracing::warn!(%error, "the replica keeps its address"))
                .is_ok();
        self.replica_address.next_placement = is_bound.then_some(next_placement);
        driver.queue_report(match is_bound {
            true => InstanceReport::ReplicaAddressBound { epoch },
            false => InstanceReport::ReplicaAddressSettled { epoch },
        });
    }

    /// Ends the change once the holder probes the new address, which it does after its connection has moved.
    pub(super) fn handle_probe_address(&mut self, address: SocketAddr, driver: &mut impl Driver) {
        if self.replica_address.next_placement.is_some_and(|it| it.private_address == address) {
            self.finish_address_change(address, driver);
        }
    }

    /// Returns whether a further connection from the holder continues its checkpoints.
    pub(super) fn is_next_connection_expected(&self) -> bool {
        self.replica_address.next_placement.is_some()
            && self.channel.as_ref().is_some_and(|channel| !channel.is_switching())
            && self.is_replica()
    }

    /// Moves this holder's connection and probes to the address that control lists for its replica.
    pub(super) fn follow_replica_address(&mut self, driver: &mut impl Driver<Socket = K>) {
        let Self { replication, replica_channel, replica_address, context, .. } = self;
        let Some((replicator, channel)) =
            replication.replicator.as_mut().zip(replica_channel.as_mut())
        else {
            return;
        };
        let ReplicaAddress { listed_replica, last_dial, .. } = replica_address;
        if mem::take(&mut channel.has_switched)
            && let Some((replica, _)) = last_dial.take()
        {
            replicator.replica = replica;
            if let Err(error) = replicator.handle_readdress(context, driver) {
                self.fail_replication(error, driver);
            }
        } else if let Some(replica) = *listed_replica
            && replica.epoch == replicator.replica.epoch
            && replica != replicator.replica
            && !channel.is_switching()
            && last_dial.is_none_or(|(_, time)| time + REDIAL_INTERVAL <= context.now)
        {
            *last_dial = Some((replica, context.now));
            match driver.connect_replica(&replica) {
                Ok(socket) => channel.dial_next_socket(socket),
                Err(error) => tracing::warn!(%error, "cannot dial the replica's new address"),
            }
        }
    }

    /// Keeps `address`, and stops listening on the other address of the change, if one is open.
    fn finish_address_change(&mut self, address: SocketAddr, driver: &mut impl Driver) {
        let Some(mut unused) = self.replica_address.next_placement.take() else { return };
        if unused.private_address == address {
            unused.private_address = self.context.holder.replace_private_address(address);
        }
        driver.unbind_address(&unused);
        let epoch = self.replica_address.change_epoch;
        driver.queue_report(InstanceReport::ReplicaAddressSettled { epoch });
    }
}
