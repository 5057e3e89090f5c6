//! The handle of a move's source side.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};

use bytes::Bytes;

use crate::events::create_queue;
use crate::{
    CopyMode, DetachedConnection, ImageError, Program, RelayedSocket, RoundSummary, Waker, engine,
};

/// The upper bound of a record's length.
pub const MAX_RECORD_BYTES: usize = 260 << 10;

/// Captures a program as records for an [`ImageTarget`](crate::ImageTarget).
///
/// 1. [`start`](Self::start) begins the first round, which asks how the target's host differs.
///    The later ones copy the running program.
/// 2. After each [`SourceEvent::RoundEnded`], wait until the target has applied the round. Then
///    call [`start_round`](Self::start_round) or [`freeze`](Self::freeze), as a
///    [`Convergence`](crate::Convergence) decides.
/// 3. After [`SourceEvent::Frozen`], call [`release`](Self::release) once the target has staged.
///
/// [`thaw`](Self::thaw) aborts the move at any step. So does dropping the handle, but between
/// `freeze` and `Frozen` that loses the [`SourceEvent::Detached`] connections.
pub struct ImageSource {
    commands: mpsc::Sender<SourceCommand>,
    events: mpsc::Receiver<SourceEvent>,
    is_cancelled: Arc<AtomicBool>,
}

#[derive(Debug)]
pub enum SourceEvent {
    /// The next record. The engine waits while 32 events have not been polled.
    Record(Bytes),
    RoundEnded(RoundSummary),
    /// Occurs only between `freeze` and `Frozen` or `Resumed`.
    Detached(Vec<DetachedConnection>),
    /// The program is stopped, and the records so far are its complete image.
    Frozen,
    /// The last event of an aborted move: the program runs. The error is `None` after `thaw`.
    Resumed(Option<ImageError>),
}

#[allow(dead_code, reason = "the engine for unsupported hosts reads no command")]
pub(crate) enum SourceCommand {
    Reply(Vec<u8>),
    StartRound(CopyMode),
    Freeze(Vec<RelayedSocket>),
    Thaw,
    Release,
}

impl ImageSource {
    pub fn start(program: &Program, waker: Waker) -> io::Result<Self> {
        let (commands, command_receiver) = mpsc::channel();
        let (event_sender, events) = create_queue(waker);
        let (state, is_cancelled) = (program.0.clone(), event_sender.is_cancelled.clone());
        std::thread::Builder::new().name("image-source".into()).spawn(move || {
            if let Err(error) = engine::run_source(&state, command_receiver, &event_sender) {
                let is_cancelled = event_sender.is_cancelled.load(Ordering::Relaxed);
                event_sender.send(SourceEvent::Resumed(error.filter(|_| !is_cancelled)));
            }
        })?;
        Ok(Self { commands, events, is_cancelled })
    }

    pub fn poll_event(&self) -> Option<SourceEvent> {
        self.events.try_recv().ok()
    }

    /// Takes a [`TargetEvent::Reply`](crate::TargetEvent::Reply). An empty one has no effect.
    pub fn push_reply(&self, reply: Vec<u8>) {
        if !reply.is_empty() {
            self.send_command(SourceCommand::Reply(reply));
        }
    }

    /// Copies what has changed since the previous round, while the program runs. `mode` lasts until
    /// the next round, and its compression also applies to the freeze.
    pub fn start_round(&self, mode: CopyMode) {
        self.send_command(SourceCommand::StartRound(mode));
    }

    /// Stops the program and sends the last differences. `sockets` lists all of the relay's TCP
    /// connections with the program. The relay must not read, write or close them until
    /// [`SourceEvent::Resumed`] or the release.
    pub fn freeze(&self, sockets: Vec<RelayedSocket>) {
        self.send_command(SourceCommand::Freeze(sockets));
    }

    /// Aborts the move, before the engine's next record, block of a file or descriptor. Keep polling
    /// until [`SourceEvent::Resumed`].
    pub fn thaw(&self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
        self.send_command(SourceCommand::Thaw);
    }

    /// Kills the frozen program. It runs no further instruction, even if the caller exits at once.
    pub fn release(self) {
        self.send_command(SourceCommand::Release);
    }

    fn send_command(&self, command: SourceCommand) {
        // If the thread has ended, its `Resumed` event is in the queue.
        let _ = self.commands.send(command);
    }
}
