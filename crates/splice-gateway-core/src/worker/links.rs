//! The input, output and failures of a worker's links.

use std::{cmp::Reverse, error::Error, io, mem};

use splice_proto::{
    id::{Epoch, InstanceId, LinkId},
    link,
    tunnel::{Event, Tunnel},
    upstream,
};

use super::WorkerCore;
use crate::{
    action::{Action, ClientEvent, LinkFailure, Observation},
    backend::LinkOutput,
    key::{LinkKey, ServiceKey},
};

/// After this much input at once, the instance may be waiting for credit or an acknowledgement.
const MIN_BULK_INPUT_LEN: usize = 16 << 10;

#[derive(Clone, Copy)]
pub(super) struct Link {
    pub(super) service: ServiceKey,
    pub(super) id: LinkId,
    pub(super) epoch: Epoch,
}

impl<L: Copy> WorkerCore<L> {
    /// Reports that the TLS handshake of a link has proved its peer to be `peer`.
    pub fn handle_link_established(&mut self, key: LinkKey, peer: InstanceId) {
        let now = self.now;
        if let Some(&link) = self.links.get(key)
            && let Some(backend) = self.mark_dirty(link.service)
        {
            backend.upstream.handle_link_established(link.id, peer, now);
        }
    }

    /// Consumes the complete messages of `input`, and passes their events to `handle_event`. The
    /// driver passes the rest again with the following bytes.
    pub fn handle_link_input<'a>(
        &mut self,
        key: LinkKey,
        input: &mut &'a [u8],
        mut handle_event: impl FnMut(L, Event<'a>, &mut Tunnel<L>),
    ) {
        let (Some(&link), now) = (self.links.get(key), self.now) else { return };
        self.mark_dirty(link.service);
        let Some(backend) = self.backends.get_mut(link.service) else { return };
        let input_bytes = input.len();
        if input.len() >= MIN_BULK_INPUT_LEN {
            backend.next_write_time = now;
        }
        while let Some(event) = backend.upstream.poll_input(link.id, input, now) {
            if let Event::Data { stream, .. } | Event::Datagram { connection: stream, .. } = event {
                self.budget.activity.record_stream((link.service, stream));
            }
            backend.dispatch_event(event, &mut handle_event);
        }
        backend.traffic.record_link_transfer(input_bytes - input.len());
        // The target's first input can both announce the move and end its stall.
        self.run_upstream_actions(link.service);
        if let Some(backend) = self.backends.get_mut(link.service)
            && backend.upstream.holder().is_some_and(|holder| holder.epoch == link.epoch)
            && let Some(stall) = backend.record_holder_input(now)
        {
            self.actions.push_back(Action::Record(Observation::Stalled(stall.into())));
        }
        self.advance_backend(link.service, &mut handle_event);
    }

    /// Reports that a link or its dial failed. [`Action::CloseLink`] follows.
    pub fn handle_link_failure(&mut self, key: LinkKey, failure: LinkFailure, error: &dyn Error) {
        let (Some(&link), now) = (self.links.get(key), self.now) else { return };
        self.remove_link(key);
        self.actions.push_back(Action::Record(Observation::LinkFailed(failure)));
        let Some(backend) = self.mark_dirty(link.service) else { return };
        backend.record_link_failure();
        if backend.failure_count.is_power_of_two() {
            let (service, failure_count) = (&backend.service.name, backend.failure_count);
            tracing::warn!(service, reason = failure.as_str(), %error, failure_count, "link failed");
        }
        backend.upstream.handle_link_closed(link.id, now);
    }

    /// Runs the timers, and offers `write_link` the output of each service that this turn used.
    /// `write_link` returns whether it left output that its socket would accept.
    pub fn end_turn<'a>(
        &mut self,
        mut handle_event: impl FnMut(L, Event<'a>, &mut Tunnel<L>),
        mut write_link: impl FnMut(LinkKey, LinkOutput<L>) -> io::Result<bool>,
    ) {
        self.run_service_timers();
        self.run_client_timers();
        self.run_drain_timers();
        self.release_delayed_services();
        for _ in 0..self.dirty_services.len() {
            let Some(key) = self.dirty_services.pop_front() else { break };
            self.advance_backend(key, &mut handle_event);
            let Some(backend) = self.backends.get_mut(key) else { continue };
            backend.is_dirty = false;
            let delay = self.settings.link_write_delay.min(Some(self.budget.delays.link_write));
            match delay.filter(|delay| !delay.is_zero() && backend.can_delay_output()) {
                Some(_) if self.now < backend.next_write_time => {
                    if !mem::replace(&mut backend.is_delayed, true) {
                        self.delayed_services.push(Reverse((backend.next_write_time, key)));
                    }
                }
                delay => {
                    if let Some(delay) = delay {
                        backend.next_write_time = self.now + delay;
                    }
                    self.write_links(key, &mut write_link);
                }
            }
            self.arm_service_timer(key);
        }
        if self.now >= self.next_sweep_time {
            self.remove_idle_backends();
            self.redial_outdated_links();
        }
    }

    pub(super) fn run_upstream_actions(&mut self, key: ServiceKey) {
        while let Some(backend) = self.backends.get_mut(key)
            && let Some(action) = backend.upstream.poll_action()
        {
            match action {
                upstream::Action::Dial { link: id, placement } => {
                    let link = self.links.insert(Link { service: key, id, epoch: placement.epoch });
                    backend.links.push((id, link));
                    self.actions.push_back(Action::DialLink(link, placement));
                }
                upstream::Action::Close { link: id, reason } => {
                    if let Some(&(_, link)) = backend.links.iter().find(|link| link.0 == id) {
                        self.close_link(link, reason);
                    }
                }
                upstream::Action::Reset { reason, streams } => {
                    backend.record_reset(reason);
                    let event = ClientEvent::TunnelLost(reason);
                    self.actions.extend(streams.iter().map(|&(_, leg)| Action::Client(leg, event)));
                }
                upstream::Action::Moved { freeze_duration, .. } => {
                    backend.record_move(freeze_duration, self.now);
                    self.actions.push_back(Action::Record(Observation::Moved));
                }
                upstream::Action::Ready => {}
            }
        }
    }

    pub(super) fn remove_link(&mut self, key: LinkKey) {
        let Some(link) = self.links.remove(key) else { return };
        self.actions.push_back(Action::CloseLink(key));
        if let Some(backend) = self.backends.get_mut(link.service) {
            backend.links.retain(|&(id, _)| id != link.id);
        }
    }

    fn close_link(&mut self, key: LinkKey, reason: link::CloseReason) {
        let failure = match reason {
            link::CloseReason::Obsolete => return self.remove_link(key),
            link::CloseReason::Timeout => LinkFailure::Timeout,
            link::CloseReason::Identity => LinkFailure::Identity,
            link::CloseReason::Protocol(_) => LinkFailure::Protocol,
        };
        self.handle_link_failure(key, failure, &reason);
    }

    /// Delivers the events that no link input carries, and opens the streams that now fit.
    fn advance_backend<'a>(
        &mut self,
        key: ServiceKey,
        handle_event: &mut impl FnMut(L, Event<'a>, &mut Tunnel<L>),
    ) {
        self.run_upstream_actions(key);
        let Some(backend) = self.backends.get_mut(key) else { return };
        while let Some(event) = backend.upstream.poll_event() {
            backend.dispatch_event(event, handle_event);
        }
        let tunnel = backend.upstream.tunnel_mut();
        if tunnel.is_some_and(Tunnel::take_window_limited) {
            (self.is_window_limited, backend.next_write_time) = (true, self.now);
        }
        self.open_waiting_clients(key);
    }

    fn release_delayed_services(&mut self) {
        while let Some(&Reverse((time, key))) = self.delayed_services.peek()
            && time <= self.now
        {
            self.delayed_services.pop();
            if let Some(backend) = self.mark_dirty(key) {
                backend.is_delayed = false;
            }
        }
    }

    fn write_links(
        &mut self,
        key: ServiceKey,
        write_link: &mut impl FnMut(LinkKey, LinkOutput<L>) -> io::Result<bool>,
    ) {
        for index in (0..self.backends[key].links.len()).rev() {
            let backend = &mut self.backends[key];
            let (id, link) = backend.links[index];
            let (upstream, traffic) = (&mut backend.upstream, &mut backend.traffic);
            let requested_interval = self.budget.delays.instance_turn;
            match write_link(link, LinkOutput { upstream, link: id, traffic, requested_interval }) {
                Ok(false) => {}
                Ok(true) => _ = self.mark_dirty(key),
                Err(error) => self.handle_link_failure(link, LinkFailure::Closed, &error),
            }
        }
    }
}
