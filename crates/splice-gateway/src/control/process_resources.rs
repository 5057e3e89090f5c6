//! What the newest process of a gateway holds, besides its session and its workers.

use std::path::Path;

use anyhow::Result;

use super::{auxiliary_sockets::AuxiliarySockets, process_lock::ProcessLock};
use crate::{data_path::ProcessIdentity, upgrade::UpgradeListener};

pub(super) struct ProcessResources {
    pub(super) lock: ProcessLock,
    pub(super) upgrade_listener: UpgradeListener,
    pub(super) auxiliary_sockets: AuxiliarySockets,
}

impl ProcessResources {
    /// Starts a gateway that has no running process.
    pub(super) fn acquire(data_directory: &Path) -> Result<(Self, ProcessIdentity)> {
        let resources = Self {
            lock: ProcessLock::acquire(data_directory)?,
            upgrade_listener: UpgradeListener::bind(data_directory)?,
            auxiliary_sockets: AuxiliarySockets::default(),
        };
        let identity = ProcessIdentity {
            boot_id: rand::random(),
            quic_process_index: 0,
            upgrade_id: None,
            forwarding_socket: None,
        };
        Ok((resources, identity))
    }
}
