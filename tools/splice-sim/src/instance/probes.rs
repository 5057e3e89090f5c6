//! The datagrams between a holder and its replica.

use std::time::Instant;

use splice_sdk::instance::{ProbePath, ProbeResponder};

use crate::{
    environment::Environment,
    fault::{Direction, Health},
};

const LOSS_PROBABILITY: f64 = 0.01;

pub(super) struct Probes {
    pub is_probe_due: bool,
    pub answer_time: Option<Instant>,
    path: ProbePath,
    responder: ProbeResponder,
    host: String,
}

impl Probes {
    pub fn new(path: ProbePath, responder: ProbeResponder, host: String) -> Self {
        Self { is_probe_due: false, answer_time: None, path, responder, host }
    }

    pub fn exchange_datagrams(&mut self, health: &Health, environment: &mut Environment) {
        if self.responder == ProbeResponder::EventLoop && environment.now_ms < health.busy_until_ms
        {
            return;
        }
        let listener = environment.network.get_mut(&self.path.local_address);
        let datagrams: Vec<_> = (listener.into_iter())
            .flat_map(|it| it.probe_queue.extract_if(.., |(key, _)| *key == self.path.key))
            .filter(|_| !health.is_data_cut(Direction::Inbound, environment.now_ms))
            .collect();
        for (_, is_answer) in datagrams {
            match is_answer {
                true => self.answer_time = Some(environment.now()),
                false => self.send_datagram(true, health, environment),
            }
        }
        if std::mem::take(&mut self.is_probe_due) {
            self.send_datagram(false, health, environment);
        }
    }

    fn send_datagram(&self, is_answer: bool, health: &Health, environment: &mut Environment) {
        if !health.is_data_cut(Direction::Outbound, environment.now_ms)
            && !environment.draw_bool(LOSS_PROBABILITY)
            && let Some(listener) = environment.network.get_mut(&self.path.peer_address)
            && !environment.partition.is_path_cut(&self.host, &listener.host)
        {
            listener.probe_queue.push((self.path.key, is_answer));
        }
    }
}
