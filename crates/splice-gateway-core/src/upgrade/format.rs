//! The core's layouts in transfer format 1, which release 0.4.0 reads and writes.
//!
//! The encoding is positional, so these types never change. The working state converts to them.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use splice_api::Scheme;
use splice_http::Body;
use splice_proto::{
    frame::AbortReason,
    id::MapVersion,
    listen::{HostName, RoutePath},
};

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PredecessorStatus {
    pub applied_version: MapVersion,
    pub connection_count: usize,
}

/// From the successor, up to the commit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Request,
    Prepared,
    Commit,
}

#[derive(Serialize, Deserialize)]
pub struct RelayState {
    pub(crate) backlog: Vec<ByteBuf>,
    pub(crate) unflushed_len: u32,
    pub(crate) withheld_len: u32,
    pub(crate) undelivered_len: u32,
    pub(crate) input_state: InputState,
    pub(crate) output_state: OutputState,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum InputState {
    Open,
    Discarding,
    Ended,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) enum OutputState {
    Open,
    Finishing,
    Finished,
    Failed(AbortReason),
    Aborted(AbortReason),
}

/// An HTTP connection during an exchange.
#[derive(Serialize, Deserialize)]
pub struct ExchangeState {
    pub(crate) input: ByteBuf,
    /// The first has a marker if the client's half-close was probed, or it speaks HTTP/2.
    /// Nothing reads any other value.
    pub(crate) target: (String, String),
    pub(crate) is_head_method: bool,
    pub(crate) is_connect_method: bool,
    pub(crate) has_upgrade_header: bool,
    /// What the service has not been given of the request.
    pub(crate) head_len: usize,
    pub(crate) body: Body,
    pub(crate) is_persistent: bool,
    pub(crate) response: ResponseState,
    pub(crate) destination: DestinationState,
    pub(crate) has_routed_request: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ResponseState {
    /// `bytes` are sent or in the backlog. Without any, a `scanned_len` of 1 means that the
    /// response's first byte was sent ahead.
    Head {
        bytes: ByteBuf,
        scanned_len: usize,
    },
    Body(Body),
    Upgraded,
}

/// An HTTP connection before the end of a request's head.
#[derive(Serialize, Deserialize)]
pub struct RequestReaderState {
    pub(crate) bytes: ByteBuf,
    pub(crate) scanned_len: usize,
    pub(crate) destination: DestinationState,
    pub(crate) has_routed_request: bool,
}

#[derive(Serialize, Deserialize)]
pub struct DestinationState {
    pub(crate) scheme: Scheme,
    pub(crate) address: SocketAddr,
    pub(crate) name: HostName,
    pub(crate) alpn: Option<Vec<u8>>,
    pub(crate) path: Option<RoutePath>,
    pub(crate) offered_alpn: Vec<Box<[u8]>>,
    pub(crate) map_version: MapVersion,
}
