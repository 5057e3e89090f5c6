//! Control's drop of a replica, which gateways relay to a holder that may be cut off from control.

use serde::{Deserialize, Serialize};

use crate::{
    frame::{Decoded, LinkMessage, Message},
    id::{Epoch, Incarnation, InstanceId},
    version::INITIAL_WIRE_VERSION,
};

/// Both fields are from one map version, so a holder that its replica has replaced cannot match.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaDrop {
    pub holder_id: InstanceId,
    /// No replica of that holder up to this epoch will be promoted.
    pub epoch: Epoch,
}

/// What the first bytes of a link show.
#[derive(Debug, PartialEq, Eq)]
pub enum LinkStart {
    Incomplete,
    ReplicaDrop(Incarnation, ReplicaDrop),
    Other,
}

impl LinkStart {
    pub fn decode(input: &[u8]) -> Self {
        let second = match Message::decode(input) {
            Ok(Some(Decoded {
                message: Message::Link(LinkMessage::Version(INITIAL_WIRE_VERSION)),
                size,
                ..
            })) => Message::decode(&input[size..]),
            Ok(None) => return Self::Incomplete,
            _ => return Self::Other,
        };
        match second {
            Ok(Some(Decoded {
                message: Message::Link(LinkMessage::Refusals { gateway, .. }),
                payload,
                ..
            })) => postcard::take_from_bytes(payload)
                .map_or(Self::Other, |(it, _)| Self::ReplicaDrop(gateway, it)),
            Ok(None) => Self::Incomplete,
            _ => Self::Other,
        }
    }
}
