//! Versions of the link protocol and of the checkpoint.
//!
//! Both formats are positional, so variants are only appended, and fields are never reordered or
//! removed. Logged frames outlive links, so a tunnel's version never falls, and its checkpoint has the
//! same version. A tunnel is therefore raised only on request: until then its service can move to
//! and from release 0.4.0. See `docs/contributing/protocol.md`.

use crate::tunnel::CheckpointError;

/// The wire version of a link's first two messages.
pub const INITIAL_WIRE_VERSION: u32 = 1;
/// The wire version of a tunnel that neither end has asked to raise. Release 0.4.0 has no higher one.
pub const DEFAULT_WIRE_VERSION: u32 = 2;
/// The highest wire and checkpoint version of this build.
pub const MAX_WIRE_VERSION: u32 = 3;
/// The version of a checkpoint without a raised tunnel.
pub const CHECKPOINT_VERSION: u32 = DEFAULT_WIRE_VERSION;

/// As the payload of a `Ping`, it asks to raise the tunnel to this version. Release 0.4.0 ignores it.
pub(crate) const VERSION_REQUEST: &[u8] = &[MAX_WIRE_VERSION as u8];

/// Returns the version that the `payload` of a `Ping` asks for, limited to what this build has.
pub(crate) fn parse_version_request(payload: &[u8]) -> Option<u32> {
    let &[version] = payload else { return None };
    Some(u32::from(version).min(MAX_WIRE_VERSION)).filter(|it| *it > DEFAULT_WIRE_VERSION)
}

/// Fails unless this build can restore a checkpoint of `version`.
pub fn check_checkpoint_version(version: u64) -> Result<(), CheckpointError> {
    (CHECKPOINT_VERSION.into()..=MAX_WIRE_VERSION.into())
        .contains(&version)
        .then_some(())
        .ok_or(CheckpointError::Version(version))
}
