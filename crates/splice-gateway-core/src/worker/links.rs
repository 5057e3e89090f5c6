//! The input, output and failures of a worker's links.

use std::{cmp::Reverse, error::Error, io, mem, time::Instant};

use splice_proto::{
    id::{Epoch, InstanceId, LinkId},
    link,
    link_sharing::{CHANNEL_COUNT, ChannelInput, Channels},
    route::Placement,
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

/// One socket, which carries the links of one or two backends of a service.
pub(super) struct Link {
    pub(super) placement: Placement,
    pub(super) channels: Channels,
    /// Indexed by channel. There is at least one.
    pub(super) users: [Option<LinkUser>; CHANNEL_COUNT],
    /// It waits for the first input, which shows whether the instance supports a second channel.
    pub(super) waiting_user: Option<LinkUser>,
    pub(super) has_input: bool,
}

/// A link as its backend names it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct LinkUser {
    pub(super) service: ServiceKey,
    pub(super) id: LinkId,
}

impl Link {
    pub(super) fn new(user: LinkUser, placement: Placement) -> Self {
        let (channels, users) = (Channels::for_gateway(), [Some(user), None]);
        Self { placement, channels, users, waiting_user: None, has_input: false }
    }

    pub(super) fn iter_users(&self) -> impl Iterator<Item = LinkUser> + use<> {
        self.users.into_iter().flatten().chain(self.waiting_user)
    }

    pub(super) fn is_exclusive(&self) -> bool {
        self.channels.is_exclusive() && self.waiting_user.is_none()
    }
}

impl<L: Copy> WorkerCore<L> {
    /// Reports that the TLS handshake of a link has proved its peer to be `peer`.
    pub fn handle_link_established(&mut self, key: LinkKey, peer: InstanceId) {
        let now = self.now;
        if let Some(user) = self.links.get(key).and_then(|link| link.users[0])
            && let Some(backend) = self.mark_dirty(user.service)
        {
            backend.upstream.handle_link_established(user.id, peer, now);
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
        let Some(link) = self.links.get(key) else { return };
        let (is_bulk, now) = (input.len() >= MIN_BULK_INPUT_LEN, self.now);
        // Input also means that a full socket may have space again, for each of its users.
        for user in link.users.into_iter().flatten() {
            if let Some(backend) = self.mark_dirty(user.service).filter(|_| is_bulk) {
                backend.next_write_time = now;
            }
        }
        let mut has_messages = false;
        while let Some(link) = self.links.get_mut(key)
            && let Some((channel, item)) = link.channels.poll_input(input)
        {
            let Some(user) = link.users[channel] else { continue };
            let backend = &mut self.backends[user.service];
            match item {
                ChannelInput::Messages(messages) => {
                    (has_messages, backend.can_share_link) = (true, link.channels.is_supported());
                    let epoch = link.placement.epoch;
                    self.handle_messages(user, epoch, messages, &mut handle_event);
                }
                ChannelInput::Closed => {
                    backend.upstream.handle_link_closed(user.id, now);
                    self.remove_link_user(key, user);
                }
            }
        }
        if has_messages {
            self.connect_waiting_user(key);
        }
    }

    /// Reports that a link or its dial failed. [`Action::CloseLink`] follows.
    pub fn handle_link_failure(&mut self, key: LinkKey, failure: LinkFailure, error: &dyn Error) {
        let Some(link) = self.remove_link(key) else { return };
        self.actions.push_back(Action::Record(Observation::LinkFailed(failure)));
        for (index, user) in link.iter_users().enumerate() {
            let backend = &mut self.backends[user.service];
            backend.record_link_failure();
            if index == 0 && backend.failure_count.is_power_of_two() {
                let (service, failure_count) = (&backend.service.name, backend.failure_count);
                let reason = failure.as_str();
                tracing::warn!(service, reason, %error, failure_count, "link failed");
            }
        }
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
        self.run_separation_step();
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
                    self.write_links(key, delay.map(|delay| self.now + delay), &mut write_link);
                }
            }
            self.arm_service_timer(key);
        }
        if self.now >= self.next_sweep_time {
            self.remove_idle_backends();
            self.redial_outdated_links();
            self.merge_links();
        }
    }

    pub(super) fn run_upstream_actions(&mut self, key: ServiceKey) {
        while let Some(backend) = self.backends.get_mut(key)
            && let Some(action) = backend.upstream.poll_action()
        {
            match action {
                upstream::Action::Dial { link: id, placement } => {
                    self.connect_user(LinkUser { service: key, id }, placement);
                }
                upstream::Action::Close { link: id, reason } => {
                    if let Some(&(_, link)) = backend.links.iter().find(|link| link.0 == id) {
                        self.close_link(link, LinkUser { service: key, id }, reason);
                    }
                }
                upstream::Action::Reset { reason, streams, annotations } => {
                    backend.record_reset(reason);
                    backend.lost_annotations = annotations.into_iter().collect();
                    let event = ClientEvent::TunnelLost(reason);
                    self.actions.extend(streams.iter().map(|&(_, leg)| Action::Client(leg, event)));
                }
                upstream::Action::Moved { freeze_duration, .. } => {
                    backend.record_move(freeze_duration, self.now);
                    self.actions.push_back(Action::Record(Observation::Moved));
                }
                upstream::Action::Finished { generation } => {
                    let mut latest = backend.service.finished_generation.lock();
                    *latest = latest.max(Some(generation));
                    drop(latest);
                    if let Some(holder) = backend.upstream.holder() {
                        backend.record_accepted_input(holder.epoch);
                    }
                }
                upstream::Action::Ready => {}
            }
        }
    }

    /// Closes the channel of `user`, or the socket if no other channel is open.
    pub(super) fn remove_link_user(&mut self, key: LinkKey, user: LinkUser) {
        self.backends[user.service].links.retain(|&(id, _)| id != user.id);
        let Some(link) = self.links.get_mut(key) else { return };
        link.waiting_user.take_if(|waiting| *waiting == user);
        let Some(channel) = link.users.iter().position(|it| *it == Some(user)) else { return };
        link.users[channel] = None;
        link.channels.close_channel(channel);
        match link.users[1 - channel] {
            Some(other) => _ = self.mark_dirty(other.service),
            None => _ = self.remove_link(key),
        }
    }

    /// Closes a socket, and reports that to its users.
    fn remove_link(&mut self, key: LinkKey) -> Option<Link> {
        let (link, now) = (self.links.remove(key)?, self.now);
        self.actions.push_back(Action::CloseLink(key));
        for user in link.iter_users() {
            if let Some(backend) = self.mark_dirty(user.service) {
                backend.links.retain(|&(id, _)| id != user.id);
                backend.upstream.handle_link_closed(user.id, now);
            }
        }
        Some(link)
    }

    fn handle_messages<'a>(
        &mut self,
        user: LinkUser,
        epoch: Epoch,
        mut messages: &'a [u8],
        handle_event: &mut impl FnMut(L, Event<'a>, &mut Tunnel<L>),
    ) {
        let (backend, now) = (&mut self.backends[user.service], self.now);
        backend.traffic.record_link_transfer(messages.len());
        let progress =
            (backend.accepted_epoch < epoch).then(|| backend.upstream.get_input_progress());
        while let Some(event) = backend.upstream.poll_input(user.id, &mut messages, now) {
            if let Event::Data { stream, .. } | Event::Datagram { connection: stream, .. } = event {
                self.budget.activity.record_stream((user.service, stream));
            }
            backend.dispatch_event(event, handle_event);
        }
        if progress.is_some_and(|previous| previous != backend.upstream.get_input_progress()) {
            backend.record_accepted_input(epoch);
        }
        // The target's first input can both announce the move and end its stall.
        self.run_upstream_actions(user.service);
        if let Some(backend) = self.backends.get_mut(user.service)
            && backend.upstream.holder().is_some_and(|holder| holder.epoch == epoch)
            && let Some(stall) = backend.record_holder_input(now)
        {
            self.actions.push_back(Action::Record(Observation::Stalled(stall.into())));
        }
        self.advance_backend(user.service, handle_event);
    }

    fn close_link(&mut self, key: LinkKey, user: LinkUser, reason: link::CloseReason) {
        let failure = match reason {
            link::CloseReason::Obsolete => return self.remove_link_user(key, user),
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

    /// Writes a backend's links. `next_write_time` then applies to all of their users.
    fn write_links(
        &mut self,
        key: ServiceKey,
        next_write_time: Option<Instant>,
        write_link: &mut impl FnMut(LinkKey, LinkOutput<L>) -> io::Result<bool>,
    ) {
        for index in (0..self.backends[key].links.len()).rev() {
            let (id, link) = self.backends[key].links[index];
            let Link { channels, users, .. } = &mut self.links[link];
            let user = Some(LinkUser { service: key, id });
            let Some(due_channel) = users.iter().position(|it| *it == user) else { continue };
            let mut users = match users[1 - due_channel] {
                None => [Some((&mut self.backends[key], id)), None],
                Some(other) => {
                    let backends = self.backends.get_disjoint_mut([key, other.service]);
                    let [backend, sibling] = backends.expect("a link's users are two backends");
                    [Some((backend, id)), Some((sibling, other.id))]
                }
            };
            users.swap(0, due_channel);
            if let Some(time) = next_write_time {
                users.iter_mut().flatten().for_each(|(backend, _)| backend.next_write_time = time);
            }
            let requested_interval = self.budget.delays.instance_turn;
            match write_link(link, LinkOutput { channels, users, due_channel, requested_interval })
            {
                Ok(false) => {}
                Ok(true) => _ = self.mark_dirty(key),
                Err(error) => self.handle_link_failure(link, LinkFailure::Closed, &error),
            }
        }
    }
}
