//! The stored layouts of acknowledgements, audit entries and errors.

use serde_with::As;
use splice_api::*;
use splice_proto::id::*;

use super::{Stored, define_layouts};

define_layouts! {
    struct Committed {
        version: MapVersion,
    }

    struct AuditEntry {
        version: MapVersion,
        committed_at_ms: u64,
        actor: String,
        action: String,
    }

    struct ApiError {
        #[serde(with = "As::<Stored>")]
        code: ErrorCode,
        message: String,
    }

    enum ErrorCode {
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

    struct ApplyResult {
        #[serde(with = "As::<Vec<Stored>>")]
        changes: Vec<ServiceChange>,
        unchanged_count: u32,
    }

    struct ServiceChange {
        name: String,
        is_created: bool,
        changes_revision: bool,
        diff: Vec<String>,
    }

    struct RestoreResult {
        version: MapVersion,
        applied: Vec<String>,
        withheld: Vec<String>,
        skipped: Vec<String>,
    }
}
