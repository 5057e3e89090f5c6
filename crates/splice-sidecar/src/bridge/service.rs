//! Turns the SDK's calls into events for the child.

use std::{
    mem,
    os::fd::{AsFd, BorrowedFd},
    task::{Poll, ready},
    time::Duration,
};

use serde_json::{Value, json};
use splice_sdk::{
    Activation, CloseReason, ConnectionId, Context, HttpRequest, HttpResponse, Message, Protocol,
    Result, Service, StopReason, StreamId,
};

use super::{
    Bridge, CHANNEL_KEY,
    commands::{PendingAnswers, encode_writable},
    descriptions::{describe_close, describe_stream},
    event_window::OPEN_BYTES,
    frame::{DEFAULT_TIMEOUTS, Event},
    image::Transfer,
    start::Process,
    state::Lifecycle,
};
use crate::{child::EXIT_KEY, image::WAKE_KEY};

/// How long the libraries wait for running work before the stop hook of a finish or termination.
const STOP_WORK_TIMEOUT: Duration = Duration::from_millis(DEFAULT_TIMEOUTS.stop_ms);

impl Service for Bridge {
    fn handle_start(&mut self, context: &mut Context) -> Result {
        self.restart_standby_if_needed().map_err(|error| format!("{error:#}"))?;
        self.images.register_wakeup(context)?;
        if let Some(process) = &self.process {
            process.child.register_exit(context)?;
            context.register_io(self.channel.get_socket()?.as_fd(), CHANNEL_KEY)?;
        }
        Ok(())
    }

    fn handle_io(&mut self, context: &mut Context, key: u32) {
        match key {
            WAKE_KEY => self.handle_wakeup(context).unwrap_or_else(|error| context.fail(error)),
            _ => self.read_channel(context, key == EXIT_KEY),
        }
    }

    fn get_reply_descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.channel.get_socket().ok().map(AsFd::as_fd)
    }

    fn poll_health(&mut self, context: &mut Context) -> Poll<()> {
        if mem::take(&mut self.has_responded) {
            return Poll::Ready(());
        }
        if self.state.is_checkpoint_pending() {
            return self.poll_reading(context);
        }
        self.has_probe = false;
        if self.state.accepts_events() && self.window.poll_health_ping(context.now()) {
            self.channel.push_event(Event::Ping, 0, &[]);
        }
        Poll::Pending
    }

    fn handle_turn_end(&mut self, context: &mut Context) {
        // A background task may change the state at any time, and no frame tells.
        context.request_checkpoint();
        if self.state.accepts_events() && context.is_active() {
            self.repeat_early_pings(context);
        }
        if self.channel.has_frame() {
            let result = self.apply_frames(context);
            self.check_child(context, result);
        }
        self.send_batch_ping(context, true);
        self.flush_events(context);
        if let Some(process) = &mut self.process {
            process.child.reap_orphans(context.now());
        }
    }

    fn handle_activate(&mut self, context: &mut Context, activation: Activation) {
        self.follow_finish(context);
        match self.activate_process(context) {
            Ok(true) => return,
            Ok(false) => self.push_instance_event(context, Event::Activate, activation),
            Err(error) => return context.fail(error),
        }
        // The `Open` of these streams has gone to an earlier process.
        for (stream, connection) in context.list_stream_connections() {
            self.channel.push_event(Event::StreamConnection, stream.0, &connection.0.to_le_bytes());
        }
        for stream in self.quotas.record_moved_input(context, &self.answers.events) {
            Event::Ping.encode(stream.0, &[], &mut self.answers.events);
        }
        self.state.handle_resumption();
        if activation == Activation::Moved && self.window.poll_health_ping(context.now()) {
            self.channel.push_event(Event::Ping, 0, &[]);
            self.is_activate_unanswered = true;
        }
        self.send_answers();
    }

    fn is_activation_pending(&self) -> bool {
        match &self.images.transfer {
            Transfer::Target(target) => !target.is_resumed(),
            _ => self.is_activate_unanswered,
        }
    }

    fn handle_stop(&mut self, reason: StopReason) {
        if !self.end_image_move() {
            return;
        }
        // A replica that was never activated with the state must not store a result.
        let is_finished = self.state.lifecycle != Lifecycle::Running && self.state.was_activated();
        let payload = if is_finished { json!("finished") } else { json!(reason) };
        self.push_json_event(Event::Stop, 0, &payload);
        // The closes of a finish may precede `Stop` in the same turn, and fill the socket.
        let _ =
            self.channel.flush_output(if is_finished { STOP_WORK_TIMEOUT } else { Duration::ZERO });
        // No takeover waits for a finished service, so it gets the longer timeout.
        let reason = if is_finished { StopReason::Terminated } else { reason };
        let has_work = reason == StopReason::Terminated;
        if let Some(isolation) = self.isolation.as_mut().filter(|_| has_work) {
            isolation.host_relay.extend_flush(std::time::Instant::now() + STOP_WORK_TIMEOUT);
        }
        if let Some(Process { child, .. }) = &mut self.process {
            child.finish_stop(reason, if has_work { STOP_WORK_TIMEOUT } else { Duration::ZERO });
        }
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
        if key != u64::from(WAKE_KEY) || !self.hello.is_adapter() {
            self.channel.push_event(Event::Timer, key, &[]);
        }
    }

    fn handle_prepare(&mut self, context: &mut Context) {
        if self.hello.is_adapter() {
            self.send_offer(context);
        } else {
            self.start_declared_transfer(context);
        }
    }

    fn poll_prepare(&mut self, context: &mut Context) -> Poll<Result> {
        self.poll_image_prepare(context).unwrap_or_else(|| self.poll_preparation(context))
    }

    fn poll_freeze(&mut self, context: &mut Context) -> Poll<Result> {
        if let Transfer::Source(source) = &mut self.images.transfer {
            return source.poll_freeze(context, &mut self.channel);
        }
        let progress = self.state.poll_freeze();
        self.snapshot = ready!(self.apply_progress(progress))?;
        Poll::Ready(Ok(()))
    }

    fn snapshot(&mut self) -> Result<Vec<u8>> {
        if let Transfer::Source(_) = self.images.transfer {
            return self.encode_image_snapshot();
        }
        let mut snapshot = mem::take(&mut self.snapshot);
        self.unhandled_events = self.answers.append_trailer(&mut snapshot)?;
        // The answers that waited for a replica's checkpoint precede the events that did.
        self.send_answers();
        Ok(snapshot)
    }

    fn handle_abort(&mut self, context: &mut Context) {
        if context.instance().epoch != self.announced_epoch {
            self.push_instance_event(context, Event::Moved, Activation::Moved);
        }
        if !self.abort_image_source(context) {
            return;
        }
        self.channel.push_event(Event::Resume, 0, &[]);
        self.state.handle_resumption();
        self.send_answers();
    }

    fn handle_replication(&mut self, _: &mut Context, is_on: bool) {
        self.channel.push_event(Event::Track, is_on.into(), &[]);
        self.state.handle_replication(is_on);
        self.send_answers();
    }

    fn poll_checkpoint(&mut self, _: &mut Context) -> Poll<Result> {
        let progress = self.state.poll_checkpoint();
        self.snapshot = ready!(self.apply_progress(progress))?;
        Poll::Ready(Ok(()))
    }

    fn restore_part(&mut self, key: u64, part: Option<&[u8]>) -> Result {
        if let Some(result) = self.restore_image_part(key, part.unwrap_or_default()) {
            return result;
        }
        let event = if part.is_some() { Event::Part } else { Event::PartRemoved };
        self.channel.push_event(event, key, part.unwrap_or_default());
        self.state.handle_restored_part();
        Ok(())
    }

    fn restore(&mut self, checkpoint: &[u8]) -> Result {
        if let Some(result) = self.restore_image_snapshot(checkpoint) {
            return result;
        }
        let (snapshot, answers) = PendingAnswers::split_trailer(checkpoint)?;
        self.answers = answers;
        let request = self.state.start_restore();
        self.send_request(request, snapshot);
        Ok(())
    }

    /// A part that is only in the socket is not applied, and the pause would wait behind it.
    fn poll_restore(&mut self, context: &mut Context) -> Poll<Result> {
        if let Some(result) = self.poll_image_restore(context) {
            return result;
        }
        let progress = self.state.poll_restore();
        self.apply_progress(progress).map_ok(drop)
    }
}
