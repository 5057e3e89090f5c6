//! Versions of the positional encoding that the log, snapshots, backups and control peers use.
//!
//! A cluster stays in version 1 until every control node reads version 2. Until then the map
//! writes only version 1, and applies each command exactly as release 0.1.0 does.
//!
//! | change | rule |
//! |---|---|
//! | A field | Encode it with [`Since2`]. Its default is its value in a map from version 1. |
//! | A variant | Append it. |
//! | The effect of a version 1 command on version 1 fields | Check `Cluster::is_version_1`. |

mod documents;

use std::{cell::Cell, marker::PhantomData};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::DeserializeOwned};
use serde_with::{DeserializeAs, Same, SerializeAs};
use splice_api::{ApiError, ErrorCode, ListenUrl, ServiceSpec, ServiceUpdate};

pub use self::documents::Stored;
use crate::Command;

/// The number of variants that version 1 has of each enum that a proposal can extend.
const COMMAND_VARIANT_COUNT: u8 = 25;
const DECISION_VARIANT_COUNT: u8 = 14;
const AGENT_REPORT_VARIANT_COUNT: u8 = 4;
const INSTANCE_REPORT_VARIANT_COUNT: u8 = 10;

thread_local! {
    /// The version of the running `encode` or `decode` call. Derived serde code passes no context.
    static ACTIVE_VERSION: Cell<FormatVersion> = const { Cell::new(FormatVersion::CURRENT) };
}

/// A version of the encoding, and of the rules by which the map applies commands.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FormatVersion {
    /// Release 0.1.0.
    #[default]
    V1 = 1,
    V2 = 2,
}

impl FormatVersion {
    pub const CURRENT: Self = Self::V2;

    pub fn from_number(number: u8) -> Option<Self> {
        [Self::V1, Self::V2].into_iter().find(|version| *version as u8 == number)
    }

    /// Appends `value` to `output`, without the fields that this version lacks.
    pub fn append_value(self, value: &impl Serialize, output: &mut Vec<u8>) {
        self.run_codec(|| postcard::to_extend(value, output))
            .expect("every stored sequence has a known length");
    }

    pub fn encode_value(self, value: &impl Serialize) -> Vec<u8> {
        let mut output = Vec::new();
        self.append_value(value, &mut output);
        output
    }

    pub fn decode_value<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, DecodeError> {
        self.run_codec(|| postcard::from_bytes_exact(bytes))
            .map_err(|error| DecodeError(error.to_string()))
    }

    fn run_codec<T>(self, codec: impl FnOnce() -> T) -> T {
        let previous = ACTIVE_VERSION.replace(self);
        let result = codec();
        ACTIVE_VERSION.set(previous);
        result
    }
}

/// The bytes are not a value of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct DecodeError(String);

/// Encodes a field that version 1 lacks: `#[serde(with = "As::<Since2>")]`.
pub struct Since2<Encoding = Same>(PhantomData<Encoding>);

impl<T, Encoding: SerializeAs<T>> SerializeAs<T> for Since2<Encoding> {
    fn serialize_as<S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        match ACTIVE_VERSION.get() {
            FormatVersion::V1 => serializer.serialize_unit(),
            _ => Encoding::serialize_as(value, serializer),
        }
    }
}

impl<'de, T: Default, Encoding: DeserializeAs<'de, T>> DeserializeAs<'de, T> for Since2<Encoding> {
    fn deserialize_as<D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
        match ACTIVE_VERSION.get() {
            FormatVersion::V1 => Ok(T::default()),
            _ => Encoding::deserialize_as(deserializer),
        }
    }
}

impl Command {
    /// Returns the command as `version` can carry it. What a newer node reports beyond that is
    /// dropped, and an operator's request that needs more is refused.
    pub fn restrict_to_version(mut self, version: FormatVersion) -> Result<Self, ApiError> {
        if version == FormatVersion::CURRENT {
            return Ok(self);
        }
        let is_supported = match &mut self {
            Self::Schedule(decision) => get_variant_index(decision) < DECISION_VARIANT_COUNT,
            Self::AgentReports { reports, .. } => {
                reports.retain(|report| get_variant_index(report) < AGENT_REPORT_VARIANT_COUNT);
                true
            }
            Self::InstanceReports { reports, .. } => {
                reports.retain(|report| get_variant_index(report) < INSTANCE_REPORT_VARIANT_COUNT);
                true
            }
            Self::RegisterHost { .. } | Self::RegisterGateway { .. } | Self::Join { .. } => true,
            Self::CreateService(ServiceSpec { listen, .. })
            | Self::UpdateService { update: ServiceUpdate { listen: Some(listen), .. }, .. }
                if listen.iter().any(ListenUrl::has_extended_syntax) =>
            {
                false
            }
            Self::Restore { backup } => crate::snapshot::read_version(backup) == Ok(version),
            _ => {
                let decoded = version.decode_value::<Self>(&version.encode_value(&self));
                get_variant_index(&self) < COMMAND_VARIANT_COUNT
                    && decoded.is_ok_and(|decoded| decoded == self)
            }
        };
        is_supported.then_some(self).ok_or_else(|| {
            let message = "the request needs format version 2: upgrade every control node first";
            ApiError::new(ErrorCode::Refused, message)
        })
    }
}

fn get_variant_index(value: &impl Serialize) -> u8 {
    FormatVersion::CURRENT.encode_value(value)[0]
}
