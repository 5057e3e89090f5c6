//! The test service as a plain server, which knows nothing of Splice and moves as a process image.
//!
//! One thread serves the clients, one rewrites the base state, and one reports to the coordinator.

use std::{
    collections::BTreeSet,
    io,
    net::{Ipv4Addr, SocketAddr},
    os::unix::net::UnixStream,
    thread,
    time::Duration,
};

use anyhow::Result;
use mio::Events;
use rustix::net::sockopt::socket_cookie;

use super::{
    MAINTENANCE_INTERVAL, Server, SocketServer, update_read_stops, websocket::WebSocketLayer,
};
use crate::{
    session::{Script, Violation},
    telemetry::{Counter, PollingLink},
    time::{Interval, Micros},
};

/// Serves service `index` of the coordinator's plan on `port`, until it is stopped.
pub fn run_plain_server(coordinator: SocketAddr, index: u16, port: u16) -> Result<()> {
    splice_node::raise_descriptor_limit();
    let link = &PollingLink::start(coordinator, index)?;
    let group = &link.spec.size.groups[link.plan.services[usize::from(index)].group];
    let create_server = || Server::new(index, Script::new(&link.spec, group));
    let mut base_state = create_server();
    base_state.allocate_base_state();
    let handler = WebSocketLayer::new(create_server());
    let mut sockets = SocketServer::bind((Ipv4Addr::LOCALHOST, port).into(), None, handler)?;
    sockets.backlog_limit_bytes = base_state.script.profile.send_queue_bytes;
    while link.get_time() == 0 {
        thread::sleep(Duration::from_millis(5));
    }
    let moves = MoveDetector::new()?;
    thread::scope(|scope| {
        scope.spawn(|| rewrite_base_state(base_state, link, moves));
        let Err(error) = serve_clients(sockets, link);
        eprintln!("the server has failed: {error:#}");
        std::process::exit(1)
    })
}

fn serve_clients(
    mut sockets: SocketServer<WebSocketLayer<Server>>,
    link: &PollingLink,
) -> Result<std::convert::Infallible> {
    let (mut events, mut moves) = (Events::with_capacity(256), MoveDetector::new()?);
    let (mut next_maintenance, mut read_stop_fault_ids) = (0, BTreeSet::new());
    loop {
        let deadline = sockets.handler.handler.get_deadline().min(next_maintenance);
        let timeout = Duration::from_micros(deadline.saturating_sub(link.get_time()));
        sockets.poll_events(&mut events, timeout)?;
        let pause = moves.detect_pause(link);
        for event in &events {
            sockets.handler.handler.environment.now = link.get_time();
            sockets.handle_event(event)?;
            sockets.flush_clients();
        }
        sockets.handler.run_handler(&mut sockets.clients, |server, host| {
            server.environment.now = link.get_time();
            server.handle_timers(host);
            if let Some(pause) = pause {
                record_move(server, pause);
            }
            if server.environment.now >= next_maintenance {
                next_maintenance = server.environment.now + MAINTENANCE_INTERVAL;
                for fault in link.take_faults() {
                    update_read_stops(&mut read_stop_fault_ids, &fault, server.index);
                }
                server.set_read_stop(host, !read_stop_fault_ids.is_empty());
                server.rewrite_state(host);
                link.submit_observations(&mut server.environment.recorder);
            }
            server.report_changes(host);
        });
        sockets.flush_clients();
    }
}

fn record_move(server: &mut Server, pause: Interval) {
    let member_count = server.get_member_count() as u64;
    let recorder = &mut server.environment.recorder;
    recorder.events.pauses.push(pause);
    recorder.counters[Counter::StateTransfers] += 1;
    recorder.counters[Counter::ConnectionHandovers] += member_count;
    verify_state(server);
}

/// `server` has no clients.
fn rewrite_base_state(mut server: Server, link: &PollingLink, mut moves: MoveDetector) {
    let share_per_s = server.script.profile.state.dirty_share_per_s;
    server.state.rewrite_pages(0.0, link.get_time(), drop);
    loop {
        thread::sleep(Duration::from_micros(MAINTENANCE_INTERVAL));
        if moves.detect_pause(link).is_some() {
            verify_state(&mut server);
            link.submit_observations(&mut server.environment.recorder);
        }
        server.state.rewrite_pages(share_per_s, link.get_time(), drop);
    }
}

fn verify_state(server: &mut Server) {
    if !server.state.verify_pages() {
        server.record_violation(Violation::StateMismatch, None);
    }
}

/// Nothing tells the server of a move, but the kernel then gives each socket a new cookie.
struct MoveDetector {
    sockets: (UnixStream, UnixStream),
    cookie: u64,
    checked_at: Micros,
}

impl MoveDetector {
    fn new() -> io::Result<Self> {
        let sockets = UnixStream::pair()?;
        Ok(Self { cookie: socket_cookie(&sockets.0)?, sockets, checked_at: 0 })
    }

    /// Returns the time since the previous call, if the process has moved in it.
    fn detect_pause(&mut self, link: &PollingLink) -> Option<Interval> {
        let start = std::mem::replace(&mut self.checked_at, link.get_time());
        let cookie = socket_cookie(&self.sockets.0).ok()?;
        let has_moved = cookie != std::mem::replace(&mut self.cookie, cookie);
        has_moved.then(|| Interval { start, end: link.get_time() })
    }
}
