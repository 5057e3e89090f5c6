//! One gateway and one instance, joined by an in-memory link.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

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
    Context, Options, Result, Service,
    transfer::{
        parts::SLICE_BYTES,
        record::{FORMAT_VERSION, Kind, Record},
        target::Target,
    },
};

pub(crate) type Checkpoint = Vec<(Kind, Vec<u8>)>;

/// What the gateway has received for one stream.
#[derive(Debug, Default, Clone, PartialEq)]
pub(crate) struct Client {
    pub(crate) received: Vec<u8>,
    pub(crate) datagrams: Vec<Vec<u8>>,
    pub(crate) is_finished: bool,
    pub(crate) is_aborted: bool,
}

pub(crate) struct Harness<S> {
    pub(crate) service: S,
    pub(crate) context: Context,
    pub(crate) clients: BTreeMap<id::StreamId, Client>,
    /// Time spent in the instance during [`Self::exchange_frames`].
    pub(crate) instance_duration: Duration,
    /// Runs after everything is copied ahead.
    pub(crate) before_freeze: fn(&mut Context),
    pub(crate) upstream: Upstream<()>,
    /// The link's id at the gateway and at the instance.
    pub(crate) link: (LinkId, LinkId),
    pub(crate) route: Route,
    steady_streams: Option<Vec<u8>>,
}

impl<S: Service> Harness<S> {
    pub(crate) fn start(mut service: S, options: Options) -> Self {
        let mut context = create_context(1, options, Instant::now());
        service.handle_start(&mut context).expect("handle_start failed");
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
            service,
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

    pub(crate) fn tunnel(&mut self) -> &mut Tunnel<()> {
        self.upstream.tunnel_mut().unwrap()
    }

    pub(crate) fn connect_client(&mut self, protocol: Protocol) -> id::StreamId {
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

    pub(crate) fn open_stream(&mut self, kind: StreamKind) -> id::StreamId {
        let stream = self.tunnel().open_stream(kind, ()).unwrap();
        self.exchange_frames();
        stream
    }

    pub(crate) fn send_data(&mut self, stream: id::StreamId, data: &[u8]) {
        self.tunnel().send_data(stream, data).unwrap();
        self.exchange_frames();
    }

    pub(crate) fn take_received(&mut self, stream: id::StreamId) -> Vec<u8> {
        std::mem::take(&mut self.clients.entry(stream).or_default().received)
    }

    /// A `duration` above a few seconds would time the link out.
    pub(crate) fn step_clock(&mut self, duration: Duration) {
        self.context.set_time(self.context.now + duration);
        self.upstream.handle_timeout(self.context.now);
        self.exchange_frames();
    }

    /// Runs both sides until neither has output.
    pub(crate) fn exchange_frames(&mut self) {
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
            let start_time = Instant::now();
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

    pub(super) fn end_turn(&mut self) {
        self.exchange_frames();
        self.service.handle_turn_end(&mut self.context);
        self.exchange_frames();
    }

    /// Copies the stream table for the next move now, instead of just before its pause.
    pub(crate) fn copy_table_ahead(&mut self) {
        if self.steady_streams.is_none() {
            let ids = self.context.start_table_copy();
            self.steady_streams = Some(self.context.encode_steady_streams(&ids).unwrap());
        }
    }

    /// Freezes the instance, and returns its checkpoint and an empty target.
    pub(crate) fn freeze_source(&mut self) -> (Checkpoint, Context) {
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
        let inputs: Vec<_> = (self.context.select_incomplete_input().0.into_iter())
            .filter_map(|id| self.context.encode_incomplete_input(id, SLICE_BYTES).unwrap())
            .map(|record| (Kind::IncompleteInput, record))
            .collect();
        (self.before_freeze)(&mut self.context);
        let tunnels = self.context.freeze_holder(target.epoch).unwrap();
        let (details, streams) = self.context.encode_detailed_streams().unwrap();
        let mut checkpoint = vec![
            (Kind::Hello, epoch.to_le_bytes().to_vec()),
            (Kind::SteadyStreams, self.steady_streams.take().unwrap()),
            (Kind::Tunnels, tunnels),
            (Kind::StreamDetails, details),
            (Kind::Streams, streams),
            (Kind::Snapshot, self.service.snapshot().expect("snapshot failed")),
        ];
        checkpoint.splice(1..1, inputs);
        if !backlogs.is_empty() {
            checkpoint.insert(1, (Kind::Backlogs, backlogs));
        }
        let mut target = create_context(epoch, self.context.options.clone(), self.context.now);
        target.clock = self.context.clock;
        (checkpoint, target)
    }

    pub(crate) fn activate_target(&mut self, service: S, target: Context) {
        let grant = self.route.pending.take().expect("the source is frozen");
        self.activate_instance(service, target, grant.target);
    }

    pub(super) fn activate_instance(&mut self, service: S, context: Context, holder: Placement) {
        (self.service, self.context, self.route.holder) = (service, context, Some(holder));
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
                Event::Datagram { connection, data } => {
                    self.clients.entry(connection).or_default().datagrams.push(data.to_vec())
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

pub(crate) fn apply_checkpoint(
    checkpoint: &Checkpoint,
    service: &mut impl Service,
    context: &mut Context,
) -> Result {
    let mut target = Target::default();
    for (kind, payload) in checkpoint {
        let record = Record { kind: *kind, key: FORMAT_VERSION, payload };
        target.apply_record(record, service, context)?;
    }
    Ok(target.poll_service(service, context)?)
}

pub(crate) fn create_upstream(boot_id: u64, route: &Route, context: &Context) -> Upstream<()> {
    let settings = Arc::new(Settings::new(Budget::for_instance(1 << 30)));
    let gateway = GatewayProcess { boot_id, incarnation: Incarnation(boot_id) };
    Upstream::new(settings, gateway, Arc::new([]), route, context.now)
}

pub(super) fn create_placement(epoch: u64) -> Placement {
    Placement {
        epoch: Epoch(epoch),
        instance_id: InstanceId(epoch.into()),
        private_address: ([127, 0, 0, 1], 1).into(),
        link_secret: LinkSecret(epoch.into()),
    }
}

pub(super) fn create_context(epoch: u64, options: Options, now: Instant) -> Context {
    let launch = Launch {
        service_name: "test".into(),
        service_id: ServiceId(1),
        host: "host".into(),
        generation: Generation(1),
        placement: create_placement(epoch),
        is_move_target: epoch > 1,
        is_replica: false,
        adapter: None,
        roster: GatewayRoster::default(),
    };
    let options = options.clamp_durations();
    let settings = options.create_settings().into();
    Context::new(&launch, options, settings, now)
}
