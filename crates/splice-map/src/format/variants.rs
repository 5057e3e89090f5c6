//! Finds the enum variants in a value, at any depth, that an earlier format version lacks.

use serde::Serialize;
use serde_content::{Data, Value};

use super::FormatVersion;

/// The number of variants in versions 4 and 5, for each enum in a command or a request to the
/// leader. The counts are final. An enum that is missing here has no variant in either version.
const VARIANT_COUNTS: &[(&str, u32, u32)] = &[
    ("AddressPolicy", 4, 4),
    ("AddressState", 3, 3),
    ("AffinityStep", 4, 4),
    ("AgentReport", 6, 7),
    ("BanCommand", 0, 3),
    ("Command", 34, 39),
    ("Decision", 23, 24),
    ("Directive", 3, 3),
    ("ExitCause", 0, 3),
    ("FlowCommand", 0, 2),
    ("FlowStatus", 0, 4),
    ("Heartbeat", 6, 6),
    ("HolderFault", 3, 3),
    ("InstanceReport", 21, 27),
    ("IpAddr", 2, 2),
    ("IpNet", 2, 2),
    ("JoiningRole", 0, 2),
    ("LeaderRequest", 16, 17),
    ("Measurement", 0, 3),
    ("MoveMode", 2, 2),
    ("MoveOutcome", 5, 5),
    ("MovePhase", 5, 5),
    ("NodeTokenCommand", 0, 3),
    ("OperationKind", 7, 7),
    ("OwnershipStep", 3, 3),
    ("RecoveryStep", 21, 23),
    ("ReplicaState", 3, 3),
    ("ReplicaStep", 9, 13),
    ("SharedRouteState", 0, 3),
    ("SocketAddr", 2, 2),
    ("TemplateCommand", 4, 4),
    ("WatchStep", 5, 5),
];

impl FormatVersion {
    /// Returns whether this version has every variant that it would encode for `value`.
    pub fn has_variants(self, value: &impl Serialize) -> bool {
        self == Self::CURRENT
            || (self.run_codec(|| serde_content::Serializer::new().serialize(value)))
                .is_ok_and(|tree| self.has_tree_variants(&tree))
    }

    fn count_variants(self, enum_name: &str) -> u32 {
        let entry = VARIANT_COUNTS.iter().find(|(name, ..)| *name == enum_name);
        entry
            .map_or(0, |&(_, v4_count, v5_count)| if self < Self::V5 { v4_count } else { v5_count })
    }

    fn has_tree_variants(self, value: &Value) -> bool {
        let is_supported = |value| self.has_tree_variants(value);
        let data = match value {
            Value::Seq(values) | Value::Tuple(values) => return values.iter().all(is_supported),
            Value::Map(entries) => {
                return entries.iter().flat_map(|(key, value)| [key, value]).all(is_supported);
            }
            Value::Option(Some(value)) => return is_supported(value),
            Value::Struct(value) => &value.data,
            Value::Enum(value) if value.variant_index >= self.count_variants(&value.name) => {
                return false;
            }
            Value::Enum(value) => &value.data,
            _ => return true,
        };
        match data {
            Data::Unit => true,
            Data::NewType { value } => is_supported(value),
            Data::Tuple { values } => values.iter().all(is_supported),
            Data::Struct { fields } => fields.iter().all(|(_, value)| is_supported(value)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde_with::As;

    use super::*;
    use crate::Since6;

    #[derive(Serialize, Clone, Copy)]
    enum MoveMode {
        _Handover,
        Readdress,
        Appended,
    }

    #[derive(Serialize)]
    struct Request {
        modes: BTreeMap<u8, Vec<Option<MoveMode>>>,
        #[serde(with = "As::<Since6>")]
        omitted_mode: MoveMode,
    }

    #[test]
    fn earlier_version_lacks_a_nested_variant_unless_it_omits_the_field() {
        let build_request = |mode| Request {
            modes: [(1, vec![None, Some(mode)])].into(),
            omitted_mode: MoveMode::Appended,
        };
        for version in [FormatVersion::V4, FormatVersion::V5] {
            assert!(version.has_variants(&build_request(MoveMode::Readdress)));
            assert!(!version.has_variants(&build_request(MoveMode::Appended)));
        }
        assert!(FormatVersion::V6.has_variants(&build_request(MoveMode::Appended)));
    }
}
