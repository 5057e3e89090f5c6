//! Versions of the link protocol and of the checkpoint, and how each format is extended.
//!
//! Both formats are positional, so variants are only appended, and fields are never reordered or
//! removed. See `docs/protocol.md`.

use std::cell::Cell;

use serde::{Deserialize, Deserializer};

use crate::tunnel::CheckpointError;

/// The wire version in which every link starts.
pub const INITIAL_WIRE_VERSION: u32 = 1;
/// The highest wire version that this build can negotiate.
pub const MAX_WIRE_VERSION: u32 = 2;
/// The checkpoint version that a source writes. A target also reads all earlier ones.
///
/// It must rise with [`MAX_WIRE_VERSION`]. Logged frames outlive links, and only the refusal of the
/// checkpoint keeps a tunnel from moving to an instance that cannot decode them.
pub const CHECKPOINT_VERSION: u32 = 2;

thread_local! {
    /// Derived `Deserialize` implementations take no argument that could carry the version.
    static DECODED_VERSION: Cell<u32> = const { Cell::new(CHECKPOINT_VERSION) };
}

/// A checkpoint version that this build can read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CheckpointVersion(u32);

impl CheckpointVersion {
    /// The version that release 0.1.0 writes.
    pub const FIRST: Self = Self(1);

    /// Runs `decode`, during which [`deserialize_since`] skips the fields of later versions.
    pub fn run_decoder<T>(self, decode: impl FnOnce() -> T) -> T {
        let previous_version = DECODED_VERSION.replace(self.0);
        let value = decode();
        DECODED_VERSION.set(previous_version);
        value
    }
}

impl Default for CheckpointVersion {
    fn default() -> Self {
        Self(CHECKPOINT_VERSION)
    }
}

impl TryFrom<u64> for CheckpointVersion {
    type Error = CheckpointError;

    fn try_from(version: u64) -> Result<Self, CheckpointError> {
        let is_supported = (1..=CHECKPOINT_VERSION.into()).contains(&version);
        is_supported.then_some(Self(version as u32)).ok_or(CheckpointError::Version(version))
    }
}

/// Deserializes a field that checkpoint version `VERSION` added. Earlier ones give its default.
pub fn deserialize_since<'de, const VERSION: u32, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    if DECODED_VERSION.get() < VERSION { Ok(T::default()) } else { T::deserialize(deserializer) }
}

/// Deserializes a field that was appended to a message without payload. An earlier sender's
/// message ends before it, which gives the default. An earlier receiver ignores it.
pub fn deserialize_trailing<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    Ok(T::deserialize(deserializer).unwrap_or_default())
}
