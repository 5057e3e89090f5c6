//! Keeps a connection to the target, and forwards the steered frames on it.

use std::{
    cell::{Cell, RefCell},
    convert::Infallible,
    net::IpAddr,
    os::fd::AsFd,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, bail};
use serde_bytes::ByteBuf;
use splice_net_admin::{Reassembler, Steering};
use splice_peer::{PeerConnection, Protocol};
use tokio::{
    sync::{Mutex, mpsc},
    task::yield_now,
    time::{sleep, timeout},
};

use super::{
    Plan,
    quic::QuicPackets,
    router::{Route, Router},
};
use crate::evacuation::{
    RETRY_INTERVAL, Resources,
    messages::{Greeting, Hello, Request, SourceMessage, TargetMessage, Welcome},
    tap::{MAX_FRAME_LEN, inject_frame, read_frame},
};

const PING_INTERVAL: Duration = Duration::from_millis(100);
/// After this long without input, no batch is started and new connections stay here.
const SILENCE_THRESHOLD: Duration = Duration::from_millis(500);
/// The target may wait for its map and its helper first.
const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// Another core may still be passing a packet to the TAP device.
const STEERING_GRACE_PERIOD: Duration = Duration::from_millis(20);
const MAX_DIVERTED_FRAME_COUNT: usize = 1024;
const MAX_MESSAGE_FRAME_COUNT: usize = 64;
/// Frames are dropped while this many messages wait for the socket.
const MAX_QUEUED_MESSAGE_COUNT: usize = 4096;

/// Any message may be lost with a connection, so the caller repeats its requests.
pub(super) struct Link {
    pub(super) steering: Arc<Steering>,
    pub(super) router: RefCell<Router>,
    /// `None` without a connection.
    outbox: RefCell<Option<mpsc::UnboundedSender<SourceMessage>>>,
    queued_message_count: Cell<usize>,
    inbox: (mpsc::UnboundedSender<TargetMessage>, Mutex<mpsc::UnboundedReceiver<TargetMessage>>),
    /// What workers have read from the socket of an exported UDP port.
    pub(super) diverted_frames: (mpsc::Sender<Vec<u8>>, Mutex<mpsc::Receiver<Vec<u8>>>),
    quic_packets: QuicPackets,
    last_input_time: Cell<Instant>,
    /// Another `Hello` would open the evacuation again.
    is_closed: Cell<bool>,
    /// When a frame for the target last arrived.
    pub(super) last_frame_time: Cell<Instant>,
}

/// Asks whether the target would accept the evacuation.
pub(super) async fn check_target(plan: &Plan, resources: &Resources) -> Result<Welcome> {
    let (_, greeting) = dial_target(plan, None, resources).await?;
    greeting.map_err(|reason| describe_refusal(plan, &reason))
}

impl Link {
    pub(super) fn new(steering: Arc<Steering>, router: Router, quic_packets: QuicPackets) -> Self {
        let ((sender, receiver), now) = (mpsc::unbounded_channel(), Instant::now());
        let (frame_sender, frame_receiver) = mpsc::channel(MAX_DIVERTED_FRAME_COUNT);
        Self {
            diverted_frames: (frame_sender, frame_receiver.into()),
            quic_packets,
            steering,
            router: router.into(),
            outbox: RefCell::default(),
            queued_message_count: Cell::new(0),
            inbox: (sender, receiver.into()),
            last_input_time: now.into(),
            is_closed: Cell::new(false),
            last_frame_time: now.into(),
        }
    }

    pub(super) fn is_target_silent(&self) -> bool {
        self.outbox.borrow().is_none() || self.last_input_time.get().elapsed() > SILENCE_THRESHOLD
    }

    pub(super) fn send_request(&self, request: Request) {
        self.send_message(SourceMessage::Request(request));
    }

    /// Ends the evacuation, and waits until the target has closed the connection.
    pub(super) async fn close_evacuation(&self) {
        self.is_closed.set(true);
        self.send_request(Request::Close);
        while self.outbox.borrow().is_some() {
            sleep(PING_INTERVAL / 10).await;
        }
    }

    /// Waits for the target's next message until `deadline`.
    pub(super) async fn receive_message(&self, deadline: Instant) -> Option<TargetMessage> {
        tokio::time::timeout_at(deadline.into(), self.inbox.1.lock().await.recv()).await.ok()?
    }

    /// Sends the frames of the batch in progress to `route`, starting with the buffered ones.
    pub(super) fn release_flows(&self, route: Route) {
        self.quic_packets.release_batch();
        let is_local = route == Route::Local;
        let frames = self.router.borrow_mut().release_flows(route);
        match is_local {
            true => frames.iter().for_each(|frame| inject_frame(&self.steering, frame)),
            false => self.send_message(SourceMessage::Packets(frames)),
        }
    }

    /// Routes the steered frames. Returns only with an error.
    pub(super) async fn route_frames(&self) -> Result<()> {
        let tap = splice_node::register_descriptor(self.steering.tap.as_fd())?;
        let (mut buffer, mut reassembler) = (vec![0; MAX_FRAME_LEN], Reassembler::default());
        loop {
            let (mut readiness, mut frames) = (tap.readable().await?, Vec::new());
            let is_target_silent = self.is_target_silent();
            self.update_quic_forwarding();
            for _ in 0..MAX_MESSAGE_FRAME_COUNT {
                let Some(frame) = read_frame(&self.steering, &mut buffer) else {
                    readiness.clear_ready();
                    break;
                };
                let Some(frame) = reassembler.reassemble_frame(frame) else { continue };
                frames.extend(self.route_frame(&frame, is_target_silent));
            }
            self.forward_frames(frames);
            yield_now().await;
        }
    }

    /// Stops steering `ips`, and gives the kernel what is left in the TAP device. Its removal would
    /// lose those frames, and nothing resends a UDP datagram.
    pub(super) async fn return_frames(&self, ips: &[IpAddr]) {
        if let Err(error) = ips.iter().try_for_each(|&ip| self.steering.release_address(ip)) {
            return tracing::warn!(%error, "cannot end the steering without a packet loss");
        }
        let mut buffer = vec![0; MAX_FRAME_LEN];
        for delay in [Duration::ZERO, STEERING_GRACE_PERIOD] {
            sleep(delay).await;
            while let Some(frame) = read_frame(&self.steering, &mut buffer) {
                inject_frame(&self.steering, frame);
            }
        }
    }

    pub(super) async fn route_diverted_frames(&self) -> Infallible {
        let mut frames = self.diverted_frames.1.lock().await;
        loop {
            let frame = frames.recv().await.expect("`self` has a sender");
            self.forward_frames(Vec::from_iter(self.route_frame(&frame, self.is_target_silent())));
        }
    }

    pub(super) async fn forward_quic_packets(&self) -> Infallible {
        loop {
            self.forward_frames(self.quic_packets.receive_frames(MAX_MESSAGE_FRAME_COUNT).await);
        }
    }

    /// Applies the router's state to the QUIC packets that the workers read from now on.
    pub(super) fn update_quic_forwarding(&self) {
        self.quic_packets.update_forwarding(&self.router.borrow(), self.is_target_silent());
    }

    /// Dials the target again after each failure. Returns why the target counts as lost.
    pub(super) async fn maintain_connection(
        &self,
        plan: &Plan,
        resources: &Resources,
    ) -> anyhow::Error {
        let (evacuation_id, target, peer_timeout) =
            (rand::random(), &plan.target, resources.get_peer_timeout());
        // Counted in attempts' durations, so that a pause of this process is no silence of the target.
        let mut silence = Duration::ZERO;
        loop {
            let start_time = Instant::now();
            let error = match dial_target(plan, Some(evacuation_id), resources).await {
                Ok((_, Ok(welcome))) if welcome.boot_id != plan.target_boot_id => {
                    return anyhow!(
                        "gateway {target} has restarted, and has lost the moved connections"
                    );
                }
                Ok((connection, Ok(_))) => {
                    silence = Duration::ZERO;
                    let error =
                        self.exchange_messages(connection, resources.get_link_timeout()).await;
                    self.outbox.take();
                    if self.is_closed.get() {
                        return std::future::pending().await;
                    }
                    tracing::warn!(
                        target,
                        error = format!("{error:#}"),
                        "lost the connection to the target"
                    );
                    continue;
                }
                // Nothing depends on the target yet.
                Ok((_, Err(reason))) if !self.router.borrow().is_forwarding => {
                    return describe_refusal(plan, &reason);
                }
                Ok((_, Err(reason))) => describe_refusal(plan, &reason),
                Err(error) => error,
            };
            sleep(RETRY_INTERVAL).await;
            silence += start_time.elapsed().min(GREETING_TIMEOUT);
            if silence > peer_timeout {
                return error.context(format!("gateway {target} is lost after timeouts.tunnel_ms"));
            }
        }
    }

    /// Returns `frame` if it goes to the target.
    fn route_frame(&self, frame: &[u8], is_target_silent: bool) -> Option<ByteBuf> {
        match self.router.borrow_mut().route_frame(frame, is_target_silent)? {
            Route::Local => inject_frame(&self.steering, frame),
            Route::Target => return Some(ByteBuf::from(frame)),
        }
        None
    }

    fn forward_frames(&self, frames: Vec<ByteBuf>) {
        if !frames.is_empty() {
            self.last_frame_time.set(Instant::now());
            if self.queued_message_count.get() < MAX_QUEUED_MESSAGE_COUNT {
                self.send_message(SourceMessage::Packets(frames));
            }
        }
    }

    fn send_message(&self, message: SourceMessage) {
        if self.outbox.borrow().as_ref().is_some_and(|outbox| outbox.send(message).is_ok()) {
            self.queued_message_count.update(|count| count + 1);
        }
    }

    async fn exchange_messages(
        &self,
        connection: PeerConnection,
        link_timeout: Duration,
    ) -> anyhow::Error {
        let PeerConnection { mut sender, mut receiver, .. } = connection;
        let (outbox, mut messages) = mpsc::unbounded_channel();
        self.outbox.replace(Some(outbox));
        self.queued_message_count.set(0);
        let send_messages = async {
            while let Some(message) = messages.recv().await {
                self.queued_message_count.update(|count| count - 1);
                sender.send_message(&message).await?;
            }
            bail!("the outbox is closed")
        };
        let receive_messages = async {
            loop {
                self.last_input_time.set(Instant::now());
                match timeout(link_timeout, receiver.receive_message()).await?? {
                    TargetMessage::Pong => {}
                    message => _ = self.inbox.0.send(message),
                }
            }
        };
        let send_pings = async {
            loop {
                sleep(PING_INTERVAL).await;
                self.send_message(SourceMessage::Ping);
            }
        };
        let Err(error): Result<Infallible> = tokio::select! {
            result = send_messages => result,
            result = receive_messages => result,
            result = send_pings => result,
        };
        error
    }
}

/// Without `evacuation_id` it is only a check.
async fn dial_target(
    plan: &Plan,
    evacuation_id: Option<u64>,
    Resources { data_path, options, .. }: &Resources,
) -> Result<(PeerConnection, Greeting)> {
    let Plan { target, target_address, .. } = plan;
    let (credentials, budget) = (&data_path.credentials, &data_path.settings.tunnel.budget);
    let mut connection =
        PeerConnection::dial_gateway(credentials, target, *target_address, Protocol::Evacuation)
            .await?;
    let own_ips = options.list_own_ips()?;
    let hello = Hello {
        evacuation_id: evacuation_id.unwrap_or_default(),
        target_boot_id: evacuation_id.map(|_| plan.target_boot_id),
        public_ips: plan.public_ips.clone(),
        has_public_ips: plan.public_ips.iter().all(|ip| own_ips.contains(ip)),
        map_version: data_path.applied_versions.get_lowest(),
        connection_count: (data_path.admission.count_clients()
            + data_path.outbound.count_all_legs() as usize)
            .saturating_sub(data_path.admission.count_quic_clients()),
        quic_connection_count: data_path.admission.count_quic_clients(),
        buffer_bytes: budget.used(),
        udp_flow_count: data_path.udp.flows.count_flows(),
        udp_addresses: data_path.udp.flows.list_addresses(),
    };
    connection.sender.send_message(&hello).await?;
    let greeting = timeout(GREETING_TIMEOUT, connection.receiver.receive_message()).await;
    let greeting = greeting.map_err(|_| anyhow!("gateway {target} does not answer"))??;
    Ok((connection, greeting))
}

fn describe_refusal(plan: &Plan, reason: &str) -> anyhow::Error {
    anyhow!("gateway {} cannot take the connections: {reason}", plan.target)
}
