//! Hashes of file contents, which later moves reuse.

use std::collections::HashMap;
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};

use parking_lot::Mutex;
use xxhash_rust::xxh3::Xxh3;

const MAX_ENTRY_COUNT: usize = 4096;

/// Changes with every write to a file, except for one through a shared mapping.
pub type FileVersion = [u64; 5];

pub fn get_version(metadata: &Metadata) -> FileVersion {
    [
        metadata.dev(),
        metadata.ino(),
        metadata.size(),
        metadata.ctime() as u64,
        metadata.ctime_nsec() as u64,
    ]
}

#[derive(Default)]
pub struct HashCache(Mutex<HashMap<FileVersion, u128>>);

impl HashCache {
    /// Does not change the offset of `file`.
    pub fn hash_file(&self, file: &File) -> io::Result<u128> {
        let version = get_version(&file.metadata()?);
        if let Some(hash) = self.0.lock().get(&version) {
            return Ok(*hash);
        }
        let (mut hasher, mut buffer, mut offset) = (Xxh3::new(), vec![0; 256 << 10], 0);
        while let length @ 1.. = file.read_at(&mut buffer, offset)? {
            hasher.update(&buffer[..length]);
            offset += length as u64;
        }
        let mut hashes = self.0.lock();
        if hashes.len() >= MAX_ENTRY_COUNT {
            hashes.clear();
        }
        Ok(*hashes.entry(version).or_insert(hasher.digest128()))
    }
}
