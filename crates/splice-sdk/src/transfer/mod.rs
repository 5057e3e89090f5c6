//! The channel on which the source of a move sends its state to the target.

mod channel;
mod difference;
mod heap;
pub(crate) mod parts;
pub(crate) mod record;
pub(crate) mod source;
pub(crate) mod target;

pub(crate) use channel::Channel;
