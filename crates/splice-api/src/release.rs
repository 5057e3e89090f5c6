//! The release that a node runs.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A release number, such as `0.3.0`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Release([u16; 3]);

impl Release {
    /// Earlier releases cannot parse a `udp://` URL, and ignore bans.
    pub const FIRST_WITH_UDP: Self = Self([0, 5, 0]);

    /// Returns the release of this build.
    pub fn get_current() -> Self {
        env!("CARGO_PKG_VERSION").to_owned().try_into().expect("Cargo checks the version")
    }
}

impl TryFrom<String> for Release {
    type Error = String;

    /// Ignores a pre-release or build suffix.
    fn try_from(text: String) -> Result<Self, String> {
        let numbers = text.split(['.', '-', '+']).take(3).map_while(|part| part.parse().ok());
        let numbers = numbers.collect::<Vec<_>>().try_into();
        numbers.map(Self).map_err(|_| format!("release {text:?} is not MAJOR.MINOR.PATCH"))
    }
}

impl From<Release> for String {
    fn from(release: Release) -> Self {
        release.to_string()
    }
}

impl fmt::Display for Release {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(formatter, "{major}.{minor}.{patch}")
    }
}
