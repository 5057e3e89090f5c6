//! The instruction set extensions that decide where a process image can continue.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The names of `/proc/cpuinfo`. A target also checks any newer ones itself.
#[rustfmt::skip]
const NAMES: &[&str] = &[
    "abm", "adx", "aes", "amx_bf16", "amx_fp16", "amx_int8", "amx_tile", "apx", "avx", "avx2",
    "avx512_4fmaps", "avx512_4vnniw", "avx512_bf16", "avx512_bitalg", "avx512_fp16", "avx512_vbmi2",
    "avx512_vnni", "avx512_vp2intersect", "avx512_vpopcntdq", "avx512bw", "avx512cd", "avx512dq",
    "avx512er", "avx512f", "avx512ifma", "avx512pf", "avx512vbmi", "avx512vl", "avx_ifma", "avx_vnni",
    "bmi1", "bmi2", "cldemote", "clflushopt", "clwb", "clzero", "cmpccxadd", "cx16", "f16c", "fma",
    "fma4", "fsgsbase", "gfni", "hle", "lahf_lm", "movbe", "movdir64b", "movdiri", "mwaitx", "ospke",
    "pclmulqdq", "pni", "popcnt", "rdpid", "rdpru", "rdrand", "rdseed", "rdtscp", "rtm", "serialize",
    "sha_ni", "sse4_1", "sse4_2", "sse4a", "ssse3", "tbm", "vaes", "vpclmulqdq", "waitpkg", "xgetbv1",
    "xop", "xsave", "xsavec", "xsaveopt", "xsaves",
];

/// A set of features. Its text is their names with spaces between, of which unknown ones are ignored.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct CpuFeatures(u128);

impl CpuFeatures {
    /// Returns the features that `host` lacks, if there are any.
    pub fn find_missing(self, host: Self) -> Option<Self> {
        Some(Self(self.0 & !host.0)).filter(|missing| missing.0 != 0)
    }

    /// Returns the features that `host` has too, if there are any.
    pub fn find_common(self, host: Self) -> Option<Self> {
        Some(Self(self.0 & host.0)).filter(|common| common.0 != 0)
    }

    pub fn add_all(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl<Name: AsRef<str>> FromIterator<Name> for CpuFeatures {
    fn from_iter<Names: IntoIterator<Item = Name>>(names: Names) -> Self {
        let indexes = names.into_iter().filter_map(|name| NAMES.binary_search(&name.as_ref()).ok());
        Self(indexes.fold(0, |bits, index| bits | 1 << index))
    }
}

impl From<String> for CpuFeatures {
    fn from(text: String) -> Self {
        text.split_ascii_whitespace().collect()
    }
}

impl From<CpuFeatures> for String {
    fn from(features: CpuFeatures) -> Self {
        features.to_string()
    }
}

impl fmt::Display for CpuFeatures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = NAMES.iter().enumerate().filter(|(index, _)| self.0 & 1 << index != 0);
        formatter.write_str(&names.map(|(_, name)| *name).collect::<Vec<_>>().join(" "))
    }
}

#[test]
fn every_known_name_survives_its_text() {
    let text = NAMES.join(" ");
    assert_eq!(CpuFeatures::from(format!("fpu {text} unknown")).to_string(), text);
}
