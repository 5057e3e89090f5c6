//! Issues the keys of named operators, viewers and matchmakers.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use splice_client::OperatorConfig;
use splice_identity::{Authority, CredentialFiles, DEFAULT_LIFETIME, Identity, Role};

use crate::{cluster::create_private_directory, layout};

const RECORD_TIMEOUT: Duration = Duration::from_secs(3);

/// Writes a self-contained directory with a new key for `subject`, which is `ROLE/NAME`, and
/// returns its configuration file.
pub fn issue_user_key(cluster_directory: &Path, subject: &str) -> Result<PathBuf> {
    let identity = (format!("splice://{subject}").parse::<Identity>().ok())
        .filter(|it| matches!(it.role(), Role::Operator | Role::Viewer | Role::Matchmaker))
        .with_context(|| {
            format!("subject {subject:?} is not operator/NAME, viewer/NAME or matchmaker/NAME")
        })?;
    let authority_directory = cluster_directory.join(layout::AUTHORITY_DIRECTORY);
    let intermediate = Authority::load(
        &authority_directory.join("intermediate.pem"),
        &authority_directory.join("intermediate-key.pem"),
    )?;
    let admin_config_file = cluster_directory.join(layout::OPERATOR_CONFIG_FILE);
    let config = OperatorConfig {
        credentials: CredentialFiles::default(),
        ..splice_node::load_toml(&admin_config_file)?
    };
    // During a rotation, this bundle has both roots.
    let ca_file = admin_config_file.with_file_name(&config.credentials.ca_file);
    let ca_pem = fs::read_to_string(&ca_file)
        .with_context(|| format!("cannot read {}", ca_file.display()))?;

    let directory = cluster_directory.join(layout::USERS_DIRECTORY).join(subject.replace('/', "-"));
    create_private_directory(&directory)?;
    let certificate = intermediate.issue_certificate(&identity, &[], DEFAULT_LIFETIME)?;
    config.credentials.resolve_paths(&directory).write(&ca_pem, &certificate)?;
    let config_file = directory.join("operator.toml");
    layout::write_operator_config(&config_file, &config, &config)?;
    // A cluster that is unreachable records the key at its first use.
    let _ = record_key(&config, &config_file);
    Ok(config_file)
}

/// Makes one call with the key, so that its revocation does not depend on this machine's clock.
fn record_key(config: &OperatorConfig, config_file: &Path) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let client = config.create_client(config_file)?;
        client.get("/v1/openapi.json").timeout(RECORD_TIMEOUT).send_for_bytes().await?;
        Ok(())
    })
}
