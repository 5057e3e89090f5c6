//! Versions of the link protocol and of the checkpoint.
//!
//! Both formats are positional, so variants are only appended, and fields are never reordered or
//! removed. See `docs/contributing/protocol.md`.

use crate::tunnel::CheckpointError;

/// The wire version in which every link starts.
pub const INITIAL_WIRE_VERSION: u32 = 1;
/// The highest wire version that this build can negotiate.
pub const MAX_WIRE_VERSION: u32 = 2;
/// The checkpoint version that a source writes. Release 0.2.0 writes it too.
///
/// It must rise with [`MAX_WIRE_VERSION`]. Logged frames outlive links, and only the refusal of the
/// checkpoint keeps a tunnel from moving to an instance that cannot decode them.
pub const CHECKPOINT_VERSION: u32 = 2;

/// Fails unless this build can restore a checkpoint of `version`.
pub fn check_checkpoint_version(version: u64) -> Result<(), CheckpointError> {
    (version == u64::from(CHECKPOINT_VERSION))
        .then_some(())
        .ok_or(CheckpointError::Version(version))
}
