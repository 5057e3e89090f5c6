//! What control says about the child's own connections. A process has one instance, so it is global.

use std::{
    net::SocketAddr,
    sync::{Arc, LazyLock},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use splice_api::{InstanceView, Launch, LaunchFile, OutboundView, WatchEvent, path};
use splice_client::ControlClient;
use splice_identity::Credentials;
use splice_proto::outbound::{Owner, is_listed};
use tokio::sync::watch;

const POLL_INTERVAL: Duration = Duration::from_millis(1);

static LATEST: LazyLock<watch::Sender<Option<Arc<Access>>>> = LazyLock::new(Default::default);

pub(crate) struct Access {
    pub owner: Owner,
    pub credentials: Credentials,
    pub outbound: OutboundView,
    pub is_move_target: bool,
    /// The private address of the service's holder.
    pub holder_address: Option<SocketAddr>,
    /// No gateway starts a session for the final save, and no later instance needs a fence.
    is_service_deleted: bool,
    /// It comes from the SDK, which also renews the credentials.
    is_maintained: bool,
}

impl Access {
    pub fn is_carried(&self, destination: SocketAddr) -> bool {
        is_listed(&self.outbound.destinations, destination)
            && !(self.outbound.is_unsupported || self.is_service_deleted)
    }
}

/// The SDK calls this with each view.
pub(crate) fn publish_view(view: &InstanceView, launch: &Launch, credentials: &Credentials) {
    publish_access(view, launch, credentials, true);
}

pub(super) fn get_access() -> Option<Arc<Access>> {
    LATEST.borrow().clone()
}

/// Blocks until the SDK has published the first view, or returns `None` after `timeout`.
pub(crate) fn wait_for_access(timeout: Duration) -> Option<Arc<Access>> {
    let deadline = Instant::now() + timeout;
    while get_access().is_none() && Instant::now() < deadline {
        thread::sleep(POLL_INTERVAL);
    }
    get_access()
}

pub(super) fn watch_access() -> watch::Receiver<Option<Arc<Access>>> {
    LATEST.subscribe()
}

/// Follows the view while the child starts, which precedes the SDK's own watch.
pub(super) async fn watch_until_maintained(file: LaunchFile) -> Result<()> {
    let LaunchFile { ca_certificate_pem, certificate_chain_pem, private_key_pem, .. } = &file;
    let credentials =
        Credentials::from_pem(ca_certificate_pem, certificate_chain_pem, private_key_pem)?;
    let client = ControlClient::new(file.control_addresses, &credentials);
    let (mut views, mut changes) = (client.watch(path::INSTANCE_WATCH), watch_access());
    loop {
        tokio::select! {
            _ = changes.wait_for(|it| it.as_ref().is_some_and(|it| it.is_maintained)) => return Ok(()),
            event = views.next_event() => match event {
                Ok(WatchEvent::Snapshot { view, .. } | WatchEvent::Delta { view, .. }) => {
                    publish_access(&view, &file.launch, &credentials, false);
                }
                Ok(WatchEvent::Keepalive { .. }) => {}
                Err(error) => tracing::warn!(%error, "cannot learn the outbound destinations"),
            },
        }
    }
}

fn publish_access(
    view: &InstanceView,
    launch: &Launch,
    credentials: &Credentials,
    is_maintained: bool,
) {
    let Launch { generation, placement, .. } = *launch;
    let owner = Owner { instance_id: placement.instance_id, generation, epoch: placement.epoch };
    credentials.set_revoked_keys(view.revoked_key_ids.clone());
    LATEST.send_if_modified(|latest| {
        if latest.as_ref().is_some_and(|it| it.is_maintained && !is_maintained) {
            return false;
        }
        // The empty lists of an instance that the map has forgotten would lift its fence.
        let previous = latest.take().filter(|_| view.route.is_none());
        *latest = Some(Arc::new(Access {
            owner,
            credentials: credentials.clone(),
            is_move_target: launch.is_move_target,
            holder_address: view.route.as_ref().and_then(|it| Some(it.holder?.private_address)),
            outbound: previous.as_ref().map_or(&view.outbound, |it| &it.outbound).clone(),
            is_service_deleted: view.is_service_deleted
                || previous.is_some_and(|it| it.is_service_deleted),
            is_maintained,
        }));
        true
    });
}
