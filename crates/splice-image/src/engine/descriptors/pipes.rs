//! Pipes, with their buffered bytes.

use std::collections::hash_map::{Entry, HashMap};
use std::io::{PipeWriter, Read, Write};
use std::os::fd::OwnedFd;

use anyhow::{Result, bail, ensure};
use rustix::fs::OFlags;
use rustix::io::Errno;
use rustix::pipe::{SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, tee};
use serde::{Deserialize, Serialize};

use super::reopen_descriptor;
use crate::Cause;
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
        set_capacity(&writer, capacity)?;
        tee(pipe, &writer, content.len(), SpliceFlags::NONBLOCK)?;
        drop(writer);
        // A read ends at a packet's end, and discards the rest of a packet. Its writer may be closed.
        let last_index = content.len() - 1;
        let (start, end) = content.split_at_mut(last_index);
        ensure!(
            reader.read(start)? == last_index && reader.read(end)? == 1,
            Cause::Descriptor("a pipe in packet mode".into())
        );
    }
    Ok(PipeEnd { inode, capacity, content })
}

fn set_capacity(pipe: &PipeWriter, capacity: usize) -> Result<()> {
    match fcntl_setpipe_size(pipe, capacity) {
        Err(Errno::PERM) => bail!(Cause::Descriptor(format!(
            "a pipe of {capacity} bytes, which exceeds fs.pipe-user-pages-soft or fs.pipe-max-size"
        ))),
        result => Ok(result.map(drop)?),
    }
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
                set_capacity(&writer, end.capacity)?;
                entry.insert(CreatedPipe {
                    ends: [(reader.into(), false), (writer.into(), false)],
                    is_filled: false,
                })
            }
        };
        if !end.content.is_empty() && !std::mem::replace(&mut pipe.is_filled, true) {
            ensure!(end.content.len() <= end.capacity, "a pipe's content exceeds its capacity");
            std::fs::File::from(pipe.ends[1].0.try_clone()?).write_all(&end.content)?;
        }
        let (original, is_taken) = &mut pipe.ends[usize::from(flags.contains(OFlags::WRONLY))];
        if flags.contains(OFlags::RDWR) || std::mem::replace(is_taken, true) {
            return reopen_descriptor(original, flags);
        }
        Ok(original.try_clone()?)
    }
}
