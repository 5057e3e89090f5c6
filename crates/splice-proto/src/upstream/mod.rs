//! The gateway's side of one service: its view of the route, its links and its tunnel.

mod dialer;
mod flush;
mod input;
mod reassignment;
mod search;
mod state;
mod version;

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use dialer::{Dialer, Request};
use flush::FlushProgress;
use ipnet::IpNet;
use search::Search;
pub use state::UpstreamState;

use crate::{
    frame::{AbortReason, GatewayProcess, Hello, LinkMessage, append_encoded},
    id::{Epoch, Generation, Incarnation, InstanceId, LinkId, StreamId},
    link::CloseReason,
    route::{Grant, Placement, Route},
    settings::Settings,
    tunnel::{Event, Tunnel},
    version::{INITIAL_WIRE_VERSION, MAX_WIRE_VERSION},
};

/// Keeps one tunnel attached to whichever instance holds a service.
///
/// Create it for the service's first client; it dials at once. After any call that changes it or
/// its tunnel, the driver drains [`Self::poll_event`] and [`Self::poll_action`], writes each link
/// for which [`Self::has_output`] is true, and arms a timer for [`Self::next_timeout`].
#[derive(Debug)]
pub struct Upstream<T> {
    settings: Arc<Settings>,
    gateway: GatewayProcess,
    /// The gateway from which the tunnel came, until a holder has attached it to this one.
    previous_owner: Option<GatewayProcess>,
    /// The latest holder that has answered [`Self::probe_reassignment`].
    probed_epoch: Option<Epoch>,
    private_pools: Arc<[IpNet]>,
    generation: Generation,
    /// The latest target that control has granted. It is valid outside the pools too.
    granted_target: Option<Placement>,
    /// Its epoch never decreases.
    holder: Option<Dialer>,
    /// The target of the move that the holder is preparing.
    standby: Option<Dialer>,
    /// A target without a standby link, which is dialled if the holder's link fails. Its link has
    /// failed and the veto may not have reached the holder, or only control has named it.
    lost_standby: Option<Placement>,
    /// Set until `Prepare` is answered. At this time the target counts as unreachable.
    prepare_deadline: Option<Instant>,
    /// `None` until an instance has confirmed its creation.
    tunnel: Option<Tunnel<T>>,
    /// When the tunnel is dropped, unless a holder has attached it again or sends keepalives.
    tunnel_deadline: Option<Instant>,
    /// The holder's link of the latest acknowledgement that answered no ping.
    keepalive_link: Option<LinkId>,
    requests_latest_version: bool,
    flush: FlushProgress,
    search: Search,
    next_link_id: u64,
    actions: VecDeque<Action<T>>,
}

/// Work for the driver of an [`Upstream`].
#[derive(Debug, PartialEq, Eq)]
pub enum Action<T> {
    /// Connect and authenticate, then call [`Upstream::handle_link_established`] or
    /// [`Upstream::handle_link_closed`].
    Dial { link: LinkId, placement: Placement },
    /// Close the link without flushing it.
    Close { link: LinkId, reason: CloseReason },
    /// A tunnel was created, so waiting clients can open streams.
    Ready,
    /// The tunnel is lost: reset these streams' clients. Stream ids start again in the next one.
    Reset {
        reason: AbortReason,
        streams: Vec<(StreamId, T)>,
        annotations: Vec<(StreamId, crate::tunnel::Annotations)>,
    },
    /// The holder changed. `freeze_duration` is known if the source's release arrived first.
    Moved { epoch: Epoch, freeze_duration: Option<Duration> },
    /// The service has finished in `generation`. Report that to control until it deletes the service.
    Finished { generation: Generation },
}

impl<T> Upstream<T> {
    /// Starts following `route`. A holder can redirect it only to addresses in `private_pools`,
    /// or to a target that control has granted.
    pub fn new(
        settings: Arc<Settings>,
        gateway: GatewayProcess,
        private_pools: Arc<[IpNet]>,
        route: &Route,
        now: Instant,
    ) -> Self {
        let mut upstream = Self {
            settings,
            gateway,
            previous_owner: None,
            probed_epoch: None,
            private_pools,
            generation: route.generation,
            granted_target: None,
            holder: None,
            standby: None,
            lost_standby: None,
            prepare_deadline: None,
            tunnel: None,
            tunnel_deadline: None,
            keepalive_link: None,
            requests_latest_version: false,
            flush: FlushProgress::default(),
            search: Search::default(),
            next_link_id: 0,
            actions: VecDeque::new(),
        };
        upstream.handle_route(route, now);
        upstream
    }

    /// Applies a route from control. An older view than the upstream's own is ignored.
    pub fn handle_route(&mut self, route: &Route, now: Instant) {
        if route.generation > self.generation {
            self.generation = route.generation;
            self.reset_tunnel(AbortReason::Takeover, CloseReason::Obsolete, now);
            self.holder = None;
        }
        if let Some(holder) = route.holder.filter(|_| route.generation == self.generation) {
            self.switch_holder(holder, None, now);
        }
        if let Some(Grant { target, .. }) = route.pending {
            let was_valid = self.is_valid_target(&target);
            self.granted_target = Some(target);
            if !was_valid
                && self.standby.as_ref().is_some_and(|standby| standby.placement == target)
            {
                self.handle_prepare(target, now);
            }
            // The source may have released and died before this gateway or control heard of it.
            // A service has at most one pending move, so that of an earlier target was aborted.
            let known_target = self.standby.as_ref().map(|it| it.placement).or(self.lost_standby);
            if route.generation == self.generation
                && known_target.is_none_or(|known| known.epoch < target.epoch)
                && self.is_valid_target(&target)
            {
                self.drop_standby();
                self.lost_standby = Some(target);
            }
        }
    }

    /// Sets the incarnation for later links, after the gateway has registered again.
    pub fn set_incarnation(&mut self, incarnation: Incarnation) {
        self.gateway.incarnation = incarnation;
    }

    /// Replaces the prefixes to which a holder may redirect.
    pub fn set_private_pools(&mut self, private_pools: Arc<[IpNet]>) {
        self.private_pools = private_pools;
    }

    /// Returns the generation of [`Self::holder`].
    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// Returns the placement that holds the service, as far as this upstream knows.
    pub fn holder(&self) -> Option<&Placement> {
        self.holder.as_ref().map(|holder| &holder.placement)
    }

    /// Returns whether a link to the holder is established.
    pub fn has_holder_link(&self) -> bool {
        self.holder.as_ref().is_some_and(|holder| holder.link().is_some())
    }

    /// Returns the tunnel, which stays usable while it has no link.
    pub fn tunnel(&self) -> Option<&Tunnel<T>> {
        self.tunnel.as_ref()
    }

    /// Returns the tunnel, which stays usable while it has no link.
    pub fn tunnel_mut(&mut self) -> Option<&mut Tunnel<T>> {
        self.tunnel.as_mut()
    }

    /// Returns a value that changes whenever an instance's input has a lasting effect on the tunnel.
    /// While it is unchanged, the tunnel could still resume at the previous holder.
    pub fn get_input_progress(&self) -> impl PartialEq + use<T> {
        self.tunnel.as_ref().map(|tunnel| {
            let acknowledged_position = tunnel.get_unacknowledged_range().start;
            let positions = (tunnel.received_position(), acknowledged_position);
            (tunnel.id(), positions, tunnel.wire_version(), self.is_reassignment_pending())
        })
    }

    /// Reports that the TLS handshake of `link` has proved the peer to be `peer`.
    pub fn handle_link_established(&mut self, link: LinkId, peer: InstanceId, now: Instant) {
        let is_holder = self.is_holder_link(link);
        let Some(dialer) = find_dialer(&mut self.holder, &mut self.standby, link) else { return };
        if dialer.placement.instance_id != peer {
            return self.close_link(link, CloseReason::Identity, now);
        }
        dialer.handle_established(link, &self.settings, now);
        dialer.send_message(LinkMessage::Version(INITIAL_WIRE_VERSION));
        let hello = LinkMessage::Hello(Hello {
            gateway: self.gateway,
            generation: self.generation,
            epoch: dialer.placement.epoch,
            tunnel: self.tunnel.as_ref().map(Tunnel::id),
            max_wire_version: MAX_WIRE_VERSION,
            link_timeout_ms: self.settings.link_timeout.as_millis().try_into().ok(),
            tunnel_timeout_ms: self.settings.tunnel_timeout.as_millis().try_into().ok(),
        });
        let mut payload = Vec::new();
        self.previous_owner.inspect(|owner| append_encoded(owner, &mut payload));
        dialer.link_mut().expect("the link is established").send_with_payload(hello, &payload);
        if is_holder {
            self.attach_holder();
        }
    }

    /// Reports that `link` failed or was closed by the peer, during the dial or later.
    pub fn handle_link_closed(&mut self, link: LinkId, now: Instant) {
        let is_holder = self.is_holder_link(link);
        let Some(dialer) = find_dialer(&mut self.holder, &mut self.standby, link) else { return };
        dialer.handle_closed(now);
        let placement = dialer.placement;
        if is_holder {
            self.tunnel_deadline.get_or_insert(now + self.settings.tunnel_timeout);
            self.search.handle_holder_loss(now);
            // The source may release and exit before it is reached again.
            if let Some(target) = self.lost_standby.take() {
                self.standby = Some(Dialer::new(target, now));
            }
        } else if self.prepare_deadline.is_none() && self.has_holder_link() {
            self.answer_prepare(false);
            self.lost_standby = Some(placement);
        }
    }

    /// Replaces a link that has not failed. Unlike a failure, this vetoes no move.
    pub fn redial_link(&mut self, link: LinkId, now: Instant) {
        if self.is_holder_link(link) {
            self.close_link(link, CloseReason::Obsolete, now);
        } else if let Some(standby) = self.standby.as_mut().filter(|it| it.link_id() == Some(link))
        {
            standby.handle_closed(now);
            self.actions.push_back(Action::Close { link, reason: CloseReason::Obsolete });
        }
    }

    /// Returns the next event that no link input carries: `Writable`, or an overflow.
    pub fn poll_event(&mut self) -> Option<Event<'static>> {
        self.tunnel.as_mut()?.poll_event()
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<Action<T>> {
        self.actions.pop_front()
    }

    /// Returns whether a write on `link` is due.
    pub fn has_output(&self, link: LinkId) -> bool {
        let dialer = self.holder.iter().chain(&self.standby).find(|it| it.link_id() == Some(link));
        dialer.and_then(Dialer::link).is_some_and(|link| link.has_output(self.tunnel.as_ref()))
    }

    /// Returns how many logged bytes wait for `link` if a driver under load may delay them, and
    /// `None` if a link message waits too.
    pub fn delayable_bytes(&self, link: LinkId) -> Option<u64> {
        let link = self.holder.as_ref().filter(|holder| holder.link_id() == Some(link))?.link()?;
        link.delayable_bytes(self.tunnel.as_ref()?)
    }

    /// Appends bytes for `link` to `output`, stopping soon after it has `limit_bytes` bytes.
    pub fn write_output(&mut self, link: LinkId, output: &mut Vec<u8>, limit_bytes: usize) {
        let dialer = find_dialer(&mut self.holder, &mut self.standby, link);
        if let Some(link) = dialer.and_then(Dialer::link_mut) {
            link.write_output(self.tunnel.as_mut(), output, limit_bytes);
        }
    }

    /// Appends a request that the holder leave `interval` between its turns, unless that is zero or
    /// `link` is not the holder's. Call it after [`Self::write_output`].
    #[inline]
    pub fn write_interval_request(&self, link: LinkId, interval: Duration, output: &mut Vec<u8>) {
        if !interval.is_zero() && self.is_holder_link(link) {
            crate::interval_request::encode_request(interval, output);
        }
    }

    /// Returns when to call [`Self::handle_timeout`]. An earlier call is harmless.
    pub fn next_timeout(&self) -> Option<Instant> {
        let dialers = self.holder.iter().chain(&self.standby);
        dialers
            .map(|dialer| dialer.next_timeout(&self.settings))
            .chain(self.prepare_deadline)
            .chain(self.tunnel_deadline)
            .chain(self.search.next_dial_time)
            .chain(self.tunnel.as_ref().and_then(Tunnel::next_timeout))
            .min()
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Instant) {
        if self.prepare_deadline.is_some_and(|deadline| deadline <= now) {
            self.answer_prepare(false);
        }
        self.expire_tunnel(now);
        self.advance_search(now);
        if let Some(tunnel) = &mut self.tunnel {
            tunnel.handle_timeout(now);
        }
        self.run_dialers(now);
        let link = self.holder.as_ref().and_then(Dialer::link);
        self.flush.is_ping_outstanding |= link.is_some_and(|link| link.probe_time.is_some());
    }

    fn expire_tunnel(&mut self, now: Instant) {
        let Some(deadline) = self.tunnel_deadline.take_if(|time| *time <= now) else { return };
        if now > deadline + self.settings.dial_timeout {
            // This process was paused, which says nothing about the holder.
            self.tunnel_deadline = Some(now + 2 * self.settings.dial_timeout);
        } else if self.tunnel.is_some() {
            self.reset_tunnel(AbortReason::GatewayLost, CloseReason::Obsolete, now);
        }
    }

    fn run_dialers(&mut self, now: Instant) {
        let mut expired_links = Vec::new();
        for dialer in self.holder.iter_mut().chain(&mut self.standby) {
            match dialer.handle_timeout(&self.settings, now) {
                Some(Request::Dial) => {
                    let link = LinkId(self.next_link_id);
                    self.next_link_id += 1;
                    dialer.handle_dial(link, now + self.settings.dial_timeout);
                    self.actions.push_back(Action::Dial { link, placement: dialer.placement });
                }
                Some(Request::Close(link)) => expired_links.push(link),
                None => {}
            }
        }
        for link in expired_links {
            self.close_link(link, CloseReason::Timeout, now);
        }
    }

    fn is_holder_link(&self, link: LinkId) -> bool {
        self.holder.as_ref().is_some_and(|holder| holder.link_id() == Some(link))
    }

    /// Makes `placement` the holder if its epoch is higher, using the standby link if it has one.
    fn switch_holder(&mut self, placement: Placement, freeze: Option<Duration>, now: Instant) {
        let epoch = placement.epoch;
        if self.holder().is_some_and(|holder| holder.epoch >= epoch) {
            return;
        }
        let standby = self.standby.take_if(|standby| standby.placement == placement);
        self.drop_standby();
        self.flush = FlushProgress::default();
        let holder = standby.unwrap_or_else(|| Dialer::new(placement, now));
        if let Some(previous) = self.holder.replace(holder) {
            self.search.handle_holder_change(&previous.placement, &placement);
            self.drop_dialer(previous);
            self.actions.push_back(Action::Moved { epoch, freeze_duration: freeze });
        }
        self.attach_holder();
        self.run_dialers(now);
    }

    fn attach_holder(&mut self) {
        let Some(link) = self.holder.as_mut().and_then(Dialer::link_mut) else { return };
        match &mut self.tunnel {
            Some(tunnel) => link.attach_tunnel(tunnel),
            None => {
                link.send_message(LinkMessage::Attach { tunnel: None, received: 0, start: 0 });
                link.send_cursor = Some(0);
            }
        }
    }

    fn answer_prepare(&mut self, is_reachable: bool) {
        self.prepare_deadline = None;
        if let Some((holder, standby)) = self.holder.as_mut().zip(self.standby.as_ref()) {
            let epoch = standby.placement.epoch;
            holder.send_message(LinkMessage::Prepared { epoch, is_reachable });
        }
        if !is_reachable {
            self.drop_standby();
        }
    }

    fn drop_standby(&mut self) {
        (self.prepare_deadline, self.lost_standby) = (None, None);
        if let Some(standby) = self.standby.take() {
            self.drop_dialer(standby);
        }
    }

    fn drop_dialer(&mut self, dialer: Dialer) {
        let close = |link| Action::Close { link, reason: CloseReason::Obsolete };
        self.actions.extend(dialer.link_id().map(close));
    }

    fn close_link(&mut self, link: LinkId, reason: CloseReason, now: Instant) {
        self.actions.push_back(Action::Close { link, reason });
        self.handle_link_closed(link, now);
    }

    /// Drops the tunnel and every link that has named it.
    fn reset_tunnel(&mut self, reason: AbortReason, close_reason: CloseReason, now: Instant) {
        self.drop_standby();
        if let Some(link) = self.holder.as_ref().and_then(Dialer::link_id) {
            self.close_link(link, close_reason, now);
        }
        self.previous_owner = None;
        if let Some(tunnel) = self.tunnel.take() {
            let (annotations, streams) = (tunnel.list_annotations(), tunnel.into_contexts());
            self.actions.push_back(Action::Reset { reason, streams, annotations });
        }
    }
}

fn find_dialer<'a>(
    holder: &'a mut Option<Dialer>,
    standby: &'a mut Option<Dialer>,
    link: LinkId,
) -> Option<&'a mut Dialer> {
    holder.iter_mut().chain(standby).find(|dialer| dialer.link_id() == Some(link))
}
