//! Handles what gateways send to an instance.

use std::{sync::Arc, time::Duration};

use super::{Holder, OwnedTunnel, Owner, Phase, find_tunnel};
use crate::{
    frame::{
        AbortReason, Decoded, FINISH_NOTICE, Hello, LinkMessage, Message, ProtocolError,
        REASSIGNMENT_PROBE, REPLICAS_REQUEST,
    },
    id::{LinkId, TunnelId},
    link::CloseReason,
    route::Placement,
    tunnel::{Event, Side, Tunnel},
    version::{DEFAULT_WIRE_VERSION, INITIAL_WIRE_VERSION, parse_version_request},
};

impl<T> Holder<T> {
    /// Returns whether the input of a tunnel's clients can arrive.
    pub fn is_tunnel_attached(&self, id: TunnelId) -> bool {
        let link = self.tunnels.get(&id).and_then(|owned| self.links.get(&owned.link_id?));
        link.is_some_and(|link| link.attached_tunnel_id() == Some(id))
    }

    /// Consumes messages from `input` up to the next event.
    ///
    /// Call it until it returns `None`. What then remains of `input` is an incomplete message,
    /// to be passed again with the following bytes. Only a running instance gets events.
    #[inline]
    pub fn poll_input<'a>(
        &mut self,
        link: LinkId,
        input: &mut &'a [u8],
    ) -> Option<(TunnelId, Event<'a>)> {
        self.read_event(link, input).unwrap_or_else(|error| {
            *input = &[];
            self.fail_link(link, error);
            None
        })
    }

    /// Gives each link the answer that the current phase allows.
    pub(super) fn answer_links(&mut self) {
        // Redirects come first, so that a readdress does not close the old links as duplicates.
        let mut links = self.select_links(|_| true);
        links.sort_by_key(|id| self.links[id].hello.map(|hello| hello.epoch));
        for link in links {
            if let Err(error) = self.answer_link(link) {
                self.fail_link(link, error);
            }
        }
    }

    #[inline]
    fn read_event<'a>(
        &mut self,
        id: LinkId,
        input: &mut &'a [u8],
    ) -> Result<Option<(TunnelId, Event<'a>)>, ProtocolError> {
        while let Some(Decoded { message, payload, size }) = Message::decode(input)? {
            let is_running = self.is_running();
            let Some(link) = self.links.get_mut(&id) else {
                *input = &[];
                break;
            };
            link.link.record_input(self.now);
            match message {
                Message::Logged(frame) => {
                    let tunnel_id = link.tunnel_id.filter(|_| is_running);
                    let tunnel = find_tunnel(&mut self.tunnels, tunnel_id);
                    let event = link.link.receive_frame(tunnel, (frame, payload, size), input)?;
                    if let Some((tunnel_id, event)) = tunnel_id.zip(event)
                        && self.admit_event(tunnel_id, &event, payload)
                    {
                        return Ok(Some((tunnel_id, event)));
                    }
                }
                Message::Link(message) => {
                    *input = &input[size..];
                    match message {
                        LinkMessage::Hello(_) => {
                            link.previous_owner = postcard::from_bytes(payload).ok();
                        }
                        LinkMessage::Ping if payload == REASSIGNMENT_PROBE => {
                            link.link.send_with_payload(LinkMessage::Ping, REASSIGNMENT_PROBE);
                        }
                        _ => {}
                    }
                    if let (LinkMessage::Ping, Some(version)) =
                        (&message, parse_version_request(payload))
                    {
                        link.requested_version = version;
                        self.answer_link(id)?;
                    }
                    if let LinkMessage::Acknowledge(_) = message {
                        self.requested_interval.handle_payload(id, payload, self.now);
                        if payload == REPLICAS_REQUEST && !self.announced_replicas.is_empty() {
                            self.send_replicas(id);
                        }
                        // A new process of the gateway sends it, which may have a higher version.
                        if payload == REPLICAS_REQUEST {
                            self.send_version_request(id);
                        }
                    }
                    self.handle_link_message(id, message)?;
                }
            }
        }
        Ok(None)
    }

    fn handle_link_message(
        &mut self,
        id: LinkId,
        message: LinkMessage,
    ) -> Result<(), ProtocolError> {
        let Some(link) = self.links.get_mut(&id) else { return Ok(()) };
        let tunnel = find_tunnel(&mut self.tunnels, link.attached_tunnel_id());
        match (message, link.hello) {
            (LinkMessage::Acknowledge(position), Some(_)) => {
                tunnel.map_or(Ok(()), |tunnel| tunnel.handle_acknowledgement(position))?;
            }
            (LinkMessage::Ping, Some(_)) => link.link.send_acknowledgement(tunnel),
            (LinkMessage::Skip(byte_count), Some(_)) => link.link.skip_input(byte_count),
            (LinkMessage::Version(INITIAL_WIRE_VERSION), None) => link.has_version = true,
            (LinkMessage::Version(version), None) => return Err(ProtocolError::Version(version)),
            (LinkMessage::Hello(hello), None) if link.has_version => {
                self.handle_hello(id, hello)?
            }
            (LinkMessage::Attach { received, start, .. }, Some(hello)) => {
                link.link.receive_cursor = Some(start);
                link.pending_attach = Some((received, start));
                self.handle_release(hello.epoch);
                self.answer_link(id)?;
            }
            (LinkMessage::Prepared { epoch, is_reachable }, Some(_)) => {
                link.prepared_epoch = is_reachable.then_some(epoch);
                self.handle_prepared(id, epoch, is_reachable);
            }
            (LinkMessage::Refusals { gateway, refusals }, None) if link.has_version => {
                self.handle_relay(id, gateway, &refusals);
            }
            _ => return Err(ProtocolError::UnexpectedMessage),
        }
        Ok(())
    }

    fn handle_hello(&mut self, id: LinkId, hello: Hello) -> Result<(), ProtocolError> {
        let is_for_readdress = self.handover().is_some_and(|handover| {
            self.is_readdress(&handover.grant) && handover.grant.target.epoch == hello.epoch
        });
        let is_accepted = hello.generation == self.generation
            && (hello.epoch <= self.placement.epoch || is_for_readdress)
            && !self.roster.is_removed(hello.gateway.incarnation)
            && !matches!(self.phase, Phase::Fenced);
        let Some(link) = self.links.get_mut(&id).filter(|_| is_accepted) else {
            self.close_link(id, CloseReason::Identity);
            return Ok(());
        };
        link.hello = Some(hello);
        link.link.wire_version = hello.max_wire_version.min(DEFAULT_WIRE_VERSION);
        link.link.send_message(LinkMessage::Version(link.link.wire_version));
        if is_for_readdress || matches!(self.phase, Phase::Empty | Phase::Staged) {
            link.link.send_message(LinkMessage::Standby);
        }
        self.answer_link(id)
    }

    fn answer_link(&mut self, id: LinkId) -> Result<(), ProtocolError> {
        let link = self.links.get(&id).filter(|link| !link.is_finished);
        let Some(hello) = link.and_then(|link| link.hello) else { return Ok(()) };
        if let Phase::Released { target, freeze_duration } = self.phase {
            self.redirect_link(id, target, freeze_duration);
        } else if hello.epoch < self.placement.epoch && matches!(self.phase, Phase::Holding(_)) {
            self.redirect_link(id, self.placement, Duration::ZERO);
        } else if hello.epoch == self.placement.epoch && self.is_running() {
            self.attach_link(id, hello)?;
        }
        Ok(())
    }

    fn redirect_link(&mut self, id: LinkId, target: Placement, freeze_duration: Duration) {
        let Some(link) = self.links.get_mut(&id) else { return };
        link.link.send_acknowledgement(find_tunnel(&mut self.tunnels, link.attached_tunnel_id()));
        let freeze_micros = freeze_duration.as_micros() as u64;
        link.link.send_message(LinkMessage::Released { target: Box::new(target), freeze_micros });
        link.link.send_cursor = None;
        link.is_finished = true;
    }

    fn attach_link(&mut self, id: LinkId, hello: Hello) -> Result<(), ProtocolError> {
        let tunnel_id = self.links[&id].tunnel_id.or(hello.tunnel);
        let tunnel_id = tunnel_id.unwrap_or_else(|| self.create_tunnel(id, hello));
        let Some(link) = self.links.get_mut(&id) else { return Ok(()) };
        let owned = self.tunnels.get_mut(&tunnel_id).filter(|owned| !owned.owner.is_lost);
        // Only a gateway's instances, and the gateway that it has evacuated to, know its boot id.
        let previous_boot_id = link.previous_owner.map(|process| process.boot_id);
        let Some(owned) = owned.filter(|OwnedTunnel { owner, .. }| {
            owner.name == link.gateway_name || Some(owner.process.boot_id) == previous_boot_id
        }) else {
            link.link.send_message(LinkMessage::UnknownTunnel);
            link.is_finished = true;
            return Ok(());
        };
        link.tunnel_id = Some(tunnel_id);
        let version =
            (owned.tunnel.wire_version.min(hello.max_wire_version)).max(link.requested_version);
        if version > link.link.wire_version {
            link.link.wire_version = version;
            link.link.send_message(LinkMessage::Version(version));
        }
        owned.tunnel.wire_version = owned.tunnel.wire_version.max(link.link.wire_version);
        if let Some((received, start)) = link.pending_attach.take() {
            owned.tunnel.handle_attach(received, start)?;
        }
        if link.link.send_cursor.is_none() {
            link.link.attach_tunnel(&mut owned.tunnel);
            // A replica discards the frames that arrive before it has restored its checkpoint.
            if link.link.receive_cursor > Some(owned.tunnel.received_position()) {
                link.link.send_message(LinkMessage::Resend);
            }
            if self.are_datagrams_paused {
                link.link.send_message(LinkMessage::PauseDatagrams(true));
            }
            if self.is_finish_announced {
                link.link.send_with_payload(LinkMessage::Ping, FINISH_NOTICE);
            }
            owned.link_id = Some(id);
            if owned.owner.name != link.gateway_name {
                (owned.owner.name, self.has_owner_changes) = (link.gateway_name.clone(), true);
            }
            owned.owner.process = hello.gateway;
            owned.owner.tunnel_timeout_ms = hello.tunnel_timeout_ms;
            owned.owner.detached_duration = Duration::ZERO;
            for other in self.select_links(|link| link.attached_tunnel_id() == Some(tunnel_id)) {
                if other != id {
                    self.close_link(other, CloseReason::Obsolete);
                }
            }
            self.record_redirect(tunnel_id);
            if !self.announced_replicas.is_empty() {
                self.send_replicas(id);
            }
            self.send_version_request(id);
            self.send_prepare(id);
        }
        Ok(())
    }

    fn create_tunnel(&mut self, link: LinkId, hello: Hello) -> TunnelId {
        let (name, process) = (self.links[&link].gateway_name.clone(), hello.gateway);
        // A restarted gateway has lost the clients of its earlier process.
        self.abort_lost_tunnels(|owner| {
            owner.name == name
                && owner.process.boot_id != process.boot_id
                && owner.process.incarnation < process.incarnation
        });
        let id = TunnelId(self.next_tunnel_id);
        self.next_tunnel_id += 1;
        let tunnel = Tunnel::new(id, Side::Instance, Arc::clone(&self.settings), self.now);
        let owner = Owner {
            name,
            process,
            detached_duration: Duration::ZERO,
            tunnel_timeout_ms: None,
            is_lost: false,
        };
        self.tunnels.insert(id, OwnedTunnel { tunnel, owner, link_id: None });
        id
    }

    /// Closes a link that broke the protocol, and drops its tunnel: a resend would fail again.
    fn fail_link(&mut self, id: LinkId, error: ProtocolError) {
        let Some(tunnel_id) = self.links.get(&id).map(|link| link.tunnel_id) else { return };
        self.close_link(id, error.into());
        if let Some(tunnel_id) = tunnel_id.filter(|_| self.is_running()) {
            self.drop_tunnel(tunnel_id, AbortReason::LinkProtocol);
        }
    }
}
