//! Versions of the positional encoding that the log, snapshots, backups and control peers use.
//!
//! A cluster stays in a version until every control node reads a later one. Until then the map
//! writes only that version (or version 4, if it was older), and applies each command exactly as the
//! version's release does. Logs of every version replay.
//!
//! | change | rule |
//! |---|---|
//! | A field | Encode it with [`Since6`]. Its default is its value in a map from an earlier version. |
//! | A variant | Append it. [`Command::restrict_to_version`] keeps it out of an earlier log. |
//! | The effect of an existing command on existing fields, or its reply | Check `Cluster::is_version_6`. |

mod documents;
mod restriction;
mod variants;

use std::{cell::Cell, marker::PhantomData};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::DeserializeOwned};
use serde_with::{DeserializeAs, Same, SerializeAs};

pub use self::documents::Stored;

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
    /// Release 0.2.0.
    V2 = 2,
    /// Release 0.3.0.
    V3 = 3,
    /// Release 0.4.0.
    V4 = 4,
    /// Release 0.5.0.
    V5 = 5,
    V6 = 6,
}

impl FormatVersion {
    pub const CURRENT: Self = Self::V6;

    pub fn from_number(number: u8) -> Option<Self> {
        [Self::V1, Self::V2, Self::V3, Self::V4, Self::V5, Self::V6]
            .into_iter()
            .find(|version| *version as u8 == number)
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
pub type Since2<Encoding = Same> = Since<2, Encoding>;
/// Encodes a field that versions 1 and 2 lack: `#[serde(with = "As::<Since3>")]`.
pub type Since3<Encoding = Same> = Since<3, Encoding>;
/// Encodes a field that versions 1 to 3 lack: `#[serde(with = "As::<Since4>")]`.
pub type Since4<Encoding = Same> = Since<4, Encoding>;
/// Encodes a field that versions 1 to 4 lack: `#[serde(with = "As::<Since5>")]`.
pub type Since5<Encoding = Same> = Since<5, Encoding>;
/// Encodes a field that versions 1 to 5 lack: `#[serde(with = "As::<Since6>")]`.
pub type Since6<Encoding = Same> = Since<6, Encoding>;

/// Encodes a field with `Encoding` from `VERSION` on, and omits it before.
pub struct Since<const VERSION: u8, Encoding>(PhantomData<Encoding>);

impl<const VERSION: u8, T, Encoding: SerializeAs<T>> SerializeAs<T> for Since<VERSION, Encoding> {
    fn serialize_as<S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        if (ACTIVE_VERSION.get() as u8) < VERSION {
            return serializer.serialize_unit();
        }
        Encoding::serialize_as(value, serializer)
    }
}

impl<'de, const VERSION: u8, T: Default, Encoding: DeserializeAs<'de, T>> DeserializeAs<'de, T>
    for Since<VERSION, Encoding>
{
    fn deserialize_as<D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
        if (ACTIVE_VERSION.get() as u8) < VERSION {
            return Ok(T::default());
        }
        Encoding::deserialize_as(deserializer)
    }
}
