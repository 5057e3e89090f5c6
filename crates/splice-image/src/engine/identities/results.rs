//! Translates the identities in the result of a call at which the tracer has stopped a thread.

use rustix::fs::{major, makedev, minor};
use syscalls::Sysno::{self, fstat, getdents, getdents64, lstat, newfstatat, stat, statx};
use zerocopy::{FromBytes, IntoBytes};

use super::{IdentityTable, get_identity};
use crate::engine::process::ThreadMemory;

pub const IDENTITY_CALLS: [Sysno; 7] =
    [stat, fstat, lstat, newfstatat, statx, getdents, getdents64];
/// Indexes of words in `struct statx`. The second has the major and the minor number.
const STATX_INODE_INDEX: usize = 4;
const STATX_DEVICE_INDEX: usize = 17;

/// `result` is not an error. It fails only if the program has unmapped its buffer meanwhile.
pub fn translate_result(
    table: &IdentityTable,
    host_tid: i32,
    call: Sysno,
    arguments: [u64; 6],
    result: usize,
) -> std::io::Result<()> {
    let memory = ThreadMemory(host_tid);
    match call {
        statx => {
            let mut words = [0u64; STATX_DEVICE_INDEX + 1];
            memory.read(arguments[4], words.as_mut_bytes())?;
            let numbers = words[STATX_DEVICE_INDEX];
            let device = makedev(numbers as u32, (numbers >> 32) as u32);
            let (device, inode) = table.translate((device, words[STATX_INODE_INDEX]));
            words[STATX_INODE_INDEX] = inode;
            words[STATX_DEVICE_INDEX] = u64::from(major(device)) | u64::from(minor(device)) << 32;
            memory.write(arguments[4], words.as_bytes())
        }
        getdents | getdents64 if result == 0 => Ok(()),
        getdents | getdents64 => {
            let link = format!("/proc/{host_tid}/fd/{}", arguments[0] as i32);
            let (device, _) = get_identity(&std::fs::metadata(link)?);
            let (mut entries, mut offset) = (vec![0; result], 0);
            memory.read(arguments[1], &mut entries)?;
            // Both kinds of entries start with the inode, a cookie and their own length.
            while let Some(header) = entries.get_mut(offset..offset + 18) {
                let inode = u64::read_from_bytes(&header[..8]).expect("it has 8 bytes");
                header[..8].copy_from_slice(table.translate((device, inode)).1.as_bytes());
                offset += usize::from(u16::from_ne_bytes([header[16], header[17]])).max(18);
            }
            memory.write(arguments[1], &entries)
        }
        _ => {
            let (address, mut words) = (arguments[1 + usize::from(call == newfstatat)], [0u64; 2]);
            memory.read(address, words.as_mut_bytes())?;
            memory.write(address, <[u64; 2]>::from(table.translate(words.into())).as_bytes())
        }
    }
}
