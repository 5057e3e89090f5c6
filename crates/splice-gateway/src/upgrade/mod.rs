//! The channel and messages of an upgrade, whose logic is in `splice_gateway_core::upgrade`.

mod channel;
pub(crate) mod messages;
mod udp;
mod worker;

pub(crate) use channel::{Channel, UpgradeListener};
pub(crate) use worker::{Commit, ExportRequest, Import, encode_tunnel};
