//! The network helper: a process beside the gateway that has the capabilities of an evacuation.
//!
//! It reads nothing from the network. Each call is one connection to its Unix socket, and brings the
//! descriptors that it concerns, so a restart of either process loses no fence.

mod client;
mod server;

use std::{net::IpAddr, time::Duration};

pub(super) use client::HelperClient;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
pub(crate) use server::run_helper;
use splice_net_admin::{Flow, tcp::SocketRecord};

const SOCKET_NAME: &str = "network-helper.sock";
/// Precedes each call. It changes with the encoding of [`Call`] and [`Answer`].
const PROTOCOL_VERSION: u32 = 1;

/// A gateway's part in an evacuation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Side {
    Source,
    Target,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) enum HookAction {
    Add,
    Remove,
}

#[derive(Serialize, Deserialize)]
enum Call {
    /// Fails if an interface is gone. The helper's start has checked the rest.
    Check,
    /// Does nothing.
    Ping,
    /// The answer brings the descriptors of a `Steering`: its TAP device, keys and links.
    Open(Side, Vec<IpAddr>),
    /// Ends the helper's part in any evacuation, and deletes the target's routes for these addresses.
    Close(Vec<IpAddr>),
    RunHook(HookAction, Vec<IpAddr>),
    /// The descriptors are the TAP device, the keys, and then the sockets.
    Batch(Vec<Flow>, BatchCall),
    /// Without descriptors, the answer brings those of the shared networks' `Steering`. Otherwise
    /// they are the gateway's copy, which a restarted helper keeps.
    ShareSteering(Vec<IpNet>),
    /// `true` announces the shared networks, and `false` withdraws them.
    RunRouteHook(bool),
}

#[derive(Serialize, Deserialize)]
enum BatchCall {
    /// Fences the flows, and answers with a record of each socket.
    Export,
    /// Fences the flows, and answers with a socket for each record, with this keepalive interval.
    Import(Vec<SocketRecord>, Duration),
    /// Unfences the flows, and ends repair mode. Each socket with `true` probes its client's window.
    Resume(Vec<bool>),
    /// Disconnects the sockets silently, and unfences the flows.
    Discard,
}

type Answer = Result<Vec<SocketRecord>, String>;
