//! Presents a child process that speaks the sidecar protocol to the SDK as a [`Service`].

mod channel;
mod closed_streams;
mod commands;
mod descriptions;
mod early_pongs;
mod event_window;
mod frame;
mod handover;
mod hello;
mod http;
mod image;
mod input_quota;
mod requests;
mod service;
mod standby;
mod start;
mod state;
mod unanswered_requests;

use std::{
    mem,
    net::SocketAddr,
    os::fd::AsFd,
    task::Poll,
    time::{Duration, Instant},
};

use anyhow::{Context as _, ensure};
use serde_json::{Value, json};
use splice_api::AdapterProgram;
use splice_sdk::{Activation, ClientId, ConnectionId, Context, Options, StreamId};

use self::{
    channel::Channel,
    closed_streams::ClosedStreams,
    commands::{PendingAnswers, apply_command},
    event_window::{EventWindow, OPEN_BYTES},
    frame::{Command, Event, Frame, MAX_PAYLOAD_BYTES, Reply},
    hello::Hello,
    image::ImageMoves,
    input_quota::InputQuotas,
    start::{Process, StartedChild, create_isolation, start_child},
    state::{ChildState, Effect, Lifecycle},
};
use crate::{
    child::{ChildArguments, NamespaceSource},
    forward::{Isolation, LaunchDetails},
};

const CHANNEL_KEY: u32 = 0;
/// Timers and answers cannot be paused, so a service that never reads is given up at this backlog.
const MAX_EVENT_BACKLOG_BYTES: usize = 2 * MAX_PAYLOAD_BYTES;

/// The order of the first four fields is the order in which they must be dropped. So the child sees
/// the socket close before it is waited for.
pub(crate) struct Bridge {
    images: ImageMoves,
    channel: Channel,
    /// `None` on the target of an image, until that is staged.
    process: Option<Process>,
    isolation: Option<Isolation>,
    /// The move's copying has converged, so the next `poll_prepare` precedes the pause.
    has_converged: bool,
    has_write_interest: bool,
    start_time: Instant,
    freeze_timeout: Duration,
    hello: Hello,
    state: ChildState,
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
    /// A health check has sent a `Ping` while `Checkpoint` was unanswered.
    has_probe: bool,
    /// The `Ping` that follows a moved service's `Activate` is unanswered.
    is_activate_unanswered: bool,
    /// The epoch that the service was last given.
    announced_epoch: u64,
    subprotocols: Vec<String>,
    closed_streams: ClosedStreams,
}

impl Bridge {
    /// `build_options` gets the service's hello, which has the application's own limits.
    pub fn start(
        arguments: ChildArguments,
        subprotocols: Vec<String>,
        exposed_addresses: Vec<SocketAddr>,
        build_options: impl FnOnce(&Hello) -> Options,
    ) -> anyhow::Result<(Self, Options)> {
        let launch = LaunchDetails::read();
        let mut images = ImageMoves::new(arguments.clone(), exposed_addresses)?;
        images.is_standby = launch.is_move_target.is_none();
        let namespaces = NamespaceSource::open();
        let (mut channel, process, isolation, hello) = match launch.adapter {
            None => {
                let (StartedChild { channel, process, isolation }, hello) =
                    start_child(&arguments, namespaces)?;
                (channel, Some(process), isolation, hello)
            }
            // The agent has not checked the program on this host's disk, so that must not start.
            Some(adapter) => {
                let isolation = namespaces.and_then(create_isolation);
                images.target_refusal = isolation.as_ref().err().map(|it| format!("{it:#}"));
                (Channel::default(), None, isolation.ok(), serde_json::from_str(&adapter.hello)?)
            }
        };
        let mut options = build_options(&hello);
        if hello.is_adapter() {
            let allows_rollouts = hello.allows_rollouts();
            let adapter = AdapterProgram { allows_rollouts, hello: serde_json::to_string(&hello)? };
            (options.moves_as_image, options.adapter) = (isolation.is_some(), Some(adapter));
        }
        let answer = hello.encode_answer(options.freeze_timeout)?;
        channel.push_event(Event::Version, hello.version as u64, &answer);
        let quotas = InputQuotas::new(&options);
        let bridge = Self {
            window: EventWindow::new(),
            has_responded: false,
            has_probe: false,
            is_activate_unanswered: false,
            announced_epoch: 0,
            images,
            channel,
            process,
            isolation,
            has_converged: false,
            state: ChildState::new(hello.version),
            hello,
            start_time: Instant::now(),
            freeze_timeout: options.freeze_timeout,
            has_write_interest: true,
            snapshot: Vec::new(),
            unhandled_events: Vec::new(),
            early_pongs: Vec::new(),
            answers: PendingAnswers::default(),
            closed_streams: ClosedStreams::new(quotas.total_quota_bytes),
            quotas,
            subprotocols,
        };
        Ok((bridge, options))
    }

    fn apply_frames(&mut self, context: &mut Context) -> anyhow::Result<()> {
        if self.state.has_checkpoint() {
            return Ok(());
        }
        let (is_congested, mut is_exiting) = (self.channel.is_congested(), false);
        self.channel.consume_frames(|Frame { frame_type, id, payload }| {
            self.has_responded = true;
            if let Some(command) = Command::from_repr(frame_type) {
                ensure!(
                    self.state.accepts_commands(),
                    "the service sent {command:?} while it was not active"
                );
                // The work of an adapter blocks no image.
                let is_ignored = command == Command::SetMoveBlocker && self.hello.is_adapter();
                // A fenced instance is inactive before its service knows.
                if context.is_active() && !is_ignored {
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
            if reply == Reply::Exit {
                is_exiting = true;
                return Ok(true);
            }
            if reply == Reply::Pong && id == 0 {
                self.is_activate_unanswered = false;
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
                if self.state.is_checkpoint_pending() && context.stream_info(stream).is_none() {
                    self.early_pongs.push(stream);
                } else {
                    self.closed_streams.handle_stream_pong(context, stream);
                }
                return Ok(true);
            }
            let part = (reply == Reply::Part).then_some(payload);
            match self.state.handle_reply(reply, id, payload)? {
                Effect::None => {}
                Effect::CopyPart => context.copy_part(id, part),
                Effect::CopyCheckpointPart => context.copy_replica_part(id, part),
                Effect::RestartRounds => context.restart_copy_rounds(),
                Effect::EndSlice { dirty_count } => {
                    if context.end_copy_slice(dirty_count) {
                        self.state.handle_convergence();
                    }
                }
            }
            Ok(!self.state.has_checkpoint())
        })?;
        if is_exiting {
            self.channel.finish_output();
        }
        self.send_answers();
        Ok(())
    }

    fn read_channel(&mut self, context: &mut Context, has_exited: bool) {
        // The commands that precede an exit still count.
        let read_result = self.channel.read_input();
        let mut result =
            if self.channel.is_suspended { Ok(()) } else { self.apply_frames(context) };
        if let Some(process) = self.process.as_mut().filter(|_| has_exited) {
            result = process.child.ensure_running().and(result);
        }
        if result.is_ok() && !context.is_finishing() {
            result = read_result.map_err(|error| self.add_exit_status(error));
        }
        self.check_child(context, result);
    }

    /// During a checkpoint a child answers no `Ping`, but it reads one unless its event loop hangs.
    fn poll_reading(&mut self, context: &mut Context) -> Poll<()> {
        if !mem::replace(&mut self.has_probe, true) {
            self.window.record_probe(context.now());
            self.closed_streams.record_batch_ping();
            self.channel.push_event(Event::Ping, 0, &[]);
            self.flush_events(context);
        }
        self.has_probe = !self.channel.is_output_read();
        if self.has_probe { Poll::Pending } else { Poll::Ready(()) }
    }

    fn add_exit_status(&mut self, error: anyhow::Error) -> anyhow::Error {
        match &mut self.process {
            Some(process) => process.child.add_exit_status(error),
            None => error,
        }
    }

    fn push_instance_event(&mut self, context: &Context, event: Event, activation: Activation) {
        self.announced_epoch = context.instance().epoch;
        let mut payload = json!(context.instance());
        payload["activation"] = json!(activation);
        self.push_json_event(event, 0, &payload);
    }

    fn check_child(&mut self, context: &mut Context, result: anyhow::Result<()>) {
        self.follow_finish(context);
        match result {
            Ok(()) => {}
            Err(_) if context.is_finishing() => self.state.lifecycle = Lifecycle::Exited,
            Err(error) => context.fail(format!("{error:#}")),
        }
    }

    fn follow_finish(&mut self, context: &Context) {
        if context.is_finishing() && self.state.lifecycle == Lifecycle::Running {
            self.state.lifecycle = Lifecycle::Finished;
        }
    }

    fn send_answers(&mut self) {
        if self.state.accepts_events() {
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
        if self.state.accepts_events() && self.window.poll_ping(is_turn_end, context.now()) {
            self.channel.push_event(Event::Ping, 0, &[]);
            self.closed_streams.record_batch_ping();
        }
    }

    /// While the service is behind, input stays in the SDK, where it holds the clients' credit.
    fn flush_events(&mut self, context: &mut Context) {
        if let Err(error) = self.channel.write_output()
            && self.state.lifecycle == Lifecycle::Running
        {
            context.fail(format!("{:#}", self.add_exit_status(error)));
        } else if self.channel.backlog_bytes() > MAX_EVENT_BACKLOG_BYTES {
            context.fail(format!(
                "the service left over {MAX_EVENT_BACKLOG_BYTES} bytes of events unread"
            ));
        }
        let is_blocked = self.channel.backlog_bytes() > 0;
        if let Ok(socket) = self.channel.get_socket()
            && mem::replace(&mut self.has_write_interest, is_blocked) != is_blocked
            && let Err(error) = context.set_write_interest(socket.as_fd(), CHANNEL_KEY, is_blocked)
        {
            context.fail(error);
        }
        context.set_input_paused(self.channel.is_congested() || self.window.is_full());
    }
}
