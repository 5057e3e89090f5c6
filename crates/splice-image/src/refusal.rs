//! The causes for which a program cannot move.

use std::fmt;

use serde::{Deserialize, Serialize};

/// State that an image cannot carry, or that a host cannot restore.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Refusal {
    /// The name of the process that has the state, if one has.
    pub process_name: Option<String>,
    pub cause: Cause,
}

#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
#[non_exhaustive]
pub enum Cause {
    #[error("this host cannot move process images: {0}")]
    UnsupportedHost(String),
    #[error("the target host {0}")]
    IncompatibleTarget(String),
    #[error("called {0}, whose effect cannot move")]
    SystemCall(String),
    #[error("holds {0}")]
    Descriptor(String),
    #[error("maps {0}")]
    Mapping(String),
    #[error("{0}")]
    Attribute(String),
}

impl From<Cause> for Refusal {
    fn from(cause: Cause) -> Self {
        Self { process_name: None, cause }
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.process_name, &self.cause) {
            (_, Cause::UnsupportedHost(_) | Cause::IncompatibleTarget(_)) => {}
            (Some(name), _) => write!(formatter, "process {name:?} ")?,
            (None, _) => write!(formatter, "the program ")?,
        }
        // An operator knows a file by the host's path, and declares it by that.
        formatter.write_str(&self.cause.to_string().replace(" /splice-host/", " /"))
    }
}

/// Why a move of an image did not happen.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ImageError {
    /// Another attempt fails too, until the program's state or the target changes.
    #[error("{}", .0.iter().map(Refusal::to_string).collect::<Vec<_>>().join("; "))]
    Refused(Vec<Refusal>),
    /// Another attempt may succeed.
    #[error("{0}")]
    Failed(String),
}
