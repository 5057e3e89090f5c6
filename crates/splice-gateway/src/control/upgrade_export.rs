//! The predecessor's side of an upgrade, up to the commit.

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    os::fd::AsFd,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use anyhow::Result;
use rustix::process::{PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use sd_notify::NotifyState;
use splice_gateway_core::upgrade::{Predecessor, PredecessorAction::*, PredecessorInput};
use splice_io::udp::create_udp_socket;
use tokio::{
    sync::mpsc::unbounded_channel,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{process_resources::ProcessResources, session::Session, successor::SuccessorChannel};
use crate::{
    data_path::DataPath,
    descriptors::ExportedDescriptors,
    quic::ForwardingTarget,
    upgrade::{
        Channel, Commit, ExportRequest, UpgradeListener,
        messages::{
            ListenerState, Offer, OfferResult, PredecessorState, PredecessorStatus, Reply,
            TunnelExport,
        },
    },
    worker::Message,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The successor dials the links that are still shared after this long, and their clients wait for that.
const SEPARATION_TIMEOUT: Duration = Duration::from_millis(500);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A failed successor that has not exited after this long is killed. Its copies of the descriptors
/// would keep closed connections open, and the data directory locked.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

/// Waits for a process that asks to take over.
pub(super) async fn wait_for_request(listener: &UpgradeListener) -> Channel {
    loop {
        let Ok(channel) = listener.accept_successor().await else {
            sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        match timeout(REQUEST_TIMEOUT, channel.wait_for_message()).await {
            Ok(Ok((Reply::Request, _))) => return channel,
            // The answer tells a successor of another format which one this process uses.
            _ => _ = channel.try_send(&OfferResult::Err("the request is invalid".into())),
        }
    }
}

/// Transfers this process's connections over `channel`. Returns `None` if it still has them all.
///
/// The caller must apply no map change and no report of a predecessor meanwhile.
pub(super) async fn hand_over(
    channel: Channel,
    session: &Session,
    data_path: &Arc<DataPath>,
    resources: &ProcessResources,
) -> Option<SuccessorChannel> {
    let (pid, channel) = (channel.get_peer_pid(), Arc::new(channel));
    let process = pid.and_then(|pid| pidfd_open(pid, PidfdFlags::empty()).ok());
    let pid = pid.map(|pid| pid.as_raw_pid() as u32);
    tracing::info!(pid, "a successor requests an upgrade");
    let activity = (data_path.activity.start_transfer("being upgraded".into()))
        .inspect_err(|error| _ = channel.try_send(&OfferResult::Err(error.to_string())))
        .ok()?;
    let _ = timeout(SEPARATION_TIMEOUT, data_path.wait_for_workers(Message::SeparateLinks)).await;
    match run_upgrade(channel.clone(), session, data_path, resources).await {
        Ok(successor) => {
            // A replaced process takes part in no further transfer.
            std::mem::forget(activity);
            if let Some(pid) = pid
                && let Err(error) = sd_notify::notify(&[NotifyState::MainPid(pid)])
            {
                tracing::warn!(%error, "cannot name the successor to systemd");
            }
            Some(successor)
        }
        Err(error) => {
            channel.shut_down();
            data_path.mailboxes.broadcast(|| Message::ResumeLinkSharing);
            data_path.outbound.resume();
            tracing::warn!(
                pid,
                error = format!("{error:#}"),
                "the upgrade failed; this process continues"
            );
            if let Some(process) = process {
                // No fence is confirmed while the successor may keep a fenced link open.
                let exit = splice_node::register_descriptor(process.as_fd()).ok()?;
                if timeout(EXIT_TIMEOUT, exit.readable()).await.is_err() {
                    let _ = pidfd_send_signal(&process, Signal::KILL);
                }
            }
            None
        }
    }
}

async fn run_upgrade(
    channel: Arc<Channel>,
    session: &Session,
    data_path: &Arc<DataPath>,
    resources: &ProcessResources,
) -> Result<SuccessorChannel> {
    let timeout = Duration::from_millis(data_path.config.timeouts.upgrade_ms);
    channel.set_send_timeout(timeout)?;
    let forwarding_sockets = bind_forwarding_sockets(data_path)?;
    let reports = send_offer(&channel, session, data_path, resources, &forwarding_sockets)
        .inspect_err(|error| _ = channel.try_send(&OfferResult::Err(format!("{error:#}"))))?;
    let shared_path = data_path.clone();
    let workers =
        spawn_blocking(move || transfer_tunnels(&channel, &shared_path, timeout)).await??;
    let (sender, connections) = unbounded_channel();
    for (worker, forwarding_socket) in workers.into_iter().zip(forwarding_sockets) {
        let commit = Commit { connections: sender.clone(), forwarding_socket };
        worker.send(commit).expect("a worker that fails ends the process");
    }
    data_path.outbound.release_sessions();
    session.release_to_successor();
    Ok(SuccessorChannel::new(reports, connections))
}

/// Binds one socket for each worker, which the successor's forwarding socket can reach.
fn bind_forwarding_sockets(data_path: &DataPath) -> io::Result<Vec<UdpSocket>> {
    let address = SocketAddr::new(data_path.quic.sockets.forwarding_socket.local_addr()?.ip(), 0);
    let bind_socket = |_| {
        let socket = create_udp_socket(address)?;
        socket.bind(&address.into()).map(|()| socket.into())
    };
    (0..data_path.mailboxes.get_worker_count()).map(bind_socket).collect()
}

/// Returns the channel for this process's reports after the commit.
fn send_offer(
    channel: &Channel,
    session: &Session,
    data_path: &DataPath,
    resources: &ProcessResources,
    forwarding_sockets: &[UdpSocket],
) -> Result<Channel> {
    let (map, incarnation) = session.export_map()?;
    let (reports, successor_end) = Channel::create_pair()?;
    let own_state = PredecessorState {
        pid: std::process::id(),
        quic: ForwardingTarget {
            process_index: data_path.quic.process_index,
            worker_addresses: forwarding_sockets
                .iter()
                .map(UdpSocket::local_addr)
                .collect::<io::Result<_>>()?,
        },
        status: PredecessorStatus { applied_version: map.version, connection_count: 0 },
    };
    let (tcp_listeners, udp_listeners) =
        (session.listeners.borrow(), data_path.quic.sockets.list_listeners());
    let earlier_processes = session.predecessors.list_processes();
    let descriptors = &mut ExportedDescriptors::default();
    let mut listeners = tcp_listeners.export_sockets(descriptors);
    listeners.extend(udp_listeners.iter().map(|listener| ListenerState {
        is_udp: true,
        address: listener.address,
        sockets: listener.iter_sockets().map(|socket| descriptors.push(socket)).collect(),
    }));
    let mut predecessors = vec![(own_state, successor_end.export_state(descriptors))];
    predecessors.extend(
        earlier_processes.iter().map(|it| {
            (session.predecessors.export_state(it), it.channel.export_state(descriptors))
        }),
    );
    let offer = Offer {
        identity: data_path.credentials.identity().to_string(),
        group: data_path.config.group.clone(),
        incarnation,
        boot_id: data_path.settings.boot_id,
        worker_count: forwarding_sockets.len(),
        descriptor_count: data_path.admission.count_used_descriptors(),
        map,
        lock_id: resources.lock.id,
        lock_file: descriptors.push(&resources.lock.file),
        upgrade_listener: descriptors.push(&resources.upgrade_listener.0),
        forwarding_socket: descriptors.push(&data_path.quic.sockets.forwarding_socket),
        listeners,
        auxiliary_sockets: resources.auxiliary_sockets.export_sockets(descriptors),
        predecessors,
    };
    channel.send(&OfferResult::Ok(offer), descriptors)?;
    let descriptors = &mut ExportedDescriptors::default();
    let udp_sockets = tcp_listeners.export_udp_sockets(descriptors);
    if !udp_sockets.is_empty() {
        channel.send(&TunnelExport::UdpSockets(udp_sockets), descriptors)?;
    }
    let indexes = session.predecessors.list_pending_quic_requests();
    if !indexes.is_empty() || data_path.quic.has_unretired_ids() {
        let cause = match indexes.is_empty() {
            true => "a transferred QUIC client has not retired its old connection IDs",
            false => "a predecessor has not sent its QUIC batch",
        };
        tracing::warn!("{cause}, so an upgrade to release 0.4.0 fails; other releases continue");
        channel
            .send(&TunnelExport::PendingQuicRequests(indexes), &ExportedDescriptors::default())?;
    }
    Ok(reports)
}

/// Freezes the workers until the successor commits. After an error they continue.
fn transfer_tunnels(
    channel: &Arc<Channel>,
    data_path: &DataPath,
    timeout: Duration,
) -> Result<Vec<mpsc::Sender<Commit>>> {
    let mut predecessor =
        Predecessor::new(data_path.mailboxes.get_worker_count(), timeout, Instant::now());
    let (mut freeze_time, (result, results), mut workers) =
        (Instant::now(), mpsc::channel(), Vec::new());
    let mut input = receive_reply(channel, predecessor.deadline);
    loop {
        let action = predecessor.handle_input(input, Instant::now())?;
        match action {
            FreezeWorkers => {
                freeze_time = Instant::now();
                data_path.mailboxes.broadcast(|| {
                    let (worker, commit) = mpsc::channel();
                    workers.push(worker);
                    Message::Export(ExportRequest {
                        channel: channel.clone(),
                        result: result.clone(),
                        commit,
                    })
                });
            }
            WaitForWorker => {}
            SendEnd => {
                data_path.outbound.export_sessions(|state, descriptors| {
                    channel.send(&TunnelExport::OutboundSession(state), descriptors)
                })?;
                let end = TunnelExport::End(data_path.directory.list_followed_holders());
                channel.send(&end, &ExportedDescriptors::default())?;
            }
            ShutDownChannel => channel.shut_down(),
            Release => break,
        }
        input = if matches!(action, FreezeWorkers | WaitForWorker) {
            match results.recv_timeout(predecessor.deadline - Instant::now()) {
                Ok(result) => result.map(|()| PredecessorInput::WorkerExported)?,
                Err(_) => PredecessorInput::Timeout,
            }
        } else {
            receive_reply(channel, predecessor.deadline)
        };
    }
    tracing::info!(
        freeze_ms = freeze_time.elapsed().as_millis() as u64,
        "the successor has committed"
    );
    Ok(workers)
}

/// Any failure but the channel's end counts as a timeout, after which a queued `Commit` is still read.
fn receive_reply(channel: &Channel, deadline: Instant) -> PredecessorInput {
    match channel.receive(deadline - Instant::now()) {
        Ok((reply, _)) => PredecessorInput::Reply(reply),
        Err(error) if Channel::is_closed_error(&error) => PredecessorInput::Closed,
        Err(_) => PredecessorInput::Timeout,
    }
}
