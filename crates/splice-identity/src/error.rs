//! The crate's error type.

use std::{io, path::PathBuf};

/// A certificate, key or signing request is unusable.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot access {path}: {error}")]
    File { path: PathBuf, error: io::Error },
    #[error("invalid PEM in the {item}: {error}")]
    Pem { item: &'static str, error: rustls::pki_types::pem::Error },
    #[error("invalid certificate: {0}")]
    Certificate(String),
    #[error(
        "identity {0:?} is not splice://ROLE/NAME with a name of 1 to 253 letters, digits, \
         '-', '_', '.' or '@'"
    )]
    Identity(String),
    #[error("cannot create or sign the certificate: {0}")]
    Signing(#[from] rcgen::Error),
    #[error("unusable credentials: {0}")]
    Tls(#[from] rustls::Error),
}
