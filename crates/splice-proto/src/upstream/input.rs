//! Handles what instances send to a gateway.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use super::{Action, Dialer, Upstream, find_dialer, flush::FlushProgress};
use crate::{
    frame::{
        AbortReason, Decoded, FINISH_NOTICE, LinkMessage, Message, ProtocolError,
        REASSIGNMENT_PROBE,
    },
    id::{LinkId, TunnelId},
    link::CloseReason,
    route::Placement,
    tunnel::{Event, Side, Tunnel},
    version::{MAX_WIRE_VERSION, parse_version_request},
};

impl<T> Upstream<T> {
    /// Consumes messages from `input` up to the next event.
    ///
    /// Call it until it returns `None`. What then remains of `input` is an incomplete message,
    /// to be passed again with the following bytes.
    #[inline]
    pub fn poll_input<'a>(
        &mut self,
        link: LinkId,
        input: &mut &'a [u8],
        now: Instant,
    ) -> Option<Event<'a>> {
        self.read_event(link, input, now).unwrap_or_else(|error| {
            *input = &[];
            if self.is_holder_link(link) {
                self.reset_tunnel(AbortReason::LinkProtocol, error.into(), now);
            } else {
                self.close_link(link, error.into(), now);
            }
            None
        })
    }

    #[inline]
    fn read_event<'a>(
        &mut self,
        id: LinkId,
        input: &mut &'a [u8],
        now: Instant,
    ) -> Result<Option<Event<'a>>, ProtocolError> {
        loop {
            let dialer = find_dialer(&mut self.holder, &mut self.standby, id);
            let Some(link) = dialer.and_then(Dialer::link_mut) else {
                *input = &[];
                return Ok(None);
            };
            let Some(Decoded { message, payload, size }) = Message::decode(input)? else {
                return Ok(None);
            };
            link.record_input(now);
            match message {
                Message::Logged(frame) => {
                    let tunnel = self.tunnel.as_mut();
                    if let Some(event) =
                        link.receive_frame(tunnel, (frame, payload, size), input)?
                    {
                        return Ok(Some(event));
                    }
                    continue;
                }
                Message::Link(LinkMessage::Version(version @ ..=MAX_WIRE_VERSION)) => {
                    link.wire_version = version;
                    self.raise_tunnel_version();
                }
                Message::Link(LinkMessage::Skip(byte_count)) => link.skip_input(byte_count),
                Message::Link(LinkMessage::Ping) => {
                    link.send_acknowledgement(self.tunnel.as_mut());
                    if payload == FINISH_NOTICE && self.is_holder_link(id) {
                        self.actions.push_back(Action::Finished { generation: self.generation });
                    }
                    if payload == REASSIGNMENT_PROBE && self.is_holder_link(id) {
                        self.probed_epoch = self.holder().map(|holder| holder.epoch);
                    }
                    if parse_version_request(payload).is_some() && self.is_holder_link(id) {
                        self.send_version_request();
                    }
                }
                Message::Link(LinkMessage::Standby) if self.is_holder_link(id) => {
                    self.handle_replicas(payload)
                }
                Message::Link(message) if self.is_holder_link(id) => {
                    self.handle_holder_message(id, message, now)?;
                }
                Message::Link(message) => self.handle_standby_message(id, message, now)?,
            }
            *input = &input[size..];
        }
    }

    fn handle_holder_message(
        &mut self,
        link: LinkId,
        message: LinkMessage,
        now: Instant,
    ) -> Result<(), ProtocolError> {
        match message {
            LinkMessage::Acknowledge(position) => {
                if let Some(tunnel) = &mut self.tunnel {
                    tunnel.handle_acknowledgement(position)?;
                }
                // A holder that waits for its replica keeps its tunnels, but attaches no new link.
                // Its keepalives repeat, unlike the acknowledgement before a redirect.
                if !self.flush.is_ping_outstanding
                    && self.keepalive_link.replace(link) == Some(link)
                {
                    self.tunnel_deadline = None;
                }
                self.count_acknowledgement(position);
            }
            LinkMessage::Attach { tunnel: Some(id), received, start } => {
                if self.tunnel.is_none() {
                    // A standby link has named no tunnel, so its instance would create another.
                    self.drop_standby();
                }
                self.confirm_tunnel(id, now)?.handle_attach(received, start)?;
                (self.tunnel_deadline, self.flush) = (None, FlushProgress::default());
                self.previous_owner = None;
                if let Some(holder) = &mut self.holder {
                    holder.handle_attach(start);
                }
                self.raise_tunnel_version();
                if self.requests_latest_version {
                    self.send_version_request();
                }
                self.end_search();
                // The holder runs, and repeats `Prepare` if its move is still pending.
                let is_standby_lost = self.standby.as_ref().is_none_or(|it| it.link().is_none());
                if is_standby_lost && self.prepare_deadline.is_none() {
                    self.drop_standby();
                }
            }
            LinkMessage::PauseDatagrams(is_paused) => {
                if let Some(tunnel) = &mut self.tunnel {
                    tunnel.are_datagrams_paused = is_paused;
                }
            }
            LinkMessage::Resend => self.attach_holder(),
            LinkMessage::UnknownTunnel => {
                self.reset_tunnel(AbortReason::UnknownTunnel, CloseReason::Obsolete, now);
            }
            LinkMessage::Prepare(target) => self.handle_prepare(*target, now),
            LinkMessage::Aborted(epoch) => {
                if self.standby.as_ref().is_none_or(|standby| standby.placement.epoch == epoch) {
                    self.drop_standby();
                }
            }
            LinkMessage::Released { target, freeze_micros } if self.is_valid_target(&target) => {
                self.switch_holder(*target, Some(Duration::from_micros(freeze_micros)), now);
            }
            // The pools may be stale, so the tunnel stays and waits for the route from control.
            LinkMessage::Released { .. } => self.close_link(link, CloseReason::Identity, now),
            _ => return Err(ProtocolError::UnexpectedMessage),
        }
        Ok(())
    }

    fn handle_standby_message(
        &mut self,
        link: LinkId,
        message: LinkMessage,
        now: Instant,
    ) -> Result<(), ProtocolError> {
        match (&message, &self.standby) {
            (LinkMessage::Standby, _) => self.answer_prepare(true),
            (LinkMessage::Acknowledge(_), _) => {}
            // Only an instance that has activated sends these, so the source has released.
            (
                LinkMessage::Attach { .. }
                | LinkMessage::UnknownTunnel
                | LinkMessage::Released { .. },
                Some(standby),
            ) => {
                self.switch_holder(standby.placement, None, now);
                self.handle_holder_message(link, message, now)?;
            }
            _ => return Err(ProtocolError::UnexpectedMessage),
        }
        Ok(())
    }

    fn confirm_tunnel(
        &mut self,
        id: TunnelId,
        now: Instant,
    ) -> Result<&mut Tunnel<T>, ProtocolError> {
        let tunnel = self.tunnel.get_or_insert_with(|| {
            self.actions.push_back(Action::Ready);
            Tunnel::new(id, Side::Gateway, Arc::clone(&self.settings), now)
        });
        (tunnel.id() == id).then_some(tunnel).ok_or(ProtocolError::UnexpectedMessage)
    }

    pub(super) fn handle_prepare(&mut self, target: Placement, now: Instant) {
        self.drop_standby();
        let deadline = now + self.settings.dial_timeout;
        // Any other target is dialled only if its grant arrives from control before the veto.
        let dial_time = if self.is_valid_target(&target) { now } else { deadline };
        self.standby = Some(Dialer::new(target, dial_time));
        self.prepare_deadline = Some(deadline);
        // This shows the source that the gateway is alive, and worth waiting for.
        if let Some(link) = self.holder.as_mut().and_then(Dialer::link_mut) {
            link.send_acknowledgement(self.tunnel.as_mut());
        }
        self.run_dialers(now);
    }

    pub(super) fn is_valid_target(&self, target: &Placement) -> bool {
        self.holder().is_some_and(|holder| target.epoch > holder.epoch)
            && (self.granted_target == Some(*target) || self.is_in_pools(target))
    }

    pub(super) fn is_in_pools(&self, placement: &Placement) -> bool {
        self.private_pools.iter().any(|pool| pool.contains(&placement.private_address.ip()))
    }
}
