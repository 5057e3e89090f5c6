//! Finds the enum variants in a value, at any depth, that format version 4 lacks.

use serde::Serialize;
use serde_content::{Data, Value};

use super::FormatVersion;

/// The number of variants that release 0.4.0 has, for each enum in a command or a request to the
/// leader. The counts are final. An enum that is missing here has no variant in version 4.
const V4_VARIANT_COUNTS: &[(&str, u32)] = &[
    ("AddressPolicy", 4),
    ("AddressState", 3),
    ("AffinityStep", 4),
    ("AgentReport", 6),
    ("Command", 34),
    ("Decision", 23),
    ("Directive", 3),
    ("Heartbeat", 6),
    ("HolderFault", 3),
    ("InstanceReport", 21),
    ("IpAddr", 2),
    ("IpNet", 2),
    ("LeaderRequest", 16),
    ("MoveMode", 2),
    ("MoveOutcome", 5),
    ("MovePhase", 5),
    ("OperationKind", 7),
    ("OwnershipStep", 3),
    ("RecoveryStep", 21),
    ("ReplicaState", 3),
    ("ReplicaStep", 9),
    ("SocketAddr", 2),
    ("TemplateCommand", 4),
    ("WatchStep", 5),
];

impl FormatVersion {
    /// Returns whether this version has every variant that it would encode for `value`.
    pub fn has_variants(self, value: &impl Serialize) -> bool {
        self == Self::CURRENT
            || (self.run_codec(|| serde_content::Serializer::new().serialize(value)))
                .is_ok_and(|tree| has_only_v4_variants(&tree))
    }
}

fn has_only_v4_variants(value: &Value) -> bool {
    let data = match value {
        Value::Seq(values) | Value::Tuple(values) => {
            return values.iter().all(has_only_v4_variants);
        }
        Value::Map(entries) => {
            return entries.iter().flat_map(|(key, value)| [key, value]).all(has_only_v4_variants);
        }
        Value::Option(Some(value)) => return has_only_v4_variants(value),
        Value::Struct(value) => &value.data,
        Value::Enum(value) => {
            let mut counts = V4_VARIANT_COUNTS.iter();
            if !counts.any(|&(name, count)| name == value.name && value.variant_index < count) {
                return false;
            }
            &value.data
        }
        _ => return true,
    };
    match data {
        Data::Unit => true,
        Data::NewType { value } => has_only_v4_variants(value),
        Data::Tuple { values } => values.iter().all(has_only_v4_variants),
        Data::Struct { fields } => fields.iter().all(|(_, value)| has_only_v4_variants(value)),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde_with::As;

    use super::*;
    use crate::Since5;

    #[derive(Serialize, Clone, Copy)]
    enum MoveMode {
        _Handover,
        Readdress,
        Appended,
    }

    #[derive(Serialize)]
    struct Request {
        modes: BTreeMap<u8, Vec<Option<MoveMode>>>,
        #[serde(with = "As::<Since5>")]
        omitted_mode: MoveMode,
    }

    #[test]
    fn version_4_lacks_a_nested_variant_unless_it_omits_the_field() {
        let build_request = |mode| Request {
            modes: [(1, vec![None, Some(mode)])].into(),
            omitted_mode: MoveMode::Appended,
        };
        assert!(FormatVersion::V4.has_variants(&build_request(MoveMode::Readdress)));
        assert!(!FormatVersion::V4.has_variants(&build_request(MoveMode::Appended)));
        assert!(FormatVersion::V5.has_variants(&build_request(MoveMode::Appended)));
    }
}
