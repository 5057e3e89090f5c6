//! The coordinator's sockets.

use std::{collections::HashMap, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::mpsc::{self, UnboundedSender},
};

use super::state::{PeerId, SharedState};
use crate::telemetry::{
    Estimate, read_monotonic_clock,
    wire::{self, Assignment, Directive, PROTOCOL_VERSION, PeerMessage},
};

/// All targets of a storm register at once.
const LISTEN_BACKLOG: u32 = 4_096;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The best clock estimate of one machine's peers. A process that starts during a storm sees only
/// long round trips of its own.
#[derive(Default)]
struct MachineClock(Mutex<Option<Estimate>>);

impl MachineClock {
    fn merge_estimate(&self, estimate: Estimate, local_time: i64) -> Estimate {
        let mut best = self.0.lock();
        let better = best.unwrap_or(estimate).select_better(estimate, local_time);
        *best.insert(better)
    }
}

pub fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

pub async fn accept_peers(listener: TcpListener, state: SharedState) {
    let mut clocks: HashMap<_, Arc<MachineClock>> = HashMap::new();
    loop {
        match listener.accept().await {
            // Faults kill peers, so an error on one connection is not an error of the run.
            Ok((socket, address)) => {
                let clock = clocks.entry(address.ip()).or_default().clone();
                tokio::spawn(serve_peer(socket, clock, state.clone()));
            }
            Err(_) => tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await,
        }
    }
}

async fn serve_peer(
    mut socket: TcpStream,
    clock: Arc<MachineClock>,
    state: SharedState,
) -> Result<()> {
    let (reader, mut writer) = socket.split();
    let mut reader = BufReader::new(reader);
    let (sender, mut directives) = mpsc::unbounded_channel();
    let registration = match read_message(&mut reader).await? {
        PeerMessage::Register { protocol_version: PROTOCOL_VERSION, role } => {
            state.lock().add_peer(role, sender.clone())
        }
        _ => Err(format!("expected a registration of protocol version {PROTOCOL_VERSION}")),
    };
    let (peer, assignment) = match registration {
        Ok(registration) => registration,
        Err(reason) => {
            writer.write_all(&wire::encode_frame(&Err::<Assignment, _>(&reason))).await?;
            bail!(reason);
        }
    };
    let write_directives = async {
        writer.write_all(&wire::encode_frame(&Ok::<_, String>(assignment))).await?;
        let mut frames = Vec::new();
        while let Some(directive) = directives.recv().await {
            frames.extend(wire::encode_frame(&directive));
            // These wait for the next pong, so that a storm causes no packet per move per peer.
            if !matches!(directive, Directive::Move(_) | Directive::Pause { .. }) {
                writer.write_all(&std::mem::take(&mut frames)).await?;
            }
        }
        Ok(())
    };
    let result = tokio::select! {
        biased;
        result = write_directives => result,
        result = read_messages(&mut reader, peer, &sender, &clock, &state) => result,
    };
    state.lock().remove_peer(peer);
    result
}

/// Handles a peer's messages until its final report.
async fn read_messages(
    reader: &mut (impl AsyncRead + Unpin),
    peer: PeerId,
    sender: &UnboundedSender<Directive>,
    clock: &MachineClock,
    state: &SharedState,
) -> Result<()> {
    loop {
        match read_message(reader).await? {
            PeerMessage::Ping { sent_at, estimate } => {
                let estimate = clock.merge_estimate(estimate, sent_at);
                sender.send(Directive::Pong {
                    sent_at,
                    coordinator_time: read_monotonic_clock(),
                    estimate,
                })?;
                // The pong leaves before the report behind the ping is processed.
                tokio::task::yield_now().await;
            }
            PeerMessage::Host(host) => state.lock().set_host(peer, host),
            PeerMessage::Handover(phase) => state.lock().handle_handover(peer, phase),
            PeerMessage::MeasuredMessageCount(count) => {
                state.lock().aggregate.measured_message_count += count
            }
            PeerMessage::Report(report) => {
                let is_final = report.is_final;
                state.lock().handle_report(peer, *report);
                if is_final {
                    return Ok(());
                }
            }
            PeerMessage::Register { .. } => bail!("the peer registered twice"),
        }
    }
}

async fn read_message(reader: &mut (impl AsyncRead + Unpin)) -> Result<PeerMessage> {
    let mut prefix = [0; 4];
    reader.read_exact(&mut prefix).await?;
    let mut body = wire::allocate_frame_body(prefix)?;
    reader.read_exact(&mut body).await?;
    wire::decode_frame_body(&body)
}
