//! A peer's connection to the coordinator, served by two background threads.

use std::{
    io::{BufReader, Read, Write},
    net::{SocketAddr, TcpStream},
    sync::{
        Arc,
        mpsc::{self, Receiver, RecvTimeoutError, Sender, TryRecvError},
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use super::{
    Attributor, Recorder,
    clock::Clock,
    read_boot_id, read_monotonic_clock,
    wire::{self, Assignment, Directive, PROTOCOL_VERSION, PeerMessage, Role, Series},
};
use crate::{
    plan::{Plan, RunSpec},
    session::Side,
    time::{MILLISECOND, Micros, SECOND},
};

const DIAL_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(500);
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// The rate at which all clients together, and all services together, aim to report.
const REPORTS_PER_S: u32 = 500;
const PONG_TIMEOUT: Duration = Duration::from_secs(5);
/// Covers a freeze timeout, and the report of the pause that follows it.
pub(super) const ATTRIBUTION_DELAY: Micros = 3 * SECOND;
const INITIAL_PING_COUNT: usize = 8;

/// The event loop's handle to the coordinator.
pub struct CoordinatorLink {
    pub spec: RunSpec,
    pub plan: Plan,
    pub process_index: usize,
    clock: Arc<Clock>,
    writer: Writer,
    directives: Receiver<Directive>,
    reporter_input: Sender<ReporterInput>,
    reporter: JoinHandle<Result<()>>,
}

enum ReporterInput {
    Observations(Box<Recorder>),
    Directive(Directive),
    ReportRequest,
}

#[derive(Clone)]
struct Writer(Arc<Mutex<Arc<TcpStream>>>);

impl Writer {
    fn send_messages(&self, messages: &[&PeerMessage]) -> Result<()> {
        let frames: Vec<_> = messages.iter().map(wire::encode_frame).collect();
        let socket = self.0.lock();
        socket.as_ref().write_all(&frames.concat()).context("cannot write to the coordinator")
    }
}

pub(super) fn create_ping(clock: &Clock) -> PeerMessage {
    PeerMessage::Ping { sent_at: read_monotonic_clock(), estimate: clock.get_estimate() }
}

impl CoordinatorLink {
    /// Registers with the coordinator at `address`, retrying the dial for `timeout`.
    pub fn connect(address: SocketAddr, role: Role, timeout: Duration) -> Result<Self> {
        let side = if role == Role::Client { Side::Client } else { Side::Service };
        let (socket, assignment) = register_peer(address, role, timeout)?;
        let socket = Arc::new(socket);
        let writer = Writer(Arc::new(Mutex::new(socket.clone())));
        let spec: RunSpec = serde_json::from_str(&assignment.spec_json)?;
        let plan = Plan::new(&spec);

        let has_same_boot_id = assignment.boot_id.is_some() && assignment.boot_id == read_boot_id();
        let clock = Arc::new(Clock::new(has_same_boot_id));
        let (event_loop, directives) = mpsc::channel();
        let (reporter_input, inputs) = mpsc::channel();
        let router = Router { clock: clock.clone(), event_loop, reporter: reporter_input.clone() };
        assignment.directives.into_iter().for_each(|directive| router.route_directive(directive));
        router.synchronize_clock(&socket, &writer)?;
        std::thread::spawn(move || router.run(&socket));

        let attributor = Attributor::new(&spec, &plan, side);
        let peer_count =
            if side == Side::Client { spec.client_process_count } else { spec.size.services };
        let interval = get_report_interval(peer_count);
        let reporter = Reporter {
            attributor,
            clock: clock.clone(),
            writer: writer.clone(),
            interval,
            horizon: 0,
        };
        let reporter = std::thread::spawn(move || reporter.run(&inputs));
        let process_index = assignment.process_index;
        Ok(Self { spec, plan, process_index, clock, writer, directives, reporter_input, reporter })
    }

    /// Returns the run time.
    pub fn get_time(&self) -> Micros {
        self.clock.get_time()
    }

    /// Passes the contents of `recorder` to the reporting thread.
    pub fn submit_observations(&self, recorder: &mut Recorder) {
        let observations = ReporterInput::Observations(Box::new(std::mem::take(recorder)));
        // The thread has ended if the run is over.
        let _ = self.reporter_input.send(observations);
    }

    /// Has the submitted observations reported at once.
    pub fn request_report(&self) {
        let _ = self.reporter_input.send(ReporterInput::ReportRequest);
    }

    pub fn send_message(&self, message: &PeerMessage) -> Result<()> {
        self.writer.send_messages(&[message])
    }

    /// Returns the next `Fault`, `Watch` or `Resume` directive, if one has arrived.
    pub fn poll_directive(&self) -> Result<Option<Directive>> {
        match self.directives.try_recv() {
            Ok(directive) => Ok(Some(directive)),
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => bail!("the coordinator closed the connection"),
        }
    }

    /// Blocks until the next such directive, or until `deadline`.
    pub fn wait_for_directive(&self, deadline: Instant) -> Option<Directive> {
        self.directives.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok()
    }

    /// Sends the final report.
    pub fn close(self, recorder: &mut Recorder) -> Result<()> {
        self.submit_observations(recorder);
        let _ = self.reporter_input.send(ReporterInput::Directive(Directive::Finish));
        self.reporter.join().map_err(|_| anyhow!("the reporting thread panicked"))??;
        // Closing a socket with unread input would discard the report, so the coordinator closes.
        while self.directives.recv_timeout(Duration::from_secs(5)).is_ok() {}
        Ok(())
    }
}

/// Reads directives and passes each to the thread that acts on it.
struct Router {
    clock: Arc<Clock>,
    event_loop: Sender<Directive>,
    reporter: Sender<ReporterInput>,
}

impl Router {
    fn synchronize_clock(&self, mut socket: &TcpStream, writer: &Writer) -> Result<()> {
        for _ in 0..INITIAL_PING_COUNT {
            if self.clock.get_error_bound(read_monotonic_clock()) <= MILLISECOND {
                break;
            }
            writer.send_messages(&[&create_ping(&self.clock)])?;
            let mut has_pong = false;
            while !has_pong {
                let directive = read_frame(&mut socket)?;
                has_pong = matches!(directive, Directive::Pong { .. });
                self.route_directive(directive);
            }
        }
        Ok(())
    }

    fn run(self, socket: &TcpStream) {
        let mut reader = BufReader::new(socket);
        while let Ok(directive) = read_frame(&mut reader) {
            self.route_directive(directive);
        }
    }

    fn route_directive(&self, directive: Directive) {
        let (is_for_event_loop, is_for_reporter) = match directive {
            Directive::Pong { sent_at, coordinator_time, estimate } => {
                self.clock.handle_sample(
                    sent_at,
                    coordinator_time,
                    read_monotonic_clock(),
                    estimate,
                );
                (false, true)
            }
            Directive::Start { origin } => return self.clock.set_origin(origin),
            Directive::Fault(_) => (true, true),
            Directive::Watch(_) | Directive::Resume | Directive::Endpoints { .. } => (true, false),
            Directive::Move(_) | Directive::Pause { .. } | Directive::Finish => (false, true),
        };
        // A receiver is gone only while the process exits.
        if is_for_event_loop {
            let _ = self.event_loop.send(directive.clone());
        }
        if is_for_reporter {
            let _ = self.reporter.send(ReporterInput::Directive(directive));
        }
    }
}

struct Reporter {
    attributor: Attributor,
    clock: Arc<Clock>,
    writer: Writer,
    interval: Duration,
    /// All moves, pauses and faults before this time are known.
    horizon: Micros,
}

/// Why the reporter stopped waiting.
#[derive(PartialEq, Eq)]
enum Wakeup {
    Pong,
    ReportDue,
    Finish,
}

impl Reporter {
    fn run(mut self, inputs: &Receiver<ReporterInput>) -> Result<()> {
        let mut deadline = Instant::now() + self.interval;
        loop {
            match self.handle_inputs(inputs, deadline) {
                Wakeup::Pong => {}
                Wakeup::Finish => break,
                Wakeup::ReportDue => {
                    deadline = Instant::now() + self.interval;
                    let report = self.take_report(false);
                    self.writer.send_messages(&[&create_ping(&self.clock), &report])?;
                }
            }
        }
        // The pong brings the directives that the coordinator has held back.
        self.writer.send_messages(&[&create_ping(&self.clock)])?;
        self.handle_inputs(inputs, Instant::now() + PONG_TIMEOUT);
        let report = self.take_report(true);
        self.writer.send_messages(&[&report])
    }

    fn handle_inputs(&mut self, inputs: &Receiver<ReporterInput>, deadline: Instant) -> Wakeup {
        loop {
            match inputs.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(ReporterInput::Directive(Directive::Finish))
                | Err(RecvTimeoutError::Disconnected) => return Wakeup::Finish,
                Ok(ReporterInput::ReportRequest) | Err(RecvTimeoutError::Timeout) => {
                    return Wakeup::ReportDue;
                }
                Ok(ReporterInput::Directive(Directive::Pong { sent_at, .. })) => {
                    let age = (read_monotonic_clock() - sent_at) as Micros;
                    self.horizon = self.clock.get_time().saturating_sub(age + ATTRIBUTION_DELAY);
                    return Wakeup::Pong;
                }
                Ok(ReporterInput::Directive(directive)) => {
                    self.attributor.handle_directive(directive)
                }
                Ok(ReporterInput::Observations(recorder)) => {
                    self.attributor.handle_observations(*recorder)
                }
            }
        }
    }

    fn take_report(&mut self, is_final: bool) -> PeerMessage {
        build_report(&mut self.attributor, &self.clock, self.horizon, is_final)
    }
}

pub(super) fn build_report(
    attributor: &mut Attributor,
    clock: &Clock,
    horizon: Micros,
    is_final: bool,
) -> PeerMessage {
    if clock.get_time() > 0 {
        let error_bound = clock.get_error_bound(read_monotonic_clock());
        attributor.get_histogram(Series::ClockError).record(error_bound);
    }
    let mut report = attributor.take_report(if is_final { Micros::MAX } else { horizon });
    report.is_final = is_final;
    PeerMessage::Report(Box::new(report))
}

pub(super) fn get_report_interval(peer_count: usize) -> Duration {
    (Duration::from_secs(peer_count as u64) / REPORTS_PER_S)
        .clamp(MIN_REPORT_INTERVAL, MAX_REPORT_INTERVAL)
}

/// Registers with the coordinator at `address`, retrying the dial for `timeout`.
pub(super) fn register_peer(
    address: SocketAddr,
    role: Role,
    timeout: Duration,
) -> Result<(TcpStream, Assignment)> {
    let mut socket = dial_coordinator(address, timeout)?;
    let request = PeerMessage::Register { protocol_version: PROTOCOL_VERSION, role };
    socket.write_all(&wire::encode_frame(&request)).context("cannot write to the coordinator")?;
    let assignment = read_frame::<Result<Assignment, String>>(&mut socket)?
        .map_err(|reason| anyhow!("the coordinator at {address} refused: {reason}"))?;
    Ok((socket, assignment))
}

fn dial_coordinator(address: SocketAddr, timeout: Duration) -> Result<TcpStream> {
    let deadline = Instant::now() + timeout;
    loop {
        match TcpStream::connect_timeout(&address, timeout) {
            Ok(socket) => return Ok(socket.set_nodelay(true).map(|()| socket)?),
            Err(_) if Instant::now() < deadline => std::thread::sleep(DIAL_RETRY_INTERVAL),
            Err(error) => bail!("cannot connect to the coordinator at {address}: {error}"),
        }
    }
}

pub(super) fn read_frame<T: DeserializeOwned>(reader: &mut impl Read) -> Result<T> {
    let mut prefix = [0; 4];
    reader.read_exact(&mut prefix).context("cannot read from the coordinator")?;
    let mut body = wire::allocate_frame_body(prefix)?;
    reader.read_exact(&mut body).context("cannot read from the coordinator")?;
    wire::decode_frame_body(&body)
}
