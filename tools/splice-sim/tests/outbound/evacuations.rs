//! Evacuates one gateway to the other, a step at a time. A leg's socket keeps its queues, as it does
//! with `TCP_REPAIR`.

use rand::RngExt;
use splice_proto::outbound::{SessionServer, SocketKey, TransitSession};

use crate::{
    network::{Machine, SocketIndex},
    processes::Process,
    world::{World, describe_gateway},
};

pub struct Evacuation {
    source: usize,
    batch: Option<Batch>,
}

#[derive(Default)]
struct Batch {
    /// Empty once the source has crashed.
    exported: Vec<TransitSession>,
    staged: Vec<TransitSession>,
    sockets: Vec<(SocketKey, SocketIndex)>,
    step: Step,
}

#[derive(Default, Clone, Copy, PartialEq)]
enum Step {
    #[default]
    Exported,
    Staged,
    Committed,
    /// The target runs the sessions, and the source does not know that yet.
    Activated,
}

impl World {
    /// Takes the next step of an evacuation, or aborts its batch.
    pub fn advance_evacuation(&mut self) {
        let is_down =
            |index: usize| self.gateways[index].is_none() || self.paused_gateways.contains(&index);
        if is_down(0) || is_down(1) {
            return;
        }
        let Some(Evacuation { source, batch }) = self.evacuation.take() else {
            let source = self.internet.random.random_range(0..2);
            self.get_server(source).set_next_gateway(Some(describe_gateway(1 - source)));
            (0..2).for_each(|index| self.get_server(index).set_deferring_legs(true));
            return self.evacuation = Some(Evacuation { source, batch: None });
        };
        let should_abort = self.internet.random.random_bool(0.2);
        let batch = match batch {
            None if self.get_server(source).count_sessions() == 0 => {
                return self.finish_evacuation(source);
            }
            None => Some(self.export_batch(source)).filter(|it| !it.exported.is_empty()),
            Some(batch) => self.advance_batch(source, batch, should_abort),
        };
        self.evacuation = Some(Evacuation { source, batch });
    }

    /// Ends the evacuation as a failure does. Its undecided batch stays with the source.
    pub fn cancel_evacuation(&mut self) {
        let Some(Evacuation { source, mut batch }) = self.evacuation.take() else { return };
        while let Some(current) = batch {
            batch = self.advance_batch(source, current, true);
        }
        for gateway in self.gateways.iter_mut().flatten() {
            let server = gateway.split(&mut self.internet).0;
            server.set_next_gateway(None);
            server.set_deferring_legs(false);
        }
    }

    /// The gateway at `index` has lost its copy of the batch.
    pub fn handle_gateway_crash(&mut self, index: usize) {
        if let Some(Evacuation { source, batch: Some(batch) }) = &mut self.evacuation {
            if index == *source { &mut batch.exported } else { &mut batch.staged }.clear();
        }
        self.cancel_evacuation();
    }

    /// The source is powered off at once, and starts again empty. That must reset nothing.
    fn finish_evacuation(&mut self, source: usize) {
        self.get_server(1 - source).set_deferring_legs(false);
        let successor = Process::new(Machine::Gateway(source), SessionServer::new);
        self.gateways[source]
            .replace(successor)
            .iter_mut()
            .for_each(|it| it.kill(&mut self.internet));
        self.stale_gateways.remove(&source);
        self.publish_access();
    }

    fn export_batch(&mut self, source: usize) -> Batch {
        let (server, mut network) =
            self.gateways[source].as_mut().unwrap().split(&mut self.internet);
        let exported = server.take_sessions(&mut network, 4, |_, _| true, self.now);
        let keys = exported.iter().flat_map(TransitSession::list_sockets);
        let sockets = Vec::from_iter(keys.map(|key| (key, network.table.remove(&key).unwrap())));
        sockets.iter().for_each(|it| self.internet.sockets[it.1].machine = Machine::Transit);
        Batch { exported, sockets, ..Batch::default() }
    }

    /// Returns the batch unless it has ended.
    fn advance_batch(
        &mut self,
        source: usize,
        mut batch: Batch,
        should_abort: bool,
    ) -> Option<Batch> {
        let (target, now) = (1 - source, self.now);
        batch.step = match batch.step {
            Step::Exported | Step::Staged if should_abort => {
                self.end_transits(target, &batch.staged);
                self.resume_sessions(source, batch.exported, batch.sockets);
                return None;
            }
            Step::Exported => {
                for session in &batch.exported {
                    let bytes = postcard::to_vec(&session.export_state(now)).unwrap();
                    let state = postcard::from_bytes(&bytes).unwrap();
                    batch.staged.extend(self.get_server(target).stage_session(state, now));
                }
                if batch.staged.len() < batch.exported.len() {
                    return self.advance_batch(source, batch, true);
                }
                Step::Staged
            }
            Step::Staged => Step::Committed,
            Step::Committed => {
                self.evacuated_leg_count += batch.sockets.len();
                let (sessions, sockets) = (batch.staged.split_off(0), batch.sockets.split_off(0));
                self.resume_sessions(target, sessions, sockets);
                Step::Activated
            }
            Step::Activated => {
                self.end_transits(source, &batch.exported);
                return None;
            }
        };
        Some(batch)
    }

    /// Resets the legs if the gateway at `index` has crashed.
    fn resume_sessions(
        &mut self,
        index: usize,
        sessions: Vec<TransitSession>,
        sockets: Vec<(SocketKey, SocketIndex)>,
    ) {
        sockets.iter().for_each(|it| self.internet.sockets[it.1].machine = Machine::Gateway(index));
        let Some(gateway) = &mut self.gateways[index] else {
            return sockets.into_iter().for_each(|it| self.internet.close(it.1, false));
        };
        gateway.table.extend(sockets);
        let (server, mut network) = gateway.split(&mut self.internet);
        sessions.into_iter().for_each(|it| server.resume_session(&mut network, it, self.now));
        self.check_fenced_legs(index);
    }

    fn end_transits(&mut self, index: usize, sessions: &[TransitSession]) {
        sessions.iter().for_each(|it| self.get_server(index).end_transit(it.get_id()));
    }

    fn get_server(&mut self, index: usize) -> &mut SessionServer {
        self.gateways[index].as_mut().unwrap().split(&mut self.internet).0
    }
}
