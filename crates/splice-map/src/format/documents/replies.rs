//! The stored layouts of acknowledgements, audit entries and errors.

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::*;
use splice_proto::id::*;

use super::{Stored, register_layout};

#[derive(Serialize, Deserialize)]
#[serde(remote = "Committed")]
struct StoredCommitted {
    version: MapVersion,
}
register_layout!(Committed, StoredCommitted);

#[derive(Serialize, Deserialize)]
#[serde(remote = "AuditEntry")]
struct StoredAuditEntry {
    version: MapVersion,
    committed_at_ms: u64,
    actor: String,
    action: String,
}
register_layout!(AuditEntry, StoredAuditEntry);

#[derive(Serialize, Deserialize)]
#[serde(remote = "ApiError")]
struct StoredApiError {
    #[serde(with = "As::<Stored>")]
    code: ErrorCode,
    message: String,
}
register_layout!(ApiError, StoredApiError);

#[derive(Serialize, Deserialize)]
#[serde(remote = "ErrorCode")]
enum StoredErrorCode {
    InvalidRequest,
    Unauthenticated,
    Forbidden,
    NotFound,
    Conflict,
    VersionMismatch,
    Refused,
    NoVacancy,
    Unavailable,
    Internal,
}
register_layout!(ErrorCode, StoredErrorCode);

#[derive(Serialize, Deserialize)]
#[serde(remote = "ApplyResult")]
struct StoredApplyResult {
    #[serde(with = "As::<Vec<Stored>>")]
    changes: Vec<ServiceChange>,
    unchanged_count: u32,
}
register_layout!(ApplyResult, StoredApplyResult);

#[derive(Serialize, Deserialize)]
#[serde(remote = "ServiceChange")]
struct StoredServiceChange {
    name: String,
    is_created: bool,
    changes_revision: bool,
    diff: Vec<String>,
}
register_layout!(ServiceChange, StoredServiceChange);

#[derive(Serialize, Deserialize)]
#[serde(remote = "RestoreResult")]
struct StoredRestoreResult {
    version: MapVersion,
    applied: Vec<String>,
    withheld: Vec<String>,
    skipped: Vec<String>,
}
register_layout!(RestoreResult, StoredRestoreResult);
