//! Who may make a call.

use std::{fmt, sync::Arc, time::SystemTime};

use splice_api::{ApiError, ErrorCode};
use splice_identity::{CertificateInfo, Identity, Role};
use splice_map::KeyUse;
use splice_proto::id::{InstanceId, ServiceId};

use crate::{consensus::Consensus, keys::describe_key};

/// The verified client certificate of a connection, if it has one.
#[derive(Clone)]
pub(crate) struct Caller(pub Option<Arc<CertificateInfo>>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Access {
    /// The handler checks a token.
    Token,
    AnyRole,
    Role(Role),
    /// An operator, or one of these roles.
    OperatorOr(&'static [Role]),
}

impl Access {
    /// For the calls that change nothing, and reveal no secret after redaction.
    pub const READ: Self = Self::OperatorOr(&[Role::Viewer]);

    /// Returns the permitted roles, or none if the role does not matter.
    pub fn list_roles(self) -> Vec<Role> {
        match self {
            Self::Token | Self::AnyRole => Vec::new(),
            Self::Role(role) => vec![role],
            Self::OperatorOr(roles) => [&[Role::Operator], roles].concat(),
        }
    }

    pub fn list_names(self) -> Vec<String> {
        match self {
            Self::Token => vec!["token".into()],
            Self::AnyRole => vec!["any".into()],
            _ => self.list_roles().iter().map(Role::to_string).collect(),
        }
    }
}

impl Caller {
    /// Returns the caller's identity. It checks expiry, since a connection can outlive a certificate.
    pub(super) fn get_identity(&self) -> Result<&Identity, ApiError> {
        let message = match &self.0 {
            Some(certificate) if SystemTime::now() <= certificate.expires_at => {
                return Ok(&certificate.identity);
            }
            Some(certificate) => format!("the certificate of {} has expired", certificate.identity),
            None => "this call needs a client certificate".into(),
        };
        Err(ApiError::new(ErrorCode::Unauthenticated, message))
    }

    pub(super) fn authorize(&self, access: Access) -> Result<(), ApiError> {
        match access {
            Access::Token => Ok(()),
            Access::Role(_) | Access::OperatorOr(_)
                if !access.list_roles().contains(&self.get_identity()?.role()) =>
            {
                let role = access.list_names().join(" or ");
                let message = format!("this call needs the {role} role, but the caller is {self}");
                Err(ApiError::new(ErrorCode::Forbidden, message))
            }
            _ => self.get_identity().map(drop),
        }
    }

    pub(super) fn get_instance(&self) -> Result<(ServiceId, InstanceId), ApiError> {
        match self.get_identity()? {
            Identity::Instance { service_id, instance_id } => Ok((*service_id, *instance_id)),
            _ => Err(ApiError::new(ErrorCode::Forbidden, format!("{self} is not an instance"))),
        }
    }

    /// Returns the name of a node or an operator.
    pub(super) fn get_name(&self) -> Result<String, ApiError> {
        let name = self.get_identity()?.name().map(str::to_owned);
        name.ok_or_else(|| ApiError::new(ErrorCode::Forbidden, format!("{self} has no name")))
    }

    /// Returns the caller's name if it is a matchmaker.
    pub(super) fn get_matchmaker(&self) -> Option<&str> {
        match &self.0.as_ref()?.identity {
            Identity::Matchmaker { name } => Some(name),
            _ => None,
        }
    }

    pub(super) fn is_user(&self) -> bool {
        let role = self.0.as_ref().map(|it| it.identity.role());
        matches!(role, Some(Role::Operator | Role::Viewer | Role::Matchmaker))
    }

    pub(super) fn describe_key(&self) -> Option<KeyUse> {
        self.0.as_deref().and_then(describe_key)
    }

    pub(super) fn needs_redaction(&self) -> bool {
        self.0
            .as_ref()
            .is_some_and(|it| matches!(it.identity.role(), Role::Viewer | Role::Matchmaker))
    }

    /// Fails if a revocation of the caller's key was acknowledged before this call.
    pub(super) async fn check_key_linearizably(
        &self,
        consensus: &Consensus,
    ) -> Result<(), ApiError> {
        if let Some(key) = self.describe_key() {
            consensus.check_key_locally(&key)?;
            consensus.wait_for_barrier().await?;
        }
        self.check_key(consensus).await
    }

    /// Fails if this node's copy of the map has the caller's key as revoked.
    pub(super) async fn check_key(&self, consensus: &Consensus) -> Result<(), ApiError> {
        match &self.0 {
            Some(certificate) => consensus.admit_key(certificate).await,
            None => Ok(()),
        }
    }
}

impl fmt::Display for Caller {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Some(certificate) => certificate.identity.fmt(formatter),
            None => formatter.write_str("anonymous"),
        }
    }
}
