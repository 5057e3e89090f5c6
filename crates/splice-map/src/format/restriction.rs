//! Keeps what version 4 or 5 lacks out of a log in that version. No leader writes an older one.

use serde_with::ser::SerializeAsWrap;
use splice_api::{ApiError, ErrorCode, ListenUrl, Release, Scheme};

use super::{FormatVersion, Stored};
use crate::{Command, TemplateCommand, snapshot::read_version_number};

impl Command {
    /// Returns the command as `version` can carry it. What a newer node reports beyond that is
    /// dropped, and an operator's request that needs more is refused.
    pub fn restrict_to_version(mut self, version: FormatVersion) -> Result<Self, ApiError> {
        if version == FormatVersion::CURRENT {
            return Ok(self);
        }
        if version < FormatVersion::V5
            && let Some(feature) = self.find_version_5_feature()
        {
            let message = format!(
                "{feature} needs release {} on every node: upgrade every control node first",
                Release::FIRST_WITH_UDP
            );
            return Err(ApiError::new(ErrorCode::Refused, message));
        }
        // The gateway has the view of a cluster that was lost, and this one has an older version.
        if let Self::Flow(crate::FlowCommand::Account { gateway, report, .. }) = self {
            self = Self::Flow(crate::FlowCommand::Report { gateway, report });
        }
        let is_supported = match &mut self {
            Self::AgentReports { reports, .. } => {
                reports.retain(|it| version.has_variants(&SerializeAsWrap::<_, Stored>::new(it)));
                true
            }
            Self::InstanceReports { reports, .. } => {
                reports.retain(|it| version.has_variants(&SerializeAsWrap::<_, Stored>::new(it)));
                true
            }
            Self::Schedule(_)
            | Self::RegisterHost { .. }
            | Self::RegisterGateway { .. }
            | Self::Join { .. } => version.has_variants(&self),
            Self::Restore { backup } | Self::ForceRestore { backup } => {
                !read_version_number(backup).is_ok_and(|found| found > version as u8)
            }
            _ => {
                let decoded = version.decode_value::<Self>(&version.encode_value(&self));
                version.has_variants(&self) && decoded.is_ok_and(|it| it == self)
            }
        };
        is_supported.then_some(self).ok_or_else(|| version.build_upgrade_error())
    }

    /// Names what the command stores that every node must support.
    pub fn find_version_5_feature(&self) -> Option<&'static str> {
        match self {
            Self::Ban(crate::BanCommand::Add { .. }) => Some("a ban"),
            _ => self.has_udp_url().then_some("udp://"),
        }
    }

    fn has_udp_url(&self) -> bool {
        let has_udp = |urls: &[ListenUrl]| urls.iter().any(|url| url.scheme == Scheme::Udp);
        match self {
            Self::CreateService(spec) => has_udp(&spec.listen),
            Self::UpdateService { update, .. } => update.listen.as_deref().is_some_and(has_udp),
            Self::ApplyServices(specs) => specs.iter().any(|spec| has_udp(&spec.listen)),
            Self::Template(TemplateCommand::Set { template, .. }) => {
                template.listen.iter().any(|url| url.to_ascii_lowercase().starts_with("udp://"))
            }
            _ => false,
        }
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
