//! Moves the program as the image engine does: it empties the queues of the program's connections,
//! and builds new ones on the target.

use std::io::ErrorKind;

use rand::RngExt;
use splice_proto::outbound::{ClientImage, Flow, SocketKey};

use crate::{
    network::SocketIndex,
    processes::Sidecar,
    world::{World, create_sidecar},
};

pub struct Move {
    pub target: Sidecar,
    /// The encoded sessions, once the source is frozen.
    image: Option<Vec<u8>>,
}

impl Move {
    pub fn is_frozen(&self) -> bool {
        self.image.is_some()
    }
}

impl World {
    /// Takes the next step of a move, or aborts it.
    pub fn advance_move(&mut self) {
        let should_abort = self.internet.random.random_bool(0.15);
        match self.current_move.take() {
            None => {
                let mut target = create_sidecar(&mut self.access);
                let contacts = self.holder.process.split(&mut self.internet).0.prepare_move();
                let (client, mut network) = target.process.split(&mut self.internet);
                client.start_standby(&mut network, contacts, self.now);
                self.current_move = Some(Move { target, image: None });
            }
            Some(Move { target, .. }) if should_abort => self.abort_move(target),
            Some(Move { target, image: None }) => {
                let image =
                    target.process.core.is_standby_settled(self.now).then(|| self.freeze_source());
                self.current_move = Some(Move { target, image });
            }
            Some(Move { target, image: Some(image) }) => self.restore_target(target, &image),
        }
    }

    pub fn abort_move(&mut self, mut target: Sidecar) {
        target.process.kill(&mut self.internet);
        self.access.instances.retain(|&id| id != target.owner.instance_id);
        self.holder.process.split(&mut self.internet).0.resume(self.now);
    }

    fn freeze_source(&mut self) -> Vec<u8> {
        let process = &mut self.holder.process;
        let (client, mut network) = process.split(&mut self.internet);
        client.freeze(&mut network);
        for (_, key) in client.list_sockets() {
            let index = network.table[&key];
            let [relay, program] =
                network.internet.sockets.get_disjoint_mut([index, index ^ 1]).unwrap();
            if program.is_closed {
                let input = Vec::from_iter(
                    relay.receive_queue.drain(..).chain(program.send_queue.drain(..)),
                );
                let is_reset =
                    !program.is_fin_sent || relay.error == Some(ErrorKind::ConnectionReset);
                client.detach_socket(&mut network, key, &input, is_reset);
            }
        }
        postcard::to_vec(&client.export_image(false, self.now)).unwrap()
    }

    fn restore_target(&mut self, mut target: Sidecar, image: &[u8]) {
        let image: ClientImage = postcard::from_bytes(image).unwrap();
        let (client, mut network) = target.process.split(&mut self.internet);
        // The skeleton's SYN may arrive before or after the image.
        let (early, late): (Vec<Flow>, Vec<_>) =
            self.attempts.iter().partition(|_| network.internet.random.random_bool(0.5));
        early.into_iter().for_each(|flow| client.start_connect(flow));
        if client.import_image(&mut network, image, self.now).unwrap().is_some() {
            return self.abort_move(target);
        }
        late.into_iter().for_each(|flow| client.start_connect(flow));
        for (flow, key) in client.list_sockets() {
            let socket = self.rebuild_connection(&mut target, key);
            self.programs.get_mut(&flow.source.port()).unwrap().socket = socket;
        }
        target.process.core.resume(self.now);
        self.access.holder_epoch = target.owner.epoch;
        let mut source = std::mem::replace(&mut self.holder, target);
        source.process.kill(&mut self.internet);
        self.access.instances.retain(|&id| id != source.owner.instance_id);
        self.completed_move_count += 1;
    }

    /// Returns the program's new socket.
    fn rebuild_connection(&mut self, target: &mut Sidecar, key: SocketKey) -> SocketIndex {
        let (index, machine) = (self.holder.process.table[&key], target.process.machine);
        let [relay, program] = [index, index ^ 1].map(|it| &self.internet.sockets[it]);
        let unread = Vec::from_iter(program.receive_queue.iter().chain(&relay.send_queue).copied());
        let written =
            Vec::from_iter(relay.receive_queue.iter().chain(&program.send_queue).copied());
        target.process.core.restore_queues(key, (unread, relay.is_fin_sent), &written);
        let is_fin_sent = program.is_fin_sent;
        let socket = self.internet.create_connection([machine; 2], true);
        self.internet.sockets[socket].is_fin_sent = is_fin_sent;
        target.process.table.insert(key, socket ^ 1);
        socket
    }
}
