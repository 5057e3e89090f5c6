//! Command-line arguments and TOML files.

use std::{
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;

use crate::LogFormat;

const MAX_FILE_BYTES: usize = 16 << 20;

/// The arguments of a command that runs one node.
#[derive(Debug, Clone, clap::Args)]
pub struct NodeArguments {
    /// The node's TOML file.
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Validate the file and the credentials that it names, then exit.
    #[arg(long)]
    pub check: bool,
    /// The format of log lines on stderr. SPLICE_LOG sets their level.
    #[arg(long, value_enum, default_value_t, env = "SPLICE_LOG_FORMAT")]
    pub log_format: LogFormat,
}

/// The contents of a configuration file.
pub trait NodeConfig: DeserializeOwned {
    /// Resolves each relative path against `directory`, which holds the file.
    fn resolve_paths(&mut self, directory: &Path);
}

/// Reads a configuration file and makes its paths absolute.
pub fn load_config<T: NodeConfig>(path: &Path) -> Result<T> {
    let mut config: T = load_toml(path)?;
    config.resolve_paths(std::path::absolute(path)?.parent().expect("a file has a directory"));
    Ok(config)
}

/// Reads a TOML file of up to 16 MiB. It may have CRLF line ends and a byte order mark.
pub fn load_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let name = path.display();
    let text = File::open(path)
        .and_then(|file| io::read_to_string(file.take(MAX_FILE_BYTES as u64 + 1)))
        .with_context(|| format!("cannot read {name}"))?;
    ensure!(text.len() <= MAX_FILE_BYTES, "{name} exceeds {MAX_FILE_BYTES} bytes");
    toml::from_str(text.trim_start_matches('\u{feff}'))
        .with_context(|| format!("{name} is invalid"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, serde::Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Config {
        data_directory: PathBuf,
    }

    impl NodeConfig for Config {
        fn resolve_paths(&mut self, directory: &Path) {
            self.data_directory = directory.join(&self.data_directory);
        }
    }

    fn load_text(text: &str) -> Result<Config> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, text)?;
        load_config(file.path())
    }

    #[test]
    fn file_with_crlf_and_byte_order_mark_loads() {
        let config = load_text("\u{feff}data_directory = 'data'\r\n").unwrap();
        assert_eq!(config.data_directory, std::env::temp_dir().join("data"));
    }

    #[test]
    fn error_names_the_unknown_key_and_its_line() {
        let message = format!("{:#}", load_text("data_directory = 'a'\ntypo = 1").unwrap_err());
        assert!(message.contains("typo") && message.contains("line 2"), "{message}");
    }
}
