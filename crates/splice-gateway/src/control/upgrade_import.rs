//! The successor's side of an upgrade, up to the commit.

use std::{
    cell::Cell,
    io::{self, Write},
    net::UdpSocket,
    sync::mpsc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use socket2::Socket;
use splice_gateway_core::{
    udp::select_worker,
    upgrade::{Successor, SuccessorAction, SuccessorInput},
};
use splice_identity::Identity;
use splice_proto::id::Incarnation;

use super::{
    auxiliary_sockets::AuxiliarySockets, process_lock::ProcessLock,
    process_resources::ProcessResources, session::Session,
};
use crate::{
    config::Config,
    data_path::{DataPath, ProcessIdentity},
    upgrade::{
        Channel, Import, UpgradeListener,
        messages::{
            Directive, ListenerState, MapState, Offer, OfferResult, PredecessorState, Reply,
            TunnelExport,
        },
    },
};

/// The predecessor may be finishing another upgrade first.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(30);

/// An upgrade that is not committed. Dropping it leaves the predecessor as it was.
pub(super) struct PendingUpgrade {
    channel: Channel,
    incarnation: Incarnation,
    map: MapState,
    previous_worker_count: usize,
    descriptor_count: usize,
    listeners: Vec<ListenerState<Socket>>,
    predecessors: Vec<(PredecessorState, Channel)>,
    /// See [`TunnelExport::PendingQuicRequests`].
    pending_quic_requests: Cell<Vec<u8>>,
    workers: Vec<mpsc::Sender<Import>>,
}

impl PendingUpgrade {
    /// Gets everything but the connections from the process that runs with `config`'s data directory.
    pub(super) fn request_offer(
        config: &Config,
        identity: &Identity,
    ) -> Result<(Self, (ProcessResources, ProcessIdentity))> {
        let descriptor_limit = splice_node::raise_descriptor_limit();
        let channel = Channel::connect(&config.data_directory).with_context(|| {
            format!(
                "no gateway that supports --upgrade runs with data_directory {}",
                config.data_directory.display()
            )
        })?;
        channel.try_send(&Reply::Request)?;
        let (offer, mut descriptors) = (channel.receive::<OfferResult>(RECEIVE_TIMEOUT))
            .context("cannot get the running gateway's state")?;
        let offer = offer.map_err(|reason| anyhow!("the running gateway refuses: {reason}"))?;
        let forwarding_socket = descriptors.take(offer.forwarding_socket)?;
        check_registration(&offer, &forwarding_socket, config, identity)?;
        ensure!(
            (offer.descriptor_count as u64) < descriptor_limit,
            "RLIMIT_NOFILE is {descriptor_limit}, but the running gateway uses {} descriptors",
            offer.descriptor_count
        );
        // Each later growth of the descriptor table would wait for an RCU grace period.
        let table_size = (2 * offer.descriptor_count as u64).min(descriptor_limit - 1);
        let _ = rustix::io::fcntl_dupfd_cloexec(&forwarding_socket, table_size as i32);

        let mut take_sockets = |listeners: Vec<ListenerState>| -> Result<Vec<_>> {
            listeners.into_iter().map(|it| it.take_sockets(&mut descriptors)).collect()
        };
        let listeners = take_sockets(offer.listeners)?;
        let resources = ProcessResources {
            auxiliary_sockets: AuxiliarySockets::from_inherited(take_sockets(
                offer.auxiliary_sockets,
            )?),
            lock: ProcessLock { id: offer.lock_id, file: descriptors.take(offer.lock_file)? },
            upgrade_listener: UpgradeListener(descriptors.take(offer.upgrade_listener)?),
        };
        let predecessors = (offer.predecessors.into_iter())
            .map(|(state, channel)| Ok((state, Channel::import_state(channel, &mut descriptors)?)))
            .collect::<Result<Vec<_>>>()?;
        let is_free =
            |index: &u8| predecessors.iter().all(|(it, _)| it.quic.process_index != *index);
        let identity = ProcessIdentity {
            boot_id: offer.boot_id,
            upgrade_id: Some(rand::random()),
            quic_process_index: (0..=u8::MAX)
                .find(is_free)
                .context("256 earlier processes still run")?,
            forwarding_socket: Some(forwarding_socket),
        };
        let upgrade = Self {
            channel,
            incarnation: offer.incarnation,
            map: offer.map,
            previous_worker_count: offer.worker_count,
            descriptor_count: offer.descriptor_count,
            listeners,
            predecessors,
            pending_quic_requests: Cell::default(),
            workers: Vec::new(),
        };
        Ok((upgrade, (resources, identity)))
    }

    /// Returns the imports of the next worker.
    pub(super) fn add_worker(&mut self) -> mpsc::Receiver<Import> {
        let (sender, receiver) = mpsc::channel();
        self.workers.push(sender);
        receiver
    }

    /// Imports the connections, which stay frozen until [`Self::commit`].
    pub(super) fn import_connections(&self, session: &Session, data_path: &DataPath) -> Result<()> {
        // The idle HTTP connections and the handshakes follow only after the commit.
        let descriptor_limit = data_path.admission.get_descriptor_limit();
        ensure!(
            self.descriptor_count < descriptor_limit,
            "RLIMIT_NOFILE is too low for {} inherited descriptors: it leaves {descriptor_limit}",
            self.descriptor_count
        );
        for worker in &self.workers {
            let import = Import::Reserve(self.descriptor_count / self.workers.len());
            ensure!(worker.send(import).is_ok(), "a worker has failed");
        }
        session.inherit_map(&self.map, self.incarnation)?;
        let mut successor = Successor::new(self.workers.len(), self.previous_worker_count);
        let (mut action, mut tunnel) = (SuccessorAction::WaitForWorkers, None);
        loop {
            let input = match action {
                SuccessorAction::WaitForWorkers => {
                    self.wait_for_imports().map(|()| SuccessorInput::WorkersIdle)?
                }
                SuccessorAction::SendPrepared => {
                    self.channel.try_send(&Reply::Prepared)?;
                    self.receive_export(session, data_path, &mut tunnel)?
                }
                // The worker decodes the tunnel while the next ones arrive.
                SuccessorAction::Import(index) => {
                    ensure!(
                        tunnel.take().is_some_and(|it| self.workers[index].send(it).is_ok()),
                        "a worker has failed"
                    );
                    self.receive_export(session, data_path, &mut tunnel)?
                }
                SuccessorAction::SendCommit => break,
            };
            action = successor.handle_input(input)?;
        }
        ensure!(
            data_path.admission.count_available_descriptors() > 0,
            "RLIMIT_NOFILE is too low for {} inherited descriptors",
            data_path.admission.count_used_descriptors()
        );
        Ok(())
    }

    /// Takes the connections over. An error means that the predecessor still has them.
    pub(super) fn commit(self, session: &Session, data_path: &DataPath) -> Result<()> {
        self.channel
            .try_send(&Reply::Commit)
            .context("the running gateway has cancelled the upgrade")?;

        let connection_count = data_path.balancer.count_connections();
        session
            .predecessors
            .inherit_processes(self.predecessors, &self.pending_quic_requests.take());
        session.update_accepting();
        for worker in self.workers {
            worker.send(Import::Commit).expect("a worker that fails ends the process");
        }
        session.inherit_listeners(self.listeners);
        session
            .predecessors
            .broadcast(&Directive::LoadCredentials(data_path.config.credentials.clone()));
        tracing::info!(connection_count, incarnation = %self.incarnation, "took over from the running gateway");
        // The systemd unit waits for this line. Nothing else needs stdout to be open.
        let _ = writeln!(io::stdout(), "took over {connection_count} connections");
        Ok(())
    }

    fn receive_export(
        &self,
        session: &Session,
        data_path: &DataPath,
        tunnel: &mut Option<Import>,
    ) -> Result<SuccessorInput> {
        loop {
            let mut export = self.channel.receive(RECEIVE_TIMEOUT)?;
            while let (TunnelExport::OutboundSession(state), descriptors) = export {
                data_path.outbound.import_session(&state, descriptors)?;
                export = self.channel.receive(RECEIVE_TIMEOUT)?;
            }
            match export {
                (TunnelExport::OutboundSession(_), _) => {
                    unreachable!("the loop imports each session")
                }
                (TunnelExport::PendingQuicRequests(indexes), _) => {
                    self.pending_quic_requests.set(indexes)
                }
                (TunnelExport::UdpSockets(sockets), mut descriptors) => {
                    let sockets = sockets.into_iter().map(|it| it.take_sockets(&mut descriptors));
                    let sockets = sockets.collect::<Result<_>>()?;
                    session.listeners.borrow_mut().inherit_udp_sockets(sockets)?;
                }
                (TunnelExport::UdpFlows { port, state }, descriptors) => {
                    let directory = data_path.directory.clone();
                    let import = Import::UdpFlows { port, directory, state, descriptors };
                    let worker = &self.workers[select_worker(port, self.workers.len())];
                    ensure!(worker.send(import).is_ok(), "a worker has failed");
                }
                (TunnelExport::End(holders), _) => {
                    holders
                        .into_iter()
                        .for_each(|it| data_path.directory.record_followed_holder(it));
                    return Ok(SuccessorInput::End);
                }
                (
                    TunnelExport::Tunnel { service_id, worker_index, client_count, state },
                    descriptors,
                ) => {
                    let service = data_path.directory.get_service(service_id);
                    let service =
                        service.with_context(|| format!("the map has no service {service_id}"))?;
                    *tunnel = Some(Import::Tunnel(service, state, descriptors));
                    return Ok(SuccessorInput::Tunnel { worker_index, client_count });
                }
            }
        }
    }

    fn wait_for_imports(&self) -> Result<()> {
        for worker in &self.workers {
            let (reply, result) = mpsc::channel();
            ensure!(worker.send(Import::Report(reply)).is_ok(), "a worker has failed");
            result.recv()??;
        }
        Ok(())
    }
}

/// The successor does not register, so it cannot change what the registration states.
fn check_registration(
    offer: &Offer,
    forwarding_socket: &UdpSocket,
    config: &Config,
    identity: &Identity,
) -> Result<()> {
    ensure!(
        offer.identity == identity.to_string(),
        "the credentials name {identity}, but the running process is {}",
        offer.identity
    );
    ensure!(offer.group == config.group, "an upgrade cannot change group from {:?}", offer.group);
    let bound = forwarding_socket.local_addr()?;
    ensure!(
        (config.quic.forwarding_address)
            .is_none_or(|it| it.ip() == bound.ip() && [0, bound.port()].contains(&it.port())),
        "an upgrade cannot change quic.forwarding_address from {bound}"
    );
    Ok(())
}
