//! Chooses the source address of new legs among those that an evacuation can move.

use std::net::IpAddr;

use ipnet::IpNet;
use splice_proto::outbound::GatewayContact;

use super::{LegDriver, Outbound};
use crate::Config;

pub(super) struct MovableSource {
    /// `evacuation.outbound_networks`.
    networks: Vec<IpNet>,
    /// From the start of this gateway's evacuation, until it fails, or the gateway is uncordoned or
    /// becomes a target.
    is_evacuated: bool,
}

impl MovableSource {
    pub(super) fn new(config: &Config) -> Self {
        let networks = config.evacuation.iter().flat_map(|it| it.outbound_networks.clone());
        Self { networks: networks.collect(), is_evacuated: false }
    }
}

impl Outbound {
    /// Follows the machine's addresses, which a hook or an operator may have changed.
    pub(crate) fn refresh_source_ips(&self) {
        let networks = self.event_loop.inspect(|driver| driver.movable_source.networks.clone());
        if !networks.is_empty()
            && let Ok(mut ips) = splice_net_admin::list_assigned_ips()
        {
            ips.retain(|ip| networks.iter().any(|network| network.contains(ip)));
            self.event_loop.lock().sockets.source_ips = ips;
        }
    }

    /// Names `target` to the instances, and lets no leg start here. `None` ends that.
    pub(crate) fn set_evacuation_target(&self, target: Option<GatewayContact>) {
        let driver = &mut *self.event_loop.lock();
        driver.movable_source.is_evacuated = target.is_some();
        driver.server.set_deferring_legs(target.is_some());
        driver.server.set_next_gateway(target);
    }

    /// Lets an evacuated gateway take sessions again. A target keeps deferring its new legs.
    pub(crate) fn resume_after_evacuation(&self) {
        if self.event_loop.inspect(|driver| driver.movable_source.is_evacuated) {
            self.set_evacuation_target(None);
        }
    }

    /// Makes new legs wait for `ips`, if they would otherwise get an address that cannot move.
    pub(crate) fn expect_source_ips(&self, ips: &[IpAddr]) {
        self.set_evacuation_target(None);
        self.refresh_source_ips();
        let driver = &mut *self.event_loop.lock();
        let own_ips = &driver.sockets.source_ips;
        let is_needed = |ip: &IpAddr| own_ips.iter().all(|own| own.is_ipv4() != ip.is_ipv4());
        driver.server.set_deferring_legs(ips.iter().any(is_needed));
    }

    /// Ends [`Self::expect_source_ips`]. Legs may use `pending_ips`, which no interface has yet.
    pub(crate) fn set_pending_ips(&self, pending_ips: Vec<IpAddr>) {
        self.refresh_source_ips();
        let driver = &mut *self.event_loop.lock();
        driver.sockets.pending_ips = pending_ips;
        driver.server.set_deferring_legs(false);
    }
}

impl LegDriver {
    /// Returns whether a new leg here would be refused, or would block this gateway's next evacuation.
    pub(super) fn is_spare(&self) -> bool {
        let MovableSource { networks, is_evacuated } = &self.movable_source;
        let has_ip = !(self.sockets.source_ips.is_empty() && self.sockets.pending_ips.is_empty());
        *is_evacuated || !(networks.is_empty() || has_ip)
    }
}
