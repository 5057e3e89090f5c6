//! The receiving gateway's side. One task applies the requests in order, whichever connection has
//! brought them, and each connection's own task injects the forwarded packets.

mod session;

use std::{
    rc::Rc,
    sync::{Arc, Weak},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use session::Session;
use splice_api::SharedRouteState;
use splice_net_admin::{Steering, classify_frame};
use splice_peer::PeerConnection;
use tokio::{
    sync::{mpsc, oneshot},
    task::spawn_local,
    time::{Instant, sleep, timeout},
};

use super::{
    RETRY_INTERVAL, Resources,
    activity::ActivityGuard,
    flows,
    messages::{Greeting, Hello, Request, SourceMessage, TargetMessage, Welcome},
    tap::inject_frame,
};

/// A watch announces each version within its keepalive interval.
const MAP_TIMEOUT: Duration =
    splice_api::WATCH_KEEPALIVE_INTERVAL.saturating_add(Duration::from_secs(2));
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) type Inbox = mpsc::UnboundedSender<Event>;
type Outbox = mpsc::UnboundedSender<TargetMessage>;

pub(super) enum Event {
    /// With the source's name. The steering ends with its session.
    Hello(String, Hello, oneshot::Sender<Result<Weak<Steering>>>),
    /// With the evacuation's id. `None` only shows that the source is alive.
    Request(u64, Option<Request>, Outbox),
}

pub(super) fn spawn_task(resources: Rc<Resources>) -> Inbox {
    let (inbox, events) = mpsc::unbounded_channel();
    spawn_local(async move { apply_events(events, &resources).await });
    inbox
}

/// Serves one connection of a source, until it fails or its session ends.
pub(super) async fn serve_source(
    peer: PeerConnection,
    hello: Hello,
    resources: &Resources,
    inbox: &Inbox,
) -> Result<()> {
    let PeerConnection { identity, mut sender, mut receiver, .. } = peer;
    let boot_id = resources.data_path.settings.boot_id;
    let listener = resources.data_path.outbound.describe_listener();
    let outbound_address = listener.context("it has no outbound listener")?.address;
    let welcome = Welcome {
        outbound_address,
        boot_id,
        extensions: vec![crate::quic::TRANSFER_FORMAT.into()],
    };
    if hello.target_boot_id.is_some_and(|expected| expected != boot_id) {
        return sender.send_message(&Greeting::Ok(welcome)).await;
    }
    let (name, (reply, result)) = (identity.name().unwrap_or_default(), oneshot::channel());
    let _ = inbox.send(Event::Hello(name.to_owned(), hello.clone(), reply));
    let result = result.await?;
    let greeting: Greeting = result.as_ref().map(|_| welcome).map_err(|error| format!("{error:#}"));
    sender.send_message(&greeting).await?;
    let (steering, (outbox, mut replies)) = (result?, mpsc::unbounded_channel());
    loop {
        let message = tokio::select! {
            Some(reply) = replies.recv() => {
                sender.send_message(&reply).await?;
                continue;
            }
            message = timeout(resources.get_link_timeout(), receiver.receive_message()) => message??,
        };
        let steering = steering.upgrade().context("the evacuation has ended")?;
        let request = match message {
            SourceMessage::Packets(frames) => {
                let is_moving = |frame: &[u8]| {
                    classify_frame(frame).is_some_and(|(ip, _)| {
                        hello.public_ips.contains(&ip) || resources.options.is_shared(&ip)
                    })
                };
                frames.iter().filter(|it| is_moving(it)).for_each(|it| inject_frame(&steering, it));
                continue;
            }
            SourceMessage::Ping => {
                sender.send_message(&TargetMessage::Pong).await.map(|()| None)?
            }
            SourceMessage::Request(request) => Some(request),
        };
        let _ = inbox.send(Event::Request(hello.evacuation_id, request, outbox.clone()));
    }
}

async fn apply_events(mut events: mpsc::UnboundedReceiver<Event>, resources: &Resources) {
    // The source gives up first. Counted in intervals, so that a pause of this process is no silence.
    let (mut session, mut silence) = (None::<Session>, Duration::ZERO);
    loop {
        let should_close = match timeout(EXPIRY_CHECK_INTERVAL, events.recv()).await {
            Ok(None) => return,
            Ok(Some(Event::Hello(name, hello, reply))) => {
                let result = open_session(&mut session, name, hello, resources).await;
                silence = if result.is_ok() { Duration::ZERO } else { silence };
                let _ = reply.send(result);
                false
            }
            Ok(Some(Event::Request(id, request, outbox))) => {
                let Some(session) = session.as_mut().filter(|it| it.evacuation_id == id) else {
                    continue;
                };
                let is_close = matches!(request, Some(Request::Close));
                if let Some(request) = request
                    && let Some(answer) = session.answer_request(request, &outbox, resources).await
                {
                    let _ = outbox.send(answer);
                }
                silence = Duration::ZERO;
                is_close
            }
            Err(_) => {
                silence = if session.is_some() {
                    silence + EXPIRY_CHECK_INTERVAL
                } else {
                    Duration::ZERO
                };
                silence > 2 * resources.get_peer_timeout()
            }
        };
        if let Some(session) = session.take_if(|_| should_close) {
            session.close(resources).await;
        }
    }
}

async fn open_session(
    current: &mut Option<Session>,
    source: String,
    hello: Hello,
    resources: &Resources,
) -> Result<Weak<Steering>> {
    if let Some(session) =
        current.as_mut().filter(|it| it.source == source && it.ips == hello.public_ips)
    {
        if hello.target_boot_id.is_none() {
            return Ok(Weak::new());
        }
        session.continue_evacuation(hello.evacuation_id, resources).await;
        return Ok(Arc::downgrade(&session.steering));
    }
    let guard = check_evacuation(&source, &hello, resources).await?;
    if hello.target_boot_id.is_none() {
        resources.history.borrow_mut().record_check(&source);
        return resources.helper.check_helper().await.map(|()| Weak::new());
    }
    // Its operator may be powering it off.
    ensure!(
        !resources.history.borrow().is_check_outdated(&source),
        "its own evacuation has started since the check"
    );
    resources.history.borrow_mut().record_session(&source);
    let session = current.insert(Session::open(source, hello, guard, resources).await?);
    Ok(Arc::downgrade(&session.steering))
}

async fn check_evacuation(
    source: &str,
    hello: &Hello,
    resources: &Resources,
) -> Result<ActivityGuard> {
    let Resources { data_path, options, .. } = resources;
    // The session has expired, so the addresses may have moved on to a third gateway.
    ensure!(hello.has_public_ips, "{source} no longer has {:?}", hello.public_ips);
    let guard = data_path.activity.start_transfer(format!("taking the connections of {source}"))?;
    let deadline = Instant::now() + MAP_TIMEOUT;
    while data_path.applied_versions.get_lowest() < hello.map_version {
        ensure!(Instant::now() < deadline, "it has not applied map version {}", hello.map_version);
        sleep(RETRY_INTERVAL / 10).await;
    }
    let is_registered = data_path.activity.peers.lock().iter().any(|peer| peer.name == source);
    ensure!(is_registered, "{source} is not a registered gateway of its group");
    ensure!(data_path.admission.is_accepting(), "it is draining or shutting down");
    // So the shared networks keep a route when the source withdraws its own.
    ensure!(
        resources.shared.is_none()
            || data_path.activity.shared.get_route_state() == SharedRouteState::Announced,
        "it does not announce evacuation.shared_networks"
    );
    for ip in &hello.public_ips {
        ensure!(
            options.is_movable(ip),
            "{ip} is outside its evacuation.public_networks and outbound_networks"
        );
    }
    let (available_count, count) =
        (data_path.admission.count_available_descriptors(), hello.connection_count);
    ensure!(
        count <= available_count,
        "it has {available_count} descriptors for {count} connections"
    );
    data_path.quic.check_capacity(hello.quic_connection_count)?;
    let budget = &data_path.settings.tunnel.budget;
    let (available_bytes, bytes) =
        (budget.limit().saturating_sub(budget.used()), hello.buffer_bytes);
    ensure!(bytes <= available_bytes, "its buffer_mib leaves {available_bytes} bytes for {bytes}");
    flows::check_flows(hello, data_path).await?;
    Ok(guard)
}
