//! Which working directory of a service is the current one.

use serde::{Deserialize, Serialize};
use splice_proto::id::{Epoch, InstanceId, ServiceId};

/// What control knows about the working directory of one instance.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct InstanceFiles {
    pub origin: DirectoryOrigin,
    pub status: DirectoryStatus,
}

/// The directory with which an instance starts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum DirectoryOrigin {
    /// The service's current files are on this host, where `holder_id` has used them last. It is
    /// `None` if control knows no such instance.
    Inherited { holder_id: Option<InstanceId> },
    /// Any files on this host are outdated, so the directory starts empty.
    Empty,
    /// The holder still runs, and will not hand anything over. The directory starts empty, and
    /// leaves the holder's files as they are.
    Takeover,
}

/// What an instance's directory means to its service.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum DirectoryStatus {
    /// No later instance will start with it.
    #[default]
    Unused,
    /// The instance is the granted target of a move, and may have activated.
    Candidate,
    /// It is the current one, and has no files as far as control knows.
    Empty,
    /// It is the current one, and has files.
    Current,
    /// An instance on another host has activated with an exact copy.
    Moved,
}

/// A directory with files that a holder has used.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct InventoryDirectory {
    pub service_id: ServiceId,
    pub instance_id: InstanceId,
    /// The epoch for which the instance was started.
    pub epoch: Epoch,
}
