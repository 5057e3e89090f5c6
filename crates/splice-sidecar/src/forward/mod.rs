//! Relays each stream to a TCP server that the sidecar's child runs.

mod listener;
mod proxy_header;
mod relay;
mod source;
mod websocket;

use std::{
    io,
    net::{SocketAddr, TcpListener},
    os::fd::AsFd,
    time::Duration,
};

use anyhow::Result;
use rustc_hash::FxHashMap;
use slab::Slab;
use splice_api::Scheme;
use splice_sdk::{CloseReason, Context, Service, StopReason, StreamId};

use self::{listener::ListenerCheck, relay::Relay, source::SourceSelector};
use crate::child::{Child, ChildArguments, EXIT_KEY};

const READ_BUFFER_BYTES: usize = 32 << 10;
/// This fraction of the descriptors stays free for links, listeners and calls to control.
const DESCRIPTOR_RESERVE_DIVISOR: usize = 16;
const MIN_RESERVED_DESCRIPTOR_COUNT: usize = 64;

pub(crate) struct Forwarder {
    /// Keyed as in `handle_io` and `handle_timer`.
    /// A relay outlives its stream until the server has all its input.
    relays: Slab<Relay>,
    keys_by_stream: FxHashMap<StreamId, usize>,
    /// The relays that connected in this turn. One check of the listener covers them all.
    unchecked_keys: Vec<usize>,
    listener: ListenerCheck,
    source: SourceSelector,
    max_relay_count: usize,
    has_proxy_header: bool,
    read_buffer: Box<[u8]>,
    child: Child,
}

impl Forwarder {
    /// Starts the child, and waits until it listens on `address`.
    pub fn start(
        mut arguments: ChildArguments,
        mut address: SocketAddr,
        has_proxy_header: bool,
    ) -> Result<Self> {
        anyhow::ensure!(
            address.ip().is_loopback(),
            "--forward address {address} is not a loopback address"
        );
        if address.port() == 0 {
            address = TcpListener::bind(address)?.local_addr()?;
        }
        let port = address.port().to_string();
        for argument in &mut arguments.command {
            *argument = argument.replace("{port}", &port);
        }
        let mut child = Child::spawn(arguments, "PORT", &port)?;
        let mut listener = ListenerCheck::new(address, child.pid());
        child.wait_for_start(&format!("listen on {address}"), || {
            Ok(listener.refresh()?.then_some(()))
        })?;
        let descriptor_limit = splice_node::raise_descriptor_limit() as usize;
        let reserved_count =
            (descriptor_limit / DESCRIPTOR_RESERVE_DIVISOR).max(MIN_RESERVED_DESCRIPTOR_COUNT);
        Ok(Self {
            relays: Slab::new(),
            keys_by_stream: FxHashMap::default(),
            unchecked_keys: Vec::new(),
            listener,
            source: SourceSelector::new(address),
            max_relay_count: descriptor_limit - reserved_count.min(descriptor_limit / 2),
            has_proxy_header,
            read_buffer: vec![0; READ_BUFFER_BYTES].into(),
            child,
        })
    }

    fn open_relay(&mut self, context: &mut Context, stream: StreamId) -> io::Result<()> {
        if self.relays.len() >= self.max_relay_count {
            let message = format!("RLIMIT_NOFILE allows only {} connections", self.max_relay_count);
            return Err(io::Error::other(message));
        }
        // A server takes the client's address from the header only if it trusts the sender.
        let source = (!self.has_proxy_header).then_some(&self.source);
        let header = context.stream_info(stream).filter(|_| self.has_proxy_header).map(|info| {
            proxy_header::encode_header(info.client.client_address, info.client.public_address)
        });
        let mut relay =
            Relay::connect(stream, self.listener.address(), source, &header.unwrap_or_default())?;
        if context
            .stream_info(stream)
            .is_some_and(|info| matches!(info.client.protocol, Scheme::Ws | Scheme::Wss))
        {
            relay.expect_http_response();
        }
        context.register_io(relay.as_fd(), self.relays.vacant_key() as u32)?;
        self.keys_by_stream.insert(stream, self.relays.insert(relay));
        Ok(())
    }

    /// Runs `step` on a relay, and removes the relay if that fails or ends it.
    fn update_relay(
        &mut self,
        context: &mut Context,
        key: usize,
        step: impl FnOnce(&mut Relay, &mut Context, &mut [u8]) -> io::Result<()>,
    ) {
        let Some(relay) = self.relays.get_mut(key).filter(|_| context.is_active()) else { return };
        let result = step(relay, context, &mut self.read_buffer);
        if let Err(error) = &result {
            reset_stream(context, relay.stream(), error);
        }
        if result.is_err() || relay.is_complete() || relay.poll_reset(context, key as u64) {
            self.keys_by_stream.remove(&self.relays.remove(key).stream());
        }
    }
}

impl Service for Forwarder {
    fn snapshot(&mut self) -> splice_sdk::Result<Vec<u8>> {
        Err("an unmodified server has no snapshot".into())
    }

    fn restore(&mut self, _: &[u8]) -> splice_sdk::Result {
        Err("an unmodified server cannot restore a snapshot".into())
    }

    fn handle_start(&mut self, context: &mut Context) -> splice_sdk::Result {
        Ok(self.child.register_exit(context)?)
    }

    fn handle_stop(&mut self, reason: StopReason) {
        self.relays.clear();
        self.child.terminate_group();
        self.child.finish_stop(reason, Duration::ZERO);
    }

    fn handle_open(&mut self, context: &mut Context, stream: StreamId) {
        if let Err(error) = self.open_relay(context, stream) {
            reset_stream(context, stream, &error);
        }
    }

    fn handle_data(&mut self, context: &mut Context, stream: StreamId, data: &[u8]) {
        if let Some(&key) = self.keys_by_stream.get(&stream) {
            self.update_relay(context, key, |relay, context, _| relay.write_input(context, data));
        }
    }

    fn handle_finish(&mut self, context: &mut Context, stream: StreamId) {
        if let Some(&key) = self.keys_by_stream.get(&stream) {
            self.update_relay(context, key, |relay, context, _| relay.finish_input(context));
        }
    }

    fn handle_writable(&mut self, context: &mut Context, stream: StreamId) {
        if let Some(&key) = self.keys_by_stream.get(&stream) {
            self.update_relay(context, key, Relay::transfer_bytes);
        }
    }

    fn handle_close(&mut self, context: &mut Context, stream: StreamId, reason: CloseReason) {
        let Some(key) = self.keys_by_stream.remove(&stream) else { return };
        if matches!(reason, CloseReason::ClientReset(_)) && self.relays[key].has_complete_upload() {
            self.update_relay(context, key, Relay::abandon_output);
        } else if !reason.is_clean() {
            self.update_relay(context, key, Relay::start_reset);
        }
    }

    fn handle_drain_request(&mut self, context: &mut Context, stream: StreamId) -> bool {
        self.keys_by_stream.get(&stream).is_some_and(|&key| self.relays[key].start_drain(context))
    }

    fn handle_timer(&mut self, context: &mut Context, key: u64) {
        self.update_relay(context, key as usize, Relay::transfer_bytes);
    }

    fn handle_io(&mut self, context: &mut Context, key: u32) {
        if key == EXIT_KEY {
            self.child.ensure_running().unwrap_or_else(|error| context.fail(error));
        } else if self.relays.get(key as usize).is_some_and(Relay::is_awaiting_check) {
            self.unchecked_keys.push(key as usize);
        } else {
            self.update_relay(context, key as usize, Relay::transfer_bytes);
        }
    }

    fn handle_turn_end(&mut self, context: &mut Context) {
        self.child.reap_orphans(context.now());
        // A key may have passed to a newer relay that is not connected yet.
        self.unchecked_keys
            .retain(|&key| self.relays.get(key).is_some_and(Relay::is_awaiting_check));
        if self.unchecked_keys.is_empty() {
            return;
        }
        let check = self.listener.verify_unchanged();
        for key in std::mem::take(&mut self.unchecked_keys) {
            self.update_relay(context, key, |relay, context, buffer| match &check {
                Ok(()) => relay.start_transfer(context, buffer),
                Err(error) => Err(io::Error::other(format!("{error:#}"))),
            });
        }
    }
}

fn reset_stream(context: &mut Context, stream: StreamId, error: &io::Error) {
    tracing::info!(%stream, %error, "resetting the stream: its connection to the server failed");
    context.reset(stream, 0);
}
