//! Issues the keys of named operators, viewers and matchmakers.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use splice_api::{ErrorCode, KeyAdmission, path};
use splice_client::{ControlClient, OperatorConfig};
use splice_identity::{Authority, CredentialFiles, Credentials, DEFAULT_LIFETIME, Identity, Role};

use crate::{cluster::create_private_directory, create_operator_client, layout};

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
    register_key(&config_file, create_operator_client(cluster_directory).ok());
    Ok(config_file)
}

/// Makes one call with the new key of `config_file`, so that `splice key list` shows it. If its name
/// has been revoked, `operator` admits it. An unreachable cluster learns of it at its first use.
pub(crate) fn register_key(config_file: &Path, operator: Option<ControlClient>) {
    let register = async || -> Result<()> {
        let config: OperatorConfig = splice_node::load_toml(config_file)?;
        let client = config.create_client(config_file)?;
        let result = client.get("/v1/openapi.json").timeout(RECORD_TIMEOUT).send_for_bytes().await;
        let Some(refusal) = result.err().filter(|it| it.code() == Some(ErrorCode::Forbidden))
        else {
            return Ok(());
        };
        let directory = config_file.parent().expect("the file is in a subdirectory");
        let certificate =
            Credentials::load(&config.credentials.resolve_paths(directory))?.certificate_info();
        let identity = &certificate.identity;
        let subject = format!("{}/{}", identity.role(), identity.name().unwrap_or_default());
        let admission = KeyAdmission { subject, key_id: certificate.key_id.clone() };
        let operator = operator.context(refusal.to_string())?;
        let request = operator.post(path::KEYS).json(&admission).timeout(RECORD_TIMEOUT);
        request.send_for_bytes().await.map(drop).context(refusal.to_string())
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    if let Err(error) = runtime.map_err(Into::into).and_then(|it| it.block_on(register())) {
        eprintln!("The key of {} does not work yet: {error:#}", config_file.display());
    }
}
