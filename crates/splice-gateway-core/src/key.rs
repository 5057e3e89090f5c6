//! Generational keys. A key whose entry was removed names nothing, even after its slot is reused,
//! so queues, timers and poll tokens may outlive what they refer to.

use splice_proto::id::StreamId;

slotmap::new_key_type! {
    /// Names a routed client in one worker.
    pub struct ClientKey;
    /// Names a TCP client's unfinished handshake in one worker.
    pub struct HandshakeKey;
    /// Names a link in one worker.
    pub struct LinkKey;
    /// Names a service in one worker.
    pub(crate) struct ServiceKey;
}

/// Names one tunnel of a service, and not the tunnel that replaces it.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
pub struct TunnelKey {
    pub(crate) service: ServiceKey,
    /// How many tunnels of the service were lost before this one.
    pub(crate) reset_count: u32,
}

/// Names a stream. Its `id` alone does not, because each tunnel starts with the same ids.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StreamKey {
    pub tunnel: TunnelKey,
    pub id: StreamId,
}
