//! Drives moves and readdresses: connects the holder, the state transfer and control reports.

use std::{io, time::Instant};

use mio::{Interest, net::TcpStream};
use splice_api::{HandoverStatistics, InstanceReport};
use splice_io::{Stream, socket::configure_link};
use splice_proto::{
    holder::MoveFailure,
    id::Epoch,
    route::{Grant, Placement},
};

use super::{acceptor::bind_listener, event_loop::EventLoop, token::EventSource};
use crate::{
    Result, Service, StopReason,
    transfer::{
        Channel,
        record::{Kind, RecordWriter},
        source::Source,
        target::Target,
    },
};

/// The instance's role in a state transfer.
pub(super) enum Transfer {
    None,
    Incoming(Target),
    Outgoing(Source),
}

impl Transfer {
    pub(super) fn is_quiescing(&self) -> bool {
        matches!(self, Self::Outgoing(source) if source.is_quiescing())
    }
}

impl<S: Service> EventLoop<S> {
    pub(super) fn start_readdress(&mut self, placement: &Placement) {
        let (credentials, registry) = (&self.control.credentials, &self.context.registry);
        let result = bind_listener(placement.private_address).and_then(|listener| {
            Ok(self.acceptor.add_listener(listener, placement, credentials, registry)?)
        });
        match result {
            Ok(()) => self.context.holder.handle_bound(placement.epoch),
            Err(error) => self.fail_move(placement.epoch, error.to_string()),
        }
    }

    pub(super) fn start_transfer(&mut self, grant: &Grant) {
        let epoch = grant.target.epoch;
        if let Some(reason) = self.context.options.move_refusal.clone().filter(|_| !grant.force) {
            return self.context.holder.abort_move(epoch, MoveFailure::Refused(reason));
        }
        match self.connect_to_target(&grant.target) {
            Ok(stream) => {
                self.channel = Some(Channel::new(stream));
                let source = Source::start(epoch, &mut self.service, &mut self.context);
                self.transfer = Transfer::Outgoing(source);
            }
            Err(error) => self.fail_move(epoch, format!("cannot connect to the target: {error}")),
        }
    }

    pub(super) fn read_channel(&mut self) {
        let Self { service, context, read_buffer, channel: Some(channel), .. } = self else {
            return;
        };
        let result = match &mut self.transfer {
            Transfer::None => Ok(()),
            Transfer::Outgoing(source) => {
                channel.read_records(read_buffer, |record| source.handle_record(record, context))
            }
            Transfer::Incoming(target) => target.advance(channel, read_buffer, service, context),
        };
        self.check_transfer(result);
    }

    pub(super) fn advance_source(&mut self) {
        if let (Transfer::Outgoing(source), Some(channel)) = (&mut self.transfer, &mut self.channel)
        {
            let result = source.advance(channel, &mut self.service, &mut self.context);
            self.check_transfer(result);
        }
    }

    pub(super) fn next_transfer_deadline(&self) -> Option<Instant> {
        let channel = self.channel.as_ref()?;
        match &self.transfer {
            Transfer::None => None,
            Transfer::Outgoing(source) => Some(source.next_deadline(channel, &self.context)),
            Transfer::Incoming(target) => target.has_work(channel).then_some(self.context.now),
        }
    }

    pub(super) fn activate(&mut self, epoch: Epoch) {
        tracing::debug!(%epoch, "activating");
        self.context.dispatch_resumption(&mut self.service);
        self.links.write_output(&mut self.context.holder);
        self.end_transfer();
        self.control.queue_report(InstanceReport::Active { epoch });
    }

    pub(super) fn handle_aborted(&mut self, epoch: Epoch, failure: &MoveFailure) {
        tracing::warn!(%epoch, %failure, "aborted the handover");
        if let Transfer::Outgoing(source) = &self.transfer {
            source.notify_abort(&mut self.service, &mut self.context);
            self.end_transfer();
        }
        let is_retryable = failure.is_retryable();
        let reason = failure.to_string();
        self.control.queue_report(InstanceReport::Aborted { epoch, reason, is_retryable });
    }

    pub(super) fn handle_released(&mut self, epoch: Epoch) {
        let mut statistics = HandoverStatistics::default();
        if let Transfer::Outgoing(source) = &self.transfer {
            statistics.stall_us = source.pause_duration().as_micros() as u64;
            if let Some(channel) = &mut self.channel {
                self.context.record_writer.push(Kind::Release, 0, &[]);
                // If this fails, the target learns of the release from a gateway or from control.
                let _ = channel.write_records(&mut self.context.record_writer);
                statistics.state_bytes = channel.written_bytes;
            }
            self.links.write_output(&mut self.context.holder);
            self.end_transfer();
            self.stop_service(StopReason::Moved);
        }
        statistics.connection_count = self.context.count_connections() as u64;
        tracing::info!(%epoch, ?statistics, "released the service");
        self.control.queue_report(InstanceReport::Released { epoch, statistics });
    }

    fn connect_to_target(&self, target: &Placement) -> io::Result<Stream> {
        let socket = TcpStream::connect(target.private_address)?;
        configure_link(&socket)?;
        let config = self.control.credentials.build_link_client_config(target.instance_id);
        let server_name = target.server_name().try_into().map_err(io::Error::other)?;
        let mut stream = Stream::connect_tls(socket, config, server_name)?;
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.context.registry.register(&mut stream, EventSource::Channel.into(), interest)?;
        Ok(stream)
    }

    /// After an error a source aborts. A target keeps waiting: only the source knows the outcome.
    fn check_transfer(&mut self, result: Result) {
        let Err(error) = result else { return };
        self.channel = None;
        if let Transfer::Outgoing(source) = &self.transfer {
            self.fail_move(source.epoch, error.to_string());
        }
    }

    fn fail_move(&mut self, epoch: Epoch, reason: String) {
        self.context.holder.abort_move(epoch, MoveFailure::Failed(reason));
    }

    fn end_transfer(&mut self) {
        self.transfer = Transfer::None;
        self.channel = None;
        self.context.part_copier = None;
        self.context.record_writer = RecordWriter::default();
    }
}
