//! One worker's backend leg to one service.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use splice_api::Scheme;
use splice_proto::{
    frame::{AbortReason, StreamKind},
    id::{Epoch, LinkId, MoveId},
    link_sharing::{CHANNEL_COUNT, Channels},
    tunnel::{Event, Tunnel},
    upstream::Upstream,
};

use crate::{
    admission::Counter,
    close::BackendStatus,
    key::{ClientKey, LinkKey},
    service::Service,
    traffic::WorkerTraffic,
};

/// Other workers free budget without waking this one, so clients that wait for it are retried.
const OPEN_RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// After this long without input, a holder must answer a ping before it gets its only request.
const MIN_QUIET_DURATION: Duration = Duration::from_millis(100);
/// The holder's input is reported to the control thread at most this often.
const INPUT_REPORT_INTERVAL: Duration = Duration::from_millis(250);
const MAX_DELAYED_LEN: u64 = 4 << 10;
/// An upgrade or evacuation stalls a tunnel's QUIC clients together, and the workers that convert
/// them. So further clients get another tunnel. See `journal/quic-transfer.md`.
pub(crate) const MAX_QUIC_CLIENTS_PER_TUNNEL: usize = 256;

/// The clients that one backend carries. Those of different classes share no tunnel.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum BackendClass {
    Tcp,
    /// They stay in this process at an upgrade's commit, and follow in batches.
    Quic,
    /// The flows of one public port, which an upgrade gives to the worker of that port.
    Udp(u16),
}

impl BackendClass {
    pub(crate) fn new(scheme: Scheme, public_port: u16) -> Self {
        match scheme {
            Scheme::Udp => Self::Udp(public_port),
            _ if scheme.is_quic() => Self::Quic,
            _ => Self::Tcp,
        }
    }
}

pub(crate) struct Backend<L> {
    pub(crate) service: Arc<Service>,
    pub(crate) class: BackendClass,
    pub(crate) upstream: Upstream<L>,
    /// The tunnels that were lost. See `TunnelKey`.
    pub(crate) reset_count: u32,
    pub(crate) links: Vec<(LinkId, LinkKey)>,
    /// The instance that sent the latest input supports shared links.
    pub(crate) can_share_link: bool,
    /// Counts the clients that have a stream here, or have asked for one.
    pub(crate) client_counter: Counter,
    /// Clients without a stream, oldest first.
    pub(crate) waiting_clients: VecDeque<ClientKey>,
    /// The HTTP clients whose `Open` frame may be unacknowledged, with the log position of its end.
    pub(crate) unaccepted_requests: VecDeque<(ClientKey, u64)>,
    /// No client input follows this log position, as of [`Self::flush_traffic`].
    input_end_position: u64,
    /// The last result of [`Self::poll_pending_input`].
    has_pending_input: bool,
    /// A tunnel was reset while `has_pending_input` was set.
    has_lost_input: bool,
    /// The holder's last input before the latest ping of [`Self::request_answer`].
    probed_input_time: Option<Instant>,
    pub(crate) is_dirty: bool,
    /// The service is in `delayed_services`.
    pub(crate) is_delayed: bool,
    /// Small output waits until then, to share a packet with more.
    pub(crate) next_write_time: Instant,
    pub(crate) timer_deadline: Option<Instant>,
    pub(crate) last_use_time: Instant,
    pub(crate) move_id: Option<MoveId>,
    /// The epoch of the target of `move_id`.
    pub(crate) granted_epoch: Option<Epoch>,
    /// The service's `accepted_epoch` is at least this.
    pub(crate) accepted_epoch: Epoch,
    /// Link failures since the holder's last input. Only the first few are logged.
    pub(crate) failure_count: u32,
    pub(crate) traffic: WorkerTraffic,
    /// The epoch of the holder to which the tunnel last switched, and when it did.
    switch: Option<(Epoch, Instant)>,
    holder_input_time: Option<Instant>,
    /// Those of the previous tunnel's streams, until their clients are closed.
    pub(crate) lost_annotations:
        std::collections::BTreeMap<splice_proto::id::StreamId, splice_proto::tunnel::Annotations>,
    /// When the holder changed, and the source's freeze if known, until the target's first input.
    pending_stall: Option<(Instant, Option<Duration>)>,
    input_report_time: Option<Instant>,
}

/// The bytes that one link has to send.
pub struct LinkOutput<'a, L> {
    pub(crate) channels: &'a mut Channels,
    pub(crate) users: [Option<(&'a mut Backend<L>, LinkId)>; CHANNEL_COUNT],
    /// The channel whose write is due. The other one's output only joins its batches.
    pub(crate) due_channel: usize,
    /// The instance's part of the latency budget.
    pub(crate) requested_interval: Duration,
}

impl<L> LinkOutput<'_, L> {
    /// Appends bytes to `buffer`, stopping soon after it has `max_len`. Returns whether any were due.
    #[inline]
    pub fn poll_batch(&mut self, buffer: &mut Vec<u8>, max_len: usize) -> bool {
        let due_user = self.users[self.due_channel].as_ref();
        let has_output = due_user.is_some_and(|(backend, link)| backend.upstream.has_output(*link))
            || self.channels.has_output();
        if has_output {
            self.channels.write_batch(buffer, max_len, |channel, buffer| {
                if let Some((Backend { upstream, traffic, .. }, link)) = &mut self.users[channel]
                    && upstream.has_output(*link)
                {
                    let previous_len = buffer.len();
                    upstream.write_output(*link, buffer, max_len);
                    upstream.write_interval_request(*link, self.requested_interval, buffer);
                    traffic.record_link_transfer(buffer.len() - previous_len);
                }
            });
        }
        has_output
    }
}

impl<L: Copy> Backend<L> {
    pub(crate) fn new(
        service: Arc<Service>,
        class: BackendClass,
        mut upstream: Upstream<L>,
        now: Instant,
    ) -> Self {
        if matches!(class, BackendClass::Udp(_)) {
            upstream.request_latest_version();
        }
        Self {
            service,
            class,
            upstream,
            reset_count: 0,
            accepted_epoch: Epoch::default(),
            links: Vec::new(),
            can_share_link: false,
            client_counter: Counter::default(),
            waiting_clients: VecDeque::new(),
            unaccepted_requests: VecDeque::new(),
            input_end_position: 0,
            has_pending_input: false,
            has_lost_input: false,
            probed_input_time: None,
            is_dirty: false,
            is_delayed: false,
            next_write_time: now,
            timer_deadline: None,
            last_use_time: now,
            move_id: None,
            granted_epoch: None,
            failure_count: 0,
            traffic: WorkerTraffic::default(),
            switch: None,
            holder_input_time: None,
            lost_annotations: Default::default(),
            pending_stall: None,
            input_report_time: None,
        }
    }

    /// Passes `event` to the leg of its stream. A new substream goes to the leg of its connection.
    #[inline]
    pub(crate) fn dispatch_event<'a>(
        &mut self,
        event: Event<'a>,
        handle_event: &mut impl FnMut(L, Event<'a>, &mut Tunnel<L>),
    ) {
        let tunnel = self.upstream.tunnel_mut().expect("only a tunnel yields events");
        let (owner, opened) = match event {
            Event::Opened { stream, kind: StreamKind::Substream { connection, .. } } => {
                (connection, Some(stream))
            }
            Event::Opened { stream, .. } => (stream, Some(stream)),
            Event::Data { stream, .. } | Event::Datagram { connection: stream, .. } => {
                self.traffic.message_count += 1;
                (stream, None)
            }
            Event::Finished { stream, .. }
            | Event::Reset { stream, .. }
            | Event::Stopped { stream, .. }
            | Event::Aborted { stream, .. }
            | Event::DrainRequested { stream }
            | Event::ResumeRequested { stream }
            | Event::Writable { stream } => (stream, None),
        };
        if let Some(&leg) = tunnel.context(owner) {
            handle_event(leg, event, tunnel);
        }
        if let Some(stream) = opened.filter(|&stream| tunnel.context(stream).is_none()) {
            tunnel.remove_stream(stream, AbortReason::LinkProtocol);
        }
    }

    /// Lets the service's later backends start from this one's holder.
    pub(crate) fn publish_holder(&self) {
        if let Some(&holder) = self.upstream.holder() {
            self.service.record_followed_holder(self.upstream.generation(), holder);
        }
    }

    pub(crate) fn record_move(&mut self, freeze_duration: Option<Duration>, now: Instant) {
        self.publish_holder();
        self.switch = self.upstream.holder().map(|holder| (holder.epoch, now));
        self.pending_stall = Some((now, freeze_duration));
    }

    pub(crate) fn record_reset(&mut self, reason: AbortReason) {
        self.reset_count += 1;
        self.unaccepted_requests.clear();
        self.input_end_position = 0;
        self.has_lost_input |= self.has_pending_input;
        // The target never answered, and a later holder's input ends no stall of these clients.
        self.pending_stall.take_if(|_| reason != AbortReason::UnknownTunnel);
    }

    /// Returns the stall that this input ends, if any.
    pub(crate) fn record_holder_input(&mut self, now: Instant) -> Option<crate::Stall> {
        self.failure_count = 0;
        let previous_input_time = self.holder_input_time.replace(now);
        if self.input_report_time.is_none_or(|time| now >= time + INPUT_REPORT_INTERVAL) {
            self.report_input_time(Some(now));
            *self.service.last_holder_answer.lock() = Some(now);
            self.flush_traffic();
        }
        let ((switch_time, freeze), holder) =
            self.pending_stall.take().zip(self.upstream.holder())?;
        Some(crate::Stall {
            instance_id: holder.instance_id,
            epoch: holder.epoch,
            duration: (now - switch_time).saturating_add(freeze.unwrap_or_default()),
            includes_freeze: freeze.is_some(),
            silence: previous_input_time.map(|time| now - time),
        })
    }

    /// Returns whether the holder's link is established, but has had no recent input.
    pub(crate) fn is_holder_quiet(&self, now: Instant) -> bool {
        self.upstream.get_holder_input_time().is_some_and(|time| now >= time + MIN_QUIET_DURATION)
    }

    /// Pings the holder, at most once since its last input.
    pub(crate) fn request_answer(&mut self) {
        let input_time = self.upstream.get_holder_input_time();
        if std::mem::replace(&mut self.probed_input_time, input_time) != input_time {
            self.upstream.ping_holder();
        }
    }

    /// Records that the `Open` frame of the HTTP client `key` has just been logged.
    pub(crate) fn track_request(&mut self, key: ClientKey) {
        let Range { start, end } = self.get_unacknowledged_range();
        while self.unaccepted_requests.pop_front_if(|(_, end)| *end <= start).is_some() {}
        self.unaccepted_requests.push_back((key, end));
    }

    /// Returns whether a shutdown must wait for the acknowledgement of client input.
    pub(crate) fn poll_pending_input(&mut self) -> bool {
        self.has_pending_input = self.has_unacknowledged_input();
        self.has_pending_input
    }

    /// Returns whether client input was lost in a shutdown, waits for a link, or belongs to clients
    /// that have all left.
    pub(crate) fn has_undelivered_input(&mut self) -> bool {
        let has_streams = self.upstream.tunnel().is_some_and(|tunnel| tunnel.stream_count() > 0);
        self.has_lost_input
            || (self.has_unacknowledged_input()
                && !(has_streams && self.upstream.has_holder_link()))
    }

    fn has_unacknowledged_input(&mut self) -> bool {
        self.flush_traffic();
        let range = self.get_unacknowledged_range();
        range.start < self.input_end_position.min(range.end)
    }

    fn get_unacknowledged_range(&self) -> Range<u64> {
        self.upstream.tunnel().map(Tunnel::get_unacknowledged_range).unwrap_or_default()
    }

    pub(crate) fn flush_traffic(&mut self) {
        let sent_count = self.upstream.tunnel_mut().map_or(0, Tunnel::take_sent_message_count);
        if sent_count > 0 {
            self.input_end_position = self.get_unacknowledged_range().end;
        }
        self.traffic.message_count += sent_count;
        self.traffic.flush_counts(&self.service.traffic);
    }

    /// Records that input of `epoch` has had an effect, which rules out a recall from that epoch.
    pub(crate) fn record_accepted_input(&mut self, epoch: Epoch) {
        let mut highest = self.service.accepted_epoch.lock();
        *highest = epoch.max(*highest);
        self.accepted_epoch = *highest;
    }

    pub(crate) fn record_link_failure(&mut self) {
        self.failure_count += 1;
        self.report_input_time(None);
    }

    /// Returns whether output is due, and all of it may wait to be merged with more.
    pub(crate) fn can_delay_output(&self) -> bool {
        let &[(link, _)] = &self.links[..] else { return false };
        self.upstream.has_output(link)
            && self.upstream.delayable_bytes(link).is_some_and(|len| len < MAX_DELAYED_LEN)
    }

    pub(crate) fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let should_retry = !self.waiting_clients.is_empty() && self.upstream.has_holder_link();
        let retry_time = should_retry.then(|| now + OPEN_RETRY_INTERVAL);
        self.upstream.next_timeout().into_iter().chain(retry_time).min()
    }

    pub(crate) fn get_status(&self, now: Instant) -> BackendStatus {
        BackendStatus {
            epoch: self.upstream.holder().map(|holder| holder.epoch),
            move_id: self.move_id,
            time_since_move: (self.switch.filter(|&(epoch, _)| Some(epoch) == self.granted_epoch))
                .map(|(_, time)| now - time),
        }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.class == BackendClass::Quic
            && self.client_counter.get_count() >= MAX_QUIC_CLIENTS_PER_TUNNEL
    }

    pub(crate) fn is_needed(&self) -> bool {
        // An upstream that is ahead of the map is the only record of where the service is.
        let mapped_holder = self.service.get_route().and_then(|route| route.holder);
        self.service.is_holder_suspected()
            || self.has_lost_input
            || self.upstream.holder() != mapped_holder.as_ref()
            || !self.upstream.tunnel().is_none_or(Tunnel::is_idle)
    }

    fn report_input_time(&mut self, time: Option<Instant>) {
        self.input_report_time = time;
        *self.service.last_holder_input.lock() = time;
    }
}
