//! Passes each packet for a shared address to the gateway that has its flow.
//! See `docs/contributing/evacuation.md#shared-addresses`.

mod datagrams;
mod flows;
mod peers;
mod routes;
mod state;

use std::{
    cell::{Cell, RefCell, RefMut},
    collections::BTreeMap,
    hash::{BuildHasher, RandomState},
    mem,
    os::fd::AsFd,
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
pub(crate) use datagrams::SharedDatagrams;
pub(crate) use flows::FlowKey;
pub(super) use flows::HeldFlows;
use flows::{Kind, KindView};
use peers::{Message, Peers, SILENCE_THRESHOLD};
use serde_bytes::ByteBuf;
use splice_gateway_core::evacuation::locator::{Action, Environment, Frame, Locator, PeerId};
use splice_net_admin::{
    ConnectionTable, PacketKind, Steering, classify_frame, encode_datagram, find_quoted_flow,
};
pub(crate) use state::SharedState;
use tokio::{
    task::{spawn_local, yield_now},
    time::sleep,
};

use super::{
    EvacuationOptions,
    helper::HelperClient,
    tap::{MAX_FRAME_LEN, inject_frame, read_frame},
};
use crate::data_path::DataPath;

const TICK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_TURN_FRAME_COUNT: usize = 64;

pub(super) struct SharedRouter {
    data_path: Arc<DataPath>,
    options: EvacuationOptions,
    connections: ConnectionTable,
    /// By [`Kind`].
    locators: [RefCell<Locator<FlowKey>>; Kind::ALL.len()],
    peers: Peers,
    /// What the current turn passes to each peer.
    output: RefCell<BTreeMap<PeerId, Vec<(FlowKey, ByteBuf)>>>,
    hasher: RandomState,
    /// A diverted connection that no peer accepts stays here, unless an evacuation has found none left.
    pub(super) can_accept_locally: Cell<bool>,
    /// When the router last sent TCP or plain UDP here that has no flow on this gateway.
    pub(super) last_frame_time: Cell<Instant>,
}

impl SharedRouter {
    /// Returns `None` without `evacuation.shared_networks`.
    pub(super) fn create(
        data_path: &Arc<DataPath>,
        options: &EvacuationOptions,
    ) -> Result<Option<Self>> {
        if options.shared_networks.is_empty() {
            return Ok(None);
        }
        let now = Instant::now();
        Ok(Some(Self {
            data_path: data_path.clone(),
            options: options.clone(),
            connections: ConnectionTable::open()
                .context("cannot use evacuation.shared_networks")?,
            locators: Kind::ALL.map(|_| Locator::new(now).into()),
            peers: Peers::default(),
            output: RefCell::default(),
            hasher: RandomState::new(),
            can_accept_locally: Cell::new(true),
            last_frame_time: now.into(),
        }))
    }

    /// The tasks last as long as the thread.
    pub(super) fn spawn_tasks(self: &Rc<Self>, helper: &HelperClient) {
        self.load_evacuated_file();
        spawn_local(self.clone().run_timers());
        spawn_local(self.clone().maintain_steering(helper.clone()));
        spawn_local(self.clone().maintain_routes(helper.clone()));
    }

    pub(super) fn get_state(&self) -> &SharedState {
        &self.data_path.activity.shared
    }

    fn get_locator(&self, kind: Kind) -> RefMut<'_, Locator<FlowKey>> {
        self.locators[kind as usize].borrow_mut()
    }

    async fn run_timers(self: Rc<Self>) {
        loop {
            self.update_peers();
            self.run_actions();
            self.data_path.shared_datagrams.remove_expired_marks();
            let owner_count: usize =
                self.locators.iter().map(|it| it.borrow().count_owners()).sum();
            self.data_path.recorder.metrics.shared_remote_flows.set(owner_count as i64);
            sleep(TICK_INTERVAL).await;
        }
    }

    /// Returns only with an error.
    async fn route_steered_frames(&self, steering: &Steering) -> Result<()> {
        let tap = splice_node::register_descriptor(steering.tap.as_fd())?;
        let mut buffer = vec![0; MAX_FRAME_LEN];
        loop {
            let mut readiness = tap.readable().await?;
            for _ in 0..MAX_TURN_FRAME_COUNT {
                let Some(frame) = read_frame(steering, &mut buffer) else {
                    readiness.clear_ready();
                    break;
                };
                let flow = match classify_frame(frame) {
                    Some((_, PacketKind::Segment(flow) | PacketKind::ConnectionRequest(flow))) => {
                        self.last_frame_time.set(Instant::now());
                        Some(flow)
                    }
                    _ => find_quoted_flow(frame),
                };
                match flow {
                    Some(flow) => self.route_frame(FlowKey::Tcp(flow), frame.to_vec(), None),
                    // Such as a fragment.
                    None => inject_frame(steering, frame),
                }
            }
            self.run_actions();
            yield_now().await;
        }
    }

    /// Routes what the workers do not know. It never returns.
    async fn route_unknown_datagrams(&self) {
        let receiver = self.data_path.shared_datagrams.receiver.lock().take();
        let (mut receiver, mut datagrams) =
            (receiver.expect("a process has one router"), Vec::new());
        while receiver.recv_many(&mut datagrams, MAX_TURN_FRAME_COUNT).await > 0 {
            for (key, flow, payload) in datagrams.drain(..) {
                if key.get_kind() == Kind::Udp {
                    self.last_frame_time.set(Instant::now());
                }
                encode_datagram(flow, &payload)
                    .into_iter()
                    .for_each(|it| self.route_frame(key, it, None));
            }
            self.run_actions();
            yield_now().await;
        }
    }

    /// Without `sender`, the frame is from the router.
    fn route_frame(&self, key: FlowKey, frame: Frame, sender: Option<PeerId>) {
        let Some((_, packet)) = classify_frame(&frame).filter(|it| self.options.is_shared(&it.0))
        else {
            return;
        };
        let (view, mut locator) =
            (KindView(self, key.get_kind()), self.get_locator(key.get_kind()));
        if !matches!(packet, PacketKind::ConnectionRequest(_)) || locator.is_held(&key) {
            locator.route_frame(key, frame, sender, &view);
        } else if view.has_flow(&key) {
            self.deliver_frame(&frame);
        } else {
            // A diverting gateway has its new flows passed back until the sender knows.
            sender
                .into_iter()
                .filter(|_| self.get_state().is_diverting())
                .for_each(|it| self.send_status(it));
            self.begin_flow(key, frame, &mut locator);
        }
    }

    /// Handles the first frame of a TCP connection or UDP flow.
    fn begin_flow(&self, key: FlowKey, frame: Frame, locator: &mut Locator<FlowKey>) {
        let (state, is_udp) = (self.get_state(), key.get_kind() == Kind::Udp);
        // A UDP flow's port may be between two gateways.
        let can_stay =
            self.can_accept_locally.get() && !(is_udp && self.data_path.activity.is_forwarding());
        let mut candidates = Vec::new();
        if state.is_diverting() {
            candidates = self.peers.list_accepting(SILENCE_THRESHOLD);
        }
        // A peer that may be only paused is better than a refusal.
        if candidates.is_empty() && !(can_stay && self.data_path.admission.is_accepting()) {
            candidates = self.peers.list_accepting(Duration::MAX);
        }
        let index = self.hasher.hash_one(key) as usize % candidates.len().max(1);
        // A repeated SYN must find its half-open connection.
        let owner = locator.get_owner(&key).filter(|peer| candidates.contains(peer));
        if let Some(peer) = owner.or(candidates.get(index).copied()) {
            locator.set_owner(key, peer);
            self.queue_frame(peer, key, frame);
        } else if !can_stay {
            locator.dropped_frame_count += 1;
        } else {
            if is_udp {
                self.data_path.shared_datagrams.mark_ownerless(key);
            }
            self.deliver_frame(&frame);
        }
    }

    fn handle_ownerless(&self, key: FlowKey, frame: Frame, locator: &mut Locator<FlowKey>) {
        match key.get_kind() {
            // The kernel answers with a reset, or accepts a SYN cookie.
            Kind::Tcp => self.deliver_frame(&frame),
            Kind::Quic => {
                self.data_path.shared_datagrams.mark_ownerless(key);
                self.deliver_frame(&frame);
            }
            Kind::Udp => {
                // The search has not waited for a silent gateway, which may be only paused.
                let is_silent = |&peer: &PeerId| {
                    !self.peers.is_responsive(peer)
                        && KindView(self, Kind::Tcp).list_peers().contains(&peer)
                };
                match locator.get_owner(&key).filter(is_silent) {
                    Some(peer) => self.queue_frame(peer, key, frame),
                    None => self.begin_flow(key, frame, locator),
                }
            }
        }
    }

    fn handle_message(&self, sender: PeerId, message: Message) {
        let now = Instant::now();
        match message {
            Message::Status { is_accepting } => self.peers.set_accepting(sender, is_accepting),
            Message::Frames(frames) => {
                for (key, frame) in frames {
                    self.route_frame(key, frame.into_vec(), Some(sender));
                }
            }
            Message::Query(kind, query) => {
                let answer = self.get_locator(kind).answer_query(query, &KindView(self, kind), now);
                self.peers.send_message(sender, Message::Answer(kind, answer));
            }
            Message::Answer(kind, answer) => {
                self.get_locator(kind).handle_answer(sender, answer, &KindView(self, kind), now);
            }
            Message::Disown(keys) => {
                keys.into_iter()
                    .for_each(|it| self.get_locator(it.get_kind()).forget_owner(it, sender));
            }
        }
        self.run_actions();
    }

    fn run_actions(&self) {
        let (metrics, now) = (&self.data_path.recorder.metrics, Instant::now());
        let mut disowned_keys = BTreeMap::<_, Vec<_>>::new();
        for kind in Kind::ALL {
            let mut locator = self.get_locator(kind);
            for action in locator.poll_actions(&KindView(self, kind), now) {
                match action {
                    Action::Deliver(frame) => self.deliver_frame(&frame),
                    Action::HandleOwnerless(key, frame) => {
                        self.handle_ownerless(key, frame, &mut locator)
                    }
                    Action::Forward(peer, key, frame) => self.queue_frame(peer, key, frame),
                    Action::Ask(peer, query) => {
                        _ = self.peers.send_message(peer, Message::Query(kind, query))
                    }
                    Action::Disown(peer, key) => disowned_keys.entry(peer).or_default().push(key),
                }
            }
            metrics.shared_dropped_packets.inc_by(mem::take(&mut locator.dropped_frame_count));
        }
        for (peer, keys) in disowned_keys {
            self.peers.send_message(peer, Message::Disown(keys));
        }
        for (peer, frames) in self.output.take() {
            let count = frames.len() as u64;
            match self.peers.send_message(peer, Message::Frames(frames)) {
                true => metrics.shared_forwarded_packets.inc_by(count),
                false => metrics.shared_dropped_packets.inc_by(count),
            };
        }
    }

    fn queue_frame(&self, peer: PeerId, key: FlowKey, frame: Frame) {
        self.output.borrow_mut().entry(peer).or_default().push((key, frame.into()));
    }

    fn deliver_frame(&self, frame: &[u8]) {
        self.get_state().get_steering().inspect(|steering| inject_frame(steering, frame));
    }

    fn send_status(&self, peer: PeerId) {
        let is_accepting = self.get_state().can_accept_diverted();
        self.peers.send_message(peer, Message::Status { is_accepting });
    }
}

impl Drop for SharedRouter {
    /// A successor has the steering now.
    fn drop(&mut self) {
        self.get_state().update_values(|values| values.steering = None);
    }
}
