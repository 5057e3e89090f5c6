//! The protocols that clients speak.

use serde::{Deserialize, Serialize};

/// The protocol of a client's connection to the gateway, which is the scheme of its listen URL.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "lowercase")]
#[derive(strum::IntoStaticStr)]
#[strum(serialize_all = "lowercase")]
pub enum Protocol {
    Tcp,
    Tls,
    Ws,
    Wss,
    Quic,
    WebTransport,
    /// A flow of plain datagrams. It needs wire version 3.
    Udp,
}

impl Protocol {
    /// Every scheme.
    pub const ALL: [Self; 7] =
        [Self::Tcp, Self::Tls, Self::Ws, Self::Wss, Self::Quic, Self::WebTransport, Self::Udp];

    /// Returns the scheme as a URL spells it.
    pub fn as_str(self) -> &'static str {
        self.into()
    }

    /// Returns whether a connection is QUIC, and so may open substreams.
    pub fn is_quic(self) -> bool {
        matches!(self, Self::Quic | Self::WebTransport)
    }

    /// Returns whether the port of a listen URL is a UDP port.
    pub fn has_udp_port(self) -> bool {
        self.is_quic() || self == Self::Udp
    }

    /// Returns whether a connection carries datagrams, and no bytes of its own.
    pub fn has_datagrams(self) -> bool {
        self.has_udp_port()
    }

    /// Returns whether clients send a TLS ClientHello.
    pub fn is_encrypted(self) -> bool {
        matches!(self, Self::Tls | Self::Wss) || self.is_quic()
    }

    /// Returns whether clients start with an HTTP request, which names a host and a path.
    pub fn has_requests(self) -> bool {
        self.is_websocket() || self == Self::WebTransport
    }

    /// Returns whether the protocol is `ws` or `wss`.
    pub fn is_websocket(self) -> bool {
        matches!(self, Self::Ws | Self::Wss)
    }
}
