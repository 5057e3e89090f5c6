//! Relays each stream and UDP flow to a server that the sidecar's child runs.

mod addresses;
mod arguments;
mod connection;
mod connector;
mod exit;
mod handover;
mod host_address;
mod listener;
mod proxy_header;
mod relay;
mod relays;
mod server;
mod udp;
mod websocket;

use std::{
    io,
    net::SocketAddr,
    os::fd::AsFd,
    task::Poll,
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result};
use splice_api::Scheme;
use splice_sdk::{
    Activation, CloseReason, ConnectionId, Context, Options, Service, StopReason, StreamId,
};

pub(crate) use self::{
    addresses::{Client, is_reserved_address, select_addresses},
    arguments::{ForwardArguments, LaunchDetails},
    connector::open_namespace_socket,
    server::Isolation,
};
use self::{
    connection::{ConnectionState, configure_socket},
    relay::Relay,
    relays::{RelayTable, reset_stream},
    server::Server,
    udp::{FIRST_UDP_KEY, RelayState, UdpRelay},
};
use crate::{
    child::{ChildArguments, EXIT_KEY, NamespaceSource},
    image::{MoveSource, MoveTarget, RefusalMonitor, WAKE_KEY, Wakeup},
};

/// This fraction of the descriptors stays free for links, listeners, unused sockets and control.
const DESCRIPTOR_RESERVE_DIVISOR: usize = 16;
const MIN_RESERVED_DESCRIPTOR_COUNT: usize = 96;
const LISTENER_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The order of the fields is the order in which they must be dropped.
pub(crate) struct Forwarder {
    source: Option<splice_sdk::Result<MoveSource>>,
    target: Option<MoveTarget>,
    relays: RelayTable,
    udp: Option<UdpRelay>,
    /// The source's flows, from the snapshot until the server is restored.
    restored_flows: Option<RelayState>,
    /// `None` on a move's target or a standby, until it has restored or started one.
    server: Option<Server>,
    monitor: Option<RefusalMonitor>,
    /// An error is why the server shares the host's namespaces.
    isolation: Result<Isolation>,
    /// The server was started at the activation, and does not listen yet.
    is_starting: bool,
    /// The relays that connected in this turn. One check of the listener covers them all.
    unchecked_keys: Vec<usize>,
    /// Set once the server has exited.
    flush_deadline: Option<Instant>,
    is_activated: bool,
    max_relay_count: usize,
    wakeup: Wakeup,
    address: SocketAddr,
    arguments: ForwardArguments,
    child_arguments: ChildArguments,
    launch: LaunchDetails,
}

impl Forwarder {
    /// Unless an image may arrive, starts the child and waits until it listens.
    pub fn start(
        child_arguments: ChildArguments,
        arguments: ForwardArguments,
        options: &mut Options,
    ) -> Result<Self> {
        let address = arguments.address.context("--forward is missing")?;
        anyhow::ensure!(
            address.ip().is_loopback(),
            "--forward address {address} is not a loopback address"
        );
        let descriptor_limit = splice_node::raise_descriptor_limit() as usize;
        let reserved_count =
            (descriptor_limit / DESCRIPTOR_RESERVE_DIVISOR).max(MIN_RESERVED_DESCRIPTOR_COUNT);
        let launch = LaunchDetails::read();
        let is_first = launch.is_move_target == Some(false);
        let mut forwarder = Self {
            source: None,
            target: None,
            relays: RelayTable::new(!is_first),
            udp: None,
            restored_flows: None,
            server: None,
            monitor: None,
            isolation: NamespaceSource::open().and_then(Isolation::create),
            is_starting: false,
            unchecked_keys: Vec::new(),
            flush_deadline: None,
            is_activated: false,
            max_relay_count: descriptor_limit - reserved_count.min(descriptor_limit / 2),
            wakeup: Wakeup::new()?,
            address,
            arguments,
            child_arguments,
            launch,
        };
        options.raw_websocket = true;
        options.replica_refusal = Some("an unmodified server takes no checkpoints".into());
        // Replies come on many sockets, and would wait for a whole further interval.
        options.max_batching_delay = Duration::ZERO;
        if let Err(cause) = forwarder.check_image_support() {
            tracing::warn!("{cause}");
            options.move_refusal = Some(format!(
                "{cause}; readdress it, or force the move, which resets its connections"
            ));
        }
        options.restarts_if_forced = true;
        options.moves_as_image = options.move_refusal.is_none();
        if is_first {
            forwarder.spawn_server()?.wait_until_listening()?;
        }
        Ok(forwarder)
    }

    fn spawn_server(&mut self) -> Result<&mut Server> {
        let (arguments, isolation) = (self.child_arguments.clone(), self.isolation.as_ref().ok());
        let control_addresses = &self.launch.control_addresses;
        let server = Server::spawn(arguments, self.address, isolation, control_addresses)?;
        Ok(self.server.insert(server))
    }

    fn check_descriptor_limit(&self) -> io::Result<()> {
        let flow_count = self.udp.as_ref().map_or(0, UdpRelay::count_descriptors);
        if self.relays.count_relays() + flow_count >= self.max_relay_count {
            let message = format!("RLIMIT_NOFILE allows only {} connections", self.max_relay_count);
            return Err(io::Error::other(message));
        }
        Ok(())
    }

    fn open_relay(&mut self, context: &mut Context, stream: StreamId) -> io::Result<usize> {
        self.check_descriptor_limit()?;
        let info = context.stream_info(stream).ok_or(io::ErrorKind::NotConnected)?.client;
        let client = Client::new(info.client_address.ip(), self.launch.is_single_machine);
        let mut relay = if self.arguments.proxy_protocol {
            // A server takes the client's address from the header only if it trusts the sender.
            let header = proxy_header::encode_header(info.client_address, info.public_address);
            Relay::new(stream, Client::Local(self.address.ip()), header)
        } else {
            Relay::new(stream, client, Vec::new())
        };
        relay.set_rewriter(self.arguments.create_rewriter(&info, client, self.isolation.is_ok()));
        if matches!(info.protocol, Scheme::Ws | Scheme::Wss) {
            relay.expect_http_response();
        }
        Ok(self.relays.insert_relay(relay))
    }

    /// Lets a relay connect, or do whatever else it can do now.
    fn advance_relay(&mut self, context: &mut Context, key: usize) {
        let Some((relay, server)) = self.relays.get(key).zip(self.server.as_mut()) else { return };
        let is_unconnected = relay.connection().state() == ConnectionState::Unconnected;
        if is_unconnected && context.is_active() && server.connector.is_tcp_starting() {
            context.set_timer(key as u64, LISTENER_POLL_INTERVAL);
        } else if is_unconnected {
            self.relays.update_relay(context, key, |relay, context, _| {
                let socket = server.connector.connect(relay.client())?;
                configure_socket(&socket)?;
                context.register_io(socket.as_fd(), key as u32)?;
                relay.attach_socket(socket);
                Ok(())
            });
        } else if relay.is_awaiting_check() {
            self.unchecked_keys.push(key);
        } else {
            self.relays.update_relay(context, key, Relay::transfer_bytes);
        }
    }

    fn update_stream(
        &mut self,
        context: &mut Context,
        stream: StreamId,
        step: impl FnOnce(&mut Relay, &mut Context, &mut [u8]) -> io::Result<()>,
    ) {
        if let Some(key) = self.relays.find_key(stream) {
            self.relays.update_relay(context, key, step);
        }
    }

    fn check_new_connections(&mut self, context: &mut Context) {
        // A key may have passed to a newer relay that is not connected yet.
        self.unchecked_keys
            .retain(|&key| self.relays.get(key).is_some_and(Relay::is_awaiting_check));
        let Some(server) = self.server.as_mut().filter(|_| !self.unchecked_keys.is_empty()) else {
            return;
        };
        let check = server.connector.verify_connections();
        for key in std::mem::take(&mut self.unchecked_keys) {
            self.relays.update_relay(context, key, |relay, context, buffer| match &check {
                Ok(()) => relay.start_transfer(context, buffer),
                Err(error) => Err(io::Error::other(format!("{error:#}"))),
            });
        }
    }
}

impl Service for Forwarder {
    fn handle_start(&mut self, context: &mut Context) -> splice_sdk::Result {
        self.wakeup.register(context)?;
        Ok(self.server.as_ref().map_or(Ok(()), |server| server.child.register_exit(context))?)
    }

    fn handle_activate(&mut self, context: &mut Context, _: Activation) {
        self.is_activated = true;
        self.activate_server(context).unwrap_or_else(|error| context.fail(format!("{error:#}")));
        self.resume_flows(context);
        if let Some(Server { child, .. }) = &self.server {
            publish_save_timeout(child.get_save_timeout());
        }
    }

    fn is_activation_pending(&self) -> bool {
        self.target.as_ref().is_some_and(|target| !target.is_resumed())
    }

    fn handle_stop(&mut self, reason: StopReason) {
        let is_running = self.end_handover();
        self.relays.clear();
        // Dropping it sends SIGKILL. It has nothing to save, and could overwrite the holder's save.
        self.server.take_if(|_| is_running && !self.is_activated);
        if let Some(Server { child, .. }) = self.server.as_mut().filter(|_| is_running) {
            let deadline = Instant::now() + child.get_save_timeout();
            child.terminate_group();
            child.finish_stop(reason, child.get_save_timeout());
            // The restart after a crash does not wait. Status 0 or SIGTERM may follow a final save.
            let has_crashed = self.flush_deadline.is_some() && !child.has_succeeded();
            if let Ok(isolation) = &mut self.isolation
                && !has_crashed
                && reason != StopReason::Moved
            {
                isolation.host_relay.extend_flush(deadline);
            }
        } else {
            publish_save_timeout(Duration::ZERO);
        }
        self.udp = None;
        // The sidecar may stay for its redirects, and the next holder needs the exposed ports.
        self.isolation = Err(anyhow::anyhow!("the instance has stopped"));
    }

    fn handle_open(&mut self, context: &mut Context, stream: StreamId) {
        match self.open_relay(context, stream) {
            Ok(key) => self.advance_relay(context, key),
            Err(error) => reset_stream(context, stream, &error),
        }
    }

    fn handle_data(&mut self, context: &mut Context, stream: StreamId, data: &[u8]) {
        self.update_stream(context, stream, |relay, context, _| relay.write_input(context, data));
    }

    fn handle_finish(&mut self, context: &mut Context, stream: StreamId) {
        self.update_stream(context, stream, |relay, context, _| relay.finish_input(context));
    }

    fn handle_writable(&mut self, context: &mut Context, stream: StreamId) {
        self.update_stream(context, stream, Relay::transfer_bytes);
    }

    fn handle_close(&mut self, context: &mut Context, stream: StreamId, reason: CloseReason) {
        self.update_stream(context, stream, |relay, context, buffer| match reason {
            CloseReason::ClientReset(_) if relay.has_complete_upload() => {
                relay.abandon_output(context, buffer)
            }
            _ if !reason.is_clean() => relay.start_reset(context, buffer),
            _ => Ok(()),
        });
    }

    fn handle_drain_request(&mut self, context: &mut Context, stream: StreamId) -> bool {
        let relay = self.relays.find_key(stream).and_then(|key| self.relays.get_mut(key));
        relay.is_some_and(|relay| relay.start_drain(context))
    }

    fn handle_connection_open(&mut self, context: &mut Context, connection: ConnectionId) {
        if let Err(error) = self.open_flow(context, connection) {
            tracing::info!(%connection, "closing the UDP flow: {error:#}");
            context.close_connection(connection, 0);
        }
    }

    fn handle_datagram(&mut self, context: &mut Context, connection: ConnectionId, data: &[u8]) {
        self.relay_datagram(context, connection, data);
    }

    fn handle_connection_close(&mut self, context: &mut Context, id: ConnectionId, _: CloseReason) {
        self.udp.iter_mut().for_each(|udp| udp.close_flow(context, id));
    }

    fn handle_timer(&mut self, context: &mut Context, key: u64) {
        match key as u32 {
            key @ FIRST_UDP_KEY.. => self.advance_flows(context, key),
            _ => self.advance_relay(context, key as usize),
        }
    }

    fn handle_io(&mut self, context: &mut Context, key: u32) {
        match key {
            EXIT_KEY => self.poll_exit(context),
            WAKE_KEY => self.handle_wakeup(context).unwrap_or_else(|error| context.fail(error)),
            FIRST_UDP_KEY.. => self.advance_flows(context, key),
            _ => self.advance_relay(context, key as usize),
        }
    }

    fn handle_turn_end(&mut self, context: &mut Context) {
        if self.is_starting {
            self.poll_start(context).unwrap_or_else(|error| context.fail(error));
        }
        self.check_new_connections(context);
        self.confirm_output_ends(context);
        if self.flush_deadline.is_some() {
            self.poll_exit(context);
        }
        if let Some(server) = &mut self.server {
            server.child.reap_orphans(context.now());
            server.connector.forget_listeners();
        }
    }

    fn handle_prepare(&mut self, context: &mut Context) {
        self.source = self.check_image_support().is_ok().then(|| self.start_source(context));
    }

    fn poll_prepare(&mut self, context: &mut Context) -> Poll<splice_sdk::Result> {
        self.poll_source(context, MoveSource::poll_prepare)
    }

    fn poll_freeze(&mut self, context: &mut Context) -> Poll<splice_sdk::Result> {
        self.get_namespace_flows().into_iter().for_each(|flows| flows.suspend_input());
        std::task::ready!(self.poll_source(context, MoveSource::poll_freeze))?;
        self.get_namespace_flows().into_iter().for_each(|flows| flows.finish_replies(context));
        Poll::Ready(Ok(()))
    }

    fn snapshot(&mut self) -> splice_sdk::Result<Vec<u8>> {
        let flows = postcard::to_vec(&self.get_namespace_flows().map(|flows| flows.state()))?;
        Ok([flows, self.relays.encode_relays()?].concat())
    }

    fn handle_abort(&mut self, context: &mut Context) {
        if let Some(Ok(source)) = self.source.take() {
            source.abort(&mut self.relays);
        }
        if !self.is_starting {
            self.resume_relays(context);
        }
        self.resume_flows(context);
    }

    fn restore_part(&mut self, key: u64, part: Option<&[u8]>) -> splice_sdk::Result {
        self.restore_image_part(key, part.unwrap_or_default())
    }

    fn restore(&mut self, snapshot: &[u8]) -> splice_sdk::Result {
        let target = self.target.as_mut().ok_or_else(MoveTarget::refuse_declared_state)?;
        let relays;
        (self.restored_flows, relays) = postcard::take_from_bytes(snapshot)?;
        target.restore_snapshot(relays);
        Ok(())
    }

    fn poll_restore(&mut self, context: &mut Context) -> Poll<splice_sdk::Result> {
        std::task::ready!(self.poll_target(context))?;
        let state = self.restored_flows.take();
        let result = state.map_or(Ok(()), |state| self.start_udp_relay(context, state));
        Poll::Ready(result.map_err(|error| format!("{error:#}").into()))
    }
}

/// Has the agent, if there is one, delay its SIGKILL by `timeout`.
fn publish_save_timeout(timeout: Duration) {
    let Some(launch_file) = std::env::var_os(splice_api::LAUNCH_FILE_VARIABLE) else { return };
    let path =
        std::path::Path::new(&launch_file).with_file_name(splice_api::SAVE_TIMEOUT_FILE_PATH);
    let result = std::fs::File::create(&path).and_then(|it| it.set_len(timeout.as_millis() as u64));
    if let Err(error) = result {
        tracing::warn!(%error, ?path, "cannot ask the agent for the time of a final save");
    }
}
