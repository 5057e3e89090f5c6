//! The traffic of each match's WebSocket client. It checks every byte that it receives.

use std::{
    io::ErrorKind::{ConnectionRefused, ConnectionReset},
    net::SocketAddr,
    sync::mpsc,
};

use anyhow::{Result, ensure};

use tokio::{sync::oneshot, time::Instant};

use crate::{
    generator::{Connection, Generator, Traffic},
    random::Random,
    time::{MILLISECOND, Micros, NEVER, SECOND, read_clock},
    transport::{Closure, ConnectOptions, Input, tls::SERVER_NAME, websocket},
    workload::Protocol,
};

const RETRY_INTERVAL: Micros = 5 * MILLISECOND;
const TEXT_FRAME: u8 = 0x81;
const LAST_MESSAGE: &[u8] = b"end";
/// The echo of `LAST_MESSAGE`, and a Close frame with status 1000.
const EXPECTED_ENDING: &[u8] = b"\x82\x03end\x88\x02\x03\xe8";

/// A match to join, and to finish `lifetime` after its greeting.
pub struct Order {
    pub name: String,
    pub address: SocketAddr,
    pub lifetime: Micros,
    /// Gets the time of the greeting, and the number of refused connections before it.
    pub result: oneshot::Sender<Result<(Instant, u32)>>,
}

/// Runs until the sender of `orders` is dropped.
pub struct Players {
    pub generator: Generator<Player>,
    pub orders: mpsc::Receiver<Order>,
    pub random: Random,
}

pub struct Player {
    order: Order,
    /// When it connects or, after the greeting, sends its last message.
    due_time: Micros,
    response: Response,
    greeted_at: Option<Instant>,
    refusal_count: u32,
}

#[derive(Default)]
struct Response {
    bytes: Vec<u8>,
    has_ended: bool,
}

#[derive(Debug, PartialEq)]
enum Progress {
    Joining,
    /// The gateway does not route the match yet.
    Refused,
    Greeted,
    Finished,
}

impl Traffic for Players {
    type Client = Player;

    fn get_generator(&mut self) -> &mut Generator<Player> {
        &mut self.generator
    }

    fn start_turn(&mut self) -> Result<Option<Micros>> {
        loop {
            let order = match self.orders.try_recv() {
                Err(error) => {
                    return Ok((error == mpsc::TryRecvError::Empty).then(|| read_clock() + SECOND));
                }
                Ok(order) => order,
            };
            let (due_time, response, greeted_at, refusal_count) = Default::default();
            let player = Player { order, due_time, response, greeted_at, refusal_count };
            let key = self.generator.connections.insert(Connection::new(player, None));
            self.advance_client(key)?;
        }
    }

    fn advance_client(&mut self, key: usize) -> Result<()> {
        if let Some(result) = self.advance_player(key, read_clock()).transpose() {
            _ = self.generator.remove_client(key).order.result.send(result);
        }
        Ok(())
    }
}

impl Players {
    /// Returns the result of the player's order once its match has finished.
    fn advance_player(&mut self, key: usize, now: Micros) -> Result<Option<(Instant, u32)>> {
        let output = self.take_due_output(key, now)?;
        if self.generator.is_connected(key) {
            let result = self.generator.update_transport(key, |player, transport, _| {
                transport.receive(&mut player.response, now)
            });
            let result = result.and_then(|()| self.generator.send_data(key, &output, now));
            let is_handshaking = self.generator.is_in_tcp_handshake(key);
            let player = self.generator.get_client(key);
            let progress = match result {
                Err(closure)
                    if player.response.bytes.is_empty() && is_refusal(&closure, is_handshaking) =>
                {
                    Progress::Refused
                }
                result => result.map(|_| player.response.verify(&player.order.name))??,
            };
            match (progress, player.greeted_at) {
                (Progress::Refused, _) => {
                    (player.due_time, player.response) =
                        (now + RETRY_INTERVAL, Response::default());
                    player.refusal_count += 1;
                    self.generator.close_transport(key, &Closure::Abort);
                }
                (Progress::Greeted, None) => {
                    (player.due_time, player.greeted_at) =
                        (now + player.order.lifetime, Some(Instant::now()));
                }
                (Progress::Finished, greeted_at) => {
                    ensure!(
                        player.due_time == NEVER,
                        "the match ended before the player's message"
                    );
                    let result = greeted_at.map(|time| (time, player.refusal_count));
                    return Ok(self.generator.finish_output(key).map(|_| result)?);
                }
                _ => {}
            }
        }
        let due_time = self.generator.get_client(key).due_time;
        self.generator.schedule_timer(key, due_time, now);
        Ok(None)
    }

    /// Returns the last message or, with a new connection, the request, if one is due.
    fn take_due_output(&mut self, key: usize, now: Micros) -> Result<Vec<u8>> {
        let player = self.generator.get_client(key);
        if now < player.due_time {
            return Ok(Vec::new());
        }
        player.due_time = NEVER;
        if player.greeted_at.is_some() {
            return Ok(websocket::encode_binary(LAST_MESSAGE, rand::random()));
        }
        let request = websocket::encode_upgrade_request(SERVER_NAME, &player.order.name);
        let options = ConnectOptions::new(player.order.address, SERVER_NAME, Protocol::Tls);
        self.generator.open_transport(key, options, &mut self.random).map(|()| request.into())
    }
}

impl Response {
    /// Fails on any byte that the match `name` does not send.
    fn verify(&self, name: &str) -> Result<Progress> {
        let Some(head_len) = self.bytes.windows(4).position(|it| it == b"\r\n\r\n") else {
            ensure!(!self.has_ended, "the response ended after {}", self.bytes.escape_ascii());
            return Ok(Progress::Joining);
        };
        let (head, frames) = self.bytes.split_at(head_len + 4);
        if [b"HTTP/1.1 404", b"HTTP/1.1 502", b"HTTP/1.1 503"]
            .iter()
            .any(|it| head.starts_with(*it))
        {
            return Ok(Progress::Refused);
        }
        let expected = [&[TEXT_FRAME, name.len() as u8], name.as_bytes(), EXPECTED_ENDING].concat();
        let is_expected =
            if self.has_ended { expected == frames } else { expected.starts_with(frames) };
        ensure!(
            head.starts_with(b"HTTP/1.1 101") && is_expected,
            "unexpected response {}",
            self.bytes.escape_ascii()
        );
        Ok(match frames.len() {
            _ if self.has_ended => Progress::Finished,
            len if len < 2 + name.len() => Progress::Joining,
            _ => Progress::Greeted,
        })
    }
}

impl Input for Response {
    fn handle_stream_data(&mut self, _index: usize, data: Option<&[u8]>) -> Result<(), Closure> {
        self.has_ended = data.is_none();
        self.bytes.extend(data.unwrap_or_default());
        Ok(())
    }
}

/// After the handshake, the lobby resets a player that a stale gateway has sent to it.
fn is_refusal(closure: &Closure, is_handshaking: bool) -> bool {
    let kind = if is_handshaking { ConnectionRefused } else { ConnectionReset };
    closure.to_string().to_lowercase().contains(&kind.to_string())
}

#[test]
fn response_is_accepted_only_with_the_bytes_of_its_match() {
    let verify = |status: &str, frames: &[u8], has_ended| {
        let bytes = [format!("HTTP/1.1 {status}\r\n\r\n").as_bytes(), frames].concat();
        Response { bytes, has_ended }.verify("a").ok()
    };
    assert_eq!(verify("503", b"", true), Some(Progress::Refused));
    assert_eq!(verify("101", b"\x81\x01", false), Some(Progress::Joining));
    assert_eq!(verify("101", b"\x81\x01a", false), Some(Progress::Greeted));
    assert_eq!(
        verify("101", &[b"\x81\x01a", EXPECTED_ENDING].concat(), true),
        Some(Progress::Finished)
    );
    assert_eq!(verify("101", b"\x81\x01b", false), None);
    assert_eq!(verify("101", b"\x81\x01a", true), None);
    assert_eq!(verify("200", b"", false), None);
}

#[test]
fn reset_is_a_refusal_only_after_the_handshake() {
    use rustix::io::Errno;
    let classify =
        |errno, is_handshaking| is_refusal(&std::io::Error::from(errno).into(), is_handshaking);
    assert!(classify(Errno::CONNREFUSED, true) && classify(Errno::CONNRESET, false));
    assert!(!classify(Errno::CONNRESET, true) && !classify(Errno::TIMEDOUT, true));
}
