//! The state that the control thread and all workers share.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::Result;
use splice_identity::Credentials;
use splice_node::LogQueue;
use splice_proto::{
    budget::{Budget, Pool},
    id::MapVersion,
    settings::Settings,
};
use tokio::sync::Notify;

use crate::{
    Config, certificates::Certificates, close_log::CloseLog, descriptors::Descriptors,
    directory::Directory, mailbox::Mailbox, metrics::Metrics, quic, service::Balancer,
    tcp::TlsConfigs,
};

/// A silent link is pinged after this fraction of its timeout.
const PING_INTERVAL_DIVISOR: u32 = 3;

/// The state of one gateway process. The per-message path takes none of its locks.
pub(crate) struct Shared {
    pub(crate) config: Config,
    pub(crate) boot_id: u64,
    pub(crate) credentials: Credentials,
    pub(crate) certificates: Arc<Certificates>,
    pub(crate) tls_configs: TlsConfigs,
    pub(crate) settings: Arc<Settings>,
    /// The kernel memory that client sockets may have beyond their base size.
    pub(crate) socket_buffer_pool: Pool,
    pub(crate) directory: Directory,
    pub(crate) balancer: Balancer,
    pub(crate) descriptors: Descriptors,
    pub(crate) mailboxes: Vec<Mailbox>,
    pub(crate) quic_sockets: quic::Sockets,
    pub(crate) metrics: Metrics,
    pub(crate) close_log: CloseLog,
    pub(crate) log_queue: LogQueue,
    /// Notified each time a worker has applied a map update.
    pub(crate) version_applied: Notify,
    applied_versions: Vec<AtomicU64>,
    is_accepting: AtomicBool,
}

impl Shared {
    pub(crate) fn new(
        config: Config,
        credentials: Credentials,
        certificates: Certificates,
        mailboxes: Vec<Mailbox>,
        log_queue: LogQueue,
    ) -> Result<Self> {
        let link_timeout = Duration::from_millis(config.timeouts.link_ms);
        let settings = Settings {
            link_timeout,
            ping_interval: link_timeout / PING_INTERVAL_DIVISOR,
            ..Settings::new(Budget::for_gateway(config.buffer_mib << 20))
        };
        let descriptor_limit = splice_node::raise_descriptor_limit() as usize;
        let worker_count = mailboxes.len();
        tracing::info!(worker_count, descriptor_limit, config.buffer_mib, "starting the gateway");
        let certificates = Arc::new(certificates);
        let metrics =
            Metrics { dropped_log_lines: log_queue.dropped_lines.clone(), ..Metrics::default() };
        let limits = &config.limits;
        Ok(Self {
            boot_id: rand::random(),
            credentials,
            tls_configs: TlsConfigs::new(certificates.clone())?,
            certificates,
            settings: Arc::new(settings),
            socket_buffer_pool: Pool::new(config.buffer_mib << 20),
            directory: Directory::new(config.public_ips.clone()),
            balancer: Balancer::new(worker_count),
            descriptors: Descriptors::new(
                descriptor_limit,
                limits.reserved_descriptors,
                worker_count,
            ),
            mailboxes,
            quic_sockets: quic::Sockets::new(&config)?,
            close_log: CloseLog::new(limits.close_logs_per_s, &metrics),
            log_queue,
            metrics,
            version_applied: Notify::new(),
            applied_versions: (0..worker_count).map(|_| AtomicU64::new(0)).collect(),
            is_accepting: AtomicBool::new(false),
            config,
        })
    }

    /// Returns false before the first map, and during a drain.
    pub(crate) fn is_accepting(&self) -> bool {
        self.is_accepting.load(Ordering::Acquire)
    }

    pub(crate) fn set_accepting(&self, is_accepting: bool) {
        self.is_accepting.store(is_accepting, Ordering::Release);
    }

    /// Returns the map version that every worker has applied.
    pub(crate) fn get_applied_version(&self) -> MapVersion {
        let versions = self.applied_versions.iter().map(|version| version.load(Ordering::Acquire));
        MapVersion(versions.min().unwrap_or_default())
    }

    pub(crate) fn confirm_version(&self, worker_index: usize, version: MapVersion) {
        self.applied_versions[worker_index].store(version.0, Ordering::Release);
        self.version_applied.notify_one();
    }
}
