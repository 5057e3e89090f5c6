//! How a forwarder's server arrives and leaves: by a start, or as a process image.

use std::{task::Poll, time::Duration};

use splice_image::check_host_support;
use splice_sdk::{Context, MoveRefusal, Result};

use super::{
    Forwarder,
    server::{Isolation, Server},
};
use crate::image::{
    Header, MoveSource, MoveTarget, RefusalMonitor, Relays, RestoredServer, WAKE_KEY,
};
use crate::network::check_exposed_address;

const START_POLL_INTERVAL: Duration = Duration::from_millis(5);

impl Forwarder {
    /// An error is why no image can leave or reach this instance.
    pub(super) fn check_image_support(&self) -> Result<&Isolation, String> {
        let isolation = self.isolation.as_ref().map_err(|error| {
            format!("an unmodified server cannot move without its own namespaces: {error:#}")
        })?;
        check_host_support()
            .map_err(|cause| format!("an unmodified server cannot move: {cause}"))?;
        Ok(isolation)
    }

    /// Resumes a restored server, or starts one if no image has arrived.
    pub(super) fn activate_server(&mut self, context: &mut Context) -> anyhow::Result<()> {
        if let Some(target) = &mut self.target {
            target.activate();
            self.resume_relays(context);
        } else if self.server.is_none() {
            self.spawn_server()?.child.register_exit(context)?;
            self.is_starting = true;
            context.set_input_paused(true);
        }
        let (Ok(Isolation { host_relay, .. }), Some(server)) = (&self.isolation, &self.server)
        else {
            return Ok(());
        };
        host_relay.direct().resume_admission();
        self.arguments.exposed_addresses.iter().for_each(|&it| host_relay.expose_port(it));
        let start_monitor = |program| {
            RefusalMonitor::start(program, host_relay.direct().clone(), self.wakeup.create_waker())
        };
        self.monitor = server.program.clone().map(start_monitor);
        Ok(())
    }

    /// Lets clients in once a server that was started at the activation listens.
    pub(super) fn poll_start(&mut self, context: &mut Context) -> anyhow::Result<()> {
        let Some(server) = self.server.as_mut().filter(|_| context.is_active()) else {
            return Ok(());
        };
        if server.poll_listening()? {
            self.is_starting = false;
            self.resume_relays(context);
            context.set_input_paused(false);
        } else {
            context.set_timer(WAKE_KEY.into(), START_POLL_INTERVAL);
        }
        Ok(())
    }

    pub(super) fn resume_relays(&mut self, context: &mut Context) {
        for key in self.relays.resume_relays() {
            self.advance_relay(context, key);
        }
    }

    pub(super) fn handle_wakeup(&mut self, context: &mut Context) -> Result {
        if let Some(cause) = self.monitor.as_ref().and_then(RefusalMonitor::poll_change) {
            context.set_move_blocker(cause.as_deref());
        }
        // Until the server is staged, `poll_restore` takes the events, and reports their errors.
        match self.target.as_mut().filter(|_| self.server.is_some()) {
            Some(target) => target.handle_events(context, &mut self.relays),
            None => Ok(()),
        }
    }

    pub(super) fn start_source(&self, context: &mut Context) -> Result<MoveSource> {
        let host_relay = &self.check_image_support().map_err(MoveRefusal)?.host_relay;
        let server = self.server.as_ref().filter(|_| !self.is_starting);
        let Some(Server { program: Some(program), connector, .. }) = server else {
            return Err("the server does not listen yet".into());
        };
        let command = self.child_arguments.command.clone();
        let header = Header { address: connector.address(), command };
        MoveSource::start(context, &header, program, host_relay, self.wakeup.create_waker())
    }

    pub(super) fn poll_source(
        &mut self,
        context: &mut Context,
        poll: fn(&mut MoveSource, &mut Context, &mut dyn Relays) -> Poll<Result>,
    ) -> Poll<Result> {
        if let Some(Ok(source)) = &mut self.source {
            return poll(source, context, &mut self.relays);
        }
        Poll::Ready(self.source.take().transpose().map(drop))
    }

    pub(super) fn restore_image_part(&mut self, key: u64, part: &[u8]) -> Result {
        if let Some(target) = &mut self.target {
            return target.restore_part(key, part);
        }
        let isolation = self.check_image_support().map_err(|cause| {
            MoveRefusal(format!("the target's host cannot restore the server, because {cause}"))
        })?;
        self.arguments.exposed_addresses.iter().try_for_each(|&it| check_exposed_address(it))?;
        // The skeleton repeats a `connect` in progress, which must not leave before the activation.
        isolation.host_relay.direct().pause_admission();
        let (arguments, namespaces) = (self.child_arguments.clone(), isolation.namespaces.clone());
        let (host_relay, waker) = (&isolation.host_relay, self.wakeup.create_waker());
        self.target = Some(MoveTarget::start(key, part, arguments, namespaces, host_relay, waker)?);
        Ok(())
    }

    pub(super) fn poll_target(&mut self, context: &mut Context) -> Poll<Result> {
        let (Some(target), Ok(isolation)) = (&mut self.target, &self.isolation) else {
            return Poll::Ready(Ok(()));
        };
        let restored = std::task::ready!(target.poll_restore(context, &mut self.relays))?;
        if let Some(RestoredServer { header, child, program }) = restored {
            child.register_exit(context)?;
            isolation.host_relay.set_client_port(header.address.port());
            let namespaces = &isolation.namespaces;
            self.server =
                Some(Server::for_namespaces(child, Some(program), header.address, namespaces)?);
        }
        Poll::Ready(Ok(()))
    }

    /// Kills a server that may run elsewhere. Returns whether this instance's server still runs.
    pub(super) fn end_handover(&mut self) -> bool {
        self.monitor = None;
        if let Some(Server { program: Some(program), .. }) = &self.server {
            program.set_client_port(None);
        }
        match self.source.take() {
            Some(Ok(source)) if source.is_frozen() => {
                source.release();
                return false;
            }
            Some(Ok(source)) => source.abort(&mut self.relays),
            _ => {}
        }
        self.target.take().is_none_or(|target| target.is_activated())
    }
}
