//! One client: a session on a TCP or QUIC transport.

use splice_io::prefetch::PrefetchBox;

use super::{
    impairment::ReadLimiter,
    network::{Network, Packet},
    population::Dial,
    quic::QuicTransport,
    tcp::TcpTransport,
    timers::Deadlines,
};
use crate::{
    random::Random,
    session::{ClientLabel, Environment, Output, Script, Session, Side, Violation},
    telemetry::{Counter, INFINITE, Reset, ResetCause},
    time::{Interval, Micros},
    workload::{Ending, Protocol},
};

/// Why a connection closes.
#[derive(Debug)]
pub enum Closure {
    Complete,
    Abort,
    Vanish,
    Reset(ResetCause),
    Violation(Violation),
}

impl Closure {
    pub fn from_error(error: impl std::fmt::Display) -> Self {
        Self::Reset(ResetCause::Failure(format!("the client saw: {error}")))
    }
}

impl From<Violation> for Closure {
    fn from(violation: Violation) -> Self {
        Self::Violation(violation)
    }
}

impl From<std::io::Error> for Closure {
    fn from(error: std::io::Error) -> Self {
        Self::from_error(error)
    }
}

/// A client's socket or QUIC connection.
pub trait Transport: Output {
    /// Advances the handshake, and passes input to the session as far as the limiter allows.
    fn receive(
        &mut self,
        client: &mut Client,
        environment: &mut Environment,
    ) -> Result<(), Closure>;
    /// Sends queued output, and returns the time at which the transport next has work.
    fn transmit(&mut self, network: &mut Network, now: Micros) -> Result<Micros, Closure>;
    /// Returns for how long the modelled path has delayed the session's close.
    fn get_close_delay(&self, now: Micros) -> Micros;
    /// Returns the length of the output that waits for flow control.
    fn get_queued_len(&self) -> usize;
    /// Returns whether closing loses nothing, given that `session` is complete.
    fn may_close(&self, session: &Session) -> bool;
}

/// The transport-independent part of a connection.
pub struct Client<'a> {
    pub session: Session,
    pub script: &'a Script,
    pub random: Random,
    limiter: ReadLimiter,
    dial_due: Micros,
    last_input: Micros,
}

impl Client<'_> {
    /// Returns how many bytes the transport may read. The first byte is never held back.
    pub fn get_allowance(&self, is_first_stream: bool) -> usize {
        self.limiter.get_allowance(is_first_stream).max(self.session.is_joining().into())
    }

    pub fn consume_allowance(&mut self, len: usize) {
        self.limiter.consume_allowance(len);
    }

    /// Records the arrival of a datagram, or of bytes of a one-way stream.
    pub fn record_input(&mut self, now: Micros) {
        self.last_input = now;
    }

    /// Passes bytes of a long-lived stream to the session. The first ones start its flows.
    pub fn handle_stream_data(
        &mut self,
        index: usize,
        data: &[u8],
        environment: &mut Environment,
    ) -> Result<(), Closure> {
        let Environment { now, recorder, .. } = environment;
        self.last_input = *now;
        if self.session.is_joining() {
            self.session.start_flows(self.script, *now);
            recorder.counters[Counter::ConnectionsOpened] += 1;
            if self.dial_due < self.script.phases.ramp_end {
                let overrun = now.saturating_sub(self.script.phases.ramp_end);
                recorder.counters[Counter::MissedConnectionTime] += overrun;
            }
            self.record_connect_time(now.saturating_sub(self.dial_due), environment);
        }
        Ok(self.session.handle_stream_data(index, data, environment)?)
    }

    fn advance(
        &mut self,
        transport: &mut impl Transport,
        environment: &mut Environment,
        network: &mut Network,
    ) -> Result<Micros, Closure> {
        let now = environment.now;
        self.limiter.advance(self.script, now, &mut self.random);
        transport.receive(self, environment)?;
        match self.session.client.ending {
            _ if now < self.session.client.ends_at || self.session.is_joining() => {}
            Ending::Abort => return Err(Closure::Abort),
            Ending::Vanish => return Err(Closure::Vanish),
            Ending::Clean | Ending::ClientHalf | Ending::ServerHalf => {}
        }
        self.session.send_due_messages(self.script, environment, transport);
        let transport_deadline = transport.transmit(network, now)?;
        if transport.get_queued_len() > self.script.profile.send_queue_bytes {
            return Err(Closure::Reset(ResetCause::ClientOverflow));
        } else if self.session.is_complete() && transport.may_close(&self.session) {
            return Err(Closure::Complete);
        }
        let deadline = self.session.get_deadline().min(self.limiter.get_deadline(self.script));
        Ok(deadline.min(transport_deadline))
    }

    fn record_connect_time(&self, duration: Micros, environment: &mut Environment) {
        if self.session.client.is_timed {
            environment.recorder.record_connect_time(
                self.session.client.label,
                self.dial_due,
                duration,
            );
        }
    }

    fn record_closure(&self, closure: Closure, environment: &mut Environment) {
        let label = self.session.client.label;
        self.session.record_datagram_totals(environment);
        if self.session.is_joining() {
            self.record_connect_time(INFINITE, environment);
        } else {
            environment.recorder.counters[Counter::ConnectionsClosed] += 1;
        }
        let Environment { now, recorder, .. } = environment;
        let cause = match closure {
            Closure::Violation(violation) => {
                recorder.record_violation(violation, format_args!("{label:?} at {now} us"));
                ResetCause::Failure("the client detected a violation".to_owned())
            }
            // If the service has not received everything, it reports that itself.
            Closure::Reset(cause) if !self.session.is_complete() => cause,
            _ => return,
        };
        let silence = Interval { start: self.last_input, end: *now };
        let reader_dial_time = self.session.client.may_overflow.then_some(self.dial_due);
        let reset = self.session.describe_reset(silence, cause);
        recorder.events.resets.push(Reset { reader_dial_time, ..reset });
    }
}

enum AnyTransport {
    Tcp(TcpTransport),
    Quic(PrefetchBox<QuicTransport>),
}

/// A client and its transport.
pub struct Connection<'a> {
    /// The index of its slot in the population.
    pub slot: usize,
    pub deadlines: Deadlines,
    client: Client<'a>,
    transport: AnyTransport,
}

impl<'a> Connection<'a> {
    /// Starts connecting. It fails only if this machine lacks a resource.
    pub fn open(mut dial: Dial<'a>, key: usize, network: &mut Network) -> anyhow::Result<Self> {
        let session = Session::new(Side::Client, dial.client, dial.script);
        let transport = if dial.client.label.protocol == Protocol::Quic {
            let mut transport =
                PrefetchBox::try_new(|| QuicTransport::connect(&mut dial, key, network))?;
            session.send_hellos(dial.script, transport.get_mut());
            AnyTransport::Quic(transport)
        } else {
            let mut transport = TcpTransport::connect(&mut dial, key, network)?;
            session.send_hellos(dial.script, &mut transport);
            AnyTransport::Tcp(transport)
        };
        let Dial { slot, due, script, limiter, random, .. } = dial;
        let client = Client { session, script, random, limiter, dial_due: due, last_input: due };
        Ok(Self { slot, deadlines: Deadlines::default(), client, transport })
    }

    pub fn get_label(&self) -> ClientLabel {
        self.client.session.client.label
    }

    pub fn get_script(&self) -> &'a Script {
        self.client.script
    }

    /// Returns for how long the modelled path has delayed the session's close.
    pub fn get_close_delay(&mut self, now: Micros) -> Micros {
        match &mut self.transport {
            AnyTransport::Tcp(transport) => transport.get_close_delay(now),
            AnyTransport::Quic(transport) => transport.get_mut().get_close_delay(now),
        }
    }

    pub fn handle_event(&mut self, event: &mio::event::Event) {
        if let AnyTransport::Tcp(transport) = &mut self.transport {
            transport.handle_event(event);
        }
    }

    pub fn handle_packet(&mut self, packet: Packet, now: Micros) {
        if let AnyTransport::Quic(transport) = &mut self.transport {
            transport.prefetch().update(|transport| transport.handle_packet(packet, now));
        }
    }

    /// Has the next [`Self::advance`] change the source port. Returns false on TCP.
    pub fn request_rebind(&mut self) -> bool {
        let AnyTransport::Quic(transport) = &mut self.transport else { return false };
        transport.get_mut().next_rebind = 0;
        true
    }

    /// Does all work that is possible now, and returns the time of the next.
    pub fn advance(
        &mut self,
        environment: &mut Environment,
        network: &mut Network,
    ) -> Result<Micros, Closure> {
        match &mut self.transport {
            AnyTransport::Tcp(transport) => self.client.advance(transport, environment, network),
            AnyTransport::Quic(transport) => transport
                .prefetch()
                .update(|transport| self.client.advance(transport, environment, network)),
        }
    }

    /// Returns the socket of a TCP client that vanishes, which must stay open to stay silent.
    pub fn close(
        self,
        closure: Closure,
        environment: &mut Environment,
        network: &mut Network,
    ) -> Option<splice_io::Stream> {
        let silent_socket = match self.transport {
            AnyTransport::Tcp(transport) => transport.close(&closure, network),
            AnyTransport::Quic(mut transport) => {
                transport.get_mut().close(&closure, network);
                None
            }
        };
        self.client.record_closure(closure, environment);
        silent_socket
    }
}
