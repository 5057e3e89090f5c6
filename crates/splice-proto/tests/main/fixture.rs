//! One upstream and a chain of instances, joined by in-memory links.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use splice_proto::{
    budget::Budget,
    frame::{AbortReason, ConnectionInfo, GatewayProcess, Protocol, StreamKind},
    holder::{self, Holder},
    id::*,
    route::{Grant, Placement, Route},
    settings::Settings,
    tunnel::{Event, Tunnel},
    upstream::{self, Upstream},
};

/// What one side of the service has received, over all its instances.
#[derive(Default)]
pub struct Received {
    pub bytes: BTreeMap<StreamId, Vec<u8>>,
    pub finished: Vec<StreamId>,
    pub aborted: Vec<(StreamId, AbortReason)>,
    /// Streams whose input is never consumed.
    pub unread: Vec<StreamId>,
}

impl Received {
    fn record_event(&mut self, tunnel: &mut Tunnel<()>, event: Event) {
        match event {
            Event::Opened { stream, .. } => tunnel.set_context(stream, ()),
            Event::Data { stream, data } => {
                self.bytes.entry(stream).or_default().extend(data);
                if !self.unread.contains(&stream) {
                    tunnel.consume_input(stream, data.len());
                }
            }
            Event::Finished { stream } => self.finished.push(stream),
            Event::Aborted { stream, reason } => self.aborted.push((stream, reason)),
            _ => {}
        }
    }
}

pub struct Pipe {
    pub gateway_link: LinkId,
    pub instance_index: usize,
    pub instance_link: LinkId,
    pub to_instance: Vec<u8>,
    pub to_gateway: Vec<u8>,
}

pub struct Fixture {
    pub now: Instant,
    pub gateway_name: &'static str,
    pub gateway_budget: Budget,
    pub instance_budgets: [Budget; 3],
    pub upstream: Upstream<()>,
    /// The instance at index `n` has epoch `n`.
    pub instances: Vec<Holder<()>>,
    pub pipes: Vec<Pipe>,
    pub unreachable_epochs: Vec<u64>,
    pub at_gateway: Received,
    pub at_service: Received,
    pub actions: Vec<(usize, holder::Action<()>)>,
    pub downstream_byte_count: usize,
    pub gateway_write_count: usize,
}

pub fn create_placement(epoch: u64) -> Placement {
    Placement {
        epoch: Epoch(epoch),
        instance_id: InstanceId(epoch.into()),
        private_address: ([127, 0, 0, 1], 1000 + epoch as u16).into(),
        link_secret: LinkSecret(0),
    }
}

pub fn create_route(holder_epoch: u64, target: Option<Placement>) -> Route {
    let grant =
        |target| Grant { move_id: MoveId(1), target, force: false, cancel_requested: false };
    Route {
        service_id: ServiceId(1),
        version: MapVersion(1),
        generation: Generation(1),
        holder: Some(create_placement(holder_epoch)),
        pending: target.map(grant),
    }
}

pub fn create_payload(size: usize) -> Vec<u8> {
    (0..size).map(|index| (index % 251) as u8).collect()
}

impl Fixture {
    /// Returns a fixture whose tunnel is attached to instance 0.
    pub fn new() -> Self {
        let mut fixture = Self::without_tunnel(16 << 20);
        fixture.run_until_idle();
        fixture
    }

    pub fn without_tunnel(budget_bytes: usize) -> Self {
        Self::with_gateway_settings(budget_bytes, |_| {})
    }

    #[expect(clippy::disallowed_methods, reason = "the fake clock needs an origin")]
    pub fn with_gateway_settings(budget_bytes: usize, configure: fn(&mut Settings)) -> Self {
        let now = Instant::now();
        let gateway_budget = Budget::for_gateway(budget_bytes);
        let process = GatewayProcess { boot_id: 1, incarnation: Incarnation(1) };
        let pools = Arc::new(["127.0.0.0/8".parse().unwrap()]);
        let mut settings = Settings::new(gateway_budget.clone());
        configure(&mut settings);
        let settings = Arc::new(settings);
        let instance_budgets = [budget_bytes; 3].map(Budget::for_instance);
        let mut instances: Vec<_> = (0..)
            .zip(&instance_budgets)
            .map(|(epoch, budget)| {
                let settings = Arc::new(Settings::new(budget.clone()));
                Holder::new(settings, Generation(1), create_placement(epoch), epoch > 0, now)
            })
            .collect();
        instances[0].handle_route(&create_route(0, None));
        Self {
            now,
            gateway_name: "gateway",
            gateway_budget,
            instance_budgets,
            upstream: Upstream::new(settings, process, pools, &create_route(0, None), now),
            instances,
            pipes: Vec::new(),
            unreachable_epochs: Vec::new(),
            at_gateway: Received::default(),
            at_service: Received::default(),
            actions: Vec::new(),
            downstream_byte_count: 0,
            gateway_write_count: 0,
        }
    }

    pub fn gateway_tunnel(&mut self) -> &mut Tunnel<()> {
        self.upstream.tunnel_mut().unwrap()
    }

    pub fn service_tunnel(&mut self) -> &mut Tunnel<()> {
        let id = self.gateway_tunnel().id();
        self.instances.iter_mut().find_map(|instance| instance.tunnel_mut(id)).unwrap()
    }

    pub fn open_stream(&mut self) -> StreamId {
        let address = ([127, 0, 0, 1], 1).into();
        let kind = StreamKind::Connection(Box::new(ConnectionInfo {
            protocol: Protocol::Tcp,
            client_address: address,
            public_address: address,
            server_name: None,
            alpn: None,
            path: None,
            origin: None,
        }));
        let stream = self.gateway_tunnel().open_stream(kind, ()).unwrap();
        self.run_until_idle();
        stream
    }

    /// Grants the move from instance `source` to the next one.
    pub fn grant_move(&mut self, source: usize) {
        let route = create_route(source as u64, Some(create_placement(source as u64 + 1)));
        self.instances[source].handle_route(&route);
        self.run_until_idle();
    }

    pub fn freeze_source(&mut self, source: usize) -> Vec<u8> {
        let mut checkpoint = Vec::new();
        assert!(self.instances[source].freeze(Epoch(source as u64 + 1), &mut checkpoint));
        checkpoint
    }

    pub fn stage_target(&mut self, source: usize) {
        let checkpoint = self.freeze_source(source);
        self.instances[source + 1].restore_checkpoint(&checkpoint).unwrap();
    }

    /// Releases without telling the target.
    pub fn release_source(&mut self, source: usize) {
        self.instances[source].handle_staged(Epoch(source as u64 + 1));
    }

    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += Duration::from_millis(50);
            self.instances.iter_mut().for_each(|instance| instance.handle_time(self.now));
            self.upstream.handle_timeout(self.now);
            self.run_until_idle();
        }
    }

    pub fn cut_links(&mut self, predicate: impl Fn(&Pipe) -> bool) {
        for pipe in self.pipes.extract_if(.., |pipe| predicate(pipe)) {
            self.upstream.handle_link_closed(pipe.gateway_link, self.now);
            self.instances[pipe.instance_index].handle_link_closed(pipe.instance_link);
        }
    }

    pub fn run_until_idle(&mut self) {
        while self.run_turn(usize::MAX, usize::MAX) {}
    }

    /// Delivers at most the given byte counts on each link. Returns whether there were any.
    pub fn run_turn(&mut self, upstream_limit: usize, downstream_limit: usize) -> bool {
        self.run_actions();
        let mut has_bytes = false;
        for pipe in &mut self.pipes {
            let instance = &mut self.instances[pipe.instance_index];
            if self.upstream.has_output(pipe.gateway_link) {
                self.gateway_write_count += 1;
                self.upstream.write_output(pipe.gateway_link, &mut pipe.to_instance, usize::MAX);
            }
            instance.end_turn();
            if instance.links_with_output().any(|link| link == pipe.instance_link) {
                instance.write_output(pipe.instance_link, &mut pipe.to_gateway, usize::MAX);
            }
            has_bytes |= !(pipe.to_instance.is_empty() && pipe.to_gateway.is_empty());
            self.downstream_byte_count += pipe.to_gateway.len();
            consume_prefix(&mut pipe.to_instance, upstream_limit, |input| {
                while let Some((id, event)) = instance.poll_input(pipe.instance_link, input) {
                    self.at_service.record_event(instance.tunnel_mut(id).unwrap(), event);
                }
            });
            consume_prefix(&mut pipe.to_gateway, downstream_limit, |input| {
                while let Some(event) = self.upstream.poll_input(pipe.gateway_link, input, self.now)
                {
                    self.at_gateway.record_event(self.upstream.tunnel_mut().unwrap(), event);
                }
            });
        }
        has_bytes
    }

    fn run_actions(&mut self) {
        while self.upstream.poll_event().is_some() {}
        while let Some(action) = self.upstream.poll_action() {
            match action {
                upstream::Action::Dial { link, placement } => self.dial_instance(link, placement),
                upstream::Action::Close { link, .. } => {
                    self.cut_links(|it| it.gateway_link == link)
                }
                upstream::Action::Reset { reason, streams, .. } => {
                    self.at_gateway.aborted.extend(streams.iter().map(|(id, ())| (*id, reason)));
                }
                _ => {}
            }
        }
        for index in 0..self.instances.len() {
            while let Some((id, event)) = self.instances[index].poll_event() {
                self.at_service.record_event(self.instances[index].tunnel_mut(id).unwrap(), event);
            }
            while let Some(action) = self.instances[index].poll_action() {
                if let holder::Action::Close { link, .. } = action {
                    self.cut_links(|it| (it.instance_index, it.instance_link) == (index, link));
                }
                self.actions.push((index, action));
            }
        }
    }

    fn dial_instance(&mut self, gateway_link: LinkId, placement: Placement) {
        let instance_index = placement.instance_id.0 as usize;
        if instance_index >= self.instances.len()
            || self.unreachable_epochs.contains(&placement.epoch.0)
        {
            return;
        }
        let instance_link = self.instances[instance_index].accept_link(self.gateway_name.into());
        self.upstream.handle_link_established(gateway_link, placement.instance_id, self.now);
        let (to_instance, to_gateway) = Default::default();
        self.pipes.push(Pipe {
            gateway_link,
            instance_index,
            instance_link,
            to_instance,
            to_gateway,
        });
    }
}

fn consume_prefix(buffer: &mut Vec<u8>, limit: usize, read: impl FnOnce(&mut &[u8])) {
    let size = limit.min(buffer.len());
    let mut input = &buffer[..size];
    read(&mut input);
    let consumed_bytes = size - input.len();
    buffer.drain(..consumed_bytes);
}
