//! Ends the whole service, as when a match is over.

use std::time::Instant;

use splice_proto::{id::TunnelId, tunnel::Tunnel};

use super::Context;
use crate::{CloseReason, HttpResponse, Result, Service, StopReason};

pub(crate) struct Finish {
    /// Clients that have not taken their output by then are reset.
    pub(crate) deadline: Instant,
    /// The tunnels that have not been idle since the finish.
    undrained_tunnels: Vec<TunnelId>,
    service_state: ServiceState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ServiceState {
    Running,
    /// The service finished in the holder that this replica replaces, and its state is lost.
    Lost,
    /// `handle_stop` has run, although clients may still be taking their output.
    Stopped,
}

/// Takes the events of a finish whose service has stopped or has no state.
pub(crate) struct FinishedService;

impl Service for FinishedService {
    fn snapshot(&mut self) -> Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn restore(&mut self, _: &[u8]) -> Result {
        Ok(())
    }
}

impl Context {
    /// Closes every client cleanly after its output, and then has the service deleted. It is
    /// neither moved nor restarted after this call.
    ///
    /// WebSockets close with status 1000, and unanswered requests get status 503. New clients are
    /// refused, and timers stop. The close handlers still run, and then `handle_stop`.
    pub fn finish_service(&mut self) {
        self.ensure_active();
        if self.is_finishing() {
            return;
        }
        self.start_finish(ServiceState::Running);
        let mut streams: Vec<_> = (self.table.streams.iter())
            .map(|(&stream, state)| (stream, state.framing.is_incomplete_request()))
            .collect();
        streams.sort_unstable();
        for (stream, is_incomplete_request) in streams {
            if is_incomplete_request {
                self.refuse_request(stream, HttpResponse::error(503, "the service has finished"));
            } else {
                self.close(stream);
            }
        }
        for connection in self.table.connections.keys().copied().collect::<Vec<_>>() {
            self.finish_connection(connection);
        }
    }

    /// Returns whether the service has called [`finish_service`](Self::finish_service).
    pub fn is_finishing(&self) -> bool {
        self.finish.is_some()
    }

    /// Returns whether no stream is open, and the gateways have acknowledged all output.
    #[doc(hidden)]
    pub fn are_tunnels_idle(&self) -> bool {
        self.holder.tunnels().all(Tunnel::is_idle)
    }

    /// Continues the finish of a checkpoint, whose streams are already closed.
    pub(crate) fn inherit_finish(&mut self, has_state: bool) {
        self.start_finish(if has_state { ServiceState::Running } else { ServiceState::Lost });
    }

    /// Returns whether [`FinishedService`] takes the events.
    pub(crate) fn is_finishing_without_service(&self) -> bool {
        self.finish.as_ref().is_some_and(|it| it.service_state != ServiceState::Running)
    }

    pub(crate) fn has_finished_service_stopped(&self) -> bool {
        self.finish.as_ref().is_some_and(|it| it.service_state == ServiceState::Stopped)
    }

    /// Runs the remaining close handlers and `handle_stop` now, instead of after the last output.
    pub(crate) fn stop_finished_service(&mut self, service: &mut impl Service) {
        if self.is_finishing_without_service() {
            return;
        }
        self.dispatch_resumption(service);
        self.resumption = None;
        let mut connections: Vec<_> = self.table.connections.keys().copied().collect();
        connections.sort_unstable();
        for id in connections {
            self.call_service(|it| service.handle_connection_close(it, id, CloseReason::Finished));
        }
        if let Some(finish) = &mut self.finish {
            finish.service_state = ServiceState::Stopped;
            service.handle_stop(StopReason::Retired);
        }
    }

    fn start_finish(&mut self, service_state: ServiceState) {
        self.holder.announce_finish();
        self.finish = Some(Finish {
            deadline: self.now + self.options.finish_timeout,
            undrained_tunnels: self.holder.tunnels().map(Tunnel::id).collect(),
            service_state,
        });
    }

    /// Returns whether the gateways need nothing more from a finishing instance, or its time is up.
    ///
    /// A gateway completes a TCP close on its own, but a QUIC close only while it has the tunnel.
    pub(crate) fn poll_finish_drained(&mut self) -> bool {
        let Some(Finish { deadline, undrained_tunnels, .. }) = &mut self.finish else {
            return false;
        };
        undrained_tunnels.retain(|&id| self.holder.tunnel(id).is_some_and(|it| !it.is_idle()));
        undrained_tunnels.is_empty() || *deadline <= self.now
    }
}
