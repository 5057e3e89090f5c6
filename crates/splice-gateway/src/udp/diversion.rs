//! The driver's part in an evacuation: a port whose flows have left must begin no new one.

use std::{collections::BTreeSet, net::IpAddr, sync::Arc};

use splice_gateway_core::udp::FlowPath;
use splice_net_admin::{Flow, encode_datagram};
use tokio::sync::mpsc;

use super::UdpDriver;
use crate::leg::Core;

/// Bounds [`UdpDriver::read_ports`] under a flood on an address that does not move.
const MAX_READ_COUNT: usize = 64;

/// Returns to the evacuation the datagrams that were still in the kernel when their port was exported.
#[derive(Clone)]
pub(crate) struct Diversion {
    pub(crate) ips: Arc<[IpAddr]>,
    /// It closes with the evacuation, which ends the diversion.
    pub(crate) frames: mpsc::Sender<Vec<u8>>,
}

impl Diversion {
    /// Returns whether it has taken the datagram.
    pub(super) fn divert_datagram(&self, path: FlowPath, data: &[u8]) -> bool {
        let FlowPath { client_address, public_address } = path;
        let is_diverted = self.ips.contains(&public_address.ip()) && !self.frames.is_closed();
        if is_diverted
            && let Some(frame) = encode_datagram(Flow { client_address, public_address }, data)
        {
            // A full queue is a packet loss.
            let _ = self.frames.try_send(frame);
        }
        is_diverted
    }
}

impl UdpDriver {
    /// Gives the tunnels what the sockets of `ports` have received, and finishes what an export cannot carry.
    pub(crate) fn read_ports(&mut self, ports: &BTreeSet<u16>, core: &mut Core) {
        for listener in self.prepare_export(core) {
            if ports.contains(&listener.address.port()) {
                let _ = (0..MAX_READ_COUNT).all(|_| self.read_socket(&listener, core));
            }
        }
    }

    pub(crate) fn start_diversion(&mut self, ports: &BTreeSet<u16>, diversion: &Diversion) {
        self.diversions.retain(|_, it| !it.frames.is_closed());
        self.diversions.extend(ports.iter().map(|&port| (port, diversion.clone())));
    }

    pub(crate) fn end_diversion(&mut self, port: u16) {
        self.diversions.remove(&port);
    }
}
