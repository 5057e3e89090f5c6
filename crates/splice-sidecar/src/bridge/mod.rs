//! Presents a child process that speaks the sidecar protocol to the SDK as a [`Service`].

mod channel;
mod closed_streams;
mod commands;
mod descriptions;
mod early_pongs;
mod event_window;
mod frame;
mod hello;
mod http;
mod input_quota;
mod preparation;
mod requests;
mod unanswered_requests;

use std::{
    mem,
    os::fd::{AsFd, BorrowedFd},
    task::{Poll, ready},
    time::Duration,
};

use anyhow::{Context as _, ensure};
use serde_json::{Value, json};
use splice_sdk::{
    Activation, ClientId, CloseReason, ConnectionId, Context, HttpRequest, HttpResponse, Message,
    Options, Protocol, Result, Service, StopReason, StreamId,
};

use self::{
    channel::Channel,
    closed_streams::ClosedStreams,
    commands::{PendingAnswers, apply_command, encode_writable},
    descriptions::{describe_close, describe_stream},
    event_window::{EventWindow, OPEN_BYTES},
    frame::{Command, Event, Frame, MAX_PAYLOAD_BYTES, Reply},
    hello::Hello,
    input_quota::InputQuotas,
    preparation::Preparation,
    requests::Requests,
};
use crate::child::{Child, ChildArguments, EXIT_KEY};

/// How long the libraries wait for running work before the stop hook of a finish or termination.
const STOP_WORK_TIMEOUT: Duration = Duration::from_secs(2);
const CHANNEL_KEY: u32 = 0;
/// Timers and answers cannot be paused, so a service that never reads is given up at this backlog.
const MAX_EVENT_BACKLOG_BYTES: usize = 2 * MAX_PAYLOAD_BYTES;

pub(crate) struct Bridge {
    /// Declared before `child`, so that the child sees the socket close before it is waited for.
    channel: Channel,
    child: Child,
    requests: Requests,
    hello: Hello,
    preparation: Preparation,
    /// `Prepare` was sent, and `Resume` has not followed.
    is_moving: bool,
    has_write_interest: bool,
    freeze_timeout: Duration,
    /// The channel may hold frames that follow the answer to `Checkpoint`.
    has_deferred_frames: bool,
    /// Parts were sent to the service since the last `Sync`.
    has_unsynced_parts: bool,
    /// The answer to `Freeze` or `Checkpoint`, from its poll until `snapshot`.
    snapshot: Vec<u8>,
    /// The events that the last snapshot has left queued in the service, until the turn's end.
    unhandled_events: Vec<u8>,
    /// The closed streams whose `Pong` came while `Checkpoint` was unanswered.
    early_pongs: Vec<StreamId>,
    answers: PendingAnswers,
    quotas: InputQuotas,
    window: EventWindow,
    /// The service has sent a frame since the last health check ended.
    has_responded: bool,
    subprotocols: Vec<String>,
    closed_streams: ClosedStreams,
    /// The service has sent `FinishService`, after which it may exit at any time.
    is_finished: bool,
    was_activated: bool,
    /// The finished service has exited or broken the protocol, so it answers no request.
    has_failed_after_finish: bool,
}

impl Bridge {
    /// `build_options` gets the service's hello, which has the application's own limits.
    pub fn start(
        arguments: ChildArguments,
        subprotocols: Vec<String>,
        build_options: impl FnOnce(&Hello) -> Options,
    ) -> anyhow::Result<(Self, Options)> {
        let (channel, child, hello) = Channel::open(arguments)?;
        let options = build_options(&hello);
        let (requests, answers) = Default::default();
        let quotas = InputQuotas::new(&options);
        let bridge = Self {
            window: EventWindow::new(),
            has_responded: false,
            channel,
            child,
            requests,
            hello,
            preparation: Preparation::default(),
            is_moving: false,
            freeze_timeout: options.freeze_timeout,
            has_write_interest: true,
            has_deferred_frames: false,
            is_finished: false,
            was_activated: false,
            has_failed_after_finish: false,
            has_unsynced_parts: false,
            snapshot: Vec::new(),
            unhandled_events: Vec::new(),
            early_pongs: Vec::new(),
            answers,
            closed_streams: ClosedStreams::new(quotas.total_quota_bytes),
            quotas,
            subprotocols,
        };
        Ok((bridge, options))
    }

    fn apply_frames(&mut self, context: &mut Context) -> anyhow::Result<()> {
        if self.requests.has_checkpoint() {
            return Ok(());
        }
        let is_congested = self.channel.is_congested();
        self.channel.consume_frames(|Frame { frame_type, id, payload }| {
            self.has_responded = true;
            if let Some(command) = Command::from_repr(frame_type) {
                ensure!(
                    self.requests.accepts_commands(),
                    "the service sent {command:?} while it was not active"
                );
                // A fenced instance is inactive before its service knows.
                if context.is_active() {
                    context.request_checkpoint();
                    apply_command(
                        command,
                        id,
                        payload,
                        context,
                        &mut self.answers,
                        &mut self.quotas,
                    )
                    .with_context(|| format!("the service sent an invalid {command:?}"))?;
                }
                return Ok(true);
            }
            let reply = Reply::from_repr(frame_type)
                .with_context(|| format!("the service sent unknown frame type {frame_type}"))?;
            if reply == Reply::Pong && id == 0 {
                self.closed_streams.handle_batch_pong();
                for client in self.window.handle_pong(context.now()) {
                    context.set_client_paused(client, self.closed_streams.is_paused(client));
                }
                context.set_input_paused(is_congested || self.window.is_full());
                return Ok(true);
            }
            if reply == Reply::Pong {
                let stream = StreamId(id);
                self.quotas.renew_quota(context, stream);
                if self.requests.is_checkpoint_pending() && context.stream_info(stream).is_none() {
                    self.early_pongs.push(stream);
                } else {
                    self.closed_streams.handle_stream_pong(context, stream);
                }
                return Ok(true);
            }
            if self.requests.handle_reply(reply, id, payload)? {
                let part = (reply == Reply::Part).then_some(payload);
                match reply {
                    Reply::Part | Reply::PartRemoved if self.requests.is_checkpoint_pending() => {
                        context.copy_replica_part(id, part)
                    }
                    Reply::Part | Reply::PartRemoved => context.copy_part(id, part),
                    Reply::Copied => self.preparation.has_converged = context.end_copy_slice(id),
                    _ => {}
                }
            }
            Ok(!self.requests.has_checkpoint())
        })?;
        self.has_deferred_frames = self.requests.has_checkpoint();
        self.send_answers();
        Ok(())
    }

    fn check_child(&mut self, context: &mut Context, result: anyhow::Result<()>) {
        self.is_finished = context.is_finishing();
        self.has_failed_after_finish |= self.is_finished && result.is_err();
        if let Err(error) = result
            && !self.is_finished
        {
            context.fail(format!("{error:#}"));
        }
    }

    fn ensure_answering(&self) -> Result {
        match self.has_failed_after_finish {
            true => Err("the finished service has exited".into()),
            false => Ok(()),
        }
    }

    fn send_request(&mut self, request: Event, payload: &[u8]) {
        if self.requests.start_request(request) {
            self.channel.push_event(request, 0, payload);
        }
    }

    fn send_answers(&mut self) {
        if self.requests.accepts_events() {
            self.channel.push_encoded_events(&self.answers.events);
            self.answers.events.clear();
        }
    }

    fn push_json_event(&mut self, event: Event, id: u64, payload: &Value) {
        self.channel.push_event(event, id, payload.to_string().as_bytes());
    }

    fn push_input_event(
        &mut self,
        context: &mut Context,
        event: Event,
        stream: StreamId,
        payload: &[u8],
    ) {
        self.channel.push_event(event, stream.0, payload);
        if self.quotas.record_input(context, stream, payload.len()) {
            self.channel.push_event(Event::Ping, stream.0, &[]);
        }
        self.record_event(context, context.client_id(stream), payload.len());
    }

    fn push_close_event(
        &mut self,
        context: &mut Context,
        event: Event,
        stream: StreamId,
        payload: &Value,
    ) {
        self.answers.writable_requests.remove(&stream);
        self.answers.opens.remove(&stream);
        self.answers.unanswered_requests.remove_request(stream);
        self.window.remove_client(ClientId(stream.0));
        let usage = self.quotas.remove_stream(stream);
        if self.answers.refused_streams.remove(&stream) {
            return self.closed_streams.remove_stream(stream);
        }
        self.push_json_event(event, stream.0, payload);
        if self.closed_streams.record_close(context, stream, usage.used_bytes, usage.is_held) {
            self.channel.push_event(Event::Ping, stream.0, &[]);
        }
    }

    fn push_connection_open(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        path: Option<&str>,
        origin: Option<&str>,
    ) {
        let mut payload = json!(context.connection_info(connection));
        (payload["path"], payload["origin"]) = (json!(path), json!(origin));
        self.push_json_event(Event::ConnectionOpen, connection.0, &payload);
        self.record_event(context, Some(connection.into()), OPEN_BYTES);
    }

    /// Charges an event that was just pushed to `client`, and pauses whoever has used their share.
    fn record_event(&mut self, context: &mut Context, client: Option<ClientId>, byte_count: usize) {
        if let Some(client) = client
            && self.window.record_event(client, byte_count, context.now())
        {
            context.set_client_paused(client, true);
        }
        self.send_batch_ping(context, false);
        if self.channel.is_congested() || self.window.is_full() {
            self.flush_events(context);
        }
    }

    fn send_batch_ping(&mut self, context: &Context, is_turn_end: bool) {
        if self.requests.accepts_events() && self.window.poll_ping(is_turn_end, context.now()) {
            self.channel.push_event(Event::Ping, 0, &[]);
            self.closed_streams.record_batch_ping();
        }
    }

    /// While the service is behind, input stays in the SDK, where it holds the clients' credit.
    fn flush_events(&mut self, context: &mut Context) {
        if let Err(error) = self.channel.write_output()
            && !self.is_finished
        {
            context.fail(format!("{:#}", self.child.add_exit_status(error)));
        } else if self.channel.backlog_bytes() > MAX_EVENT_BACKLOG_BYTES {
            context.fail(format!(
                "the service left over {MAX_EVENT_BACKLOG_BYTES} bytes of events unread"
            ));
        }
        let is_blocked = self.channel.backlog_bytes() > 0;
        if mem::replace(&mut self.has_write_interest, is_blocked) != is_blocked
            && let Err(error) =
                context.set_write_interest(self.channel.as_fd(), CHANNEL_KEY, is_blocked)
        {
            context.fail(error);
        }
        context.set_input_paused(self.channel.is_congested() || self.window.is_full());
    }
}

impl Service for Bridge {
    fn handle_start(&mut self, context: &mut Context) -> Result {
        self.child.register_exit(context)?;
        Ok(context.register_io(self.channel.as_fd(), CHANNEL_KEY)?)
    }

    fn handle_io(&mut self, context: &mut Context, key: u32) {
        // The commands that precede an exit still count.
        let read_result = self.channel.read_input();
        let mut result = self.apply_frames(context);
        if key == EXIT_KEY {
            result = self.child.ensure_running().and(result);
        }
        if result.is_ok() && !context.is_finishing() {
            result = read_result.map_err(|error| self.child.add_exit_status(error));
        }
        self.check_child(context, result);
    }

    fn get_reply_descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.channel.as_fd())
    }

    fn poll_health(&mut self, context: &mut Context) -> Poll<()> {
        if mem::take(&mut self.has_responded) {
            return Poll::Ready(());
        }
        if self.requests.accepts_events() && self.window.poll_health_ping(context.now()) {
            self.channel.push_event(Event::Ping, 0, &[]);
        }
        Poll::Pending
    }

    fn handle_turn_end(&mut self, context: &mut Context) {
        // A background task may change the state at any time, and no frame tells.
        context.request_checkpoint();
        if self.requests.accepts_events() && context.is_active() {
            self.repeat_early_pings(context);
        }
        if self.has_deferred_frames {
            let result = self.apply_frames(context);
            self.check_child(context, result);
        }
        self.send_batch_ping(context, true);
        self.flush_events(context);
        self.child.reap_orphans(context.now());
    }

    fn handle_activate(&mut self, context: &mut Context, activation: Activation) {
        (self.was_activated, self.is_finished) = (true, context.is_finishing());
        let mut payload = json!(context.instance());
        payload["activation"] = json!(activation);
        self.push_json_event(Event::Activate, 0, &payload);
        // The `Open` of these streams has gone to an earlier process.
        for (stream, connection) in context.list_stream_connections() {
            self.channel.push_event(Event::StreamConnection, stream.0, &connection.0.to_le_bytes());
        }
        for stream in self.quotas.record_moved_input(context, &self.answers.events) {
            Event::Ping.encode(stream.0, &[], &mut self.answers.events);
        }
        self.requests.record_resumption();
        self.send_answers();
    }

    fn handle_stop(&mut self, reason: StopReason) {
        // A replica that was never activated with the state must not store a result.
        self.is_finished &= self.was_activated;
        let payload = if self.is_finished { json!("finished") } else { json!(reason) };
        self.push_json_event(Event::Stop, 0, &payload);
        let _ = self.channel.write_output();
        // No takeover waits for a finished service, so it gets the longer timeout.
        let reason = if self.is_finished { StopReason::Terminated } else { reason };
        let has_work = reason == StopReason::Terminated;
        self.child.finish_stop(reason, if has_work { STOP_WORK_TIMEOUT } else { Duration::ZERO });
    }

    fn handle_request(
        &mut self,
        context: &mut Context,
        stream: StreamId,
        request: &HttpRequest,
    ) -> HttpResponse {
        self.dispatch_request(context, stream, request)
    }

    fn handle_http_close(&mut self, context: &mut Context, stream: StreamId, reason: CloseReason) {
        self.push_close_event(context, Event::HttpClose, stream, &describe_close(reason, None));
    }

    fn handle_open(&mut self, context: &mut Context, stream: StreamId) {
        let payload = self.answers.opens.remove(&stream).or_else(|| {
            let info = context.stream_info(stream)?;
            self.closed_streams
                .admit_stream(stream, &info)
                .then(|| describe_stream(info, Value::Null))
        });
        let Some(payload) = payload else {
            self.answers.refused_streams.insert(stream);
            return context.reset(stream, 0);
        };
        self.push_json_event(Event::Open, stream.0, &payload);
        self.record_event(context, context.client_id(stream), OPEN_BYTES);
    }

    fn handle_data(&mut self, context: &mut Context, stream: StreamId, data: &[u8]) {
        self.push_input_event(context, Event::Data, stream, data);
    }

    fn handle_message(&mut self, context: &mut Context, stream: StreamId, message: Message<'_>) {
        let event = match message {
            Message::Text(_) => Event::TextMessage,
            Message::Binary(_) => Event::BinaryMessage,
        };
        self.push_input_event(context, event, stream, message.as_bytes());
    }

    fn handle_ping(&mut self, context: &mut Context, stream: StreamId, payload: &[u8]) {
        self.push_input_event(context, Event::WebSocketPing, stream, payload);
    }

    fn handle_pong(&mut self, context: &mut Context, stream: StreamId, payload: &[u8]) {
        self.push_input_event(context, Event::WebSocketPong, stream, payload);
    }

    fn handle_finish(&mut self, _: &mut Context, stream: StreamId) {
        self.channel.push_event(Event::Finish, stream.0, &[]);
    }

    fn handle_close(&mut self, context: &mut Context, stream: StreamId, reason: CloseReason) {
        let payload = describe_close(reason, context.stream_close_status(stream));
        self.push_close_event(context, Event::Close, stream, &payload);
    }

    fn handle_writable(&mut self, context: &mut Context, stream: StreamId) {
        if self.answers.writable_requests.remove(&stream) {
            self.channel.push_event(Event::Writable, stream.0, encode_writable(context, stream));
        }
    }

    fn handle_connection_open(&mut self, context: &mut Context, connection: ConnectionId) {
        // A WebTransport connection is announced by `handle_session`, which follows at once.
        if context
            .connection_info(connection)
            .is_some_and(|it| it.protocol != Protocol::WebTransport)
        {
            self.push_connection_open(context, connection, None, None);
        }
    }

    fn handle_session(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        path: &str,
        origin: Option<&str>,
    ) {
        self.push_connection_open(context, connection, Some(path), origin);
    }

    fn handle_connection_close(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        reason: CloseReason,
    ) {
        self.window.remove_client(connection.into());
        let payload = describe_close(reason, context.connection_close_status(connection));
        self.push_json_event(Event::ConnectionClose, connection.0, &payload);
    }

    fn handle_datagram(&mut self, context: &mut Context, connection: ConnectionId, data: &[u8]) {
        self.channel.push_event(Event::Datagram, connection.0, data);
        self.record_event(context, Some(connection.into()), data.len());
    }

    fn handle_timer(&mut self, _: &mut Context, key: u64) {
        self.channel.push_event(Event::Timer, key, &[]);
    }

    fn handle_prepare(&mut self, context: &mut Context) {
        let has_version_3 = self.hello.version >= 3;
        self.channel.push_event(
            Event::Prepare,
            (has_version_3 && context.is_move_forced()).into(),
            &[],
        );
        self.preparation = Preparation::new(has_version_3);
        self.is_moving = true;
    }

    fn poll_prepare(&mut self, context: &mut Context) -> Poll<Result> {
        self.poll_preparation(context)
    }

    fn poll_freeze(&mut self, _: &mut Context) -> Poll<Result> {
        self.send_request(Event::Freeze, &[]);
        self.snapshot = ready!(self.requests.poll_answer())?;
        Poll::Ready(Ok(()))
    }

    fn snapshot(&mut self) -> Result<Vec<u8>> {
        let mut snapshot = mem::take(&mut self.snapshot);
        self.unhandled_events = self.answers.append_trailer(&mut snapshot)?;
        Ok(snapshot)
    }

    fn handle_abort(&mut self, _: &mut Context) {
        self.channel.push_event(Event::Resume, 0, &[]);
        self.is_moving = false;
        self.requests.record_resumption();
        self.send_answers();
    }

    fn handle_replication(&mut self, _: &mut Context, is_on: bool) {
        self.channel.push_event(Event::Track, is_on.into(), &[]);
        if self.is_moving {
            self.requests.cancel_checkpoint();
        } else {
            self.preparation = Preparation::new(false);
            self.requests.record_resumption();
        }
        self.send_answers();
    }

    fn poll_checkpoint(&mut self, _: &mut Context) -> Poll<Result> {
        self.ensure_answering()?;
        if self.requests.start_checkpoint() {
            self.channel.push_event(Event::Checkpoint, 0, &[]);
        }
        self.snapshot = ready!(self.requests.poll_checkpoint())?;
        Poll::Ready(Ok(()))
    }

    fn restore_part(&mut self, key: u64, part: Option<&[u8]>) -> Result {
        let event = if part.is_some() { Event::Part } else { Event::PartRemoved };
        self.channel.push_event(event, key, part.unwrap_or_default());
        self.has_unsynced_parts = true;
        Ok(())
    }

    fn restore(&mut self, checkpoint: &[u8]) -> Result {
        let (snapshot, answers) = PendingAnswers::split_trailer(checkpoint)?;
        self.answers = answers;
        self.has_unsynced_parts = false;
        self.send_request(Event::Restore, snapshot);
        Ok(())
    }

    /// A part that is only in the socket is not applied, and the pause would wait behind it.
    fn poll_restore(&mut self, _: &mut Context) -> Poll<Result> {
        self.ensure_answering()?;
        if mem::take(&mut self.has_unsynced_parts) {
            self.send_request(Event::Sync, &[]);
        }
        self.requests.poll_answer().map_ok(drop)
    }
}
