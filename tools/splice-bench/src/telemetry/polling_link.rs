//! A plain server's exchange with the coordinator. A lasting connection from its host would refuse
//! its moves, so each report has a connection of its own.

use std::{
    io::{self, Write},
    net::{Shutdown, SocketAddr},
    sync::{
        Arc,
        mpsc::{self, Receiver, Sender},
    },
    time::Duration,
};

use anyhow::Result;
use parking_lot::Mutex;

use super::{
    Attributor, FaultRecord, Recorder,
    clock::Clock,
    link::{
        ATTRIBUTION_DELAY, build_report, create_ping, get_report_interval, read_frame,
        register_peer,
    },
    read_boot_id, read_monotonic_clock,
    wire::{self, Directive, Role},
};
use crate::{
    plan::{Plan, RunSpec},
    session::Side,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// The interval until the run has started. It is below the delay of the start.
const START_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The server's handle to the reporting thread.
pub struct PollingLink {
    pub spec: RunSpec,
    pub plan: Plan,
    clock: Arc<Clock>,
    faults: Arc<Mutex<Vec<FaultRecord>>>,
    observations: Sender<Recorder>,
}

struct Poller {
    address: SocketAddr,
    role: Role,
    clock: Arc<Clock>,
    attributor: Attributor,
    faults: Arc<Mutex<Vec<FaultRecord>>>,
    observations: Receiver<Recorder>,
    /// Each registration returns all directives so far, of which this many are known.
    directive_count: usize,
    has_started: bool,
    should_finish: bool,
}

impl PollingLink {
    pub fn start(address: SocketAddr, service: u16) -> Result<Self> {
        let role = Role::Service { service, pid: std::process::id() };
        let (_, assignment) = register_peer(address, role.clone(), CONNECT_TIMEOUT)?;
        let spec: RunSpec = serde_json::from_str(&assignment.spec_json)?;
        let plan = Plan::new(&spec);
        let has_same_boot_id = assignment.boot_id.is_some() && assignment.boot_id == read_boot_id();
        let (clock, faults) = (Arc::new(Clock::new(has_same_boot_id)), Arc::default());
        let (observations, receiver) = mpsc::channel();
        let poller = Poller {
            address,
            role,
            clock: clock.clone(),
            attributor: Attributor::new(&spec, &plan, Side::Service),
            faults: Arc::clone(&faults),
            observations: receiver,
            directive_count: 0,
            has_started: false,
            should_finish: false,
        };
        let interval = get_report_interval(spec.size.services);
        std::thread::spawn(move || poller.run(interval));
        Ok(Self { spec, plan, clock, faults, observations })
    }

    /// Returns the run time.
    pub fn get_time(&self) -> u64 {
        self.clock.get_time()
    }

    /// Returns the faults that have begun or ended since the previous call.
    pub fn take_faults(&self) -> Vec<FaultRecord> {
        std::mem::take(&mut self.faults.lock())
    }

    /// Passes the contents of `recorder` to the reporting thread.
    pub fn submit_observations(&self, recorder: &mut Recorder) {
        // The thread has ended if the run is over.
        let _ = self.observations.send(std::mem::take(recorder));
    }
}

impl Poller {
    fn run(mut self, interval: Duration) {
        loop {
            match self.exchange_report() {
                Ok(()) if self.should_finish => return,
                Ok(()) => {}
                Err(error) => eprintln!("cannot report to the coordinator: {error:#}"),
            }
            std::thread::sleep(if self.has_started { interval } else { START_POLL_INTERVAL });
        }
    }

    fn exchange_report(&mut self) -> Result<()> {
        let horizon = self.clock.get_time().saturating_sub(ATTRIBUTION_DELAY);
        let (mut socket, assignment) =
            register_peer(self.address, self.role.clone(), CONNECT_TIMEOUT)?;
        socket.write_all(&wire::encode_frame(&create_ping(&self.clock)))?;
        // The next registration repeats any other directive.
        loop {
            if let Directive::Pong { sent_at, coordinator_time, estimate } =
                read_frame(&mut socket)?
            {
                let received_at = read_monotonic_clock();
                self.clock.handle_sample(sent_at, coordinator_time, received_at, estimate);
                break;
            }
        }
        for directive in assignment.directives.into_iter().skip(self.directive_count) {
            self.handle_directive(directive);
        }
        for recorder in self.observations.try_iter() {
            self.attributor.handle_observations(recorder);
        }
        let report = build_report(&mut self.attributor, &self.clock, horizon, self.should_finish);
        socket.write_all(&wire::encode_frame(&report))?;
        socket.shutdown(Shutdown::Write)?;
        Ok(io::copy(&mut socket, &mut io::sink()).map(drop)?)
    }

    fn handle_directive(&mut self, directive: Directive) {
        self.directive_count += 1;
        match &directive {
            Directive::Start { origin } => {
                self.has_started = true;
                self.clock.set_origin(*origin);
            }
            Directive::Fault(fault) => self.faults.lock().push(fault.clone()),
            Directive::Finish => self.should_finish = true,
            _ => {}
        }
        self.attributor.handle_directive(directive);
    }
}
