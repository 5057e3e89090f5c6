//! What an [`Instance`](super::Instance) needs from the outside. No call blocks.

use std::{
    io,
    time::{Duration, Instant},
};

use splice_api::InstanceReport;
use splice_proto::{
    id::{Epoch, Incarnation, TunnelId},
    route::Placement,
};

use super::ProbePath;

/// What answers an instance's probes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ProbeResponder {
    /// A holder answers even while a turn blocks, because a slow handler is no failure.
    Thread,
    /// A replica runs no handler, so a blocked turn must count as its failure.
    EventLoop,
}

/// Opens sockets for an instance, and carries its reports to control.
pub trait Driver {
    type Socket: Socket;

    /// Starts to accept gateways and a move's source on `placement`.
    fn bind_address(&mut self, placement: &Placement) -> crate::Result;

    fn unbind_address(&mut self, placement: &Placement);

    /// Returns a socket that carries bytes only once it has authenticated `target`.
    fn connect_target(&mut self, target: &Placement) -> io::Result<Self::Socket>;

    /// Like [`Self::connect_target`], for the connection that carries checkpoints.
    fn connect_replica(&mut self, replica: &Placement) -> io::Result<Self::Socket> {
        self.connect_target(replica)
    }

    /// Answers the probes that arrive on `path`, which replaces any earlier one.
    fn start_probes(&mut self, path: &ProbePath, responder: ProbeResponder) -> io::Result<()>;

    fn stop_probes(&mut self);

    /// Sends one probe, which may be lost.
    fn send_probe(&mut self);

    /// Returns when the latest answer to a probe arrived, if one has since the last call.
    fn take_probe_answer(&mut self) -> Option<Instant>;

    /// Tells control the least time between two checkpoints for the replica.
    fn report_checkpoint_interval(&mut self, _interval: Duration) {}

    fn queue_report(&mut self, report: InstanceReport);

    /// Records on the host that the instance has held its service. That may precede its report.
    fn record_activation(&mut self) {}

    /// Records that the source has released to `epoch`, although its report waits for the target.
    fn record_retention(&mut self, _epoch: Epoch) {}

    /// Records on the host that the service has finished, for an agent to report after a crash.
    fn record_finish(&mut self) {}

    /// Records that a gateway broke the protocol. The service cannot tell that from its loss.
    fn record_protocol_failure(&mut self, tunnel: TunnelId, stream_count: usize) {
        tracing::warn!(%tunnel, stream_count, "tunnel lost to a protocol error");
    }

    /// Tells control that these gateways are alive, even if it cannot hear them itself.
    fn report_linked_gateways(&mut self, incarnations: Vec<Incarnation>);
}

/// An ordered, authenticated byte stream. Dropping it closes the connection.
pub trait Socket {
    /// Space for one read, shared by all sockets of an instance.
    type Buffer: Default;

    fn is_readable(&self) -> bool;

    fn is_writable(&self) -> bool;

    /// Returns whether the peer's host has acknowledged every byte that [`Self::write`] has accepted.
    fn is_output_acknowledged(&self) -> bool;

    /// Returns about `limit_bytes` of input at most, and none if it would block. The end of the
    /// stream is an error.
    fn read<'a>(
        &mut self,
        buffer: &'a mut Self::Buffer,
        limit_bytes: usize,
    ) -> io::Result<&'a [u8]>;

    /// Sends what earlier writes have left, and returns whether nothing remains.
    fn flush(&mut self) -> io::Result<bool>;

    /// Returns the number of accepted bytes, which is 0 if it would block.
    fn write(&mut self, data: &[u8]) -> io::Result<usize>;
}
