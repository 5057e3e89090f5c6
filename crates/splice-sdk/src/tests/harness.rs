//! One gateway and one instance, joined by an in-memory link.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use splice_api::Launch;
use splice_proto::{
    budget::Budget,
    frame::{ConnectionInfo, GatewayProcess, Protocol, StreamKind},
    id::{
        self, Epoch, Generation, Incarnation, InstanceId, LinkId, LinkSecret, MapVersion, MoveId,
        ServiceId,
    },
    route::{GatewayRoster, Grant, Placement, Route},
    settings::Settings,
    tunnel::{Event, Tunnel},
    upstream::{self, Upstream},
};

use crate::{
    CloseReason, CloseStatus, ConnectionId, Context, HttpRequest, HttpResponse, Message, Options,
    Result, Service, StreamId,
    transfer::{
        record::{FORMAT_VERSION, Kind, Record},
        target::Target,
    },
};

pub(super) const UPGRADE_REQUEST: &[u8] = b"GET / HTTP/1.1\r\nUpgrade: websocket\r\n\
    Connection: Upgrade\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\
    Sec-WebSocket-Version: 13\r\n\r\n";

pub(super) type Checkpoint = Vec<(Kind, Vec<u8>)>;

/// Input that makes [`Echo`] panic.
pub(super) const POISON: &[u8] = b"poison";

/// Echoes its input, and records what else happens.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Echo {
    pub(super) events: Vec<String>,
    pub(super) received_bytes: usize,
    /// What each close handler found as the client's code and reason.
    pub(super) close_statuses: Vec<Option<CloseStatus>>,
}

impl Service for Echo {
    fn snapshot(&mut self) -> Result<Vec<u8>> {
        Ok(postcard::to_vec(self)?)
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result {
        *self = postcard::from_bytes(snapshot)?;
        Ok(())
    }

    fn handle_request(
        &mut self,
        _: &mut Context,
        _: StreamId,
        request: &HttpRequest<'_>,
    ) -> HttpResponse {
        match request.path() {
            "/echo" => HttpResponse::new(200, request.body()),
            "/deferred" => HttpResponse::Deferred,
            _ => HttpResponse::upgrade(),
        }
    }

    fn handle_http_close(&mut self, _: &mut Context, stream: StreamId, reason: CloseReason) {
        self.events.push(format!("request {stream} {reason}"));
    }

    fn handle_data(&mut self, context: &mut Context, stream: StreamId, data: &[u8]) {
        self.handle_message(context, stream, Message::Binary(data));
    }

    fn handle_message(&mut self, context: &mut Context, stream: StreamId, message: Message) {
        assert_ne!(message.as_bytes(), POISON);
        self.received_bytes += message.as_bytes().len();
        context.send(stream, message);
    }

    fn handle_datagram(&mut self, _: &mut Context, _: ConnectionId, data: &[u8]) {
        assert_ne!(data, POISON);
        self.events.push(format!("datagram {}", data.escape_ascii()));
    }

    fn handle_writable(&mut self, context: &mut Context, stream: StreamId) {
        context.resume_reading(stream);
    }

    fn handle_close(&mut self, context: &mut Context, stream: StreamId, reason: CloseReason) {
        self.close_statuses.push(context.stream_close_status(stream).cloned());
        self.events.push(format!("stream {stream} {reason}"));
    }

    fn handle_connection_close(
        &mut self,
        context: &mut Context,
        id: ConnectionId,
        reason: CloseReason,
    ) {
        self.close_statuses.push(context.connection_close_status(id).cloned());
        self.events.push(format!("connection {id} {reason}"));
    }
}

/// What the gateway has received for one stream.
#[derive(Debug, Default)]
pub(super) struct Client {
    pub(super) received: Vec<u8>,
    pub(super) is_finished: bool,
    pub(super) is_aborted: bool,
}

pub(super) struct Harness {
    pub(super) service: Echo,
    pub(super) context: Context,
    pub(super) clients: BTreeMap<id::StreamId, Client>,
    /// Time spent in the instance during [`Self::exchange_frames`].
    pub(super) instance_duration: Duration,
    /// Runs after everything is copied ahead.
    pub(super) before_freeze: fn(&mut Context),
    upstream: Upstream<()>,
    /// The link's id at the gateway and at the instance.
    link: (LinkId, LinkId),
    route: Route,
    steady_streams: Option<Vec<u8>>,
}

impl Harness {
    pub(super) fn new(options: Options) -> Self {
        let mut context = create_context(1, options);
        let route = Route {
            service_id: ServiceId(1),
            version: MapVersion(1),
            generation: Generation(1),
            holder: Some(create_placement(1)),
            pending: None,
        };
        context.holder.handle_route(&route);
        let mut harness = Self {
            upstream: create_upstream(1, &route, &context),
            service: Echo::default(),
            context,
            clients: BTreeMap::new(),
            instance_duration: Duration::ZERO,
            link: Default::default(),
            route,
            steady_streams: None,
            before_freeze: |_| {},
        };
        harness.exchange_frames();
        harness
    }

    pub(super) fn tunnel(&mut self) -> &mut Tunnel<()> {
        self.upstream.tunnel_mut().unwrap()
    }

    pub(super) fn connect_client(&mut self, protocol: Protocol) -> id::StreamId {
        self.open_stream(StreamKind::Connection(Box::new(ConnectionInfo {
            protocol,
            client_address: ([192, 0, 2, 1], 50_000).into(),
            public_address: ([192, 0, 2, 2], 443).into(),
            server_name: None,
            alpn: None,
            path: None,
            origin: None,
        })))
    }

    /// Connects, upgrades, and discards the 101 response.
    pub(super) fn connect_websocket(&mut self) -> id::StreamId {
        let stream = self.connect_client(Protocol::Ws);
        self.send_data(stream, UPGRADE_REQUEST);
        assert!(self.take_received(stream).starts_with(b"HTTP/1.1 101"));
        stream
    }

    pub(super) fn open_stream(&mut self, kind: StreamKind) -> id::StreamId {
        let stream = self.tunnel().open_stream(kind, ()).unwrap();
        self.exchange_frames();
        stream
    }

    pub(super) fn send_data(&mut self, stream: id::StreamId, data: &[u8]) {
        self.tunnel().send_data(stream, data).unwrap();
        self.exchange_frames();
    }

    pub(super) fn take_received(&mut self, stream: id::StreamId) -> Vec<u8> {
        std::mem::take(&mut self.clients.entry(stream).or_default().received)
    }

    /// Advances the clock in steps that keep the link alive.
    pub(super) fn advance_time(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.context.set_time(self.context.now + Duration::from_secs(1));
            self.upstream.handle_timeout(self.context.now);
            self.exchange_frames();
        }
    }

    /// Breaks the link, and lets the gateway resume the tunnel on a new one.
    pub(super) fn replace_link(&mut self) {
        self.upstream.handle_link_closed(self.link.0, self.context.now);
        self.context.holder.handle_link_closed(self.link.1);
        self.advance_time(1);
    }

    /// Replaces the gateway by a later process, whose new tunnel displaces the old one.
    pub(super) fn restart_gateway(&mut self) {
        self.context.holder.handle_link_closed(self.link.1);
        self.upstream = create_upstream(2, &self.route, &self.context);
        self.exchange_frames();
    }

    /// Runs both sides until neither has output.
    pub(super) fn exchange_frames(&mut self) {
        while let Some(action) = self.upstream.poll_action() {
            if let upstream::Action::Dial { link, placement } = action {
                self.upstream.handle_link_established(
                    link,
                    placement.instance_id,
                    self.context.now,
                );
                self.link = (link, self.context.holder.accept_link("gateway".into()));
            }
        }
        loop {
            let (mut to_instance, mut to_gateway) = (Vec::new(), Vec::new());
            while self.upstream.poll_event().is_some() {}
            self.upstream.write_output(self.link.0, &mut to_instance, usize::MAX);
            let start_time = std::time::Instant::now();
            self.context.dispatch_resumption(&mut self.service);
            self.context.dispatch_link_input(&mut self.service, self.link.1, &mut &to_instance[..]);
            self.context.dispatch_local_events(&mut self.service);
            self.context.holder.write_output(self.link.1, &mut to_gateway, usize::MAX);
            self.instance_duration += start_time.elapsed();
            self.receive_at_gateway(&to_gateway);
            if to_instance.is_empty() && to_gateway.is_empty() && !self.context.has_queued_events()
            {
                return;
            }
        }
    }

    /// Copies the stream table for the next move now, instead of just before its pause.
    pub(super) fn copy_table_ahead(&mut self) {
        if self.steady_streams.is_none() {
            let ids = self.context.start_table_copy();
            self.steady_streams = Some(self.context.encode_steady_streams(&ids).unwrap());
        }
    }

    /// Freezes the instance, and returns its checkpoint and an empty target.
    pub(super) fn freeze_source(&mut self) -> (Checkpoint, Context) {
        let epoch = self.context.holder.placement().epoch.0 + 1;
        let target = create_placement(epoch);
        // Without a link the source waits for no gateway. The gateway follows the route later.
        self.context.holder.handle_link_closed(self.link.1);
        self.route.pending =
            Some(Grant { move_id: MoveId(epoch), target, force: false, cancel_requested: false });
        self.context.holder.handle_route(&self.route);
        self.copy_table_ahead();
        let mut backlogs = Vec::new();
        self.context.holder.select_backlogs();
        self.context.holder.write_backlogs(&mut backlogs, usize::MAX);
        (self.before_freeze)(&mut self.context);
        let mut checkpoint = vec![
            (Kind::Hello, epoch.to_le_bytes().to_vec()),
            (Kind::SteadyStreams, self.steady_streams.take().unwrap()),
            (Kind::Tunnels, self.context.freeze_holder(target.epoch).unwrap()),
            (Kind::Streams, self.context.encode_streams().unwrap()),
            (Kind::Snapshot, self.service.snapshot().unwrap()),
        ];
        if !backlogs.is_empty() {
            checkpoint.insert(1, (Kind::Backlogs, backlogs));
        }
        (checkpoint, create_context(epoch, self.context.options.clone()))
    }

    pub(super) fn move_service(&mut self) {
        let (checkpoint, mut target) = self.freeze_source();
        self.service = restore_checkpoint(&checkpoint, &mut target).unwrap();
        self.context = target;
        self.route.holder = self.route.pending.take().map(|grant| grant.target);
        self.context.holder.handle_route(&self.route);
        self.upstream.handle_route(&self.route, self.context.now);
        self.exchange_frames();
    }

    fn receive_at_gateway(&mut self, mut input: &[u8]) {
        while let Some(event) = self.upstream.poll_input(self.link.0, &mut input, self.context.now)
        {
            match event {
                Event::Data { stream, data } => {
                    self.clients.entry(stream).or_default().received.extend_from_slice(data);
                    self.tunnel().consume_input(stream, data.len());
                }
                Event::Finished { stream } => {
                    self.clients.entry(stream).or_default().is_finished = true
                }
                Event::Aborted { stream, .. } => {
                    self.clients.entry(stream).or_default().is_aborted = true
                }
                _ => {}
            }
        }
    }
}

pub(super) fn restore_checkpoint(checkpoint: &Checkpoint, context: &mut Context) -> Result<Echo> {
    let (mut service, mut target) = (Echo::default(), Target::default());
    for (kind, payload) in checkpoint {
        let record = Record { kind: *kind, key: FORMAT_VERSION, payload };
        target.apply_record(record, &mut service, context)?;
    }
    target.poll_service(&mut service, context)?;
    Ok(service)
}

fn create_upstream(boot_id: u64, route: &Route, context: &Context) -> Upstream<()> {
    let settings = Arc::new(Settings::new(Budget::for_instance(1 << 30)));
    let gateway = GatewayProcess { boot_id, incarnation: Incarnation(boot_id) };
    Upstream::new(settings, gateway, Arc::new([]), route, context.now)
}

fn create_placement(epoch: u64) -> Placement {
    Placement {
        epoch: Epoch(epoch),
        instance_id: InstanceId(epoch.into()),
        private_address: ([127, 0, 0, 1], 1).into(),
        link_secret: LinkSecret(epoch.into()),
    }
}

fn create_context(epoch: u64, options: Options) -> Context {
    let launch = Launch {
        service_name: "echo".into(),
        service_id: ServiceId(1),
        host: "host".into(),
        generation: Generation(1),
        placement: create_placement(epoch),
        is_move_target: epoch > 1,
        roster: GatewayRoster::default(),
    };
    let options = options.clamp_durations();
    let settings = options.create_settings().into();
    let mut context = Context::new(&launch, options, settings, std::time::Instant::now());
    context.clock = Some(std::time::Instant::now);
    context
}
