//! The instance's side of a service: its links, its tunnels and the handover.

mod action;
mod checkpoint;
mod handover;
mod input;
mod redirects;
mod refusals;
mod replica;
mod timers;
mod turn;
mod version;

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

pub use action::{Action, ExitReason, MoveFailure};
use handover::Handover;
pub use handover::{FORCED_RETRY_FREEZE_TIMEOUT, HandoverStep, Termination};
use redirects::OldPlacement;
pub use replica::TunnelCopies;
use replica::{HeaderVersion, Promotion};
use serde::{Deserialize, Serialize};

use crate::{
    frame::{AbortReason, FINISH_NOTICE, GatewayProcess, Hello, LinkMessage},
    id::{Epoch, Generation, Incarnation, InstanceId, LinkId, MoveId, ServiceId, TunnelId},
    interval_request::RequestedInterval,
    link::{CloseReason, Link},
    listen::Refusals,
    route::{GatewayRoster, Placement},
    settings::Settings,
    tracked_map::TrackedMap,
    tunnel::{Event, ReceivedBuffers, ReceivedLogs, Tunnel},
};

/// The protocol state of one instance, from its start to its exit.
///
/// In each turn of its event loop the driver first calls [`Self::handle_time`], and then passes
/// in its input. It drains [`Self::poll_action`] before it gives an event to service code, and
/// at the end of the turn, after [`Self::poll_event`]. Last, it writes
/// [`Self::links_with_output`], calls [`Self::end_turn`] and sleeps until [`Self::next_timeout`].
#[derive(Debug)]
pub struct Holder<T> {
    settings: Arc<Settings>,
    generation: Generation,
    /// This instance's placement. A readdress replaces it.
    placement: Placement,
    phase: Phase,
    /// Grants up to this epoch have been handled, and are never started again.
    last_grant_epoch: Epoch,
    /// The latest move of which an attempt has reached its freeze timeout.
    timed_out_move: Option<MoveId>,
    termination: Option<Termination>,
    /// Placements that were released and still redirect gateways.
    old_placements: Vec<OldPlacement>,
    min_extension_epoch: Option<Epoch>,
    /// The replicas that gateways dial if they lose this holder.
    announced_replicas: Vec<Placement>,
    is_finish_announced: bool,
    requests_latest_version: bool,
    roster: GatewayRoster,
    /// Known from the first route or from the checkpoint.
    service_id: Option<ServiceId>,
    refusals: Refusals,
    links: TrackedMap<LinkId, GatewayLink>,
    tunnels: TrackedMap<TunnelId, OwnedTunnel<T>>,
    /// No clean tunnel has a timeout before this.
    tunnel_timeout: Option<Instant>,
    received_buffers: ReceivedBuffers,
    received_logs: ReceivedLogs,
    /// `Some` in a replica, until it activates.
    promotion: Option<Promotion>,
    /// The epoch and instance that the checkpoint must name. In a replica, that can be a move's target.
    checkpoint_target: (Epoch, InstanceId),
    /// Identifies the header that this holder's replica has.
    copied_header_version: Option<HeaderVersion>,
    /// A tunnel has passed to another gateway since the replica's last checkpoint.
    has_owner_changes: bool,
    are_datagrams_paused: bool,
    is_window_limited: bool,
    requested_interval: RequestedInterval,
    next_link_id: u64,
    next_tunnel_id: u64,
    actions: VecDeque<Action<T>>,
    now: Instant,
    last_expiry_check: Instant,
    /// When a link last broke whose gateway had not been redirected.
    last_link_loss: Option<Instant>,
}

#[derive(Debug)]
enum Phase {
    /// A target that has no checkpoint yet.
    Empty,
    /// Has its state, and waits for evidence that it holds the service.
    Staged,
    /// Holds the service. It runs unless the handover has frozen it.
    Holding(Option<Box<Handover>>),
    Released {
        target: Placement,
        freeze_duration: Duration,
    },
    Fenced,
}

#[derive(Debug)]
struct GatewayLink {
    link: Link,
    /// The name in the gateway's certificate.
    gateway_name: String,
    has_version: bool,
    /// The wire version to which the gateway has asked to raise the tunnel, or 0.
    requested_version: u32,
    hello: Option<Hello>,
    /// The process from which the gateway says that it has received the tunnel.
    previous_owner: Option<GatewayProcess>,
    /// Set once the gateway has been checked to own this tunnel.
    tunnel_id: Option<TunnelId>,
    /// The `received` and `start` positions of an `Attach` that has not been applied yet.
    pending_attach: Option<(u64, u64)>,
    /// `Released` or `UnknownTunnel` was sent, after which the gateway closes the link.
    is_finished: bool,
    /// The epoch of the last target that the gateway has reached after a `Prepare`.
    prepared_epoch: Option<Epoch>,
    /// The instance exits once the gateway has closed this link, and so has read the answer.
    has_relayed_deletion: bool,
}

impl GatewayLink {
    /// Returns the tunnel whose log is sent on this link.
    fn attached_tunnel_id(&self) -> Option<TunnelId> {
        self.link.send_cursor.and(self.tunnel_id)
    }
}

#[derive(Debug)]
struct OwnedTunnel<T> {
    tunnel: Tunnel<T>,
    owner: Owner,
    /// The link that attached the tunnel last. It may be closed.
    link_id: Option<LinkId>,
}

/// The gateway at the other end of a tunnel.
#[derive(Debug, Serialize, Deserialize)]
struct Owner {
    name: String,
    process: GatewayProcess,
    /// How long the tunnel has had no link, summed over instances.
    detached_duration: Duration,
    /// The limit on `detached_duration`, if the gateway has sent one.
    tunnel_timeout_ms: Option<u32>,
    /// No link may attach the tunnel again. It stays until the driver has delivered the input of
    /// its streams, and has removed them.
    is_lost: bool,
}

impl<T> Holder<T> {
    /// Returns an instance that is bound to `placement` and not active yet.
    ///
    /// The target of a move needs [`Self::restore_checkpoint`] before it can activate.
    pub fn new(
        settings: Arc<Settings>,
        generation: Generation,
        placement: Placement,
        is_move_target: bool,
        now: Instant,
    ) -> Self {
        Self {
            settings,
            generation,
            placement,
            phase: if is_move_target { Phase::Empty } else { Phase::Staged },
            timed_out_move: None,
            termination: None,
            last_grant_epoch: placement.epoch,
            old_placements: Vec::new(),
            min_extension_epoch: None,
            announced_replicas: Vec::new(),
            is_finish_announced: false,
            requests_latest_version: false,
            roster: GatewayRoster::default(),
            service_id: None,
            refusals: Refusals::default(),
            links: TrackedMap::default(),
            tunnels: TrackedMap::default(),
            tunnel_timeout: None,
            received_buffers: ReceivedBuffers::default(),
            received_logs: ReceivedLogs::default(),
            promotion: None,
            checkpoint_target: (placement.epoch, placement.instance_id),
            copied_header_version: None,
            has_owner_changes: false,
            are_datagrams_paused: false,
            is_window_limited: false,
            requested_interval: RequestedInterval::default(),
            next_link_id: 0,
            next_tunnel_id: 0,
            actions: VecDeque::new(),
            now,
            last_expiry_check: now,
            last_link_loss: None,
        }
    }

    /// Returns whether service code may run: the instance holds the service and is not frozen.
    #[inline]
    pub fn is_running(&self) -> bool {
        matches!(&self.phase, Phase::Holding(handover)
            if !handover.as_deref().is_some_and(Handover::is_frozen))
    }

    /// Returns this instance's current placement.
    pub fn placement(&self) -> &Placement {
        &self.placement
    }

    /// Returns a tunnel.
    pub fn tunnel(&self, id: TunnelId) -> Option<&Tunnel<T>> {
        self.tunnels.get(&id).map(|owned| &owned.tunnel)
    }

    /// Returns a tunnel if the instance is running, so that a frozen instance logs nothing.
    #[inline]
    pub fn tunnel_mut(&mut self, id: TunnelId) -> Option<&mut Tunnel<T>> {
        let id = self.is_running().then_some(id);
        let tunnel = find_tunnel(&mut self.tunnels, id)?;
        tunnel.set_time(self.now);
        Some(tunnel)
    }

    /// Returns whether the tunnel's streams are aborted, although their events may be pending.
    pub fn is_gateway_lost(&self, id: TunnelId) -> bool {
        self.tunnels.get(&id).is_some_and(|owned| owned.owner.is_lost)
    }

    /// Returns all tunnels, in no particular order.
    pub fn tunnels(&self) -> impl Iterator<Item = &Tunnel<T>> {
        self.tunnels.values().map(|owned| &owned.tunnel)
    }

    /// Returns the gateways that have a link to this instance.
    pub fn linked_gateways(&self) -> impl Iterator<Item = Incarnation> {
        self.links.values().filter_map(|link| Some(link.hello?.gateway.incarnation))
    }

    /// Adds a link whose peer has proved with its certificate that it is `gateway_name`.
    pub fn accept_link(&mut self, gateway_name: String) -> LinkId {
        let id = LinkId(self.next_link_id);
        self.next_link_id += 1;
        let link = GatewayLink {
            link: Link::new(self.now),
            gateway_name,
            has_version: false,
            requested_version: 0,
            hello: None,
            previous_owner: None,
            tunnel_id: None,
            pending_attach: None,
            is_finished: false,
            prepared_epoch: None,
            has_relayed_deletion: false,
        };
        self.links.insert(id, link);
        id
    }

    /// Reports that `link` failed or was closed by the gateway. Its tunnel stays.
    pub fn handle_link_closed(&mut self, link: LinkId) {
        let holder = match &self.phase {
            Phase::Released { target, .. } => target,
            _ => &self.placement,
        };
        // A gateway also closes a link that has timed out, without having read the redirect.
        let informed = (self.links.get(&link))
            .filter(|it| it.is_finished && it.prepared_epoch == Some(holder.epoch));
        if let Some(tunnel) = informed.and_then(|it| it.tunnel_id) {
            self.record_redirect(tunnel);
        }
        self.remove_link(link);
    }

    /// Returns whether control has removed the gateway `incarnation`.
    pub fn is_gateway_removed(&self, incarnation: Incarnation) -> bool {
        self.roster.is_removed(incarnation)
    }

    fn remove_link(&mut self, link: LinkId) {
        if self.links.get(&link).is_some_and(|it| it.tunnel_id.is_some() && !it.is_finished) {
            self.last_link_loss = Some(self.now);
        }
        if self.links.remove(&link).is_some_and(|link| link.has_relayed_deletion) {
            self.actions.push_back(Action::Exit(ExitReason::Fenced));
        }
        self.stop_waiting_for(link);
    }

    /// Closes the links of removed gateways, and refuses them from now on. After this call the
    /// driver may acknowledge `roster.version` to control.
    pub fn handle_roster(&mut self, roster: &GatewayRoster) {
        if roster.version > self.roster.version {
            self.roster = roster.clone();
            self.close_links(CloseReason::Identity, |link| {
                link.hello.is_some_and(|hello| roster.is_removed(hello.gateway.incarnation))
            });
        }
    }

    /// Tells the gateways whether to keep datagrams out of their logs. Datagrams have no credit, so
    /// this is their only backpressure. Those that are already logged still arrive.
    pub fn set_datagrams_paused(&mut self, is_paused: bool) {
        if std::mem::replace(&mut self.are_datagrams_paused, is_paused) != is_paused {
            for (_, link) in
                self.links.iter_mut().filter(|(_, it)| it.attached_tunnel_id().is_some())
            {
                link.link.send_message(LinkMessage::PauseDatagrams(is_paused));
            }
        }
    }

    /// Tells each gateway that the service has finished, ahead of any frame that is logged later.
    /// The gateways tell control, which this instance may never reach again.
    pub fn announce_finish(&mut self) {
        self.is_finish_announced = true;
        for (_, link) in self.links.iter_mut().filter(|(_, it)| it.attached_tunnel_id().is_some()) {
            link.link.send_with_payload(LinkMessage::Ping, FINISH_NOTICE);
        }
    }

    /// Moves backlogs into the logs, and returns the next event that no link input carries:
    /// `Writable`, or `Aborted` after an overflow or the loss of a gateway.
    pub fn poll_event(&mut self) -> Option<(TunnelId, Event<'static>)> {
        if !self.is_running() {
            return None;
        }
        self.enforce_backlog_budget();
        self.tunnels.find_map_dirty(|id, owned| {
            owned.tunnel.set_time(self.now);
            match owned.tunnel.poll_event()? {
                Event::Aborted { stream, .. } if owned.owner.is_lost => {
                    Some((id, Event::Aborted { stream, reason: AbortReason::GatewayLost }))
                }
                event => Some((id, event)),
            }
        })
    }

    /// Aborts the streams with the largest and longest stalls while backlogs exceed their pool.
    ///
    /// [`Self::poll_event`] does this too. Calling it after each send bounds a single handler.
    #[inline]
    pub fn enforce_backlog_budget(&mut self) {
        let pool = &self.settings.budget.backlogs;
        if pool.used() > pool.limit() && self.is_running() {
            self.abort_stalled_backlogs();
        }
    }

    /// Returns the next action.
    #[inline]
    pub fn poll_action(&mut self) -> Option<Action<T>> {
        self.actions.pop_front()
    }

    /// Appends bytes for `link` to `output`, stopping soon after it has `limit_bytes` bytes.
    pub fn write_output(&mut self, link: LinkId, output: &mut Vec<u8>, limit_bytes: usize) {
        if let Some(link) = self.links.get_mut(&link) {
            let tunnel = find_tunnel(&mut self.tunnels, link.attached_tunnel_id());
            link.link.write_output(tunnel, output, limit_bytes);
        }
    }

    #[cold]
    fn abort_stalled_backlogs(&mut self) {
        let mut backlogs: Vec<_> = self
            .tunnels()
            .flat_map(|tunnel| {
                tunnel.stall_scores(self.now).map(|(score, id)| (score, tunnel.id(), id))
            })
            .collect();
        backlogs.sort_unstable();
        // Freeing a sixteenth of the pool keeps this scan rare.
        let pool = &self.settings.budget.backlogs;
        while pool.available() < pool.limit() / 16
            && let Some((_, tunnel_id, stream)) = backlogs.pop()
            && let Some(owned) = self.tunnels.get_mut(&tunnel_id)
        {
            owned.tunnel.abort_for_overflow(stream);
        }
    }

    fn select_links(&self, predicate: impl Fn(&GatewayLink) -> bool) -> Vec<LinkId> {
        let links = self.links.iter().filter(|(_, link)| predicate(link));
        let mut ids: Vec<_> = links.map(|(id, _)| id).collect();
        ids.sort_unstable();
        ids
    }

    fn close_links(&mut self, reason: CloseReason, predicate: impl Fn(&GatewayLink) -> bool) {
        for link in self.select_links(predicate) {
            self.close_link(link, reason);
        }
    }

    fn close_link(&mut self, link: LinkId, reason: CloseReason) {
        self.actions.push_back(Action::Close { link, reason });
        self.remove_link(link);
    }

    fn drop_tunnel(&mut self, id: TunnelId, reason: AbortReason) {
        if let Some(owned) = self.tunnels.remove(&id) {
            let streams = owned.tunnel.into_contexts();
            self.actions.push_back(Action::TunnelLost { tunnel: id, reason, streams });
            self.close_links(CloseReason::Obsolete, |link| link.tunnel_id == Some(id));
        }
    }

    fn abort_lost_tunnels(&mut self, is_lost: impl Fn(&Owner) -> bool) {
        let mut lost_ids = Vec::new();
        for (id, owned) in self.tunnels.iter_mut() {
            if is_lost(&owned.owner) && !std::mem::replace(&mut owned.owner.is_lost, true) {
                owned.tunnel.abort_all_streams();
                let stream_count = owned.tunnel.stream_count();
                self.actions.push_back(Action::GatewayLost { tunnel: id, stream_count });
                lost_ids.push(id);
            }
        }
        for id in lost_ids {
            self.close_links(CloseReason::Obsolete, |link| link.tunnel_id == Some(id));
        }
        self.tunnels.retain(|owned| !owned.owner.is_lost || owned.tunnel.stream_count() > 0);
    }
}

#[inline]
fn find_tunnel<T>(
    tunnels: &mut TrackedMap<TunnelId, OwnedTunnel<T>>,
    id: Option<TunnelId>,
) -> Option<&mut Tunnel<T>> {
    tunnels.get_mut(&id?).map(|owned| &mut owned.tunnel)
}
