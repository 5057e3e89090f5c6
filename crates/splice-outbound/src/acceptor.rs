//! A gateway's listener for the links of sidecars, and their TLS handshakes.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    sync::Arc,
    time::{Duration, Instant},
};

use mio::{Interest, event::Event, net::TcpListener};
use rustls::ServerConfig;
use splice_identity::{Credentials, Identity};
use splice_io::{Stream, socket::configure_link};
use splice_proto::outbound::{Network, SessionServer, SocketKey};

use crate::sockets::{LISTENER_TOKEN, Permit, Sockets};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Beyond this, a new connection replaces the oldest incomplete handshake.
const MAX_HANDSHAKE_COUNT: usize = 256;
/// Few, so that a storm of moves does not delay the established sessions.
const TURN_STEP_COUNT: usize = 4;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub struct Acceptor {
    listener: TcpListener,
    config: Arc<ServerConfig>,
    count_link: Box<dyn Fn() -> Permit + Send>,
    /// When the listener may have a connection.
    accept_time: Option<Instant>,
    /// The deadlines of the handshakes, by the numbers of their keys. Those rise with time.
    handshakes: BTreeMap<u64, Instant>,
    ready_numbers: BTreeSet<u64>,
    last_number: u64,
}

impl Acceptor {
    pub fn new(
        listener: std::net::TcpListener,
        credentials: &Credentials,
        sockets: &Sockets,
        count_link: Box<dyn Fn() -> Permit + Send>,
    ) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        configure_link(&listener)?;
        let mut listener = TcpListener::from_std(listener);
        sockets.registry.register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
        let (config, accept_time) =
            (credentials.build_outbound_server_config().into(), Some(Instant::now()));
        let (handshakes, ready_numbers, last_number) = Default::default();
        Ok(Self {
            listener,
            config,
            count_link,
            accept_time,
            handshakes,
            ready_numbers,
            last_number,
        })
    }

    /// Passes `event` to the listener, a handshake or `server`.
    pub fn handle_event(
        &mut self,
        event: &Event,
        sockets: &mut Sockets,
        server: &mut SessionServer,
    ) {
        match sockets.handle_event(event) {
            Some(SocketKey::Standby(number)) if self.handshakes.contains_key(&number) => {
                self.ready_numbers.insert(number);
            }
            Some(key) => server.handle_socket_event(key),
            None if event.token() == LISTENER_TOKEN => self.accept_time = Some(Instant::now()),
            None => {}
        }
    }

    /// Gives `server` each link whose peer has proved to be an instance. Returns the next deadline.
    pub fn run_turn(
        &mut self,
        sockets: &mut Sockets,
        server: &mut SessionServer,
        now: Instant,
    ) -> Option<Instant> {
        for _ in 0..TURN_STEP_COUNT {
            if self.accept_time.is_some_and(|time| time <= now) {
                match self.accept_connection(sockets, now).map_err(|error| error.kind()) {
                    Ok(()) | Err(ErrorKind::ConnectionAborted) => {}
                    Err(ErrorKind::WouldBlock) => self.accept_time = None,
                    Err(_) => self.accept_time = Some(now + ACCEPT_RETRY_INTERVAL),
                }
            }
            if let Some(number) = self.ready_numbers.pop_first() {
                self.advance_handshake(number, sockets, server, now);
            }
        }
        while let Some((&number, &deadline)) = self.handshakes.first_key_value()
            && (deadline <= now || self.handshakes.len() > MAX_HANDSHAKE_COUNT)
        {
            self.handshakes.remove(&number);
            self.ready_numbers.remove(&number);
            sockets.close(SocketKey::Standby(number), false);
        }
        let step_time = (!self.ready_numbers.is_empty()).then_some(now);
        [step_time, self.accept_time, self.handshakes.values().next().copied()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Stops accepting. A successor's copy of the listener stays open.
    pub fn release_listener(mut self, sockets: &Sockets) {
        let _ = sockets.registry.deregister(&mut self.listener);
    }

    fn accept_connection(&mut self, sockets: &mut Sockets, now: Instant) -> io::Result<()> {
        let stream = Stream::accept_tls(self.listener.accept()?.0, self.config.clone())?;
        self.last_number += 1;
        sockets.insert_stream(
            SocketKey::Standby(self.last_number),
            stream,
            Some((self.count_link)()),
        )?;
        self.handshakes.insert(self.last_number, now + HANDSHAKE_TIMEOUT);
        Ok(())
    }

    fn advance_handshake(
        &mut self,
        number: u64,
        sockets: &mut Sockets,
        server: &mut SessionServer,
        now: Instant,
    ) {
        let key = SocketKey::Standby(number);
        if matches!(sockets.poll_connected(key), Ok(false)) {
            return;
        }
        self.handshakes.remove(&number);
        match Identity::from_peer_certificates(
            sockets.get_stream(key).and_then(Stream::peer_certificates),
        ) {
            Ok(Identity::Instance { service_id, instance_id }) => {
                server.accept_link(number, (service_id, instance_id), now);
            }
            _ => sockets.close(key, false),
        }
    }
}
