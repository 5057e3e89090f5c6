//! The backend behind the peers: one thread and listener for each service.

use std::{
    io::ErrorKind,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::Result;
use mio::{Events, Interest, Poll, Token, Waker, net::TcpListener};
use rustls::ServerConfig;
use slab::Slab;
use splice_io::{Read, ReadBuffer, Stream};
use splice_sdk::StreamId;

use super::{Output, Responder};
use crate::peers::{
    connection::Connection,
    cores::{Cores, run_on_cores},
};

const LISTENER: Token = Token(usize::MAX);
const STOP: Token = Token(usize::MAX - 1);
const BACKLOG: i32 = 4096;

/// Running backends. Dropping it stops them.
pub struct SocketBackends {
    pub addresses: Vec<SocketAddr>,
    threads: Vec<(Waker, JoinHandle<Result<()>>)>,
}

struct Server {
    poll: Poll,
    listener: TcpListener,
    tls: Option<Arc<ServerConfig>>,
    connections: Connections,
    responder: Responder,
    buffer: ReadBuffer,
}

/// Collects a turn's output, so that each connection is written once.
#[derive(Default)]
struct Connections {
    table: Slab<Connection>,
    unflushed_indexes: Vec<usize>,
}

impl SocketBackends {
    pub fn start(
        service_count: usize,
        tls: Option<Arc<ServerConfig>>,
        ip: Ipv4Addr,
        cores: &Cores,
    ) -> Result<Self> {
        let mut backends = Self { addresses: Vec::new(), threads: Vec::new() };
        let should_busy_poll = cores.can_busy_poll() && service_count <= cores.backends.len();
        for index in 0..service_count {
            let (poll, mut listener) = (Poll::new()?, TcpListener::bind((ip, 0).into())?);
            socket2::SockRef::from(&listener).listen(BACKLOG)?;
            poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
            backends.addresses.push(listener.local_addr()?);
            let waker = Waker::new(poll.registry(), STOP)?;
            let (connections, responder, buffer) = Default::default();
            let server =
                Server { poll, listener, tls: tls.clone(), connections, responder, buffer };
            let own_cores =
                if should_busy_poll { &cores.backends[index..=index] } else { &cores.backends };
            let run_server = move || server.run_loop(should_busy_poll.then_some(Duration::ZERO));
            backends
                .threads
                .push((waker, run_on_cores(own_cores, || Ok(thread::spawn(run_server)))?));
        }
        Ok(backends)
    }
}

impl Drop for SocketBackends {
    fn drop(&mut self) {
        self.threads.retain(|(waker, _)| waker.wake().is_ok());
        for (_waker, thread) in self.threads.drain(..) {
            if let Ok(Err(error)) = thread.join() {
                eprintln!("a backend failed: {error:#}");
            }
        }
    }
}

impl Server {
    fn run_loop(mut self, timeout: Option<Duration>) -> Result<()> {
        let mut events = Events::with_capacity(256);
        loop {
            match self.poll.poll(&mut events, timeout) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => result?,
            }
            for event in &events {
                match event.token() {
                    STOP => return Ok(()),
                    LISTENER => self.accept_connections()?,
                    Token(index) => {
                        self.connections.table[index].stream.handle_event(event);
                        self.serve_connection(index)?;
                    }
                }
            }
            for index in self.connections.unflushed_indexes.drain(..) {
                // A failure raises an event, and the next read reports it.
                self.connections.table.get_mut(index).map(Connection::flush_output);
            }
        }
    }

    fn accept_connections(&mut self) -> Result<()> {
        loop {
            let stream = match (self.listener.accept(), &self.tls) {
                (Err(error), _) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                (result, Some(config)) => Stream::accept_tls(result?.0, config.clone())?,
                (result, None) => Stream::plain(result?.0),
            };
            let table = &mut self.connections.table;
            table.insert(Connection::register(stream, self.poll.registry(), table.vacant_key())?);
        }
    }

    /// A wrong byte ends the server, and so fails every client. An I/O error ends one connection.
    fn serve_connection(&mut self, index: usize) -> Result<()> {
        let id = StreamId(index as u64);
        if let Ok(false) = self.connections.table[index].flush_output() {
            return Ok(());
        }
        loop {
            match self.connections.table[index].stream.read(&mut self.buffer, usize::MAX) {
                Ok(Read::Data(data)) => {
                    self.responder.handle_data(id, data, &mut self.connections)?
                }
                Ok(Read::Blocked) => return Ok(()),
                Ok(Read::End) | Err(_) => break,
            }
        }
        let _ = self.connections.table.remove(index).stream.finish();
        self.responder.handle_close(id);
        Ok(())
    }
}

impl Output for Connections {
    fn send_message(&mut self, stream: StreamId, message: &[u8]) {
        let output = &mut self.table[stream.0 as usize].output;
        if output.is_empty() {
            self.unflushed_indexes.push(stream.0 as usize);
        }
        output.extend_from_slice(message);
    }
}
