//! The moves of a child under an adapter: as a process image, or else with declared state.
//!
//! The source's first part is an [`Offer`], and the target's reply chooses. An image includes the
//! child's socket, and its snapshot is the bridge's own state. See `journal/adapter-images.md`.

use std::{
    mem,
    net::SocketAddr,
    os::fd::AsFd,
    task::{Poll, ready},
};

use serde::{Deserialize, Serialize};
use serde_json::json;
use splice_api::MISSING_IMAGE_SUPPORT;
use splice_sdk::{Activation, Context, MoveRefusal, Result};

use super::{
    Bridge, CHANNEL_KEY,
    channel::Channel,
    event_window::EventWindow,
    frame::Event,
    start::{Process, create_isolation},
};
use crate::{
    child::{ChildArguments, NamespaceSource},
    image::{Header, MoveSource, MoveTarget, RefusalMonitor, RestoredServer, Wakeup},
};

const OFFER_PART_KEY: u64 = u64::from_be_bytes(*b"adapter:");
const IMAGE_REPLY: u8 = 1;
/// Covers the offer and the snapshot of an image.
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Offer {
    format_version: u32,
    /// Why the source has no image, if so.
    image_refusal: Option<String>,
}

/// The order of the fields is the order in which they must be dropped.
pub(super) struct ImageMoves {
    pub transfer: Transfer,
    monitor: Option<RefusalMonitor>,
    wakeup: Wakeup,
    pub arguments: ChildArguments,
    exposed_addresses: Vec<SocketAddr>,
    /// Why a target that has started no child cannot restore an image either.
    pub target_refusal: Option<String>,
    /// It was started without an agent, so control cannot tell whether its program is the source's.
    pub is_standby: bool,
}

/// What the current move carries, as far as this instance knows.
pub(super) enum Transfer {
    /// Declared state, or there is no move.
    Declared,
    OfferQueued,
    /// The next `poll_prepare` has the target's reply.
    OfferSent,
    Source(Box<MoveSource>),
    OfferAccepted,
    Target(Box<MoveTarget>),
}

impl ImageMoves {
    pub fn new(
        arguments: ChildArguments,
        exposed_addresses: Vec<SocketAddr>,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            transfer: Transfer::Declared,
            monitor: None,
            wakeup: Wakeup::new()?,
            arguments,
            exposed_addresses,
            target_refusal: None,
            is_standby: false,
        })
    }

    pub fn register_wakeup(&self, context: &mut Context) -> std::io::Result<()> {
        self.wakeup.register(context)
    }
}

impl Bridge {
    /// Returns why the child cannot move as an image, if so.
    fn get_image_refusal(&self) -> Option<&str> {
        match &self.process {
            Some(process) => process.program.as_ref().err().map(String::as_str),
            None => self.images.target_refusal.as_deref(),
        }
    }

    pub(super) fn send_offer(&mut self, context: &mut Context) {
        let image_refusal = self.get_image_refusal().map(str::to_owned);
        let offer = json!(Offer { format_version: FORMAT_VERSION, image_refusal });
        context.copy_part(OFFER_PART_KEY, Some(offer.to_string().as_bytes()));
        self.images.transfer = Transfer::OfferQueued;
    }

    /// Chooses what the move carries. A refusal precedes everything that the child would get.
    fn handle_offer(&mut self, part: &[u8]) -> Result {
        let Offer { format_version, image_refusal } = serde_json::from_slice(part)?;
        let may_be_same_program = self.process.is_none() || self.images.is_standby;
        let cause = match image_refusal.as_deref() {
            Some(cause) => Some(cause.to_owned()),
            None if !may_be_same_program => None,
            None if format_version != FORMAT_VERSION => {
                Some(format!("the image has format {format_version}, expected {FORMAT_VERSION}"))
            }
            None => {
                self.get_image_refusal().map(|cause| format!("{MISSING_IMAGE_SUPPORT}: {cause}"))
            }
        };
        let Some(refusal) = self.hello.describe_refusal(cause.as_deref()).or_else(|| {
            let cause = cause.as_deref().unwrap_or_default();
            self.process.is_none().then(|| format!("the target expects an image, but {cause}"))
        }) else {
            return Ok(());
        };
        if cause.is_some() || !may_be_same_program {
            return Err(MoveRefusal(refusal).into());
        }
        if self.process.take().is_some() {
            (self.channel, self.isolation) = (Channel::default(), None);
            let isolation = NamespaceSource::open().and_then(create_isolation);
            self.isolation = Some(isolation.map_err(|error| format!("{error:#}"))?);
        }
        self.images.transfer = Transfer::OfferAccepted;
        Ok(())
    }

    /// Returns `None` if the move carries declared state.
    pub(super) fn poll_image_prepare(&mut self, context: &mut Context) -> Option<Poll<Result>> {
        match &mut self.images.transfer {
            Transfer::OfferQueued => {
                self.images.transfer = Transfer::OfferSent;
                context.repeat_prepare_before_pause();
                Some(Poll::Ready(Ok(())))
            }
            Transfer::OfferSent if context.take_target_reply().first() == Some(&IMAGE_REPLY) => {
                let result = self.start_image_source(context);
                Some(result.map_or_else(|error| Poll::Ready(Err(error)), |()| Poll::Pending))
            }
            Transfer::OfferSent => {
                self.images.transfer = Transfer::Declared;
                self.start_declared_transfer(context);
                None
            }
            Transfer::Source(source) => Some(source.poll_prepare(context, &mut self.channel)),
            _ => None,
        }
    }

    fn start_image_source(&mut self, context: &mut Context) -> Result {
        let (Some(Process { program: Ok(program), .. }), Some(isolation), Some(key)) =
            (&self.process, &self.isolation, self.channel.get_connection_key())
        else {
            return Err("the target has chosen an image that was not offered".into());
        };
        let header = Header { address: key.relay, command: self.images.arguments.command.clone() };
        let (host_relay, waker) = (&isolation.host_relay, self.images.wakeup.create_waker());
        self.images.transfer = Transfer::Source(
            MoveSource::start(context, &header, program, host_relay, waker)?.into(),
        );
        Ok(())
    }

    /// Returns whether the move had begun a declared transfer, which the caller must end.
    pub(super) fn abort_image_source(&mut self, context: &mut Context) -> bool {
        match mem::replace(&mut self.images.transfer, Transfer::Declared) {
            Transfer::Declared => return true,
            Transfer::Source(source) => source.abort(&mut self.channel),
            _ => {}
        }
        self.resume_channel(context);
        false
    }

    pub(super) fn encode_image_snapshot(&self) -> Result<Vec<u8>> {
        let Self { channel, state, quotas, closed_streams, window, answers, .. } = self;
        // postcard cannot decode the JSON values among the answers.
        let (answers, ping_count) = (serde_json::to_string(answers)?, window.count_pings());
        let buffers = channel.copy_buffers()?;
        Ok(postcard::to_vec(&((state, quotas, closed_streams, answers, ping_count), buffers))?)
    }

    /// Returns `None` if the part is the child's.
    pub(super) fn restore_image_part(&mut self, key: u64, part: &[u8]) -> Option<Result> {
        Some(match (&mut self.images.transfer, &self.isolation) {
            (Transfer::Target(target), _) => target.restore_part(key, part),
            (Transfer::OfferAccepted, Some(isolation)) => {
                let mut addresses = self.images.exposed_addresses.iter();
                if let Err(cause) =
                    addresses.try_for_each(|&it| crate::network::check_exposed_address(it))
                {
                    return Some(Err(cause.into()));
                }
                // The skeleton repeats a `connect` in progress, which must wait for the activation.
                isolation.host_relay.direct().pause_admission();
                let (arguments, namespaces) =
                    (self.images.arguments.clone(), isolation.namespaces.clone());
                MoveTarget::start(
                    key,
                    part,
                    arguments,
                    namespaces,
                    &isolation.host_relay,
                    self.images.wakeup.create_waker(),
                )
                .map(|target| self.images.transfer = Transfer::Target(target.into()))
            }
            _ if key == OFFER_PART_KEY => self.handle_offer(part),
            _ => return self.process.is_none().then(|| Err(describe_missing_image())),
        })
    }

    /// Returns `None` if the snapshot is the child's.
    pub(super) fn restore_image_snapshot(&mut self, snapshot: &[u8]) -> Option<Result> {
        let Transfer::Target(target) = &mut self.images.transfer else {
            return self.process.is_none().then(|| Err(describe_missing_image()));
        };
        let mut restore_state = || {
            let ((state, quotas, closed_streams, answers, ping_count), buffers) =
                postcard::take_from_bytes::<(_, _, _, &str, _)>(snapshot)?;
            (self.state, self.quotas, self.closed_streams) = (state, quotas, closed_streams);
            self.answers = serde_json::from_str(answers)?;
            self.window = EventWindow::with_pings(ping_count, self.start_time);
            target.restore_snapshot(buffers);
            Ok(())
        };
        Some(restore_state())
    }

    /// Returns `None` if the move carries declared state.
    pub(super) fn poll_image_restore(&mut self, context: &mut Context) -> Option<Poll<Result>> {
        let target = match &mut self.images.transfer {
            Transfer::Target(target) => target,
            Transfer::OfferAccepted => {
                context.reply_to_source(&[IMAGE_REPLY]);
                return Some(Poll::Ready(Ok(())));
            }
            _ => return None,
        };
        let mut poll_target = || {
            let restored = ready!(target.poll_restore(context, &mut self.channel))?;
            if let Some(RestoredServer { child, program, .. }) = restored {
                child.register_exit(context)?;
                context.register_io(self.channel.get_socket()?.as_fd(), CHANNEL_KEY)?;
                self.has_write_interest = true;
                self.process = Some(Process { child, program: Ok(program) });
            }
            Poll::Ready(Ok(()))
        };
        Some(poll_target())
    }

    /// Resumes a restored child, and starts what a holder's child needs. Returns whether the child
    /// has arrived as an image.
    pub(super) fn activate_process(&mut self, context: &mut Context) -> Result<bool> {
        let is_restored = matches!(self.images.transfer, Transfer::Target(_));
        if let Transfer::Target(target) = &mut self.images.transfer {
            target.activate();
            self.push_instance_event(context, Event::Moved, Activation::Moved);
            self.resume_channel(context);
        }
        let Process { program, .. } = self.process.as_ref().ok_or_else(describe_missing_image)?;
        if let Some(isolation) = &self.isolation {
            let host_relay = &isolation.host_relay;
            host_relay.direct().resume_admission();
            self.images.exposed_addresses.iter().for_each(|&it| host_relay.expose_port(it));
            if let (Ok(program), true) = (program, self.hello.is_adapter()) {
                let (direct, waker) =
                    (host_relay.direct().clone(), self.images.wakeup.create_waker());
                self.images.monitor = Some(RefusalMonitor::start(program.clone(), direct, waker));
            }
        }
        if let Err(cause) = program {
            context.set_move_blocker(self.hello.describe_refusal(Some(cause)).as_deref());
        }
        Ok(is_restored)
    }

    pub(super) fn handle_wakeup(&mut self, context: &mut Context) -> Result {
        if let Some(cause) = self.images.monitor.as_ref().and_then(RefusalMonitor::poll_change) {
            context.set_move_blocker(cause.as_deref());
        }
        match &mut self.images.transfer {
            // Until the child is staged, `poll_restore` takes the events, and reports their errors.
            Transfer::Target(target) if self.process.is_some() => {
                target.handle_events(context, &mut self.channel)
            }
            _ => Ok(()),
        }
    }

    /// Kills a child that may run elsewhere. Returns whether this instance's child still runs.
    pub(super) fn end_image_move(&mut self) -> bool {
        self.images.monitor = None;
        let is_running = match mem::replace(&mut self.images.transfer, Transfer::Declared) {
            Transfer::Source(source) if source.is_frozen() => {
                source.release();
                false
            }
            Transfer::Source(source) => {
                source.abort(&mut self.channel);
                self.channel.is_suspended = false;
                true
            }
            Transfer::Target(target) => target.is_activated(),
            _ => true,
        };
        if !is_running {
            // The sidecar may stay for its redirects, and the next holder needs the exposed ports.
            (self.process, self.isolation) = (None, None);
        }
        self.process.is_some()
    }

    /// The socket's readiness events were ignored meanwhile.
    fn resume_channel(&mut self, context: &mut Context) {
        if mem::take(&mut self.channel.is_suspended) {
            self.read_channel(context, false);
            self.flush_events(context);
        }
    }
}

fn describe_missing_image() -> splice_sdk::Error {
    "the target has started no program, because it expects a process image".into()
}
