//! The ports with unreported flows, in shared memory that outlives a crash of the process.
//!
//! Workers set a mark before they relay a flow, so it must not wait for a disk. A reboot loses the
//! marks, and the next process then assumes that every port had one.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::PathBuf,
};

use splice_gateway_core::PortMarks;
use splice_proto::id::{Incarnation, MapVersion};

/// The owner precedes one byte for each port.
const OWNER_BYTES: usize = 16;
const FILE_BYTES: usize = OWNER_BYTES + (1 << u16::BITS);

pub(crate) struct SharedPortMarks {
    file: File,
    /// The file's content before this process has marked any port.
    inherited_content: Vec<u8>,
    /// A write has failed, so the file must never have an owner again.
    has_failed: bool,
}

impl SharedPortMarks {
    /// Opens the marks of the data directory whose lock has `lock_id`.
    pub(crate) fn open(lock_id: u64) -> io::Result<Self> {
        let file = (File::options().read(true).write(true).create(true).truncate(false))
            .mode(0o600)
            .custom_flags(rustix::fs::OFlags::NOFOLLOW.bits().cast_signed())
            .open(build_path(lock_id))?;
        let metadata = file.metadata()?;
        if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.nlink() != 1 {
            return Err(io::Error::other("the file has another owner or name"));
        }
        file.set_len(FILE_BYTES as u64)?;
        let inherited_content = read_content(&file)?;
        Ok(Self { file, inherited_content, has_failed: false })
    }

    pub(crate) fn remove(lock_id: u64) {
        let _ = fs::remove_file(build_path(lock_id));
    }

    fn write_bytes(&mut self, bytes: &[u8], offset: usize) {
        if !self.has_failed && self.file.write_all_at(bytes, offset as u64).is_err() {
            self.has_failed = true;
            let _ = self.file.set_len(0);
        }
    }
}

impl PortMarks for SharedPortMarks {
    fn set_mark(&mut self, port: u16, is_marked: bool) {
        self.write_bytes(&[is_marked.into()], OWNER_BYTES + usize::from(port));
    }

    fn read_marks(&self, incarnation: Incarnation, record_epoch: MapVersion) -> Option<Vec<u16>> {
        let owner = encode_owner(incarnation, record_epoch);
        self.inherited_content.strip_prefix(&owner[..]).map(list_marked_ports)
    }

    fn set_owner(&mut self, incarnation: Incarnation, epoch: MapVersion, ports: &BTreeSet<u16>) {
        let content = read_content(&self.file).unwrap_or_default();
        ports.iter().for_each(|&port| self.set_mark(port, true));
        for port in list_marked_ports(content.get(OWNER_BYTES..).unwrap_or_default()) {
            self.set_mark(port, ports.contains(&port));
        }
        self.write_bytes(&encode_owner(incarnation, epoch), 0);
    }
}

fn read_content(file: &File) -> io::Result<Vec<u8>> {
    let mut content = vec![0; FILE_BYTES];
    file.read_exact_at(&mut content, 0).map(|()| content)
}

fn list_marked_ports(marks: &[u8]) -> Vec<u16> {
    (0..=u16::MAX).zip(marks).filter(|(_, mark)| **mark != 0).map(|(port, _)| port).collect()
}

fn encode_owner(incarnation: Incarnation, record_epoch: MapVersion) -> Vec<u8> {
    [incarnation.0.to_le_bytes(), record_epoch.0.to_le_bytes()].concat()
}

fn build_path(lock_id: u64) -> PathBuf {
    format!("/dev/shm/splice-udp-ports-{lock_id:016x}").into()
}
