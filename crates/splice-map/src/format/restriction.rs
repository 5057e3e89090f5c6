//! Keeps what version 2, 3 or 4 lacks out of a log in that version. No leader writes version 1.

use serde::Serialize;
use serde_with::ser::SerializeAsWrap;
use splice_api::{ApiError, ErrorCode, InstanceReport};

use super::{FormatVersion, Stored};
use crate::{Command, Decision, snapshot::read_version_number};

impl Command {
    /// Returns the command as `version` can carry it. What a newer node reports beyond that is
    /// dropped, and an operator's request that needs more is refused.
    pub fn restrict_to_version(mut self, version: FormatVersion) -> Result<Self, ApiError> {
        if version == FormatVersion::CURRENT {
            return Ok(self);
        }
        let is_supported = match &mut self {
            Self::Schedule(decision) if version < FormatVersion::V4 => {
                has_decision(version, decision)
            }
            Self::Schedule(decision) => version.has_variants(decision),
            Self::AgentReports { reports, .. } => {
                reports.retain(|report| {
                    has_variant(version, &SerializeAsWrap::<_, Stored>::new(report), [6, 6])
                });
                true
            }
            Self::InstanceReports { reports, .. } => {
                reports.retain(|report| {
                    has_variant(version, &SerializeAsWrap::<_, Stored>::new(report), [12, 18])
                });
                for report in reports.iter_mut().filter(|_| version < FormatVersion::V4) {
                    if let InstanceReport::Aborted { is_service_fault, stall_us, .. } = report {
                        (*is_service_fault, *stall_us) = (false, None);
                    }
                }
                true
            }
            Self::RegisterHost { .. } | Self::RegisterGateway { .. } | Self::Join { .. } => {
                version.has_variants(&self)
            }
            Self::Restore { backup } => {
                !read_version_number(backup).is_ok_and(|found| found > version as u8)
            }
            Self::Template(command) if !has_variant(version, command, [4, 4]) => false,
            _ => {
                let decoded = version.decode_value::<Self>(&version.encode_value(&self));
                has_variant(version, &self, [31, 32]) && decoded.is_ok_and(|it| it == self)
            }
        };
        is_supported.then_some(self).ok_or_else(|| version.build_upgrade_error())
    }
}

impl FormatVersion {
    /// Returns the refusal of a request that this version cannot carry.
    pub fn build_upgrade_error(self) -> ApiError {
        let message = format!(
            "the request needs a format version above {}: upgrade every control node first",
            self as u8
        );
        ApiError::new(ErrorCode::Refused, message)
    }
}

fn has_decision(version: FormatVersion, decision: &Decision) -> bool {
    match decision {
        Decision::Recover(step) => has_variant(version, step, [12, 13]),
        Decision::ChangeOwnership { step, .. } => has_variant(version, step, [3, 3]),
        Decision::Watch(step) => has_variant(version, step, [3, 5]),
        Decision::Replicate { step, .. } => has_variant(version, step, [0, 6]),
        Decision::Steer(step) => has_variant(version, step, [4, 4]),
        _ => has_variant(version, decision, [19, 20]),
    }
}

/// `variant_counts` are the numbers of variants that the enum has in versions 2 and 3.
fn has_variant(version: FormatVersion, value: &impl Serialize, variant_counts: [u8; 2]) -> bool {
    if version >= FormatVersion::V4 {
        return version.has_variants(value);
    }
    let variant_count = variant_counts[usize::from(version >= FormatVersion::V3)];
    FormatVersion::CURRENT.encode_value(value)[0] < variant_count
}
