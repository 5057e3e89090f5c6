//! Gives the SDK's core the simulated network and control plane.

use std::{io, time::Instant};

use splice_api::{InstanceReport, Launch};
use splice_proto::{
    id::{Incarnation, TunnelId},
    route::Placement,
};
use splice_sdk::instance::{self, Driver, ProbePath, ProbeResponder};

use super::{Outbox, probes::Probes};
use crate::{
    environment::Environment,
    fault::{Direction, Health},
    network::{Listener, Socket},
};

pub(super) struct InstanceDriver<'a> {
    pub launch: &'a Launch,
    pub outbox: &'a mut Outbox,
    pub environment: &'a mut Environment,
}

impl Driver for InstanceDriver<'_> {
    type Socket = InstanceSocket;

    fn bind_address(&mut self, placement: &Placement) -> splice_sdk::Result {
        // A delayed grant can make it bind a reclaimed address, whose traffic goes to another host.
        if self.environment.reclaimed_instances.contains(&placement.instance_id) {
            return Ok(());
        }
        let listener = Listener {
            instance_id: placement.instance_id,
            host: self.launch.host.clone(),
            accept_queue: Vec::new(),
            probe_queue: Vec::new(),
        };
        let previous = self.environment.network.insert(placement.private_address, listener);
        assert!(previous.is_none(), "control assigned an address that is still bound");
        Ok(())
    }

    fn unbind_address(&mut self, placement: &Placement) {
        // Control may have given the address of a silent instance to another one.
        self.environment.network.retain(|address, listener| {
            (*address, listener.instance_id) != (placement.private_address, placement.instance_id)
        });
    }

    fn connect_target(&mut self, target: &Placement) -> io::Result<InstanceSocket> {
        let listener = self.environment.network.get_mut(&target.private_address);
        let listener = listener.filter(|listener| listener.instance_id == target.instance_id);
        Ok(listener
            .ok_or(io::ErrorKind::ConnectionRefused)?
            .connect_instance(&self.launch.host)
            .into())
    }

    fn start_probes(&mut self, path: &ProbePath, responder: ProbeResponder) -> io::Result<()> {
        self.outbox.probes = Some(Probes::new(*path, responder, self.launch.host.clone()));
        Ok(())
    }

    fn stop_probes(&mut self) {
        self.outbox.probes = None;
    }

    fn send_probe(&mut self) {
        self.outbox.probes.iter_mut().for_each(|probes| probes.is_probe_due = true);
    }

    fn take_probe_answer(&mut self) -> Option<Instant> {
        self.outbox.probes.as_mut()?.answer_time.take()
    }

    fn record_protocol_failure(&mut self, tunnel: TunnelId, _: usize) {
        panic!("P2: tunnel {tunnel} broke the protocol");
    }

    fn queue_report(&mut self, report: InstanceReport) {
        self.environment.print_trace(self.launch.placement.instance_id, &report);
        match &report {
            InstanceReport::Aborted { reason, .. } => {
                assert!(!reason.contains("cannot restore"), "P2: {reason}");
                self.environment.count_event("aborts");
            }
            InstanceReport::Released { epoch, .. } if !self.outbox.was_active => {
                let lineage = (self.launch.service_id, self.launch.generation);
                let checker = &mut self.environment.checker;
                let is_deposed = checker.is_deposed(lineage, self.launch.placement.epoch);
                let is_new = checker.record_release(lineage, *epoch);
                assert!(!(is_new && is_deposed), "P9: a deposed holder released the service");
                self.environment.count_event("releases stored by a replica");
            }
            InstanceReport::Released { statistics, .. } if statistics.state_bytes == 0 => {
                self.environment.count_event("readdresses");
            }
            InstanceReport::Released { epoch, .. } => {
                let lineage = (self.launch.service_id, self.launch.generation);
                let is_deposed =
                    self.environment.checker.is_deposed(lineage, self.launch.placement.epoch);
                let is_new = self.environment.checker.record_release(lineage, *epoch);
                assert!(!(is_new && is_deposed), "P9: a deposed holder released the service");
                self.environment.count_event("releases");
            }
            _ => {}
        }
        self.outbox.reports.push(report);
    }

    fn record_activation(&mut self) {
        self.outbox.was_active = true;
    }

    fn record_retention(&mut self, epoch: splice_proto::id::Epoch) {
        let lineage = (self.launch.service_id, self.launch.generation);
        self.environment.print_trace(self.launch.placement.instance_id, ("retains", epoch));
        self.environment.checker.record_release(lineage, epoch);
    }

    fn report_linked_gateways(&mut self, incarnations: Vec<Incarnation>) {
        self.outbox.heartbeat.linked_gateways = incarnations;
    }
}

pub(super) struct InstanceSocket {
    socket: Socket,
    is_open: bool,
    is_cut_off: bool,
    is_input_cut: bool,
    /// A fault has reset the connection, so a write fails too.
    is_reset: bool,
}

impl InstanceSocket {
    pub fn poll_network(&mut self, health: &Health, environment: &mut Environment) {
        let is_cut = |direction| health.is_data_cut(direction, environment.now_ms);
        let (partition, Socket { node, peer_node, .. }) = (&environment.partition, &self.socket);
        self.is_cut_off = is_cut(Direction::Outbound) || partition.is_path_cut(node, peer_node);
        self.is_input_cut = is_cut(Direction::Inbound) || partition.is_path_cut(peer_node, node);
        if self.is_open && !self.is_input_cut {
            self.is_open = self.socket.receive_bytes(environment) && !health.should_break_links;
            self.is_reset = health.should_break_links;
        }
    }
}

impl From<Socket> for InstanceSocket {
    fn from(socket: Socket) -> Self {
        Self { socket, is_open: true, is_cut_off: false, is_input_cut: false, is_reset: false }
    }
}

impl instance::Socket for InstanceSocket {
    type Buffer = Vec<u8>;

    fn is_readable(&self) -> bool {
        !(self.is_open && self.socket.input.is_empty())
    }

    fn is_writable(&self) -> bool {
        !self.is_cut_off
    }

    fn is_output_acknowledged(&self) -> bool {
        self.is_open && !self.is_cut_off && !self.is_input_cut
    }

    fn read<'a>(&mut self, buffer: &'a mut Vec<u8>, _: usize) -> io::Result<&'a [u8]> {
        *buffer = std::mem::take(&mut self.socket.input);
        if buffer.is_empty() && !self.is_open {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        Ok(buffer)
    }

    fn flush(&mut self) -> io::Result<bool> {
        if self.is_reset {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        Ok(self.is_open && !self.is_cut_off)
    }

    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let mut byte_count = 0;
        self.socket.write_if_ready(|output, limit_bytes| {
            byte_count = data.len().min(limit_bytes);
            output.extend_from_slice(&data[..byte_count]);
        });
        Ok(byte_count)
    }
}
