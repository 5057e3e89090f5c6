//! Sans-I/O state machines of Splice. They take bytes, events and the time, and return actions.

pub mod id;
pub mod route;
