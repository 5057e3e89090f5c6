//! Where the control nodes are: the configured names, and the members that the cluster announces.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    path::PathBuf,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tokio::{sync::oneshot, task::spawn_blocking, time::timeout};

use crate::ControlClient;

const RESOLUTION_INTERVAL: Duration = Duration::from_secs(10);
const MEMBERS_FILE_NAME: &str = "control-members.json";

/// A list of `IP:PORT` and `DNS_NAME:PORT`.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<String>")]
pub struct ControlAddresses(Vec<String>);

impl TryFrom<Vec<String>> for ControlAddresses {
    type Error = String;

    fn try_from(entries: Vec<String>) -> Result<Self, String> {
        let is_name = |host: &str| {
            host.contains(|symbol: char| symbol.is_ascii_alphabetic())
                && host
                    .chars()
                    .all(|symbol| symbol.is_ascii_alphanumeric() || "-._".contains(symbol))
        };
        let is_valid = |entry: &str| {
            entry.parse::<SocketAddr>().is_ok()
                || entry
                    .split_once(':')
                    .is_some_and(|(host, port)| is_name(host) && port.parse::<u16>().is_ok())
        };
        match entries.iter().find(|entry| !is_valid(entry)) {
            Some(entry) => {
                Err(format!("control address {entry:?} is neither IP:PORT nor DNS_NAME:PORT"))
            }
            None => Ok(Self(entries)),
        }
    }
}

impl From<Vec<SocketAddr>> for ControlAddresses {
    fn from(addresses: Vec<SocketAddr>) -> Self {
        Self(addresses.iter().map(SocketAddr::to_string).collect())
    }
}

impl ControlAddresses {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Resolves each entry by itself. One that does not resolve has no address.
    pub async fn resolve_entries(&self) -> Vec<(&str, Vec<SocketAddr>)> {
        let mut entries = Vec::new();
        for entry in &self.0 {
            let addresses = tokio::net::lookup_host(entry).await.into_iter().flatten();
            entries.push((entry.as_str(), addresses.collect()));
        }
        entries
    }

    /// Skips a name that does not resolve, like a control node that is down, unless no other is
    /// left. It blocks.
    pub fn resolve(&self) -> io::Result<Vec<SocketAddr>> {
        let mut addresses = Vec::new();
        let mut failure = "control_addresses is empty".to_owned();
        for entry in &self.0 {
            match entry.to_socket_addrs() {
                Ok(resolved) => addresses.extend(resolved),
                Err(error) => {
                    failure = format!("cannot resolve control address {entry}: {error}");
                    tracing::warn!("{failure}");
                }
            }
        }
        if addresses.is_empty() { Err(io::Error::other(failure)) } else { Ok(addresses) }
    }

    pub async fn resolve_in_background(&self) -> io::Result<Vec<SocketAddr>> {
        if let Ok(addresses) = self.0.iter().map(|entry| entry.parse()).collect()
            && !self.is_empty()
        {
            return Ok(addresses);
        }
        // At a limit of tasks, `spawn_blocking` would panic in an instance.
        let (names, (sender, result)) = (self.clone(), oneshot::channel());
        std::thread::Builder::new().spawn(move || sender.send(names.resolve()))?;
        result.await.map_err(io::Error::other)?
    }
}

/// What all clones of a client know of the control nodes.
#[derive(Default)]
pub(crate) struct AddressBook {
    names: ControlAddresses,
    resolved: Vec<SocketAddr>,
    members: Vec<SocketAddr>,
}

impl AddressBook {
    pub fn new(resolved: Vec<SocketAddr>) -> Self {
        Self { resolved, ..Self::default() }
    }

    pub fn list_addresses(&self) -> Vec<SocketAddr> {
        let mut addresses = Vec::new();
        for address in self.resolved.iter().chain(&self.members) {
            if !addresses.contains(address) {
                addresses.push(*address);
            }
        }
        addresses
    }
}

impl ControlClient {
    /// Replaces the configured addresses, or fails and keeps them.
    pub async fn set_addresses(&self, names: ControlAddresses) -> io::Result<()> {
        let resolved = names.resolve_in_background().await?;
        self.nodes.address_book.send_modify(|book| (book.names, book.resolved) = (names, resolved));
        Ok(())
    }

    /// Keeps `names` resolved, and the announced members in `data_directory` for the next start.
    pub fn spawn_discovery(&self, names: ControlAddresses, data_directory: &std::path::Path) {
        let members_file = data_directory.join(MEMBERS_FILE_NAME);
        let saved = std::fs::read(&members_file).unwrap_or_default();
        // Members that were learned under other names could bypass a newly configured proxy.
        let members = match serde_json::from_slice::<(ControlAddresses, _)>(&saved) {
            Ok((saved_names, members)) if saved_names == names => members,
            _ => Vec::new(),
        };
        self.nodes.address_book.send_modify(|book| (book.names, book.members) = (names, members));
        tokio::spawn(self.clone().run_discovery(members_file, saved));
    }

    /// A client that reaches `sender` at an address that no member has is behind a proxy or NAT,
    /// and keeps to its configured path.
    pub(crate) fn learn_members(&self, sender: SocketAddr, members: Vec<SocketAddr>) {
        if members.contains(&sender) {
            self.nodes.address_book.send_modify(|book| book.members = members);
        }
    }

    async fn run_discovery(self, members_file: PathBuf, mut saved: Vec<u8>) {
        let mut book = self.nodes.address_book.subscribe();
        loop {
            let encoded = {
                let book = book.borrow_and_update();
                serde_json::json!([book.names, book.members]).to_string().into_bytes()
            };
            if encoded != saved {
                let (path, contents) = (members_file.clone(), encoded.clone());
                if let Ok(Ok(())) =
                    spawn_blocking(move || splice_identity::write_private_file(&path, contents))
                        .await
                {
                    saved = encoded;
                }
            }
            if timeout(RESOLUTION_INTERVAL, book.changed()).await.is_err() {
                let names = book.borrow().names.clone();
                if let Ok(resolved) = names.resolve_in_background().await {
                    self.nodes.address_book.send_modify(|book| {
                        if book.names == names {
                            book.resolved = resolved
                        }
                    });
                }
            }
        }
    }
}

#[test]
fn address_that_does_not_resolve_is_skipped() {
    let resolve = |entries: &[&str]| {
        let entries: Vec<_> = entries.iter().map(ToString::to_string).collect();
        ControlAddresses::try_from(entries).ok()?.resolve().ok()
    };
    // The resolver rejects an empty label without sending a query.
    assert_eq!(resolve(&["empty..label:1", "127.0.0.1:2"]), Some(vec![([127, 0, 0, 1], 2).into()]));
    for entries in [&["empty..label:1"][..], &["127.0.0.1:2", "missing-port"], &["10.0.1:2"], &[]] {
        assert_eq!(resolve(entries), None, "{entries:?}");
    }
}
