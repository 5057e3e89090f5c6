//! Waits for a descriptor that Tokio has no type for.
#![allow(unsafe_code)]

use std::{io, os::fd::BorrowedFd};

use tokio::io::{Interest, unix::AsyncFd};

/// Registers `descriptor` with the Tokio reactor, for read readiness.
pub fn register_descriptor(descriptor: BorrowedFd<'_>) -> io::Result<AsyncFd<BorrowedFd<'_>>> {
    // SAFETY: the borrow keeps the descriptor open until the registration is dropped.
    Ok(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?)
}
