//! Write a service that Splice can move between hosts with its connections intact.
//!
//! Implement [`Service`] and pass it to [`run`]. The SDK owns the links to the gateways, stream
//! offsets, replay, WebSocket framing and the handover.
//!
//! ```no_run
//! use splice_sdk::{Context, Message, Result, Service, StreamId};
//!
//! struct Counter(u64);
//!
//! impl Service for Counter {
//!     fn handle_message(&mut self, context: &mut Context, stream: StreamId, _: Message) {
//!         self.0 += 1;
//!         context.send(stream, &self.0.to_string());
//!     }
//!
//!     fn snapshot(&mut self) -> Result<Vec<u8>> {
//!         Ok(self.0.to_le_bytes().to_vec())
//!     }
//!
//!     fn restore(&mut self, snapshot: &[u8]) -> Result {
//!         self.0 = u64::from_le_bytes(snapshot.try_into()?);
//!         Ok(())
//!     }
//! }
//!
//! fn main() -> Result {
//!     Ok(splice_sdk::run(Counter(0))?)
//! }
//! ```

mod context;
mod error_counts;
mod hold;
mod http;
// Public for the simulator.
#[doc(hidden)]
pub mod instance;
mod mailbox;
mod options;
mod runtime;
mod service;
pub mod testing;
#[cfg(test)]
mod tests;
mod timers;
mod transfer;
mod types;
mod websocket;

pub use context::{Context, blockers::MoveRefusal};
pub use hold::MoveHold;
pub use http::{request::HttpRequest, response::HttpResponse};
pub use mailbox::{Mailbox, MailboxClosed};
pub use options::{Options, PingHandling};
pub use runtime::{RunError, Runtime, claim_launch, run, set_exit_cause, set_host_requirements};
pub use service::Service;
pub use splice_proto::id::InstanceId;
pub use types::{
    Activation, ClientId, ClientInfo, CloseReason, CloseStatus, ConnectionId, Direction, Error,
    InstanceInfo, Message, Offsets, Protocol, Result, StopReason, StreamId, StreamInfo,
};
