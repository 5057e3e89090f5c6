//! Gateways and sidecars. Each runs a turn only after an event or at its deadline.

use std::{collections::BTreeMap, sync::Arc, time::Instant};

use splice_proto::{
    budget::Budget,
    outbound::{Owner, SessionClient, SessionServer, SessionState, SocketKey},
    settings::Settings,
};

use crate::network::{Internet, Machine, ProcessNetwork, SocketIndex};

pub struct Process<Core> {
    pub core: Core,
    pub machine: Machine,
    pub table: BTreeMap<SocketKey, SocketIndex>,
    pub budget: Budget,
    /// It has been called since its last turn.
    pub is_woken: bool,
    /// The map that a gateway has applied fences the ports up to this one.
    pub last_fenced_port: u16,
}

pub type Gateway = Process<SessionServer>;

pub struct Sidecar {
    pub process: Process<SessionClient>,
    pub owner: Owner,
}

impl<Core> Process<Core> {
    pub fn new(machine: Machine, create_core: fn(Arc<Settings>) -> Core) -> Self {
        let budget = Budget::for_gateway(1 << 20);
        let core =
            create_core(Arc::new(Settings { max_window: 20_000, ..Settings::new(budget.clone()) }));
        Self { core, machine, table: BTreeMap::new(), budget, is_woken: true, last_fenced_port: 0 }
    }

    pub fn split<'a>(
        &'a mut self,
        internet: &'a mut Internet,
    ) -> (&'a mut Core, ProcessNetwork<'a>) {
        self.is_woken = true;
        (&mut self.core, ProcessNetwork { internet, machine: self.machine, table: &mut self.table })
    }

    /// Returns the sockets that have had an event.
    pub fn take_events(&mut self, internet: &mut Internet) -> Vec<SocketKey> {
        let entries = self.table.iter().filter(|(_, index)| internet.events.remove(index));
        let keys = Vec::from_iter(entries.map(|(&key, _)| key));
        self.is_woken |= !keys.is_empty();
        keys
    }

    /// Resets every socket, as the kernel does for a process that has died.
    pub fn kill(&mut self, internet: &mut Internet) {
        std::mem::take(&mut self.table)
            .into_values()
            .for_each(|index| internet.close(index, false));
    }
}

impl Gateway {
    pub fn run_turn(&mut self, internet: &mut Internet, now: Instant) {
        self.take_events(internet).into_iter().for_each(|key| self.core.handle_socket_event(key));
        if self.is_woken || self.core.get_deadline(now).is_some_and(|time| time <= now) {
            let (server, mut network) = self.split(internet);
            server.run_turn(&mut network, now);
            server.take_records();
            self.is_woken = false;
        }
    }

    /// Passes the sessions to `successor`, which has the map, through their encoding.
    pub fn upgrade(&mut self, mut successor: Self, internet: &mut Internet, now: Instant) {
        for (state, keys) in self.core.export_sessions(now) {
            let state: SessionState =
                postcard::from_bytes(&postcard::to_vec(&state).unwrap()).unwrap();
            successor.core.import_session(state, now).unwrap();
            successor
                .table
                .extend(keys.into_iter().map(|key| (key, self.table.remove(&key).unwrap())));
        }
        self.kill(internet);
        *self = successor;
    }
}

impl Sidecar {
    pub fn run_turn(&mut self, internet: &mut Internet, now: Instant) {
        let process = &mut self.process;
        process
            .take_events(internet)
            .into_iter()
            .for_each(|key| process.core.handle_socket_event(key));
        if process.is_woken || process.core.get_deadline(now).is_some_and(|time| time <= now) {
            let (client, mut network) = process.split(internet);
            client.run_turn(&mut network, now);
            process.is_woken = false;
        }
    }
}
