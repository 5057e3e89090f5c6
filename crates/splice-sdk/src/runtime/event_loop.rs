//! The order of work in one turn of the event loop.

use std::{
    io::{self, ErrorKind},
    time::{Duration, Instant},
};

use mio::{Events, Interest, Poll, event::Event};
use splice_api::InstanceReport;
use splice_identity::Identity;
use splice_io::{Pacer, ReadBuffer};
use splice_proto::holder::{Action, ExitReason};
use tokio::sync::mpsc;

use super::{
    RunError, Runtime, acceptor::Acceptor, control::Control, handover::Transfer,
    lifecycle::Lifecycle, links::Links, token::EventSource,
};
use crate::{
    Context, Service, StopReason,
    mailbox::Task,
    transfer::{Channel, target::Target},
};

const EVENT_CAPACITY: usize = 256;
const MAX_TASKS_PER_TURN: usize = 256;

pub(super) struct EventLoop<S> {
    pub(super) service: S,
    pub(super) context: Context,
    pub(super) control: Control,
    pub(super) acceptor: Acceptor,
    pub(super) links: Links,
    pub(super) transfer: Transfer,
    /// The connection to the other instance of `transfer`.
    pub(super) channel: Option<Channel>,
    pub(super) lifecycle: Lifecycle,
    /// `None` once the service has stopped.
    pub(super) tasks: Option<mpsc::Receiver<Task<S>>>,
    pub(super) read_buffer: ReadBuffer,
    poll: Poll,
}

impl<S: Service> EventLoop<S> {
    pub(super) fn start(runtime: Runtime<S>, service: S) -> Result<Self, RunError> {
        let Runtime { options, poll, waker, tasks, .. } = runtime;
        let (control, admission) = Control::start(waker)?;
        let (launch, registry) = (&admission.file.launch, poll.registry());
        let mut acceptor = Acceptor::default();
        acceptor.add_listener(
            admission.listener,
            &launch.placement,
            &control.credentials,
            registry,
        )?;
        let mut lifecycle = Lifecycle::new(launch.roster.version, admission.has_agent);
        lifecycle.exit_reason = admission.is_terminated.then_some(StopReason::Terminated);
        Ok(Self {
            service,
            context: Context::new(launch, options, registry.try_clone()?),
            control,
            acceptor,
            links: Links::default(),
            transfer: if launch.is_move_target {
                Transfer::Incoming(Target::default())
            } else {
                Transfer::None
            },
            channel: None,
            lifecycle,
            tasks: Some(tasks),
            read_buffer: ReadBuffer::new(),
            poll,
        })
    }

    pub(super) fn run(mut self) -> Result<(), RunError> {
        let span = tracing::info_span!("instance", service = %self.context.instance().service_name);
        let _entered = span.enter();
        let result = self.run_until_exit();
        self.shut_down(&result);
        result.map(drop)
    }

    /// Returns whether the service takes client events and timers now.
    pub(super) fn is_delivering(&self) -> bool {
        self.context.is_active() && !self.transfer.is_quiescing() && self.tasks.is_some()
    }

    /// Applies the holder's actions, and delivers the closes that they cause.
    pub(super) fn apply_actions(&mut self) {
        while let Some(action) = self.context.holder.poll_action() {
            match action {
                Action::Close { link, reason } => {
                    tracing::debug!(%link, %reason, "closing link");
                    self.links.remove(link);
                }
                Action::Activated { epoch } => self.activate(epoch),
                Action::TunnelLost { tunnel, reason, streams } => {
                    tracing::info!(%tunnel, ?reason, stream_count = streams.len(), "tunnel lost");
                    streams
                        .into_iter()
                        .for_each(|(_, id)| self.context.abort_by_number(id, reason));
                }
                Action::StartTransfer(grant) => self.start_transfer(&grant),
                Action::Bind(placement) => self.start_readdress(&placement),
                Action::Aborted { epoch, failure } => self.handle_aborted(epoch, &failure),
                Action::Released { target, .. } => self.handle_released(target.epoch),
                Action::Unbind(placement) => {
                    self.acceptor.remove_listener(placement.epoch);
                    self.control.queue_report(InstanceReport::Unbound { epoch: placement.epoch });
                }
                Action::Exit(ExitReason::Moved) => self.request_exit(StopReason::Moved),
                Action::Exit(ExitReason::Fenced) => self.request_exit(StopReason::Retired),
            }
        }
        if self.is_delivering() {
            self.context.dispatch_notifications(&mut self.service);
        }
    }

    fn run_until_exit(&mut self) -> Result<StopReason, RunError> {
        if let Some(reason) = self.lifecycle.exit_reason {
            return Ok(reason);
        }
        self.service.handle_start(&mut self.context).map_err(RunError::Service)?;
        if let Some(reason) = self.context.options.move_refusal.clone() {
            self.control.queue_report(InstanceReport::RefusesMoves { reason });
        }
        self.control.queue_report(InstanceReport::Ready { pid: std::process::id() });
        let mut events = Events::with_capacity(EVENT_CAPACITY);
        let mut pacer = Pacer::new(self.context.options.max_batching_delay);
        loop {
            self.context.set_time(Instant::now());
            self.apply_control_events();
            if let Some(reason) = self.lifecycle.exit_reason {
                return Ok(reason);
            }
            events.iter().for_each(|event| self.handle_event(event));
            self.run_turn()?;
            if let Some(error) = self.context.failure.take() {
                return Err(RunError::Service(error));
            }
            pacer.record_turn(self.context.now, events.iter().count());
            if self.context.holder.take_window_limited() {
                pacer.suspend(self.context.now);
            }
            let is_copy_due =
                self.next_transfer_deadline().is_some_and(|time| time <= self.context.now);
            if self.is_delivering() && !is_copy_due && !self.has_work() {
                pacer.wait_for_next_turn(self.context.now);
            }
            match self.poll.poll(&mut events, Some(self.compute_timeout())) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
                _ => {}
            }
        }
    }

    fn handle_event(&mut self, event: &Event) {
        match event.token().into() {
            EventSource::Link(link) => self.links.handle_event(link, event),
            EventSource::Channel => self.channel.iter_mut().for_each(|it| it.handle_event(event)),
            EventSource::Service(key) if self.tasks.is_some() => {
                self.service.handle_io(&mut self.context, key);
            }
            EventSource::Handshake(key) => self.acceptor.handle_event(key, event),
            EventSource::Listener => {
                self.acceptor.accept_connections(&self.context.registry, self.context.now);
            }
            EventSource::Service(_) | EventSource::Waker => {}
        }
    }

    fn run_turn(&mut self) -> io::Result<()> {
        // During a pause, every client waits for the channel.
        self.read_channel();
        self.apply_actions();
        if !self.transfer.is_quiescing() {
            self.links.read_input(&mut self.read_buffer, &mut self.service, &mut self.context);
            self.apply_actions();
        }
        if self.is_delivering() {
            self.run_tasks();
            self.context.dispatch_local_events(&mut self.service);
        }
        if matches!(self.transfer, Transfer::Outgoing(_)) {
            // Replies must not wait for a slice of state, or for the pause.
            self.links.write_output(&mut self.context.holder);
            self.advance_source();
            self.apply_actions();
        }
        if self.tasks.is_some() {
            self.service.handle_turn_end(&mut self.context);
        }
        self.links.write_output(&mut self.context.holder);
        self.control.send_reports();
        self.admit_peer()
    }

    fn run_tasks(&mut self) {
        let Some(tasks) = &mut self.tasks else { return };
        for task in std::iter::from_fn(|| tasks.try_recv().ok()).take(MAX_TASKS_PER_TURN) {
            task(&mut self.service, &mut self.context);
            self.context.dispatch_notifications(&mut self.service);
        }
    }

    fn admit_peer(&mut self) -> io::Result<()> {
        let Some((mut stream, identity)) = self.acceptor.poll_peer(self.context.now) else {
            return Ok(());
        };
        let (registry, interest) =
            (&self.context.registry, Interest::READABLE | Interest::WRITABLE);
        match identity {
            Identity::Gateway { name } => {
                let link = self.context.holder.accept_link(name);
                registry.reregister(&mut stream, EventSource::Link(link).into(), interest)?;
                self.links.insert(link, stream);
            }
            // The handshake has checked the service, and the server name from the source's grant.
            Identity::Instance { .. }
                if self.channel.is_none() && matches!(self.transfer, Transfer::Incoming(_)) =>
            {
                registry.reregister(&mut stream, EventSource::Channel.into(), interest)?;
                self.channel = Some(Channel::new(stream));
            }
            identity => tracing::warn!(%identity, "refused an unexpected peer"),
        }
        Ok(())
    }

    fn has_work(&self) -> bool {
        let has_tasks = self.tasks.as_ref().is_some_and(|tasks| !tasks.is_empty());
        self.acceptor.has_work()
            || self.lifecycle.exit_reason.is_some()
            || has_tasks && self.is_delivering()
            || self.links.has_input() && !self.transfer.is_quiescing()
    }

    fn compute_timeout(&self) -> Duration {
        if self.has_work() {
            return Duration::ZERO;
        }
        let local_deadline = self.context.next_local_deadline().filter(|_| self.is_delivering());
        [local_deadline, self.next_transfer_deadline(), self.lifecycle.termination_deadline]
            .into_iter()
            .flatten()
            .fold(self.context.holder.next_timeout(), Instant::min)
            .saturating_duration_since(Instant::now())
    }
}
