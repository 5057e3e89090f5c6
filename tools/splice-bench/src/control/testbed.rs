//! The processes of `splice bench control`: three control nodes, and the workers of three zones.

use std::{
    path::Path,
    process::Child,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use procfs::process::Process;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use splice_init::topology::{NodeCounts, Role};
use splice_lab::{
    cleanup::ClusterGuard,
    local_cluster::LocalCluster,
    loopback::{DEFAULT_POOL_SIZE, LoopbackBlock},
    process::{Signal, read_log_tail, send_signal, spawn_member},
};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::{
        TcpListener,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    time::timeout,
};

use super::{
    ControlArguments,
    observations::Observations,
    plan::{FleetPlan, ZONE_COUNT, get_zone_name},
};
use crate::{binaries::build_command, cluster::START_TIMEOUT};

pub struct Testbed {
    pub plan: FleetPlan,
    pub observations: Arc<Mutex<Observations>>,
    workers: Vec<WorkerProcess>,
    /// The node of each zone.
    node_names: Vec<String>,
    cluster: LocalCluster,
    _block: LoopbackBlock,
}

struct WorkerProcess {
    child: Child,
    writer: OwnedWriteHalf,
}

impl Drop for WorkerProcess {
    fn drop(&mut self) {
        let _ = (self.child.kill(), self.child.wait());
    }
}

impl Testbed {
    pub async fn start(arguments: &ControlArguments, directory: &Path) -> Result<Self> {
        let (guard, block) = (ClusterGuard::acquire(directory)?, LoopbackBlock::reserve_any()?);
        let counts = NodeCounts { control_nodes: ZONE_COUNT, gateways: 1, hosts: 1 };
        let mut topology = block.create_topology(counts, DEFAULT_POOL_SIZE)?;
        topology.nodes.retain(|node| node.role == Role::Control);
        for (index, node) in topology.nodes.iter_mut().enumerate() {
            node.config.insert("failure_domain".into(), get_zone_name(index).into());
        }
        topology.apply_settings(&arguments.cluster.overrides.settings)?;
        let binaries = &arguments.cluster.binaries;
        binaries.initialize_cluster(directory, &topology)?;
        // The nodes and the workers inherit this limit.
        let limit = Some(arguments.descriptor_limit);
        prlimit(None::<Pid>, Resource::Nofile, Rlimit { current: limit, maximum: limit })
            .with_context(|| {
                format!("cannot set --descriptor-limit {}", arguments.descriptor_limit)
            })?;
        let mut cluster =
            LocalCluster::start(guard, &topology.nodes, &binaries.get_node_binary()?)?;
        cluster.wait_until_ready().await?;
        let listener = TcpListener::bind((block.auxiliary_ip(), 0)).await?;
        let mut testbed = Self {
            plan: FleetPlan {
                service_count: arguments.services as usize,
                uses_relay: !arguments.without_relay,
                directory: cluster.directory().to_owned(),
                control_addresses: topology.list_control_addresses(),
                driver_address: listener.local_addr()?,
            },
            observations: Arc::default(),
            workers: Vec::new(),
            node_names: topology.nodes.into_iter().map(|node| node.name).collect(),
            cluster,
            _block: block,
        };
        for index in 0..testbed.plan.count_workers() {
            testbed.start_worker(&listener, index).await?;
        }
        Ok(testbed)
    }

    async fn start_worker(&mut self, listener: &TcpListener, index: usize) -> Result<()> {
        let (directory, plan) = (&self.plan.directory, serde_json::to_string(&self.plan)?);
        let command = build_command(None, &["control-worker", &plan, &index.to_string()])?;
        let child = spawn_member(directory, &command, &directory.join("workers.log"))?;
        let accepted = timeout(START_TIMEOUT, listener.accept()).await;
        let (stream, _) = accepted.with_context(|| format!("worker {index} did not connect"))??;
        stream.set_nodelay(true)?;
        let (reader, writer) = stream.into_split();
        tokio::spawn(read_events(reader, self.observations.clone()));
        self.workers.push(WorkerProcess { child, writer });
        Ok(())
    }

    /// Records the control nodes' descriptors and memory. Fails if a process has exited.
    pub fn sample_processes(&mut self) -> Result<()> {
        if let Some((node, status)) = self.cluster.reap_exited_nodes().first() {
            bail!("{} exited ({status}):\n{}", node.name, read_log_tail(&node.log_file));
        }
        if let Some(status) = self.workers.iter_mut().find_map(|it| it.child.try_wait().ok()?) {
            let log = read_log_tail(&self.plan.directory.join("workers.log"));
            bail!("a worker exited ({status}):\n{log}");
        }
        for process in self.list_node_processes() {
            let (count, resident_bytes) =
                (process.fd_count()? as u64, process.stat()?.rss * procfs::page_size());
            let observations = &mut *self.observations.lock();
            observations.max_descriptor_count = observations.max_descriptor_count.max(count);
            observations.max_resident_bytes = observations.max_resident_bytes.max(resident_bytes);
        }
        Ok(())
    }

    /// Returns the CPU time of the running control nodes.
    pub fn read_cpu_time(&self) -> Duration {
        let statistics = self.list_node_processes().filter_map(|it| it.stat().ok());
        let tick_count: u64 = statistics.map(|it| it.utime + it.stime).sum();
        Duration::from_millis(tick_count * 1_000 / procfs::ticks_per_second())
    }

    pub fn kill_node(&mut self, name: &str) -> Result<Child> {
        self.cluster.kill_node(name).with_context(|| format!("node {name} is not running"))
    }

    pub async fn restart_node(&mut self, name: &str) -> Result<()> {
        self.cluster.start_node(name)?;
        self.cluster.wait_until_ready().await
    }

    /// Stops the control node `name` and the workers of its zone, which close no connection.
    pub async fn pause_zone(&mut self, name: &str) -> Result<Instant> {
        let zone = self.node_names.iter().position(|it| it == name).context("unknown leader")?;
        let nodes = self.cluster.list_running_nodes();
        let worker_pids =
            self.workers.iter().skip(zone).step_by(ZONE_COUNT).map(|it| it.child.id());
        let loss_time = Instant::now();
        self.observations.lock().loss = Some((zone, loss_time));
        for pid in nodes.iter().filter(|it| it.name == name).map(|it| it.pid).chain(worker_pids) {
            send_signal(pid, Signal::STOP);
        }
        for worker in &mut self.workers {
            worker.writer.write_all(format!("{zone}\n").as_bytes()).await?;
        }
        Ok(loss_time)
    }

    fn list_node_processes(&self) -> impl Iterator<Item = Process> {
        let nodes = self.cluster.list_running_nodes().into_iter();
        nodes.filter_map(|node| Process::new(node.pid.cast_signed()).ok())
    }
}

async fn read_events(reader: OwnedReadHalf, observations: Arc<Mutex<Observations>>) -> Result<()> {
    let mut lines = BufReader::new(reader).lines();
    while let Some(line) = lines.next_line().await? {
        observations.lock().record_event(serde_json::from_str(&line)?, Instant::now());
    }
    Ok(())
}
