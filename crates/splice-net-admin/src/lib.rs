//! Moves TCP sockets between machines with `TCP_REPAIR`, and steers their packets meanwhile.
//! See `docs/contributing/evacuation.md`.
//!
//! A function that says so needs `CAP_NET_ADMIN` or `CAP_BPF`, and runs in a gateway's network helper.

mod addresses;
mod assembler;
mod connection_table;
mod conntrack;
mod fragments;
mod packet;
mod programs;
mod steering;
mod syscalls;
pub mod tcp;

pub use addresses::{
    PendingAddresses, count_ownerless_sockets, list_assigned_ips, list_tentative_ips,
};
pub use connection_table::{ConnectionTable, list_half_open_addresses};
pub use conntrack::delete_conntrack_entries;
pub use fragments::Reassembler;
pub use packet::{Flow, PacketKind, classify_frame, encode_datagram, find_quoted_flow};
pub use steering::{FenceTable, Steering, find_interface};
