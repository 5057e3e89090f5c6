//! Replaces the ring in a build without the feature `io-uring`. No value of these types exists.

use std::{
    convert::Infallible,
    io::{self, ErrorKind, IoSlice},
    os::fd::RawFd,
    time::Duration,
};

use mio::{Registry, Token};

#[derive(Clone)]
pub struct Ring(Infallible);

pub(crate) struct RingSocket(Infallible);

pub(crate) struct RingInput {
    pub(crate) read_len: usize,
    pub(crate) is_drained: bool,
}

/// Defines methods that cannot be called, because their receiver has no value.
macro_rules! define_unreachable_methods {
    ($($visibility:vis fn $name:ident($($parameter:ty),*) $(-> $output:ty)?;)*) => {
        $($visibility fn $name(&self, $(_: $parameter),*) $(-> $output)? { match self.0 {} })*
    };
}

impl Ring {
    pub(crate) fn new(_: &Registry) -> io::Result<Self> {
        let message = "this binary was built without the feature `io-uring`";
        Err(io::Error::new(ErrorKind::Unsupported, message))
    }

    define_unreachable_methods! {
        pub fn submit_writes();
        pub fn quiesce_sockets();
        pub fn count_active_sockets() -> usize;
        pub(crate) fn wait_for_input(Duration, &mut Vec<Token>) -> bool;
    }
}

impl RingSocket {
    pub(crate) fn new(ring: &Ring, _: RawFd, _: Token) -> Self {
        match ring.0 {}
    }

    define_unreachable_methods! {
        pub(crate) fn record_system_call(usize, bool);
        pub(crate) fn take_input(&mut [u8]) -> RingInput;
        pub(crate) fn queue_send(&[IoSlice], usize) -> Option<usize>;
        pub(crate) fn take_unsent_output() -> io::Result<Box<[u8]>>;
        pub(crate) fn prefetch_slot();
        pub(crate) fn check_error() -> io::Result<()>;
        pub(crate) fn has_input() -> bool;
        pub(crate) fn get_unsent_len() -> usize;
        pub(crate) fn stop_requests();
        pub(crate) fn copy_buffers() -> [Vec<u8>; 2];
    }
}
