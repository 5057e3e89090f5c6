//! The load generator of every benchmark: client connections, their timers and the event loop.
//!
//! A benchmark supplies a [`Traffic`], which decides what its clients send and verifies what they
//! receive.

mod timers;

use std::time::{Duration, Instant};

use anyhow::Result;
use slab::Slab;
use splice_io::Pacer;
use timers::{ConnectionTimers, Deadlines};

use crate::{
    random::Random,
    time::{Micros, read_clock},
    transport::{AnyTransport, BATCH_LEN, Closure, ConnectOptions, Network, Transport},
};

/// The behaviour of one benchmark's clients.
pub trait Traffic {
    /// The state of one client.
    type Client;

    fn get_generator(&mut self) -> &mut Generator<Self::Client>;

    fn read_clock(&self) -> Micros {
        read_clock()
    }

    /// Does the due work that no connection's input or timer causes. Returns the latest time of
    /// the next call, or `None` to end the run.
    fn start_turn(&mut self) -> Result<Option<Micros>>;

    /// Handles input for the connection `key`, or its timer, which may expire early. It must
    /// schedule the timer again or remove the connection.
    fn advance_client(&mut self, key: usize) -> Result<()>;
}

/// Runs `traffic` to its end. With a `pacer`, turns with little work are spaced.
pub fn run_traffic(traffic: &mut impl Traffic, mut pacer: Option<Pacer>) -> Result<()> {
    let (mut turn_start, mut event_count, mut now) = (Instant::now(), 0, 0);
    while let Some(deadline) = traffic.start_turn()? {
        let Generator { network, timers, .. } = traffic.get_generator();
        let deadline = deadline.min(timers.get_next_deadline());
        if let Some(pacer) = &mut pacer {
            pacer.record_turn(turn_start, event_count);
            if event_count < BATCH_LEN && !network.has_queued_packets() && deadline > now {
                pacer.wait_for_next_turn(turn_start);
            }
        }
        let timeout = Duration::from_micros(deadline.saturating_sub(traffic.read_clock()));
        event_count = traffic.get_generator().network.poll_events(timeout)?;
        (turn_start, now) = (Instant::now(), traffic.read_clock());
        handle_arrivals(traffic)?;
        handle_timers(traffic)?;
    }
    Ok(())
}

/// The clients of one thread, each with the state `C`.
pub struct Generator<C> {
    pub network: Network,
    /// The key of a TCP connection is also its token.
    pub connections: Slab<Connection<C>>,
    timers: ConnectionTimers,
}

/// A client and its transport.
pub struct Connection<C> {
    pub client: C,
    /// `None` while the client is not connected.
    pub transport: Option<AnyTransport>,
    deadlines: Deadlines,
}

impl<C> Connection<C> {
    pub fn new(client: C, transport: Option<AnyTransport>) -> Self {
        Self { client, transport, deadlines: Deadlines::default() }
    }
}

impl<C> Generator<C> {
    /// Gives `clients`, which are not connected, the keys from 0 up.
    pub fn new(network: Network, clients: impl IntoIterator<Item = C>) -> Self {
        let connections = clients.into_iter().map(|client| Connection::new(client, None));
        let timers = ConnectionTimers::default();
        Self { network, connections: connections.enumerate().collect(), timers }
    }

    /// Starts connecting the client `key`. Fails only if this machine lacks a resource.
    pub fn open_transport(
        &mut self,
        key: usize,
        options: ConnectOptions,
        random: &mut Random,
    ) -> Result<()> {
        let transport = AnyTransport::connect(options, key, &mut self.network, random)?;
        self.connections[key].transport = Some(transport);
        Ok(())
    }

    /// Queues `data` on the first stream of the client `key`, and sends what it can. Returns the time at which
    /// the transport next has work.
    pub fn send_data(&mut self, key: usize, data: &[u8], now: Micros) -> Result<Micros, Closure> {
        self.update_transport(key, |_, transport, network| {
            transport.write_stream(0, data);
            transport.transmit(network, now)
        })
    }

    /// Ends the output of the TCP client `key`, so that its close is clean.
    pub fn finish_output(&mut self, key: usize) -> Result<Micros, Closure> {
        self.update_transport(key, |_, transport, network| {
            transport.finish_stream(0);
            transport.transmit(network, 0)
        })
    }

    /// Calls `function` with the client `key` and its transport.
    pub fn update_transport<T>(
        &mut self,
        key: usize,
        function: impl FnOnce(&mut C, &mut dyn Transport, &mut Network) -> Result<T, Closure>,
    ) -> Result<T, Closure> {
        let Connection { client, transport, .. } = &mut self.connections[key];
        let transport = transport.as_mut().ok_or_else(|| Closure::from_error("no connection"))?;
        transport.update(|transport| function(client, transport, &mut self.network))
    }

    /// Returns the socket of a TCP client that vanishes, which must stay open to stay silent.
    pub fn close_transport(&mut self, key: usize, closure: &Closure) -> Option<splice_io::Stream> {
        self.connections[key].transport.take()?.close(closure, &mut self.network)
    }

    pub fn is_connected(&self, key: usize) -> bool {
        self.connections[key].transport.is_some()
    }

    pub fn is_in_tcp_handshake(&self, key: usize) -> bool {
        matches!(&self.connections[key].transport, Some(AnyTransport::Tcp(it)) if it.is_handshaking())
    }

    pub fn get_client(&mut self, key: usize) -> &mut C {
        &mut self.connections[key].client
    }

    /// Frees `key`, whose transport must be closed.
    pub fn remove_client(&mut self, key: usize) -> C {
        let mut connection = self.connections.remove(key);
        self.timers.cancel_timer(key, &mut connection.deadlines);
        connection.client
    }

    /// Has the client `key` advance no later than `deadline`.
    pub fn schedule_timer(&mut self, key: usize, deadline: Micros, now: Micros) {
        self.timers.schedule_timer(key, &mut self.connections[key].deadlines, deadline, now);
    }
}

fn handle_arrivals(traffic: &mut impl Traffic) -> Result<()> {
    let mut arrivals = traffic.get_generator().network.take_arrivals().into_iter().peekable();
    while let Some((key, arrival)) = arrivals.next() {
        let (now, connection) =
            (traffic.read_clock(), traffic.get_generator().connections.get_mut(key));
        let Some(transport) = connection.and_then(|it| it.transport.as_mut()) else { continue };
        transport.update(|transport| transport.handle_arrival(arrival, now));
        if arrivals.peek().is_none_or(|(next_key, _)| *next_key != key) {
            traffic.advance_client(key)?;
        }
    }
    Ok(())
}

fn handle_timers(traffic: &mut impl Traffic) -> Result<()> {
    let now = traffic.read_clock();
    for _ in 0..BATCH_LEN {
        let Some(key) = traffic.get_generator().timers.find_expired(now) else { break };
        traffic.advance_client(key)?;
    }
    Ok(())
}
