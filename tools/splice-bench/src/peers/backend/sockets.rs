//! The backend behind the peers: one thread and listener for each service.

use std::{
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::Result;
use mio::{Events, Token, Waker};
use rustls::ServerConfig;

use super::{Responder, datagrams::DatagramServer};
use crate::{
    peers::cores::{Cores, run_on_cores},
    service::SocketServer,
};

pub(super) const STOP_TOKEN: Token = Token(usize::MAX);

/// Running backends. Dropping it stops them.
pub struct SocketBackends {
    pub addresses: Vec<SocketAddr>,
    threads: Vec<(Waker, JoinHandle<Result<()>>)>,
}

impl SocketBackends {
    pub fn start(
        service_count: usize,
        tls: Option<Arc<ServerConfig>>,
        ip: Ipv4Addr,
        is_udp: bool,
        can_busy_poll: bool,
        cores: &Cores,
    ) -> Result<Self> {
        let mut backends = Self { addresses: Vec::new(), threads: Vec::new() };
        let should_busy_poll = can_busy_poll && service_count <= cores.backends.len();
        for index in 0..service_count {
            let (address, waker, run_server): (_, _, Box<dyn FnOnce() -> _ + Send>) = if is_udp {
                let server = DatagramServer::bind((ip, 0).into())?;
                let waker = Waker::new(server.poll.registry(), STOP_TOKEN)?;
                (
                    server.socket.local_addr()?,
                    waker,
                    Box::new(move || server.run_loop(should_busy_poll)),
                )
            } else {
                let server = SocketServer::bind((ip, 0).into(), tls.clone(), Responder::default())?;
                let waker = Waker::new(server.poll.registry(), STOP_TOKEN)?;
                (
                    server.listener.local_addr()?,
                    waker,
                    Box::new(move || run_server(server, should_busy_poll)),
                )
            };
            backends.addresses.push(address);
            let own_cores =
                if should_busy_poll { &cores.backends[index..=index] } else { &cores.backends };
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

/// Runs one service as a process of its own, until it is killed.
pub fn run_forwarded_server(port: u16) -> Result<()> {
    let address = (Ipv4Addr::UNSPECIFIED, port).into();
    run_server(SocketServer::bind(address, None, Responder::default())?, false)
}

fn run_server(mut server: SocketServer<Responder>, should_busy_poll: bool) -> Result<()> {
    let mut events = Events::with_capacity(256);
    while events.iter().all(|event| event.token() != STOP_TOKEN) {
        let timeout = server.handler.get_timeout().unwrap_or(Duration::from_secs(60));
        server.poll_events(&mut events, if should_busy_poll { Duration::ZERO } else { timeout })?;
        events.iter().try_for_each(|event| server.handle_event(event))?;
        server.handler.send_due_messages(&mut server.clients);
        // Each connection is written once in a turn.
        server.flush_clients();
        server.handler.failure.take().map_or(Ok(()), Err)?;
    }
    Ok(())
}
