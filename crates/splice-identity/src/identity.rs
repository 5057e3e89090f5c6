//! Who a certificate's holder is.

use std::{fmt, str::FromStr};

use rustls::pki_types::CertificateDer;
use splice_proto::id::{InstanceId, ServiceId};

use crate::{CertificateInfo, Error};

const URI_PREFIX: &str = "splice://";
const MAX_NAME_LENGTH: usize = 253;

/// The subject of a certificate, carried as a URI name such as `splice://gateway/gateway-1`.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Identity {
    Control { name: String },
    Gateway { name: String },
    Agent { name: String },
    Operator { name: String },
    Viewer { name: String },
    Matchmaker { name: String },
    Instance { service_id: ServiceId, instance_id: InstanceId },
}

/// The kind of an [`Identity`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Role {
    Control,
    Gateway,
    Agent,
    Operator,
    /// Reads what holds no secret.
    Viewer,
    /// Creates, locates and deletes the services of the templates that name it.
    Matchmaker,
    Instance,
}

impl Identity {
    /// Reads the identity from the `peer_certificates()` of a completed TLS handshake.
    pub fn from_peer_certificates(chain: Option<&[CertificateDer<'_>]>) -> Result<Self, Error> {
        let leaf = chain
            .and_then(<[_]>::first)
            .ok_or_else(|| Error::Certificate("the peer presented none".into()))?;
        Ok(CertificateInfo::parse(leaf)?.identity)
    }

    /// Returns the name of a node or an operator.
    pub fn name(&self) -> Option<&str> {
        match self {
            Self::Control { name }
            | Self::Gateway { name }
            | Self::Agent { name }
            | Self::Operator { name }
            | Self::Viewer { name }
            | Self::Matchmaker { name } => Some(name),
            Self::Instance { .. } => None,
        }
    }

    /// Returns the kind of this identity.
    pub fn role(&self) -> Role {
        match self {
            Self::Control { .. } => Role::Control,
            Self::Gateway { .. } => Role::Gateway,
            Self::Agent { .. } => Role::Agent,
            Self::Operator { .. } => Role::Operator,
            Self::Viewer { .. } => Role::Viewer,
            Self::Matchmaker { .. } => Role::Matchmaker,
            Self::Instance { .. } => Role::Instance,
        }
    }

    fn parse_uri(uri: &str) -> Option<Self> {
        let (role, name) = uri.strip_prefix(URI_PREFIX)?.split_once('/')?;
        if role == "instance" {
            let (service_id, instance_id) = name.split_once('/')?;
            return Some(Self::Instance {
                service_id: service_id.parse().ok()?,
                instance_id: instance_id.parse().ok()?,
            });
        }
        let name = is_valid_name(name).then(|| name.to_owned())?;
        match role {
            "control" => Some(Self::Control { name }),
            "gateway" => Some(Self::Gateway { name }),
            "agent" => Some(Self::Agent { name }),
            "operator" => Some(Self::Operator { name }),
            "viewer" => Some(Self::Viewer { name }),
            "matchmaker" => Some(Self::Matchmaker { name }),
            _ => None,
        }
    }
}

impl FromStr for Identity {
    type Err = Error;

    fn from_str(uri: &str) -> Result<Self, Error> {
        Self::parse_uri(uri).ok_or_else(|| Error::Identity(uri.to_owned()))
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{URI_PREFIX}{}/", self.role())?;
        match self {
            Self::Control { name }
            | Self::Gateway { name }
            | Self::Agent { name }
            | Self::Operator { name }
            | Self::Viewer { name }
            | Self::Matchmaker { name } => formatter.write_str(name),
            Self::Instance { service_id, instance_id } => {
                write!(formatter, "{service_id}/{instance_id}")
            }
        }
    }
}

fn is_valid_name(name: &str) -> bool {
    (1..=MAX_NAME_LENGTH).contains(&name.len())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.@".contains(&byte))
}
