//! The established TCP and TLS clients of one worker: opening, scheduling and closing.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, IoSlice},
    mem,
    time::{Duration, Instant},
};

use mio::event::Event;
use rustc_hash::FxHashMap;
use slab::Slab;
use splice_io::ReadBuffer;
use splice_proto::{
    frame::AbortReason,
    tunnel::{self, OpenError},
};

use super::{
    NewClient,
    client::{Client, InputState, OutputState},
    output::Staging,
    socket_buffers::SocketBuffers,
};
use crate::{
    backend::ServiceKey,
    close_log::{CloseReason, CloseRecord},
    mailbox::Message,
    token::Source,
    worker::{Context, Leg},
};

/// How often waiting clients are retried and lingering ones checked.
const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// The longest that a client's reset waits for the service to take more of the input before it.
const MAX_RESET_DELAY: Duration = Duration::from_secs(10);

/// The clients whose tunnels this worker owns.
pub(crate) struct Clients {
    table: Slab<Client>,
    /// Clients with work, served round-robin. An item counts only if the client's `is_queued` is set.
    queue: VecDeque<u32>,
    staging: Staging,
    read_buffer: ReadBuffer,
    socket_buffers: SocketBuffers,
    /// Clients whose service has no tunnel yet, no link, or no space for another stream.
    waiting: FxHashMap<ServiceKey, VecDeque<NewClient>>,
    /// Clients whose stream has ended in both directions, but whose last bytes may be undelivered.
    lingering: FxHashMap<u32, Linger>,
    next_tick: Instant,
}

struct Linger {
    deadline: Instant,
    /// The client is closed at the deadline unless this count has fallen.
    undelivered_len: usize,
}

impl Clients {
    /// `link_input` is the buffer that the payload of every tunnel event borrows.
    pub(crate) fn new(link_input: &[u8]) -> Self {
        Self {
            table: Slab::new(),
            queue: VecDeque::new(),
            staging: Staging::new(link_input),
            read_buffer: ReadBuffer::new(),
            socket_buffers: SocketBuffers::default(),
            waiting: FxHashMap::default(),
            lingering: FxHashMap::default(),
            next_tick: Instant::now(),
        }
    }

    /// Opens a stream for `client`, on this worker or on the one that its lease names.
    pub(crate) fn add_client(&mut self, client: NewClient, context: &mut Context) {
        let lease = &client.details.lease;
        if lease.worker_index != context.worker_index {
            return context.shared.mailboxes[lease.worker_index].send(Message::Client(client));
        }
        let service = context.backend.attach(lease);
        if let Some(client) = self.try_open(client, service, context) {
            self.waiting.entry(service).or_default().push_back(client);
        }
    }

    pub(crate) fn open_waiting_clients(&mut self, service: ServiceKey, context: &mut Context) {
        let Some(mut clients) = self.waiting.remove(&service) else { return };
        while let Some(client) = clients.pop_front() {
            if let Some(client) = self.try_open(client, service, context) {
                clients.push_front(client);
                self.waiting.insert(service, clients);
                return;
            }
        }
    }

    #[inline]
    pub(crate) fn handle_event(&mut self, index: usize, event: &Event) {
        if let Some(client) = queue_client(&mut self.table, &mut self.queue, index as u32) {
            client.stream.handle_event(event);
            client.has_error_event |= event.is_error();
        }
    }

    #[inline]
    pub(crate) fn handle_tunnel_event(&mut self, index: u32, event: tunnel::Event) {
        use tunnel::Event::*;
        let Some(client) = queue_client(&mut self.table, &mut self.queue, index) else { return };
        match event {
            Data { data, .. } => self.staging.stage_payload(&mut client.staged, data),
            Finished { .. } => client.output_state = OutputState::Finishing,
            Stopped { .. } if client.input_state == InputState::Open => {
                client.input_state = InputState::Discarding;
            }
            // TCP cannot fail one direction alone.
            Reset { code, .. } => {
                client.output_state = OutputState::Aborted(AbortReason::Service(code))
            }
            Aborted { reason, .. } => client.output_state = OutputState::Aborted(reason),
            Stopped { .. } | Writable { .. } | Opened { .. } | Datagram { .. } => {}
        }
    }

    /// Resets a client whose tunnel is lost, unless the service had already closed it cleanly.
    pub(crate) fn abort_client(&mut self, index: u32, reason: AbortReason) {
        if let Some(client) = queue_client(&mut self.table, &mut self.queue, index) {
            // The service's next tunnel uses the same ids for other streams.
            client.stream_id = None;
            if client.input_state == InputState::Open || client.output_state == OutputState::Open {
                client.output_state = OutputState::Aborted(reason);
            }
        }
    }

    pub(crate) fn close_all(&mut self, reason: AbortReason, context: &mut Context) {
        for index in self.table.iter().map(|(index, _)| index as u32).collect::<Vec<_>>() {
            self.close_client(index, reason.into(), None, context);
        }
    }

    pub(crate) fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let has_timers = !self.waiting.is_empty() || !self.lingering.is_empty();
        if self.queue.is_empty() { has_timers.then_some(self.next_tick) } else { Some(now) }
    }

    /// Serves each queued client once. On return, nothing refers to `link_input`.
    pub(crate) fn serve_clients(&mut self, link_input: &[u8], context: &mut Context) {
        if context.now >= self.next_tick {
            self.run_timers(context);
        }
        let mut slices = Vec::new();
        for _ in 0..self.queue.len() {
            let Some(index) = self.queue.pop_front() else { break };
            let Some(client) = self.table.get_mut(index as usize) else { continue };
            if !mem::take(&mut client.is_queued) {
                continue;
            }
            slices.clear();
            slices.extend(
                self.staging.list_payloads(client.staged.take(), link_input).map(IoSlice::new),
            );
            let tunnel = context.backend.get_tunnel(client.service);
            let result = client.relay_bytes(&mut slices, tunnel, &mut self.read_buffer);
            self.socket_buffers.record_traffic(index, client, context);
            if client.is_queued {
                self.queue.push_back(index);
            }
            if result.is_err() || client.output_state != OutputState::Open {
                self.advance_close(index, result, context);
            }
        }
        self.staging.clear();
    }

    /// Returns `client` if it has to wait.
    fn try_open(
        &mut self,
        mut client: NewClient,
        service: ServiceKey,
        context: &mut Context,
    ) -> Option<NewClient> {
        let index = self.table.vacant_key() as u32;
        let timeout = Duration::from_millis(context.shared.config.timeouts.connect_ms);
        let is_overdue = context.now >= client.details.start_time + timeout;
        let tunnel = context.backend.get_tunnel_for_new_client(service, is_overdue);
        let id = match tunnel
            .map(|tunnel| tunnel.open_stream(client.describe_stream(), Leg::Tcp(index)))
        {
            Some(Ok(id)) => id,
            failure => {
                return expire_client(
                    client,
                    is_overdue,
                    failure.and_then(Result::err),
                    service,
                    context,
                );
            }
        };
        context
            .shared
            .metrics
            .opens
            .get_or_create(&[("protocol", client.details.scheme.as_str())])
            .inc();
        let registration =
            Source::Client(index as usize).register_socket(&context.registry, &mut client.stream);
        self.table.insert(Client::new(client, service, id));
        match registration {
            Ok(()) => _ = queue_client(&mut self.table, &mut self.queue, index),
            Err(error) => {
                self.close_client(index, CloseReason::DescriptorLimit, Some(error), context)
            }
        }
        None
    }

    fn advance_close(&mut self, index: u32, result: io::Result<()>, context: &mut Context) {
        let client = &self.table[index as usize];
        match (client.output_state, client.input_state, result) {
            (OutputState::Aborted(reason), ..) => {
                self.close_client(index, reason.into(), None, context)
            }
            // The kernel soon abandons a closed socket whose peer does not read, so it stays open.
            (OutputState::Finished, InputState::Ended, result)
                if result.is_err() || client.count_undelivered_bytes() == 0 =>
            {
                self.close_client(index, CloseReason::Finished, None, context);
            }
            (.., Err(error)) => {
                self.close_client(index, classify_error(&error).into(), Some(error), context)
            }
            (OutputState::Failed, ..) if client.is_queued => _ = self.lingering.remove(&index),
            (OutputState::Failed, ..)
            | (_, InputState::Discarding, _)
            | (OutputState::Finished, InputState::Ended, _) => {
                self.lingering.entry(index).or_insert_with(|| Linger::new(client, context));
            }
            _ => {}
        }
    }

    fn run_timers(&mut self, context: &mut Context) {
        self.next_tick = context.now + TICK_INTERVAL;
        self.socket_buffers.shrink_idle_buffers(&self.table, context);
        for service in self.waiting.keys().copied().collect::<Vec<_>>() {
            self.open_waiting_clients(service, context);
        }
        let expired = self.lingering.extract_if(|_, linger| linger.deadline <= context.now);
        for (index, previous) in expired.collect::<Vec<_>>() {
            let linger = Linger::new(&self.table[index as usize], context);
            if self.table[index as usize].output_state == OutputState::Failed {
                self.close_client(index, AbortReason::Client(0).into(), None, context);
            } else if linger.undelivered_len < previous.undelivered_len {
                self.lingering.insert(index, linger);
            } else if linger.undelivered_len == 0 {
                self.close_client(index, CloseReason::Finished, None, context);
            } else {
                self.close_client(index, CloseReason::LingerTimeout, None, context);
            }
        }
    }

    fn close_client(
        &mut self,
        index: u32,
        reason: CloseReason,
        error: Option<io::Error>,
        context: &mut Context,
    ) {
        let client = self.table.remove(index as usize);
        self.lingering.remove(&index);
        self.socket_buffers.remove_client(index);
        let mut offsets = None;
        if let Some((tunnel, id)) = context.backend.get_tunnel(client.service).zip(client.stream_id)
        {
            offsets = tunnel.offsets(id);
            let abort_reason = match reason {
                CloseReason::Aborted(reason) => reason,
                CloseReason::DescriptorLimit => AbortReason::BudgetExhausted,
                _ => AbortReason::ClientTimeout,
            };
            tunnel.remove_stream(id, abort_reason);
        }
        context.shared.close_log.record(CloseRecord {
            stream: client.stream_id,
            offsets,
            detail: error.map(|error| error.to_string()),
            ..client.details.build_record(reason, client.service, context)
        });
        if reason == CloseReason::Finished {
            client.details.reuse_connection(client.stream, context);
        } else {
            client.stream.reset();
        }
    }
}

impl Linger {
    fn new(client: &Client, context: &Context) -> Self {
        let mut timeout = Duration::from_millis(context.shared.config.timeouts.linger_ms);
        if client.output_state == OutputState::Failed {
            timeout = timeout.min(MAX_RESET_DELAY);
        }
        Self { deadline: context.now + timeout, undelivered_len: client.count_undelivered_bytes() }
    }
}

#[inline]
fn queue_client<'a>(
    table: &'a mut Slab<Client>,
    queue: &mut VecDeque<u32>,
    index: u32,
) -> Option<&'a mut Client> {
    let client = table.get_mut(index as usize)?;
    if !mem::replace(&mut client.is_queued, true) {
        queue.push_back(index);
    }
    Some(client)
}

/// Resets a client that has waited too long for its stream, and returns any other.
fn expire_client(
    client: NewClient,
    is_overdue: bool,
    error: Option<OpenError>,
    service: ServiceKey,
    context: &Context,
) -> Option<NewClient> {
    let reason = match error {
        _ if context.backend.is_deleted(service) => AbortReason::ServiceDeleted.into(),
        _ if !is_overdue => return Some(client),
        Some(OpenError::BudgetExhausted) => AbortReason::BudgetExhausted.into(),
        _ => CloseReason::ConnectTimeout,
    };
    context.shared.close_log.record(client.details.build_record(reason, service, context));
    client.stream.reset();
    None
}

fn classify_error(error: &io::Error) -> AbortReason {
    match error.kind() {
        ErrorKind::TimedOut | ErrorKind::HostUnreachable => AbortReason::ClientTimeout,
        ErrorKind::InvalidData => AbortReason::ClientProtocol,
        _ => AbortReason::Client(0),
    }
}
