//! Pipes, with their buffered bytes.

use std::collections::hash_map::{Entry, HashMap};
use std::io::{Read, Write};
use std::os::fd::OwnedFd;

use anyhow::Result;
use rustix::fs::OFlags;
use rustix::pipe::{SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, tee};
use serde::{Deserialize, Serialize};

use super::reopen_descriptor;
use crate::engine::sys::descriptor::get_unread_length;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct PipeEnd {
    inode: u64,
    capacity: usize,
    /// Empty for an end that cannot read.
    #[serde(with = "serde_bytes")]
    content: Vec<u8>,
}

pub fn scan_pipe(pipe: &OwnedFd, inode: u64, flags: OFlags) -> Result<PipeEnd> {
    let capacity = fcntl_getpipe_size(pipe)?;
    let mut content =
        vec![0; if flags.contains(OFlags::WRONLY) { 0 } else { get_unread_length(pipe)? }];
    if !content.is_empty() {
        let (mut reader, writer) = std::io::pipe()?;
        fcntl_setpipe_size(&writer, capacity)?;
        tee(pipe, &writer, content.len(), SpliceFlags::NONBLOCK)?;
        drop(writer);
        reader.read_exact(&mut content)?;
    }
    Ok(PipeEnd { inode, capacity, content })
}

struct CreatedPipe {
    /// The reading and the writing end, and whether a description has taken each.
    ends: [(OwnedFd, bool); 2],
    is_filled: bool,
}

/// Dropping it closes the ends that the program had closed.
#[derive(Default)]
pub struct PipeBuilder(HashMap<u64, CreatedPipe>);

impl PipeBuilder {
    pub fn create_end(&mut self, end: &PipeEnd, flags: OFlags) -> Result<OwnedFd> {
        let pipe = match self.0.entry(end.inode) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let (reader, writer) = std::io::pipe()?;
                fcntl_setpipe_size(&writer, end.capacity)?;
                entry.insert(CreatedPipe {
                    ends: [(reader.into(), false), (writer.into(), false)],
                    is_filled: false,
                })
            }
        };
        if !end.content.is_empty() && !std::mem::replace(&mut pipe.is_filled, true) {
            anyhow::ensure!(
                end.content.len() <= end.capacity,
                "a pipe's content exceeds its capacity"
            );
            std::fs::File::from(pipe.ends[1].0.try_clone()?).write_all(&end.content)?;
        }
        let (original, is_taken) = &mut pipe.ends[usize::from(flags.contains(OFlags::WRONLY))];
        if flags.contains(OFlags::RDWR) || std::mem::replace(is_taken, true) {
            return reopen_descriptor(original, flags);
        }
        Ok(original.try_clone()?)
    }
}
