//! Players on plain UDP, the service's side of their flows, and the checks of each reply.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddr},
};

use serde::{Deserialize, Serialize};
use splice_api::{ListenUrl, ServiceUpdate};
use splice_gateway_core::udp::FlowPath;
use splice_map::Command;
use splice_sdk::{ConnectionId, Context};

use crate::{
    environment::Environment,
    world::{SERVICE_COUNT, World, build_service_spec},
};

pub const IDLE_TIMEOUT_MS: u64 = 3000;
pub const PUBLIC_IP: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
/// It passes from one service to the other. Each also has a port of its own, after this one.
const SHARED_PORT: u16 = 7000;
const MAX_PLAYER_COUNT: usize = 4;
/// A player's port is its index plus 1. Forged sources use this IP.
const FORGED_IP: [u8; 4] = [192, 0, 2, 99];

pub struct Player {
    pub public_port: u16,
    sent_count: u32,
    send_time_ms: u64,
    last_reply: Option<Reply>,
    /// The service that has answered a flow which is now confirmed.
    owner: Option<String>,
}

/// The service's state for one flow. It moves in the snapshot.
#[derive(Default, Serialize, Deserialize)]
pub struct FlowAccounts(BTreeMap<u64, (Option<u32>, u32)>);

#[derive(Debug, Serialize, Deserialize)]
struct Reply {
    service: String,
    /// The generation and the connection's id.
    flow: (u64, u64),
    number: u32,
    /// The number of the flow's previous datagram.
    previous_number: Option<u32>,
    /// The replies that the tunnel had accepted before this one.
    reply_count: u32,
}

impl FlowAccounts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn open_flow(&mut self, id: ConnectionId) {
        self.0.insert(id.0, (None, 0));
    }

    /// Returns whether `id` was a flow.
    pub fn close_flow(&mut self, id: ConnectionId) -> bool {
        self.0.remove(&id.0).is_some()
    }

    /// Returns whether `id` is a flow.
    pub fn answer_datagram(
        &mut self,
        context: &mut Context,
        id: ConnectionId,
        data: &[u8],
    ) -> bool {
        let Some((last_number, reply_count)) = self.0.get_mut(&id.0) else { return false };
        let Ok(number) = data.try_into().map(u32::from_le_bytes) else { return true };
        let reply = Reply {
            service: context.instance().service_name.clone(),
            flow: (context.instance().generation, id.0),
            number,
            previous_number: last_number.replace(number),
            reply_count: *reply_count,
        };
        let reply = postcard::to_vec(&reply).expect("a reply is serializable");
        *reply_count += u32::from(context.send_datagram(id, &reply));
        if number.is_multiple_of(97) {
            context.close_connection(id, 0);
        }
        true
    }
}

/// Returns the datagrams of one step from a gateway's `players`, which are indexes, and from forgers.
pub fn draw_datagrams(
    players: &mut Vec<usize>,
    environment: &mut Environment,
) -> Vec<(FlowPath, Vec<u8>)> {
    let create_path = |client_address: SocketAddr, port| FlowPath {
        client_address,
        public_address: (PUBLIC_IP, port).into(),
    };
    players.retain(|_| !environment.is_draining && environment.draw_bool(0.995));
    if environment.is_draining {
        return Vec::new();
    }
    if players.len() < MAX_PLAYER_COUNT && environment.draw_bool(0.1) {
        players.push(environment.players.len());
        let (public_port, last_reply, owner) = (draw_port(environment), None, None);
        environment.players.push(Player {
            public_port,
            sent_count: 0,
            send_time_ms: 0,
            last_reply,
            owner,
        });
    }
    let mut datagrams = Vec::new();
    for &index in &*players {
        for _ in 0..environment.draw_index(3) {
            let player = &mut environment.players[index];
            if environment.now_ms >= player.send_time_ms + IDLE_TIMEOUT_MS {
                (player.owner, player.last_reply) = (None, None);
            }
            player.owner = player.last_reply.as_ref().map(|reply| reply.service.clone());
            (player.sent_count, player.send_time_ms) = (player.sent_count + 1, environment.now_ms);
            let path = create_path(([192, 0, 2, 1], index as u16 + 1).into(), player.public_port);
            datagrams.push((path, player.sent_count.to_le_bytes().into()));
        }
    }
    if environment.draw_bool(0.2) {
        let source = (FORGED_IP, 1 + environment.draw_index(60_000) as u16).into();
        datagrams.push((create_path(source, draw_port(environment)), Vec::new()));
    }
    datagrams
}

pub fn draw_port(environment: &mut Environment) -> u16 {
    SHARED_PORT + environment.draw_index(2 * SERVICE_COUNT).saturating_sub(1) as u16
}

pub fn check_reply(path: FlowPath, data: &[u8], environment: &mut Environment) {
    let reply: Reply = postcard::from_bytes(data).expect("P2: a reply is damaged");
    let player = &mut environment.players[usize::from(path.client_address.port()) - 1];
    assert_eq!(path.public_address.port(), player.public_port, "P1: a reply has another source");
    assert!(
        player.owner.as_ref().is_none_or(|owner| *owner == reply.service),
        "P1: a former player reached the next owner of the port"
    );
    assert!(
        reply.previous_number.is_none_or(|number| number + 1 == reply.number),
        "P2: the service missed or repeated a datagram: {reply:?}"
    );
    if let Some(last) = &player.last_reply {
        assert!(last.number < reply.number, "P2: {reply:?} follows {last:?}");
        let is_same_flow = (&last.service, last.flow) == (&reply.service, reply.flow);
        assert!(
            !is_same_flow || reply.reply_count == last.reply_count + 1,
            "P2: a logged reply was lost between {last:?} and {reply:?}"
        );
    }
    player.last_reply = Some(reply);
    environment.count_event("UDP replies");
}

pub fn create_own_url(service_index: usize) -> ListenUrl {
    create_url(SHARED_PORT + 1 + service_index as u16)
}

fn create_url(port: u16) -> ListenUrl {
    format!("udp://127.0.0.1:{port}").parse().expect("valid URL")
}

impl World {
    /// Gives the shared port to a random service.
    pub fn pass_shared_port(&mut self) {
        let owner_index = self.environment.draw_index(SERVICE_COUNT);
        for index in (1..=SERVICE_COUNT).map(|offset| (owner_index + offset) % SERVICE_COUNT) {
            let mut spec = build_service_spec(index, self.environment.options);
            spec.listen.extend((index == owner_index).then(|| create_url(SHARED_PORT)));
            let update = ServiceUpdate { listen: Some(spec.listen), ..ServiceUpdate::default() };
            let command = Command::UpdateService { name: spec.name, update };
            self.environment.commit_command(command).expect("the port is free");
        }
    }
}
