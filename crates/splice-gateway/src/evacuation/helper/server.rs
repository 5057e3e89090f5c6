//! `splice gateway --network-helper`.

use std::{
    fs::{self, File},
    net::IpAddr,
    os::{
        fd::{AsFd, OwnedFd},
        unix::fs::{MetadataExt, lchown},
    },
    path::Path,
    process::Stdio,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use ipnet::IpNet;
use rustix::thread::{CapabilitySet, capabilities};
use serde_bytes::ByteBuf;
use socket2::Socket;
use splice_net_admin::{FenceTable, Flow, PendingAddresses, Steering, tcp, tcp::SocketRecord};
use tokio::{
    process::Command,
    time::{sleep, timeout},
};

use super::{Answer, BatchCall, Call, HookAction, PROTOCOL_VERSION, SOCKET_NAME, Side};
use crate::{
    Config, EvacuationOptions,
    descriptors::ExportedDescriptors,
    upgrade::{Channel, UpgradeListener},
};

const LOCK_FILE: &str = "network-helper.lock";
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
const HOOK_TIMEOUT: Duration = Duration::from_secs(60);
/// With the kernel's defaults, it takes up to 2 s.
const DUPLICATE_DETECTION_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A large batch gets one more thread for each this many sockets.
const SOCKETS_PER_THREAD: usize = 32;
const MAX_THREAD_COUNT: usize = 8;
const PREALLOCATED_DESCRIPTOR_COUNT: u64 = 1 << 16;

struct Helper<'a> {
    options: &'a EvacuationOptions,
    session: Option<Session>,
    /// Outlives a crash of the gateway, whose kernel would otherwise reset other gateways' connections.
    shared_steering: Option<Steering>,
}

/// Outlives a crash of the gateway, whose kernel would otherwise reset the moved connections.
struct Session {
    side: Side,
    ips: Vec<IpAddr>,
    steering: Steering,
    _pending_addresses: Vec<PendingAddresses>,
}

/// Serves the calls of the gateway of `config` in the order of their arrival, until it is killed.
/// It uses only `data_directory` and `evacuation`, so it can have a file that the gateway cannot write.
pub(crate) async fn run_helper(config: &Config) -> Result<()> {
    let options =
        config.evacuation.as_ref().context("the configuration has no [evacuation] table")?;
    // Each later growth of the descriptor table would stall a batch for an RCU grace period.
    let descriptor_count = splice_node::raise_descriptor_limit().min(PREALLOCATED_DESCRIPTOR_COUNT);
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), descriptor_count as i32 - 1);
    options.check_lists()?;
    let mut helper = Helper { options, session: None, shared_steering: None };
    // A missing capability or kernel feature ends the process here.
    drop(helper.attach_steering(&[])?);
    check_bind_capability()?;
    let (listener, _lock) = bind_listener(&config.data_directory)?;
    tracing::info!(options.interface, "the network helper is ready");
    loop {
        let channel = listener.accept_successor().await?;
        if let Err(error) = helper.answer_call(&channel).await {
            tracing::warn!(error = format!("{error:#}"), "cannot answer the gateway");
        }
    }
}

/// An import binds the connection's public port. Without the capability, an evacuation would stop
/// at the first client of a port below 1024, when it can no longer be cancelled.
fn check_bind_capability() -> Result<()> {
    ensure!(
        capabilities(None)?.effective.contains(CapabilitySet::NET_BIND_SERVICE),
        "the network helper needs CAP_NET_BIND_SERVICE, to import connections of ports below 1024"
    );
    Ok(())
}

/// Only root and the owner of `directory` can connect.
fn bind_listener(directory: &Path) -> Result<(UpgradeListener, File)> {
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let lock = File::options().create(true).append(true).open(directory.join(LOCK_FILE))?;
    ensure!(lock.try_lock().is_ok(), "a network helper already runs for {}", directory.display());
    let listener = UpgradeListener::bind_to(directory, SOCKET_NAME)?;
    lchown(directory.join(SOCKET_NAME), Some(fs::metadata(directory)?.uid()), None)?;
    Ok((listener, lock))
}

impl Helper<'_> {
    async fn answer_call(&mut self, channel: &Channel) -> Result<()> {
        channel.set_send_timeout(CALL_TIMEOUT)?;
        let ((version, body), received) = channel.receive::<(u32, ByteBuf)>(CALL_TIMEOUT)?;
        let run_call = async {
            ensure!(version == PROTOCOL_VERSION, "restart it with the gateway's binary");
            let descriptors = received.0.into_iter().collect::<Option<_>>();
            let descriptors = descriptors.context("its RLIMIT_NOFILE is too low")?;
            self.run_call(postcard::from_bytes_exact(&body)?, descriptors).await
        };
        let (answer, descriptors): (Answer, _) = match run_call.await {
            Ok((records, descriptors)) => (Ok(records), descriptors),
            Err(error) => (Err(format!("{error:#}")), Vec::new()),
        };
        channel.send(&answer, &ExportedDescriptors(descriptors.iter().map(AsFd::as_fd).collect()))
    }

    async fn run_call(
        &mut self,
        call: Call,
        descriptors: Vec<OwnedFd>,
    ) -> Result<(Vec<SocketRecord>, Vec<OwnedFd>)> {
        if let Call::Open(_, ips) | Call::Close(ips) | Call::RunHook(_, ips) = &call
            && let Some(ip) = ips.iter().find(|ip| !self.options.is_movable(ip))
        {
            bail!("{ip} is outside evacuation.public_networks");
        }
        match call {
            Call::Check => self.check_interfaces()?,
            Call::Ping => {}
            Call::Open(side, ips) => return Ok((Vec::new(), self.open_session(side, ips)?)),
            Call::Close(ips) => {
                self.session = None;
                PendingAddresses::delete_routes(&ips);
            }
            Call::RunHook(action, ips) => {
                for ip in ips {
                    self.run_hook(action, ip).await?;
                }
            }
            Call::Batch(flows, call) => return self.run_batch_call(&flows, call, descriptors),
            Call::ShareSteering(networks) => {
                return Ok((Vec::new(), self.share_steering(&networks, descriptors)?));
            }
            Call::RunRouteHook(should_announce) => {
                let verb = if should_announce { "announce" } else { "withdraw" };
                for network in self.options.shared_networks.iter().map(IpNet::to_string) {
                    let name = format!("evacuation.route_hook {verb} {network}");
                    run_command(&name, &self.options.route_hook, [verb, &network]).await?;
                    tracing::info!("ran {name}");
                }
            }
        }
        Ok(Default::default())
    }

    /// It attaches nothing, which would wait for a kernel lock and for several RCU grace periods.
    fn check_interfaces(&self) -> Result<()> {
        let mut names =
            self.options.get_second_interface().into_iter().chain([&*self.options.interface]);
        names.try_for_each(|name| splice_net_admin::find_interface(name).map(drop))
    }

    fn open_session(&mut self, side: Side, ips: Vec<IpAddr>) -> Result<Vec<OwnedFd>> {
        let session = match self.session.take().filter(|it| it.side == side && it.ips == ips) {
            Some(session) => session,
            None => {
                let (mut steering, pending) = match side {
                    Side::Source => (self.attach_steering(&ips)?, Vec::new()),
                    Side::Target => (self.attach_steering(&[])?, self.add_routes(&ips)?),
                };
                let EvacuationOptions { interface, shared_networks, .. } = self.options;
                if !shared_networks.is_empty() {
                    steering.attach_shared_fence(interface, shared_networks)?;
                }
                Session { side, steering, _pending_addresses: pending, ips }
            }
        };
        Ok(self.session.insert(session).steering.list_descriptors()?)
    }

    fn share_steering(&mut self, networks: &[IpNet], offer: Vec<OwnedFd>) -> Result<Vec<OwnedFd>> {
        let EvacuationOptions { interface, shared_networks, .. } = self.options;
        ensure!(
            networks == shared_networks && !networks.is_empty(),
            "its evacuation.shared_networks is {shared_networks:?}, and the gateway's is {networks:?}"
        );
        let is_request = offer.is_empty();
        let steering = match self.shared_steering.take().or(Steering::from_descriptors(offer)) {
            Some(steering) => steering,
            None => Steering::attach_shared(interface, networks)?,
        };
        let steering = self.shared_steering.insert(steering);
        Ok(if is_request { steering.list_descriptors()? } else { Vec::new() })
    }

    fn attach_steering(&self, steered_ips: &[IpAddr]) -> Result<Steering> {
        let mut steering = Steering::attach_interface(&self.options.interface, steered_ips)?;
        if let Some(interface) = self.options.get_second_interface() {
            steering.attach_second_interface(interface, &self.options.outbound_networks)?;
        }
        Ok(steering)
    }

    /// The kernel would answer ARP for any local address on either interface.
    fn add_routes(&self, ips: &[IpAddr]) -> Result<Vec<PendingAddresses>> {
        let interfaces =
            self.options.get_second_interface().into_iter().chain([&*self.options.interface]);
        interfaces.map(|interface| PendingAddresses::add_routes(interface, ips)).collect()
    }

    async fn run_hook(&self, action: HookAction, ip: IpAddr) -> Result<()> {
        let (verb, should_have_ip) = match action {
            HookAction::Add => ("add", true),
            HookAction::Remove => ("remove", false),
        };
        let name = format!("evacuation.address_hook {verb} {ip}");
        run_command(&name, &self.options.address_hook, [verb, &ip.to_string()]).await?;
        ensure!(
            splice_net_admin::list_assigned_ips()?.contains(&ip) == should_have_ip,
            "{name} has succeeded, but has not changed the machine's addresses"
        );
        let deadline = Instant::now() + DUPLICATE_DETECTION_TIMEOUT;
        while should_have_ip && !self.options.list_own_ips()?.contains(&ip) {
            ensure!(
                Instant::now() < deadline,
                "{name} has succeeded, but the address has not passed duplicate address detection: \
                 delete it, and make the hook add it with nodad"
            );
            sleep(POLL_INTERVAL).await;
        }
        tracing::info!("ran {name}");
        Ok(())
    }

    fn run_batch_call(
        &self,
        flows: &[Flow],
        call: BatchCall,
        descriptors: Vec<OwnedFd>,
    ) -> Result<(Vec<SocketRecord>, Vec<OwnedFd>)> {
        let mut descriptors = descriptors.into_iter();
        let (tap, keys) = descriptors.next().zip(descriptors.next()).context("no descriptors")?;
        let (tap, sockets) = (File::from(tap), Vec::from_iter(descriptors.map(Socket::from)));
        let imported_records =
            if let BatchCall::Import(records, _) = &call { &records[..] } else { &[] };
        for flow in imported_records.iter().filter_map(SocketRecord::get_flow).chain(flows.to_vec())
        {
            let ip = flow.public_address.ip();
            ensure!(
                self.options.is_movable(&ip) || self.options.is_shared(&ip),
                "{ip} is outside evacuation.public_networks and shared_networks"
            );
        }
        let set_fenced = |is_fenced| {
            flows.iter().try_for_each(|&flow| FenceTable(keys.as_fd()).set_fenced(flow, is_fenced))
        };
        match call {
            BatchCall::Export => {
                set_fenced(true)?;
                return Ok((map_in_parallel(&sockets, tcp::export_socket)?, Vec::new()));
            }
            BatchCall::Import(records, keepalive_interval) => {
                set_fenced(true)?;
                // `wait_for_import` fails if a remaining entry makes the firewall drop a segment.
                if let Err(error) = splice_net_admin::delete_conntrack_entries(flows) {
                    tracing::warn!(%error, "cannot delete the conntrack entries of a batch");
                }
                let import_socket = |record: &SocketRecord| {
                    let socket = tcp::import_socket(record, keepalive_interval, &tap)?;
                    tcp::wait_for_import(&socket, record).map(|()| socket.into())
                };
                return Ok((Vec::new(), map_in_parallel(&records, import_socket)?));
            }
            BatchCall::Resume(window_probes) => {
                set_fenced(false)?;
                for (socket, should_probe) in sockets.iter().zip(window_probes) {
                    tcp::resume_socket(socket, should_probe)?;
                }
            }
            BatchCall::Discard => {
                sockets.iter().try_for_each(tcp::discard_socket)?;
                set_fenced(false)?;
            }
        }
        Ok(Default::default())
    }
}

/// `name` describes the run in an error.
async fn run_command(name: &str, hook: &[String], arguments: [&str; 2]) -> Result<()> {
    let mut command = Command::new(&hook[0]);
    command.args(&hook[1..]).args(arguments).stdin(Stdio::null()).kill_on_drop(true);
    let output = (timeout(HOOK_TIMEOUT, command.output()).await)
        .map_err(|_| anyhow!("{name} has not exited in {HOOK_TIMEOUT:?}"))?
        .with_context(|| format!("cannot run {name}"))?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    let last_line = stderr.trim().lines().next_back().unwrap_or_default();
    ensure!(output.status.success(), "{name} failed ({}): {last_line}", output.status);
    Ok(())
}

/// A tunnel is never split, so the clients of a large one all wait for this.
fn map_in_parallel<T: Sync, R: Send>(
    items: &[T],
    convert: impl Fn(&T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let convert_chunk = |chunk: &[T]| chunk.iter().map(&convert).collect::<Result<Vec<_>>>();
    let mut chunks = items.chunks(SOCKETS_PER_THREAD.max(items.len().div_ceil(MAX_THREAD_COUNT)));
    thread::scope(|scope| {
        let first_chunk = chunks.next().unwrap_or_default();
        let spawn_thread = |chunk| {
            thread::Builder::new()
                .spawn_scoped(scope, move || convert_chunk(chunk))
                .map_err(|_| chunk)
        };
        let threads = Vec::from_iter(chunks.map(spawn_thread));
        let mut results = convert_chunk(first_chunk)?;
        for thread in threads {
            // At a limit of tasks, this thread converts the chunk.
            results.extend(
                thread.map_or_else(convert_chunk, |it| {
                    it.join().expect("a panic ends the process")
                })?,
            );
        }
        Ok(results)
    })
}
