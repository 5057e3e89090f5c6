//! The engine for architectures without an implementation. It refuses every operation.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicUsize;
use std::sync::mpsc;

use crate::events::EventSender;
use crate::source::SourceCommand;
use crate::target::TargetCommand;
use crate::{
    Cause, HostRequirements, ImageError, ProgramOptions, Refusal, SourceEvent, TargetEvent,
};

fn build_refusal() -> Refusal {
    Cause::UnsupportedHost(format!("{} is not supported", std::env::consts::ARCH)).into()
}

/// Fails unless this host's architecture and kernel can capture and restore images.
pub fn check_host_support() -> Result<(), Refusal> {
    Err(build_refusal())
}

/// Call this in a new root process, as the last step before `execve`.
pub fn run_exec_hook(_channel: BorrowedFd<'_>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

pub(crate) enum ProgramState {}

impl ProgramState {
    pub(crate) fn prepare(_options: ProgramOptions) -> io::Result<(Self, OwnedFd)> {
        Err(io::Error::new(io::ErrorKind::Unsupported, build_refusal().to_string()))
    }

    pub(crate) fn set_client_port(&self, _: Option<u16>) {
        match *self {}
    }

    pub(crate) fn list_refusals(&self) -> Vec<Refusal> {
        match *self {}
    }

    pub(crate) fn get_requirements(&self) -> HostRequirements {
        match *self {}
    }
}

pub(crate) fn run_source(
    program: &ProgramState,
    _commands: mpsc::Receiver<SourceCommand>,
    _events: &EventSender<SourceEvent>,
) -> Result<(), Option<ImageError>> {
    match *program {}
}

pub(crate) fn run_target(
    _options: ProgramOptions,
    _commands: mpsc::Receiver<TargetCommand>,
    _backlog_bytes: &AtomicUsize,
    events: &EventSender<TargetEvent>,
) {
    events.send(TargetEvent::Failed(ImageError::Refused(vec![build_refusal()])));
}
