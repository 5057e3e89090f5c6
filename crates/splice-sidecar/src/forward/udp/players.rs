//! The source addresses by which a server knows its UDP clients.

use std::{
    collections::{HashMap, HashSet},
    net::SocketAddr,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use splice_sdk::ConnectionId;

use crate::forward::Client;

/// A former player is forgotten once the server has sent it nothing for one to two periods.
const FORMER_PLAYER_PERIOD: Duration = Duration::from_secs(300);
/// A first datagram that is older counts as one that needs no reply.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_FORMER_PLAYER_COUNT: usize = 8192;

/// A client and its real port.
pub(super) type Origin = (Client, u16);

/// Clients choose the keys, so the hashes are keyed.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Players {
    players: HashMap<SocketAddr, Player>,
    /// The current period's, and the previous one's.
    former_players: [FormerPlayers; 2],
    #[serde(skip)]
    period_end_time: Option<Instant>,
}

#[derive(Serialize, Deserialize)]
struct Player {
    origin: Origin,
    /// It has several after a change of its gateway. Replies take the last, which sent most recently.
    flows: Vec<ConnectionId>,
    /// When its first flow began, until the server's first reply. A player that a move carried has none.
    #[serde(skip)]
    request_time: Option<Instant>,
}

#[derive(Default, Serialize, Deserialize)]
struct FormerPlayers {
    addresses: HashSet<SocketAddr>,
    /// `addresses` was full, so any address may be one.
    is_incomplete: bool,
}

/// Where a datagram from the server's port goes.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Recipient {
    Flow(ConnectionId),
    /// Sent from the host, it would reveal the host's address, and bypass the gateway's limits.
    FormerPlayer,
    /// Another peer of the server, such as a master server.
    Other,
}

impl Players {
    /// Returns `source`, or another port of it if the server could not tell the new flow from another.
    ///
    /// A client that continues at another IP of the service keeps its address. One that uses two
    /// ports, or dials a second IP while it awaits its first reply, gets two.
    pub fn add_flow(
        &mut self,
        id: ConnectionId,
        origin: Origin,
        mut source: SocketAddr,
        get_public_address: impl Fn(ConnectionId) -> Option<SocketAddr>,
        now: Instant,
    ) -> SocketAddr {
        let is_conflict = |player: &Player| {
            let other_address = player.flows.last().and_then(|&other| get_public_address(other));
            let awaits_reply = player.request_time.is_some_and(|it| now < it + REPLY_TIMEOUT);
            player.origin != origin
                || other_address.zip(get_public_address(id)).is_some_and(|(other, own)| {
                    other.port() != own.port() || (other != own && awaits_reply)
                })
        };
        while self.players.get(&source).is_some_and(is_conflict) {
            source.set_port(source.port().checked_add(1).unwrap_or(1));
            if source.port() == origin.1 {
                // No port is free. The flow gets no replies, rather than another player's.
                return source;
            }
        }
        let new_player = Player { origin, flows: Vec::new(), request_time: Some(now) };
        self.players.entry(source).or_insert(new_player).flows.push(id);
        source
    }

    /// Makes `id` the flow that gets the replies to `source`.
    pub fn record_input(&mut self, id: ConnectionId, source: SocketAddr) {
        let Some(Player { flows, .. }) = self.players.get_mut(&source) else { return };
        if let Some(index) = flows.iter().position(|&other| other == id) {
            flows[index..].rotate_left(1);
        }
    }

    pub fn remove_flow(&mut self, id: ConnectionId, source: SocketAddr, now: Instant) {
        let Some(Player { flows, .. }) = self.players.get_mut(&source) else { return };
        flows.retain(|&other| other != id);
        if flows.is_empty() {
            self.players.remove(&source);
            self.advance_period(now);
            self.former_players[0].insert_address(source);
        }
    }

    pub fn find_recipient(&mut self, address: SocketAddr, now: Instant) -> Recipient {
        if let Some(player) = self.players.get_mut(&address)
            && let Some(&id) = player.flows.last()
        {
            player.request_time = None;
            return Recipient::Flow(id);
        }
        self.advance_period(now);
        if self.former_players.iter().any(|it| it.addresses.contains(&address)) {
            self.former_players[0].insert_address(address);
        } else if !self.former_players.iter().any(|it| it.is_incomplete) {
            return Recipient::Other;
        }
        Recipient::FormerPlayer
    }

    fn advance_period(&mut self, now: Instant) {
        if *self.period_end_time.get_or_insert(now + FORMER_PLAYER_PERIOD) <= now {
            self.former_players[1] = std::mem::take(&mut self.former_players[0]);
            self.period_end_time = Some(now + FORMER_PLAYER_PERIOD);
        }
    }
}

impl FormerPlayers {
    fn insert_address(&mut self, address: SocketAddr) {
        if self.addresses.len() < MAX_FORMER_PLAYER_COUNT {
            self.addresses.insert(address);
        } else {
            self.is_incomplete |= !self.addresses.contains(&address);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_origin(ip: &str) -> Origin {
        (Client::Remote(ip.parse().unwrap()), 5000)
    }

    #[test]
    fn clients_with_one_substitute_address_get_different_ports() {
        let (mut players, source) = (Players::default(), "240.0.0.1:5000".parse().unwrap());
        let sources =
            [(1, "2001:db8::1"), (2, "2001:db8::2"), (3, "2001:db8::1")].map(|(id, ip)| {
                players.add_flow(
                    ConnectionId(id),
                    create_origin(ip),
                    source,
                    |_| None,
                    Instant::now(),
                )
            });
        assert_eq!(sources.map(|source| source.port()), [5000, 5001, 5000]);
        for id in [1, 3].map(ConnectionId) {
            players.record_input(id, source);
            assert_eq!(players.find_recipient(source, Instant::now()), Recipient::Flow(id));
        }
    }

    #[test]
    fn client_gets_another_port_only_for_a_concurrent_public_address() {
        let (source, now) = ("192.0.2.1:5000".parse().unwrap(), Instant::now());
        for (second_address, is_answered, expected_port) in [
            ("198.51.100.1:7", false, 5000),
            ("198.51.100.2:7", true, 5000),
            ("198.51.100.2:7", false, 5001),
            ("198.51.100.1:8", true, 5001),
        ] {
            let get_address =
                |id: ConnectionId| ["198.51.100.1:7", second_address][id.0 as usize].parse().ok();
            let (mut players, origin) = (Players::default(), create_origin("192.0.2.1"));
            players.add_flow(ConnectionId(0), origin, source, get_address, now);
            if is_answered {
                players.find_recipient(source, now);
            }
            // A server with a fixed tick rate has rarely answered a player's last datagram.
            players.record_input(ConnectionId(0), source);
            let second_source = players.add_flow(ConnectionId(1), origin, source, get_address, now);
            assert_eq!(second_source.port(), expected_port, "{second_address} {is_answered}");
        }
    }

    #[test]
    fn former_player_is_remembered_while_the_server_sends_to_it() {
        let (mut players, mut now) = (Players::default(), Instant::now());
        let [source, other] = ["192.0.2.1:5000", "192.0.2.2:5000"].map(|it| it.parse().unwrap());
        players.add_flow(ConnectionId(1), create_origin("192.0.2.1"), source, |_| None, now);
        players.remove_flow(ConnectionId(1), source, now);
        for _ in 0..5 {
            now += FORMER_PLAYER_PERIOD;
            assert_eq!(players.find_recipient(source, now), Recipient::FormerPlayer);
        }
        for address in [other, source] {
            now += FORMER_PLAYER_PERIOD;
            assert_eq!(players.find_recipient(address, now), Recipient::Other);
        }
    }
}
