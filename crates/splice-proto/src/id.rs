//! Identifier and counter types.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// The text is not the hexadecimal form of an identifier.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("identifier {0:?} is not 32 hexadecimal digits")]
pub struct ParseIdError(String);

macro_rules! define_random_id {
    ($($(#[$doc:meta])* $name:ident;)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema), schema(value_type = String))]
        pub struct $name(pub u128);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:032x}", self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = ParseIdError;

            fn from_str(text: &str) -> Result<Self, ParseIdError> {
                parse_hexadecimal(text).map(Self)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    serializer.serialize_u128(self.0)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
                } else {
                    u128::deserialize(deserializer).map(Self)
                }
            }
        }
    )*};
}

macro_rules! define_number {
    ($($(#[$doc:meta])* $name:ident;)*) => {$(
        $(#[$doc])*
        #[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    )*};
}

define_random_id! {
    /// Identifies a service. Random and never reused.
    ServiceId;
    /// Identifies one process start. Random and never reused.
    InstanceId;
    /// The unguessable part of a link's TLS server name. It changes with each epoch.
    LinkSecret;
}

define_number! {
    /// Version of the route map. It never decreases.
    MapVersion;
    /// Rises when a service's state lineage breaks. Connections never cross generations.
    Generation;
    /// Rises with each placement of a service, across generations too. Never reused.
    Epoch;
    /// Identifies a move or readdress request.
    MoveId;
    /// Identifies one registration of a gateway: the map version that registered it.
    Incarnation;
    /// Identifies a tunnel within a generation. Assigned by the holder and never reused.
    TunnelId;
    /// Identifies a stream or QUIC connection in its tunnel. Even if the gateway opened it.
    StreamId;
    /// Identifies a link within one upstream or holder. Never reused.
    LinkId;
}

fn parse_hexadecimal(text: &str) -> Result<u128, ParseIdError> {
    u128::from_str_radix(text, 16)
        .ok()
        .filter(|_| text.len() == 32 && !text.starts_with('+'))
        .ok_or_else(|| ParseIdError(text.to_owned()))
}
