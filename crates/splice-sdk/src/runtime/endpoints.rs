//! Follows the control addresses and roots that reach the process other than through control.

use std::{fs, path::PathBuf, time::Duration};

use splice_api::ControlEndpoints;
use splice_client::{ControlAddresses, ControlClient};
use splice_identity::{Credentials, build_anonymous_client_config};
use tokio::{sync::mpsc, time::sleep};

const CHECK_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(super) enum EndpointSource {
    /// The file that the agent writes.
    Agent(PathBuf),
    Environment {
        names: ControlAddresses,
        ca_file: PathBuf,
    },
}

#[derive(Clone)]
pub(super) struct EndpointWatcher {
    pub(super) current: ControlEndpoints,
    source: EndpointSource,
}

impl EndpointWatcher {
    pub(super) fn new(source: EndpointSource, current: ControlEndpoints) -> Self {
        Self { current, source }
    }

    /// Delivers each change, from a task that ends with the receiver.
    pub(super) fn subscribe(mut self) -> mpsc::UnboundedReceiver<ControlEndpoints> {
        let (sender, receiver) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            loop {
                tokio::select! {
                    _ = self.wait_for_change() => drop(sender.send(self.current.clone())),
                    () = sender.closed() => return,
                }
            }
        });
        receiver
    }

    /// Returns the previous endpoints once `current` has changed.
    async fn wait_for_change(&mut self) -> ControlEndpoints {
        loop {
            sleep(CHECK_INTERVAL).await;
            let latest = self.read_source().await;
            if let Some(latest) = latest.filter(|it| *it != self.current)
                && build_anonymous_client_config(&latest.ca_certificate_pem).is_ok()
            {
                return std::mem::replace(&mut self.current, latest);
            }
        }
    }

    /// Reads the roots of a process without an agent now.
    pub(super) fn reload_roots(&mut self) {
        if let EndpointSource::Environment { ca_file, .. } = &self.source
            && let Ok(pem) = fs::read_to_string(ca_file)
            && build_anonymous_client_config(&pem).is_ok()
        {
            self.current.ca_certificate_pem = pem;
        }
    }

    /// Applies each change to an instance's `client` and `credentials`. It never returns.
    pub(super) async fn apply_changes(mut self, client: ControlClient, credentials: Credentials) {
        loop {
            let previous = self.wait_for_change().await;
            let ControlEndpoints { control_addresses, ca_certificate_pem } = self.current.clone();
            if let Err(error) = client.set_addresses(control_addresses.into()).await {
                tracing::warn!(%error, "cannot use the new control addresses");
            }
            // The source may be a step of a rotation behind control, which alone removes roots.
            let trusted_pem = credentials.get_ca_pem();
            let added_pem = select_added_roots(&previous.ca_certificate_pem, &ca_certificate_pem);
            if !trusted_pem.contains(&added_pem)
                && let Err(error) =
                    credentials.replace_roots(&format!("{trusted_pem}\n{added_pem}"))
            {
                tracing::warn!(%error, "cannot use the new roots");
            }
        }
    }

    async fn read_source(&self) -> Option<ControlEndpoints> {
        match &self.source {
            EndpointSource::Agent(path) => serde_json::from_slice(&fs::read(path).ok()?).ok(),
            EndpointSource::Environment { names, ca_file } => {
                let resolved = names.resolve_in_background().await;
                let mut control_addresses =
                    resolved.unwrap_or_else(|_| self.current.control_addresses.clone());
                control_addresses.sort();
                let ca_certificate_pem = fs::read_to_string(ca_file).ok()?;
                Some(ControlEndpoints { control_addresses, ca_certificate_pem })
            }
        }
    }
}

/// Returns the certificates of `latest_pem` that `previous_pem` lacks. Control may have retired the
/// others.
fn select_added_roots(previous_pem: &str, latest_pem: &str) -> String {
    const BEGIN_LINE: &str = "-----BEGIN CERTIFICATE-----";
    const END_LINE: &str = "-----END CERTIFICATE-----";
    let remove_whitespace = |text: &str| text.split_whitespace().collect::<String>();
    let previous = remove_whitespace(previous_pem);
    (latest_pem.split(BEGIN_LINE).filter_map(|block| block.split_once(END_LINE)))
        .filter(|(body, _)| !previous.contains(&remove_whitespace(body)))
        .flat_map(|(body, _)| [BEGIN_LINE, body, END_LINE, "\n"])
        .collect()
}

#[cfg(test)]
mod tests {
    use super::select_added_roots;

    #[test]
    fn late_file_adds_no_root_that_it_already_had() {
        let [old, new] = ["b2xk", "bmV3"]
            .map(|it| format!("-----BEGIN CERTIFICATE-----\n{it}\n-----END CERTIFICATE-----\n"));
        let both = old.replace('\n', "\r\n") + &new;
        assert_eq!(select_added_roots(&old, &both), new);
        assert_eq!(select_added_roots(&both, &new), "");
    }
}
