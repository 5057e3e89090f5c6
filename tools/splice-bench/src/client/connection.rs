//! One client: a session on a TCP or QUIC transport.

use super::{impairment::ReadLimiter, population::Dial};
use crate::{
    generator::Connection,
    random::Random,
    session::{ClientLabel, Environment, OwnStreamInput, Script, Session, Side},
    telemetry::{self, Counter, INFINITE, Reset, ResetCause},
    time::{Interval, Micros, NEVER},
    transport::{AnyTransport, Closure, Input, Network, Transport},
    workload::{Ending, Protocol},
};

/// The transport-independent part of a connection.
pub struct Client<'a> {
    /// The index of its slot in the population.
    pub slot: usize,
    session: Session,
    pub script: &'a Script,
    random: Random,
    limiter: ReadLimiter,
    dial_due: Micros,
    last_input: Micros,
    /// When the source port of a QUIC client next changes.
    next_rebind: Micros,
}

impl<'a> Client<'a> {
    /// Starts connecting. It fails only if this machine lacks a resource.
    pub fn open_connection(
        dial: Dial<'a>,
        key: usize,
        network: &mut Network,
    ) -> anyhow::Result<Connection<Self>> {
        let Dial { slot, due, options, script, client, limiter, mut random } = dial;
        let session = Session::new(Side::Client, client, script);
        let is_quic = options.protocol == Protocol::Quic;
        let next_rebind = if is_quic { draw_next_rebind(script, due, &mut random) } else { NEVER };
        let mut transport = AnyTransport::connect(options, key, network, &mut random)?;
        session.send_hellos(script, transport.get_mut());
        let client = Self {
            slot,
            session,
            script,
            random,
            limiter,
            dial_due: due,
            last_input: due,
            next_rebind,
        };
        Ok(Connection::new(client, Some(transport)))
    }

    pub fn get_label(&self) -> ClientLabel {
        self.session.client.label
    }

    /// Has the next [`Self::advance`] change the source port. Returns false on TCP.
    pub fn request_rebind(&mut self) -> bool {
        let is_quic = self.get_label().protocol == Protocol::Quic;
        if is_quic {
            self.next_rebind = 0;
        }
        is_quic
    }

    /// Passes bytes of a long-lived stream to the session. The first ones start its flows.
    fn handle_stream_data(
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
            self.record_dial(*now, environment);
        }
        Ok(self.session.handle_stream_data(index, data, environment)?)
    }

    /// Does all work that is possible now, and returns the time of the next.
    pub fn advance(
        &mut self,
        transport: &mut dyn Transport,
        environment: &mut Environment,
        network: &mut Network,
    ) -> Result<Micros, Closure> {
        let now = environment.now;
        self.limiter.advance(self.script, now, &mut self.random);
        transport.receive(&mut SessionInput { client: self, environment }, now)?;
        if now >= self.next_rebind {
            self.next_rebind = draw_next_rebind(self.script, now, &mut self.random);
            // QUIC forbids migration during the handshake.
            if !self.session.is_joining() {
                transport.rebind_port(&mut self.random);
            }
        }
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
        } else if self.session.is_complete() && transport.may_close(self.session.is_initiator()) {
            return Err(Closure::Complete);
        }
        let reply_deadline = self.session.get_reply_deadline(self.script);
        if now >= reply_deadline {
            return Err(Closure::Reset(ResetCause::ReplyTimeout));
        }
        let deadline = self.session.get_deadline().min(self.limiter.get_deadline(self.script));
        Ok(deadline.min(transport_deadline).min(reply_deadline))
    }

    /// Records the outcome of the dial. `served_at` is `NEVER` if it failed.
    fn record_dial(&self, served_at: Micros, environment: &mut Environment) {
        let (label, due, recorder) =
            (self.session.client.label, self.dial_due, &mut environment.recorder);
        recorder.dials.push(telemetry::Dial { connection_id: label.id, due, served_at });
        if self.session.client.is_timed {
            recorder.record_connect_time(label, due, served_at.saturating_sub(due).min(INFINITE));
        }
    }

    pub fn record_closure(&self, closure: Closure, environment: &mut Environment) {
        let label = self.session.client.label;
        self.session.record_datagram_totals(environment);
        if self.session.is_joining() {
            self.record_dial(NEVER, environment);
        } else {
            environment.recorder.counters[Counter::ConnectionsClosed] += 1;
        }
        let Environment { now, recorder, .. } = environment;
        let cause = match closure {
            Closure::Violation(violation) => {
                recorder.record_violation(violation, format_args!("{label:?} at {now} us"));
                ResetCause::Failure("the client detected a violation".to_owned())
            }
            Closure::Reset(ResetCause::Failure(message)) if self.session.is_joining() => {
                ResetCause::FailedDial(message)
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

struct SessionInput<'a, 'b> {
    client: &'a mut Client<'b>,
    environment: &'a mut Environment,
}

impl Input for SessionInput<'_, '_> {
    fn handle_stream_data(&mut self, index: usize, data: Option<&[u8]>) -> Result<(), Closure> {
        match data {
            Some(data) => self.client.handle_stream_data(index, data, self.environment),
            None => Ok(self.client.session.handle_stream_end(index)?),
        }
    }

    /// The first byte is never held back.
    fn get_allowance(&self, is_first_stream: bool) -> usize {
        let Client { limiter, session, .. } = &self.client;
        limiter.get_allowance(is_first_stream).max(session.is_joining().into())
    }

    fn consume_allowance(&mut self, len: usize) {
        self.client.limiter.consume_allowance(len);
    }

    fn handle_datagram(&mut self, data: &[u8]) -> Result<(), Closure> {
        self.client.last_input = self.environment.now;
        Ok(self.client.session.handle_datagram(data, self.client.script, self.environment)?)
    }

    fn accept_own_stream(&mut self) -> Result<OwnStreamInput, Closure> {
        Ok(self.client.session.accept_own_stream(self.client.script))
    }

    fn handle_own_stream_data(
        &mut self,
        stream: &mut OwnStreamInput,
        data: Option<&[u8]>,
    ) -> Result<(), Closure> {
        let session = &mut self.client.session;
        let Some(data) = data else { return Ok(session.handle_own_stream_end(stream)?) };
        self.client.last_input = self.environment.now;
        Ok(session.handle_own_stream_data(stream, data, self.environment)?)
    }
}

fn draw_next_rebind(script: &Script, now: Micros, random: &mut Random) -> Micros {
    let mean_s = script.profile.rebind_mean_s;
    if mean_s > 0.0 { now + random.draw_exponential(mean_s) } else { NEVER }
}
