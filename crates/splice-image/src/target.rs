//! The handle of a move's target side.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};

use bytes::Bytes;

use crate::events::create_queue;
use crate::{
    ConnectionKey, ConnectionQueues, HostView, ImageError, Program, ProgramOptions, Waker, engine,
};

/// Builds a stopped copy of a program, the skeleton, from the records of an
/// [`ImageSource`](crate::ImageSource). No code of the program runs before
/// [`activate`](Self::activate). Dropping the handle before that kills the skeleton.
pub struct ImageTarget {
    commands: mpsc::Sender<TargetCommand>,
    events: mpsc::Receiver<TargetEvent>,
    backlog_bytes: Arc<AtomicUsize>,
}

pub enum TargetEvent {
    /// Spawn the root process as for a start, and pass `channel` to
    /// [`run_exec_hook`](crate::run_exec_hook). It needs `pid` in its pid namespace, a time
    /// namespace with `clock_offsets`, `view`, and the ambient capability `CAP_CHECKPOINT_RESTORE`.
    /// It may execute any file, which never runs.
    Spawn { pid: i32, view: HostView, clock_offsets: ClockOffsets, channel: OwnedFd },
    /// Pass it to [`ImageSource::push_reply`](crate::ImageSource::push_reply) before the next round.
    Reply(Vec<u8>),
    /// The relay's nonblocking ends of new connections. Do not use them before `Staged`.
    Connected(Vec<(ConnectionKey, OwnedFd)>),
    /// These connections have ended on the source. Close their sockets.
    Disconnected(Vec<ConnectionKey>),
    /// The image is complete. `queues` omits the connections that have nothing pending.
    Staged { program: Program, queues: Vec<ConnectionQueues> },
    /// The last event of a completed move: the program runs.
    Activated,
    /// The last event of a failed move. The engine kills the skeleton afterwards.
    Failed(ImageError),
}

/// What to add to the caller's clocks to get the program's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockOffsets {
    pub monotonic_ns: i64,
    pub boottime_ns: i64,
}

#[allow(dead_code, reason = "the engine for unsupported hosts reads no command")]
pub(crate) enum TargetCommand {
    Record(Bytes),
    Activate,
}

impl ImageTarget {
    pub fn start(options: ProgramOptions, waker: Waker) -> io::Result<Self> {
        let (commands, command_receiver) = mpsc::channel();
        let (event_sender, events) = create_queue(waker);
        let backlog_bytes = Arc::new(AtomicUsize::new(0));
        let backlog = backlog_bytes.clone();
        std::thread::Builder::new().name("image-target".into()).spawn(move || {
            engine::run_target(options, command_receiver, &backlog, &event_sender)
        })?;
        Ok(Self { commands, events, backlog_bytes })
    }

    pub fn poll_event(&self) -> Option<TargetEvent> {
        self.events.try_recv().ok()
    }

    /// Queues the source's next record. Bound the queue with [`Self::get_backlog_bytes`].
    pub fn push_record(&self, record: Bytes) {
        self.backlog_bytes.fetch_add(record.len(), Ordering::SeqCst);
        self.send_command(TargetCommand::Record(record));
    }

    /// Returns the length of the records that are not applied yet. Each decrease calls the waker.
    /// When it is 0, all events that those records cause can be polled.
    pub fn get_backlog_bytes(&self) -> usize {
        self.backlog_bytes.load(Ordering::SeqCst)
    }

    /// Lets the staged program run. Call it only on evidence of the source's release.
    pub fn activate(&self) {
        self.send_command(TargetCommand::Activate);
    }

    fn send_command(&self, command: TargetCommand) {
        // If the thread has ended, its last event is in the queue.
        let _ = self.commands.send(command);
    }
}
