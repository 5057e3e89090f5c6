//! The format of an image: a sequence of records, each of which updates the target's skeleton.
//!
//! A record is its postcard encoding and an optional payload. It travels in fragments, whose last
//! byte says whether another fragment follows, and whether this one is compressed.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use anyhow::{Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::clocks::ClockSample;
use super::descriptors::locks::FileLock;
use super::descriptors::table::TableUpdate;
use super::descriptors::tcp_queues::ConnectionState;
use super::files::{FileAttributes, FileId, FileReference, TemporaryRecord};
use super::host::HostIdentity;
use super::identities::{FileIdentity, IdentityTable};
use super::memory::layout::LayoutUpdate;
use super::memory::ranges::Range;
use super::process_state::{ProcessState, Registrations};
use super::seccomp::observations::UsedFeatures;
use super::start_times::StartTimes;
use super::system_v::SystemVState;
use super::threads::state::ThreadState;
use super::tree::TreeUpdate;
use crate::events::EventSender;
use crate::{MAX_RECORD_BYTES, SourceEvent};

/// Increase it with each release that changes a record, and keep reading the previous version.
pub const FORMAT_VERSION: u32 = 2;
/// The version of release 0.5.0, and still that of a program without private temporary directories.
pub const PREVIOUS_FORMAT_VERSION: u32 = 1;

const HAS_SUCCESSOR: u8 = 1;
const IS_COMPRESSED: u8 = 2;

#[derive(Serialize, Deserialize)]
pub enum Record {
    /// The first record, whose encoding never changes.
    Version(u32),
    /// The second record. Its payload is a [`HostView`](crate::HostView), which release 0.5.0
    /// neither sends nor reads.
    Header {
        root_pid: i32,
        host: HostIdentity,
        required_features: BTreeSet<String>,
        clocks: ClockSample,
    },
    /// Defines the next [`FileId`].
    File(FileReference),
    /// The payload is the content of an unnamed file at `offset`.
    FileContent {
        id: FileId,
        offset: u64,
    },
    Tree(TreeUpdate),
    Registrations {
        pid: i32,
        registrations: Registrations,
    },
    Layout {
        pid: i32,
        update: LayoutUpdate,
    },
    /// The payload is the content of `ranges`.
    Pages {
        pid: i32,
        ranges: Vec<Range>,
    },
    Descriptors(TableUpdate),
    /// The last record.
    Final(FinalState),
    /// A change of the working directory.
    Directory(splice_mirror::MirrorRecord),
    Temporary(TemporaryRecord),
    FileAttributes {
        id: FileId,
        attributes: FileAttributes,
    },
    /// Asks for the target's [`HostDifferences`](super::host::HostDifferences).
    CompareHosts,
    /// How the source translates the identities of its files, which other records have.
    Identities(IdentityTable),
    /// The inodes of the UDP sockets that share an address, in the order in which to bind them.
    UdpBindOrder(Vec<u64>),
    StartTimes(StartTimes),
    /// The processes that have a pending `SIGCONT`, which each batch discards.
    PendingContinuations(Vec<i32>),
}

#[derive(Serialize, Deserialize)]
pub struct FinalState {
    pub processes: Vec<(ProcessState, Vec<ThreadState>)>,
    pub connections: Vec<ConnectionState>,
    pub locks: Vec<FileLock>,
    pub system_v: SystemVState,
    pub features: UsedFeatures,
    pub temporary_paths: Vec<(OsString, FileIdentity)>,
    pub clocks: ClockSample,
}

/// Any thread of the source can send. The caller's queue provides the backpressure.
pub struct RecordWriter<'a> {
    events: &'a EventSender<SourceEvent>,
    /// Keeps the fragments of a record together.
    send_lock: Mutex<()>,
    byte_count: AtomicU64,
    should_compress: AtomicBool,
}

impl<'a> RecordWriter<'a> {
    pub fn new(events: &'a EventSender<SourceEvent>) -> Self {
        Self {
            events,
            send_lock: Mutex::new(()),
            byte_count: AtomicU64::new(0),
            should_compress: false.into(),
        }
    }

    pub fn set_compression(&self, should_compress: bool) {
        self.should_compress.store(should_compress, Ordering::Relaxed);
    }

    /// Fails after a thaw. Each loop of a pause whose length depends on the program calls it, or sends.
    pub fn check_cancellation(&self) -> Result<()> {
        ensure!(!self.events.is_cancelled.load(Ordering::Relaxed), "the move was aborted");
        Ok(())
    }

    pub fn get_cancellation_flag(&self) -> std::sync::Arc<AtomicBool> {
        self.events.is_cancelled.clone()
    }

    pub fn send(&self, record: &Record) -> Result<()> {
        self.send_with_payload(record, 0, |_| {})
    }

    pub fn send_with_payload(
        &self,
        record: &Record,
        length: usize,
        fill: impl FnOnce(&mut [u8]),
    ) -> Result<()> {
        self.check_cancellation()?;
        let mut bytes = postcard::to_vec(record)?;
        let payload_offset = bytes.len();
        bytes.reserve_exact(length + 1);
        bytes.resize(payload_offset + length, 0);
        fill(&mut bytes[payload_offset..]);
        self.byte_count.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        let fragments = split_into_fragments(bytes, self.should_compress.load(Ordering::Relaxed));
        let _guard = self.send_lock.lock();
        for fragment in fragments {
            ensure!(
                self.events.send(SourceEvent::Record(fragment.into())),
                "the move was abandoned"
            );
        }
        Ok(())
    }

    /// Returns the length of the records since the previous call.
    pub fn take_byte_count(&self) -> u64 {
        self.byte_count.swap(0, Ordering::Relaxed)
    }
}

fn split_into_fragments(bytes: Vec<u8>, should_compress: bool) -> Vec<Vec<u8>> {
    let mut fragments = match bytes.len() < MAX_RECORD_BYTES {
        true => vec![bytes],
        false => bytes.chunks(MAX_RECORD_BYTES - 1).map(<[u8]>::to_vec).collect(),
    };
    let count = fragments.len();
    for (index, fragment) in fragments.iter_mut().enumerate() {
        let mut flags = if index + 1 < count { HAS_SUCCESSOR } else { 0 };
        let compressed = should_compress.then(|| lz4_flex::block::compress(fragment));
        if let Some(compressed) = compressed.filter(|it| it.len() < fragment.len()) {
            (*fragment, flags) = (compressed, flags | IS_COMPRESSED);
        }
        fragment.push(flags);
    }
    fragments
}

#[derive(Default)]
pub struct RecordReader {
    earlier_fragments: Vec<u8>,
}

impl RecordReader {
    /// Returns the record that `fragment` completes, with its payload.
    pub fn add_fragment(&mut self, mut fragment: Bytes) -> Result<Option<(Record, Bytes)>> {
        ensure!(!fragment.is_empty(), "a record is empty");
        let flags = fragment.split_off(fragment.len() - 1)[0];
        if flags & IS_COMPRESSED != 0 {
            fragment = lz4_flex::block::decompress(&fragment, MAX_RECORD_BYTES)?.into();
        }
        let has_successor = flags & HAS_SUCCESSOR != 0;
        if has_successor || !self.earlier_fragments.is_empty() {
            self.earlier_fragments.extend_from_slice(&fragment);
            if has_successor {
                return Ok(None);
            }
            fragment = std::mem::take(&mut self.earlier_fragments).into();
        }
        let (record, payload) = postcard::take_from_bytes(&fragment)?;
        Ok(Some((record, fragment.slice_ref(payload))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_of_any_length_survives_its_fragments() {
        let lengths = (MAX_RECORD_BYTES - 4..MAX_RECORD_BYTES + 1).chain([0, 3 * MAX_RECORD_BYTES]);
        for (length, should_compress) in lengths.flat_map(|it| [(it, false), (it, true)]) {
            let payload: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
            let bytes = [postcard::to_vec(&Record::Version(7)).unwrap(), payload.clone()].concat();
            let (mut reader, mut records) = (RecordReader::default(), Vec::new());
            for fragment in split_into_fragments(bytes, should_compress) {
                assert!(fragment.len() <= MAX_RECORD_BYTES / if should_compress { 10 } else { 1 });
                records.extend(reader.add_fragment(fragment.into()).unwrap());
            }
            assert!(matches!(&records[..], [(Record::Version(7), actual)] if *actual == payload));
        }
    }
}
