//! Passes a gateway's connections to another machine. See `docs/contributing/evacuation.md`.
//!
//! One thread runs either side, and serves the peer port. The commit is in
//! `splice_gateway_core::evacuation`, and whatever needs a capability is in the [`helper`] process.

mod activity;
mod flows;
mod helper;
mod history;
mod messages;
mod options;
mod outbound;
mod ownership;
mod shared;
mod source;
mod tap;
mod target;
mod worker;

use std::{cell::RefCell, net::TcpListener, rc::Rc, sync::Arc, thread, time::Duration};

pub(crate) use activity::Activity;
use anyhow::{Context, Result};
use helper::HelperClient;
pub(crate) use helper::run_helper;
use history::RoleHistory;
pub use options::EvacuationOptions;
use ownership::OwnershipClient;
pub(crate) use shared::{FlowKey, SharedDatagrams};
use shared::{HeldFlows, SharedRouter};
use source::Evacuations;
pub(crate) use source::read_interrupted_boot_id;
use splice_client::ControlClient;
use splice_gateway_core::evacuation::locator::Holder;
use splice_peer::{PeerConnection, Protocol};
use tokio::{
    net::TcpStream,
    sync::{Semaphore, oneshot},
    task::{LocalSet, spawn_local},
    time::{sleep, timeout},
};
pub(crate) use worker::{Task, run_task};

use crate::data_path::DataPath;

/// Further connections wait in the kernel. Each gateway that shares an address keeps one.
const MAX_PEER_CONNECTION_COUNT: usize = 2048;
const FIRST_MESSAGE_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// What both sides use.
struct Resources {
    data_path: Arc<DataPath>,
    options: EvacuationOptions,
    helper: HelperClient,
    /// `None` without `evacuation.shared_networks`.
    shared: Option<Rc<SharedRouter>>,
    history: RefCell<RoleHistory>,
    ownership: Rc<OwnershipClient>,
}

/// Serves the peer port on its own thread, until the returned sender is dropped.
pub(crate) fn spawn_thread(
    listener: TcpListener,
    options: EvacuationOptions,
    data_path: Arc<DataPath>,
    client: ControlClient,
) -> Result<oneshot::Sender<()>> {
    let ownership = OwnershipClient::new(client);
    let shared = SharedRouter::create(&data_path, &options)?;
    let runtime = splice_node::build_runtime(&mut tokio::runtime::Builder::new_current_thread())?;
    listener.set_nonblocking(true)?;
    let context = runtime.enter();
    let listener = tokio::net::TcpListener::from_std(listener)?;
    drop(context);
    let (guard, stop) = oneshot::channel();
    thread::Builder::new().name("evacuation".into()).spawn(move || {
        let helper = HelperClient { data_directory: data_path.config.data_directory.clone() };
        let (shared, history) = (shared.map(Rc::new), RefCell::default());
        let ownership = Rc::new(ownership);
        let resources =
            Rc::new(Resources { data_path, options, helper, shared, history, ownership });
        let tasks = LocalSet::new();
        tasks.spawn_local(accept_peers(listener, resources));
        let _ = tasks.block_on(&runtime, stop);
    })?;
    Ok(guard)
}

async fn accept_peers(listener: tokio::net::TcpListener, resources: Rc<Resources>) {
    resources.shared.iter().for_each(|shared| shared.spawn_tasks(&resources.helper));
    let evacuations = Evacuations::restore(resources.clone()).await;
    let target = target::spawn_task(resources.clone());
    if !(resources.options.public_networks.is_empty()
        && resources.options.outbound_networks.is_empty())
    {
        let resources = resources.clone();
        spawn_local(async move { ownership::reconcile_ips(&resources).await });
    }
    let slots = Arc::new(Semaphore::new(MAX_PEER_CONNECTION_COUNT));
    while let Ok(slot) = slots.clone().acquire_owned().await {
        let Ok((socket, address)) = listener.accept().await else {
            sleep(RETRY_INTERVAL).await;
            continue;
        };
        let (resources, evacuations, target) =
            (resources.clone(), evacuations.clone(), target.clone());
        spawn_local(async move {
            if let Err(error) = serve_peer(socket, &resources, &evacuations, &target).await {
                tracing::debug!(%address, error = format!("{error:#}"), "a peer connection has ended");
            }
            drop(slot);
        });
    }
}

async fn serve_peer(
    socket: TcpStream,
    resources: &Resources,
    evacuations: &Rc<Evacuations>,
    target: &target::Inbox,
) -> Result<()> {
    let mut peer = PeerConnection::accept_peer(&resources.data_path.credentials, socket).await?;
    match peer.protocol {
        Protocol::Evacuation => {
            let hello = timeout(FIRST_MESSAGE_TIMEOUT, peer.receiver.receive_message()).await??;
            target::serve_source(peer, hello, resources, target).await
        }
        Protocol::SharedAddresses => {
            let shared =
                resources.shared.as_ref().context("evacuation.shared_networks is empty")?;
            shared.serve_peer(peer).await
        }
        Protocol::EvacuationCall => {
            let call: String =
                timeout(FIRST_MESSAGE_TIMEOUT, peer.receiver.receive_message()).await??;
            let status = evacuations.answer_call(serde_json::from_str(&call)?).await;
            peer.sender.send_message(&serde_json::to_string(&status)?).await
        }
    }
}

impl Resources {
    fn create_held_flows(&self, holder: Holder) -> HeldFlows {
        HeldFlows::new(self.shared.clone(), holder)
    }

    /// Returns for how long the other gateway may be silent before its connections count as lost.
    fn get_peer_timeout(&self) -> Duration {
        Duration::from_millis(self.data_path.config.timeouts.tunnel_ms)
    }

    /// Returns for how long a connection to the other gateway may be silent.
    fn get_link_timeout(&self) -> Duration {
        Duration::from_millis(self.data_path.config.timeouts.link_ms)
    }
}
