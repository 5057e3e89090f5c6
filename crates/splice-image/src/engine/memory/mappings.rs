//! Parses `/proc/PID/maps` and `smaps`, and decides which mappings an image can carry.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::ranges::Range;
use crate::Cause;
use crate::engine::batch::{CONTROL_ADDRESS, CONTROL_END, Tracee};
use crate::engine::files::{MAX_CONTENT_BYTES, is_deleted};
use crate::engine::identities::{FileIdentity, TABLE_ADDRESS};
use crate::engine::process::Process;

/// The mappings that the kernel creates, and that a restore moves to their old addresses.
pub const KERNEL_MAPPINGS: [&str; 3] = ["[vvar]", "[vvar_vclock]", "[vdso]"];
pub const VDSO_INDEX: usize = 2;
pub const USER_ADDRESS_LIMIT: u64 = 0x7fff_ffff_f000;

bitflags::bitflags! {
    /// The `VmFlags` of `smaps` that an image carries.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
    pub struct MappingFlags: u32 {
        const SHARED = 1;
        const GROWS_DOWN = 1 << 1;
        const NO_RESERVE = 1 << 2;
        const DROPPABLE = 1 << 3;
        const ACCOUNTED = 1 << 4;
        const MAY_WRITE = 1 << 5;
        const DONT_FORK = 1 << 6;
        const WIPE_ON_FORK = 1 << 7;
        const DONT_DUMP = 1 << 8;
        const HUGE_PAGE = 1 << 9;
        const NO_HUGE_PAGE = 1 << 10;
        const MERGEABLE = 1 << 11;
        const SEQUENTIAL = 1 << 12;
        const RANDOM = 1 << 13;
        const LOCKED = 1 << 14;
        const LOCKED_ON_FAULT = 1 << 15;
    }
}

/// One mapping of `maps` or `smaps`. Only `smaps` has the fields after `path`, and all flags.
#[derive(Clone)]
pub struct MapsEntry<'a> {
    pub range: Range,
    pub protection: i32,
    pub flags: MappingFlags,
    pub offset: u64,
    pub device: &'a [u8],
    pub inode: u64,
    pub path: &'a Path,
    pub protection_key: u8,
    /// Whether the engine's userfaultfd tracks its writes.
    pub is_tracked: bool,
    /// Whether it has been tracked since the previous round, so that it has not been replaced.
    pub is_known: bool,
    pub resident_bytes: u64,
    pub has_swapped_pages: bool,
    unknown_flag: Option<&'a [u8]>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum MappingKind {
    Anonymous,
    File,
    /// Shared memory that no path names: anonymous, a memfd, or a deleted file.
    SharedMemory,
    /// An index into [`KERNEL_MAPPINGS`].
    Kernel(u8),
}

impl MapsEntry<'_> {
    pub fn classify(&self) -> Result<MappingKind, Cause> {
        let (name, path) = (self.path.as_os_str().as_bytes(), self.path.display());
        if let Some(index) = KERNEL_MAPPINGS.iter().position(|known| known.as_bytes() == name) {
            return Ok(MappingKind::Kernel(index as u8));
        }
        let is_shared = self.is_shared();
        let description = match name {
            _ if let Some(flag) = self.unknown_flag => {
                let subject = if name.is_empty() { "memory".into() } else { path.to_string() };
                format!("{subject} with the VmFlags entry {:?}", String::from_utf8_lossy(flag))
            }
            b"" | b"[heap]" | b"[stack]" => return Ok(MappingKind::Anonymous),
            b"/dev/zero" if !is_shared => return Ok(MappingKind::Anonymous),
            _ if name.starts_with(b"/SYSV") => {
                "System V shared memory that it has locked or advised".into()
            }
            b"/secretmem (deleted)" => "secret memory, which no other process can read".into(),
            _ if !name.starts_with(b"/") => path.to_string(),
            _ if is_shared && is_deleted(self.path) => return Ok(MappingKind::SharedMemory),
            // Programs reset such a mapping to its file, whose content is out of reach. The name of
            // a memfd from an earlier move is a path.
            _ if name.starts_with(b"/memfd:") && !name.starts_with(b"/memfd:/") => {
                format!("{path} privately")
            }
            _ if is_deleted(self.path) && self.range.1 - self.range.0 > MAX_CONTENT_BYTES => {
                format!("more than {MAX_CONTENT_BYTES} bytes of {path}")
            }
            _ => return Ok(MappingKind::File),
        };
        Err(Cause::Mapping(description))
    }

    pub fn get_identity(&self) -> Option<FileIdentity> {
        let (major, minor) = str::from_utf8(self.device).ok()?.split_once(':')?;
        let [major, minor] = [major, minor].map(|text| u32::from_str_radix(text, 16).ok());
        Some((rustix::fs::makedev(major?, minor?), self.inode))
    }

    /// Returns the part of the file that it maps.
    pub fn get_offsets(&self) -> Range {
        (self.offset, self.offset + self.range.1 - self.range.0)
    }

    /// Whether a private mapping of a file may have been writable at any time.
    pub fn was_writable(&self) -> bool {
        self.flags.intersects(MappingFlags::ACCOUNTED | MappingFlags::NO_RESERVE)
    }

    /// Whether it maps a System V segment as `shmat` does. Its inode is then the segment's id.
    pub fn is_plain_segment(&self) -> bool {
        self.path.as_os_str().as_bytes().starts_with(b"/SYSV")
            && self.unknown_flag.is_none()
            && (self.flags - MappingFlags::MAY_WRITE) == MappingFlags::SHARED
    }

    pub fn is_shared(&self) -> bool {
        self.flags.contains(MappingFlags::SHARED)
    }

    /// Refuses a [`MappingKind::File`] through which the program could change a file that stays.
    pub fn check_read_only(&self) -> Result<(), Cause> {
        let is_writable =
            self.protection & libc::PROT_WRITE != 0 || self.flags.contains(MappingFlags::MAY_WRITE);
        if self.is_shared() && is_writable {
            return Err(Cause::Mapping(format!("{} shared and writable", self.path.display())));
        }
        Ok(())
    }

    /// Whether it can have pages that no other process and no file has. The kernel may discard a
    /// droppable mapping's pages at any time, so the image omits them.
    pub fn has_private_pages(&self) -> bool {
        !self.flags.intersects(MappingFlags::SHARED | MappingFlags::DROPPABLE)
            && !matches!(self.classify(), Ok(MappingKind::Kernel(_)))
    }
}

/// Returns the program's mappings in ascending order, without the control area, the table of file
/// identities, and the System V segments, which are restored by other means.
pub fn parse_mappings(text: &[u8]) -> Result<Vec<MapsEntry<'_>>> {
    let mut entries = parse_all_mappings(text)?;
    entries.retain(|entry| !entry.is_plain_segment());
    Ok(entries)
}

/// Like [`parse_mappings`], but with the System V segments.
pub fn parse_all_mappings(text: &[u8]) -> Result<Vec<MapsEntry<'_>>> {
    let mut entries: Vec<MapsEntry> = Vec::new();
    for line in text.split(|byte| *byte == b'\n') {
        if matches!(line.first(), Some(b'0'..=b'9' | b'a'..=b'f')) {
            let context = || format!("invalid maps line {:?}", String::from_utf8_lossy(line));
            entries.push(parse_header(line).with_context(context)?);
        } else if let Some(entry) = entries.last_mut() {
            if let Some(names) = line.strip_prefix(b"VmFlags:") {
                parse_flags(names, entry);
            } else if let Some(key) = line.strip_prefix(b"ProtectionKey:") {
                entry.protection_key = str::from_utf8(key)?.trim().parse()?;
            } else if let Some(size) = line.strip_prefix(b"Rss:") {
                let kibibytes = str::from_utf8(size)?.trim().trim_end_matches(" kB");
                entry.resident_bytes = kibibytes.parse::<u64>()? << 10;
            } else if let Some(size) = line.strip_prefix(b"Swap:") {
                entry.has_swapped_pages = !size.ends_with(b" 0 kB");
            }
        }
    }
    let mut previous_end = 0;
    entries.retain_mut(|entry| {
        // The lines of a running process can overlap, because the file is not read atomically.
        let overlap = previous_end.max(entry.range.0) - entry.range.0;
        (entry.range.0, entry.offset) = (entry.range.0 + overlap, entry.offset + overlap);
        previous_end = previous_end.max(entry.range.1);
        entry.range.0 < entry.range.1.min(USER_ADDRESS_LIMIT) && !is_engine_mapping(entry.range)
    });
    Ok(entries)
}

pub fn is_engine_mapping((start, _): Range) -> bool {
    (CONTROL_ADDRESS..CONTROL_END).contains(&start) || start == TABLE_ADDRESS
}

fn parse_number(field: &[u8], radix: u32) -> Option<u64> {
    u64::from_str_radix(str::from_utf8(field).ok()?, radix).ok()
}

/// Returns `None` unless `line` is the first of a mapping.
pub fn parse_range(line: &[u8]) -> Option<Range> {
    let mut bounds = line.splitn(3, |byte| matches!(byte, b'-' | b' '));
    Some((parse_number(bounds.next()?, 16)?, parse_number(bounds.next()?, 16)?))
}

fn parse_header(line: &[u8]) -> Option<MapsEntry<'_>> {
    let (range, mut fields) = (parse_range(line)?, line.splitn(6, |byte| *byte == b' ').skip(1));
    let permissions = fields.next()?.first_chunk::<4>()?;
    Some(MapsEntry {
        range,
        protection: (0..3).filter(|bit| permissions[*bit] != b'-').map(|bit| 1 << bit).sum(),
        flags: if permissions[3] == b's' { MappingFlags::SHARED } else { MappingFlags::empty() },
        offset: parse_number(fields.next()?, 16)?,
        device: fields.next()?,
        inode: parse_number(fields.next()?, 10)?,
        path: Path::new(OsStr::from_bytes(fields.next().unwrap_or_default().trim_ascii_start())),
        protection_key: 0,
        is_tracked: false,
        is_known: false,
        resident_bytes: 0,
        has_swapped_pages: false,
        unknown_flag: None,
    })
}

fn parse_flags<'a>(names: &'a [u8], entry: &mut MapsEntry<'a>) {
    for name in names.split(|byte| *byte == b' ') {
        entry.is_tracked |= name == b"uw";
        entry.flags |= match name {
            // These follow from the permissions and the backing, or are the kernel's bookkeeping.
            b"" | b"rd" | b"wr" | b"ex" | b"sh" | b"mr" | b"me" | b"ms" | b"sd" | b"uw" => continue,
            b"gd" => MappingFlags::GROWS_DOWN,
            b"nr" => MappingFlags::NO_RESERVE,
            b"dp" => MappingFlags::DROPPABLE,
            b"ac" => MappingFlags::ACCOUNTED,
            b"mw" => MappingFlags::MAY_WRITE,
            b"dc" => MappingFlags::DONT_FORK,
            b"wf" => MappingFlags::WIPE_ON_FORK,
            b"dd" => MappingFlags::DONT_DUMP,
            b"hg" => MappingFlags::HUGE_PAGE,
            b"nh" => MappingFlags::NO_HUGE_PAGE,
            b"mg" => MappingFlags::MERGEABLE,
            b"sr" => MappingFlags::SEQUENTIAL,
            b"rr" => MappingFlags::RANDOM,
            b"lo" => MappingFlags::LOCKED,
            b"lf" => MappingFlags::LOCKED_ON_FAULT,
            _ => {
                entry.unknown_flag = Some(name);
                continue;
            }
        };
    }
}

pub fn find_vdso(process: &Process) -> Result<Range> {
    let text = process.read_file("maps")?;
    let entries = parse_mappings(&text)?;
    let entry = entries.iter().find(|entry| entry.path == Path::new("[vdso]"));
    Ok(entry.context("the process has no vDSO")?.range)
}

/// Returns the address and the content of the vDSO.
pub fn read_vdso(tracee: &Tracee) -> Result<(u64, Vec<u8>)> {
    let (start, end) = find_vdso(&tracee.process)?;
    let mut content = vec![0; (end - start) as usize];
    tracee.memory.read_exact_at(&mut content, start)?;
    Ok((start, content))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unknown_flag_refuses_by_name() {
        let text = b"1000-2000 rw-p 00000000 00:00 0 \nSize: 4 kB\nVmFlags: rd wr zz \n";
        let cause = parse_mappings(text).unwrap()[0].classify().err().unwrap();
        assert_eq!(cause.to_string(), "maps memory with the VmFlags entry \"zz\"");
    }

    #[test]
    fn secret_memory_refuses_by_name() {
        let text = b"1000-2000 rw-s 00000000 00:0f 7   /secretmem (deleted)\n";
        let cause = parse_mappings(text).unwrap()[0].classify().err().unwrap();
        assert!(cause.to_string().starts_with("maps secret memory"));
    }

    #[test]
    fn overlapping_lines_keep_their_file_offsets() {
        let text =
            b"1000-3000 r--p 00000000 08:01 7   /a b\n2000-5000 r--p 00001000 08:01 7   /a b\n";
        let second = &parse_mappings(text).unwrap()[1];
        assert_eq!((second.range, second.offset), ((0x3000, 0x5000), 0x2000));
        assert_eq!(second.path, Path::new("/a b"));
    }
}
