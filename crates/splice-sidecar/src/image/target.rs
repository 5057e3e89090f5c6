//! The target's steps in the move of an image.

use std::{os::fd::AsFd, rc::Rc, task::Poll};

use bytes::Bytes;
use splice_image::{ConnectionQueues, ImageTarget, Program, TargetEvent, Waker};
use splice_namespace::Namespaces;
use splice_sdk::{Context, MoveRefusal, Result};

use super::{
    FORMAT_VERSION, HEADER_PART_KEY, Header, OUTBOUND_PART_KEY, QUERIES_PART_KEY, RECORD_PART_KEY,
    Relays, convert_error,
};
use crate::child::{Child, ChildArguments, create_program_options};

use crate::network::{DnsQueries, HostRelay, OutboundTarget, Query};

pub(crate) struct MoveTarget {
    /// It is dropped first, and kills the skeleton unless that was activated.
    engine: ImageTarget,
    header: Header,
    arguments: ChildArguments,
    namespaces: Rc<Namespaces>,
    /// The skeleton, until it is staged.
    child: Option<Child>,
    staged_image: Option<(Program, Vec<ConnectionQueues>)>,
    snapshot: Option<Vec<u8>>,
    outbound: OutboundTarget,
    dns_queries: DnsQueries,
    unanswered_queries: Vec<Query>,
    is_activated: bool,
    is_resumed: bool,
}

/// A complete copy of the server that waits for [`MoveTarget::activate`].
pub(crate) struct RestoredServer {
    pub header: Header,
    pub child: Child,
    pub program: Program,
}

impl MoveTarget {
    /// Takes the first part.
    pub fn start(
        key: u64,
        part: &[u8],
        arguments: ChildArguments,
        namespaces: Rc<Namespaces>,
        host_relay: &HostRelay,
        wake: Waker,
    ) -> Result<Self> {
        if key != HEADER_PART_KEY {
            return Err(Self::refuse_declared_state());
        }
        let header: Header = match postcard::take_from_bytes(part)? {
            (FORMAT_VERSION, header) => postcard::from_bytes(header)?,
            (version, _) => {
                let cause = format!("the image has format {version}, expected {FORMAT_VERSION}");
                return Err(MoveRefusal(cause).into());
            }
        };
        // Control refuses that too, but it does not know the command of a standby.
        if header.command != arguments.command {
            let cause = "the target has another command, and a process image cannot hand its \
                         clients to another program";
            return Err(MoveRefusal(cause.into()).into());
        }
        let outbound = OutboundTarget::new(host_relay.gateways().clone(), wake.clone());
        let engine = ImageTarget::start(create_program_options(&namespaces, &arguments), wake)?;
        Ok(Self {
            engine,
            header,
            arguments,
            namespaces,
            child: None,
            staged_image: None,
            snapshot: None,
            outbound,
            dns_queries: host_relay.dns_queries(),
            unanswered_queries: Vec::new(),
            is_activated: false,
            is_resumed: false,
        })
    }

    pub fn refuse_declared_state() -> splice_sdk::Error {
        MoveRefusal("an unmodified server cannot restore another program's state".into()).into()
    }

    pub fn restore_part(&mut self, key: u64, part: &[u8]) -> Result {
        match key {
            OUTBOUND_PART_KEY => self.outbound.restore_part(part)?,
            QUERIES_PART_KEY => self.unanswered_queries = postcard::from_bytes(part)?,
            RECORD_PART_KEY => self.engine.push_record(Bytes::copy_from_slice(part)),
            _ => return Err(format!("an image has no part {key:#x}").into()),
        }
        Ok(())
    }

    pub fn restore_snapshot(&mut self, snapshot: &[u8]) {
        self.snapshot = Some(snapshot.to_vec());
    }

    /// Is ready once everything so far is applied. After the snapshot, that is the whole server.
    pub fn poll_restore(
        &mut self,
        context: &mut Context,
        relays: &mut dyn Relays,
    ) -> Poll<Result<Option<RestoredServer>>> {
        let is_applied = self.engine.get_backlog_bytes() == 0 && !self.outbound.is_dialling();
        self.handle_events(context, relays)?;
        let Some(snapshot) = &self.snapshot else {
            return if is_applied { Poll::Ready(Ok(None)) } else { Poll::Pending };
        };
        let Some((program, queues)) = self.staged_image.take() else { return Poll::Pending };
        relays.restore_relays(snapshot, self.outbound.restore_relays(queues)?)?;
        let child = self.child.take().ok_or("the image has no process")?;
        Poll::Ready(Ok(Some(RestoredServer { header: self.header.clone(), child, program })))
    }

    /// Lets the restored server run.
    pub fn activate(&mut self) {
        self.is_activated = true;
        self.engine.activate();
        self.outbound.activate();
        self.dns_queries.repeat_queries(std::mem::take(&mut self.unanswered_queries));
    }

    pub fn is_activated(&self) -> bool {
        self.is_activated
    }

    /// Returns whether the engine has let every process run.
    pub fn is_resumed(&self) -> bool {
        self.is_resumed
    }

    /// An error after [`Self::activate`] means that the server is lost.
    pub fn handle_events(&mut self, context: &mut Context, relays: &mut dyn Relays) -> Result {
        while let Some(event) = self.engine.poll_event() {
            match event {
                TargetEvent::Spawn { pid, view, clock_offsets, channel } => {
                    let (arguments, namespaces) = (self.arguments.clone(), self.namespaces.clone());
                    let offsets = [clock_offsets.monotonic_ns, clock_offsets.boottime_ns];
                    let child = Child::spawn_skeleton(
                        arguments,
                        namespaces,
                        pid,
                        view,
                        offsets,
                        channel.as_fd(),
                    );
                    self.child = Some(child.map_err(|error| format!("{error:#}"))?);
                }
                TargetEvent::Connected(sockets) => {
                    for (key, socket) in sockets {
                        if let Some(socket) = self.outbound.add_socket(key, socket) {
                            relays.add_placeholder(context, key, socket)?;
                        }
                    }
                }
                TargetEvent::Disconnected(keys) => {
                    for key in keys {
                        self.outbound.remove_socket(key);
                        relays.remove_placeholder(key);
                    }
                }
                TargetEvent::Staged { program, queues } => {
                    self.staged_image = Some((program, queues))
                }
                TargetEvent::Reply(reply) => context.reply_to_source(&reply),
                TargetEvent::Activated => self.is_resumed = true,
                TargetEvent::Failed(error) => return Err(convert_error(error)),
            }
        }
        Ok(())
    }
}
