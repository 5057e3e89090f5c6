//! Relays the flows of `udp://` listeners to the server's UDP port. See `journal/udp-forward.md`.

mod host;
mod namespace;
mod players;

use anyhow::Result;
use splice_api::Scheme;
use splice_sdk::{ConnectionId, Context};

pub(super) use self::namespace::RelayState;
use self::{host::HostFlows, namespace::NamespaceFlows};
use super::{Forwarder, addresses::Client};

/// The first key of `handle_io` and `handle_timer` that belongs to flows. No TCP relay reaches it.
pub(super) const FIRST_UDP_KEY: u32 = 1 << 31;

/// It exists from the first flow on.
pub(super) enum UdpRelay {
    Namespace(Box<NamespaceFlows>),
    Host(HostFlows),
}

impl Forwarder {
    pub(super) fn open_flow(&mut self, context: &mut Context, id: ConnectionId) -> Result<()> {
        let info = context.connection_info(id).filter(|info| info.protocol == Scheme::Udp);
        let Some(address) = info.map(|info| info.client_address) else { return Ok(()) };
        let client = Client::new(address.ip(), self.launch.is_single_machine);
        if self.udp.is_none() {
            self.start_udp_relay(context, RelayState::default())?;
        }
        let (has_descriptors, server) = (self.check_descriptor_limit(), self.server.as_mut());
        match self.udp.as_mut().zip(server) {
            Some((UdpRelay::Namespace(flows), _)) => flows.open_flow(id, client, address.port()),
            Some((UdpRelay::Host(flows), server)) => {
                has_descriptors?;
                let refuses_quic = self.arguments.must_refuse_encryption(client);
                flows.open_flow(context, id, client, refuses_quic, &mut server.connector)?;
            }
            None => {}
        }
        Ok(())
    }

    /// Starts with `state`, which is that of the source on a move's target.
    pub(super) fn start_udp_relay(
        &mut self,
        context: &mut Context,
        state: RelayState,
    ) -> Result<()> {
        let Some(server) = &self.server else { return Ok(()) };
        let address = server.connector.address();
        self.udp = Some(match &self.isolation {
            Ok(isolation) => {
                let sockets = isolation.namespaces.sockets();
                UdpRelay::Namespace(NamespaceFlows::open(context, address, sockets, state)?.into())
            }
            Err(_) => UdpRelay::Host(HostFlows::default()),
        });
        Ok(())
    }

    pub(super) fn relay_datagram(&mut self, context: &mut Context, id: ConnectionId, data: &[u8]) {
        match self.udp.as_mut().zip(self.server.as_mut()) {
            Some((UdpRelay::Namespace(flows), _)) => flows.relay_datagram(context, id, data),
            Some((UdpRelay::Host(flows), server)) => {
                flows.relay_datagram(context, id, data, &mut server.connector);
            }
            None => {}
        }
    }

    /// Does the work of `key`, which is at least [`FIRST_UDP_KEY`].
    pub(super) fn advance_flows(&mut self, context: &mut Context, key: u32) {
        match &mut self.udp {
            _ if !context.is_active() => {}
            Some(UdpRelay::Namespace(flows)) => flows.advance_flows(context),
            Some(UdpRelay::Host(flows)) => flows.relay_replies(context, key),
            None => {}
        }
    }

    pub(super) fn resume_flows(&mut self, context: &mut Context) {
        self.get_namespace_flows().into_iter().for_each(|flows| flows.resume_flows(context));
    }

    pub(super) fn get_namespace_flows(&mut self) -> Option<&mut NamespaceFlows> {
        if let Some(UdpRelay::Namespace(flows)) = &mut self.udp { Some(flows) } else { None }
    }
}

impl UdpRelay {
    pub(super) fn close_flow(&mut self, context: &Context, id: ConnectionId) {
        match self {
            Self::Namespace(flows) => flows.close_flow(context, id),
            Self::Host(flows) => flows.close_flow(id),
        }
    }

    pub(super) fn count_descriptors(&self) -> usize {
        if let Self::Host(flows) = self { flows.count_flows() } else { 0 }
    }
}
