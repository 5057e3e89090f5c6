//! Applies layout updates to the address space of a skeleton.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use syscalls::Sysno;

use super::layout::{Backing, LayoutUpdate, Mapping};
use super::mappings::{
    KERNEL_MAPPINGS, MappingFlags, MappingKind, USER_ADDRESS_LIMIT, VDSO_INDEX, parse_mappings,
};
use super::pages::PendingPages;
use super::ranges::{Range, has_overlap};
use super::vdso::VdsoRedirection;
use crate::engine::batch::{Batch, CONTROL_ADDRESS, CONTROL_END, Tracee, words};
use crate::engine::files::{FileId, FileResolver};
use crate::engine::tracer::Tracer;
use crate::engine::transfer_socket::{MAX_DESCRIPTORS_PER_MESSAGE, TransferSocket};

const MAP_DROPPABLE: i32 = 0x08;
/// A redirected vDSO gets a random one of these slots, which follow the control area. The slots of
/// earlier moves hold jumps.
const VDSO_SLOT_COUNT: u64 = 1 << 22;
const VDSO_SLOT_BYTES: u64 = 1 << 20;

/// Each flag with the advice that sets it, and the advice that clears it.
const ADVICE: [(MappingFlags, i32, Option<i32>); 8] = [
    (MappingFlags::DONT_FORK, libc::MADV_DONTFORK, Some(libc::MADV_DOFORK)),
    (MappingFlags::WIPE_ON_FORK, libc::MADV_WIPEONFORK, Some(libc::MADV_KEEPONFORK)),
    (MappingFlags::DONT_DUMP, libc::MADV_DONTDUMP, Some(libc::MADV_DODUMP)),
    (MappingFlags::MERGEABLE, libc::MADV_MERGEABLE, Some(libc::MADV_UNMERGEABLE)),
    (MappingFlags::SEQUENTIAL, libc::MADV_SEQUENTIAL, Some(libc::MADV_NORMAL)),
    (MappingFlags::RANDOM, libc::MADV_RANDOM, Some(libc::MADV_NORMAL)),
    (MappingFlags::HUGE_PAGE, libc::MADV_HUGEPAGE, None),
    (MappingFlags::NO_HUGE_PAGE, libc::MADV_NOHUGEPAGE, None),
];

pub struct LayoutRestorer {
    /// Where each of [`KERNEL_MAPPINGS`] waits for its final address.
    kernel_ranges: [Option<Range>; KERNEL_MAPPINGS.len()],
    pub pending_pages: PendingPages,
}

impl LayoutRestorer {
    /// Empties the address space, except for the control area and the kernel's mappings.
    pub fn clear_address_space(tracer: &mut Tracer, tracee: &Tracee) -> Result<Self> {
        let mut batch = Batch::new(tracee.process.host_pid);
        let (mut kernel_ranges, mut next_address) = ([None; _], CONTROL_END);
        for entry in parse_mappings(&tracee.process.read_file("maps")?)? {
            if let Ok(MappingKind::Kernel(index)) = entry.classify() {
                push_remap(&mut batch, entry.range, next_address);
                let end = next_address + entry.range.1 - entry.range.0;
                kernel_ranges[index as usize] = Some((next_address, end));
                next_address = end;
            }
        }
        batch.push(Sysno::munmap, [0, CONTROL_ADDRESS]);
        batch.push(Sysno::munmap, [next_address, USER_ADDRESS_LIMIT - next_address]);
        batch.run(tracer, tracee)?;
        Ok(Self { kernel_ranges, pending_pages: PendingPages::new() })
    }

    pub fn apply_update(
        &mut self,
        tracer: &mut Tracer,
        tracee: &Tracee,
        transfer: &TransferSocket,
        files: &FileResolver,
        redirection: Option<&VdsoRedirection>,
        update: &LayoutUpdate,
    ) -> Result<()> {
        let pid = tracee.process.host_pid;
        self.pending_pages.retain(|&address, page| {
            let is_removed = |ranges| has_overlap(ranges, (address, address + 1));
            !is_removed(&update.unmapped)
                && !is_removed(&update.discarded)
                && tracee.memory.write_all_at(page, address).is_err()
        });
        let mut batch = Batch::new(pid);
        for (start, end) in &update.unmapped {
            batch.push(Sysno::munmap, [*start, end - start]);
        }
        for (mapping, old_flags) in &update.changed {
            push_protection(&mut batch, mapping);
            push_flags(&mut batch, mapping, *old_flags);
        }
        let mut old_vdso_address = None;
        // The key also says whether the mapping needs a writable descriptor.
        let mut file_mappings = BTreeMap::<(FileId, bool), Vec<(&Mapping, u64)>>::new();
        for mapping in &update.mapped {
            match mapping.backing {
                Backing::Anonymous => push_mapping(&mut batch, mapping, None),
                // With zeros for its data, the old code falls back to system calls.
                Backing::Kernel(index) if redirection.is_some() => {
                    push_mapping(&mut batch, mapping, None);
                    if usize::from(index) == VDSO_INDEX {
                        old_vdso_address = Some(mapping.range.0);
                    }
                }
                Backing::Kernel(index) => {
                    let range = self.kernel_ranges.get_mut(index as usize).and_then(Option::take);
                    push_remap(
                        &mut batch,
                        range.context("the vDSO's layout has changed")?,
                        mapping.range.0,
                    );
                }
                Backing::File { id, base } => {
                    let is_writable =
                        mapping.flags.contains(MappingFlags::SHARED | MappingFlags::MAY_WRITE);
                    let offset = mapping.range.0.wrapping_sub(base);
                    file_mappings.entry((id, is_writable)).or_default().push((mapping, offset));
                }
            }
        }

        for (start, end) in &update.discarded {
            batch.push(Sysno::madvise, words![*start, end - start, libc::MADV_DONTNEED_LOCKED]);
        }
        batch.run(tracer, tracee)?;
        if let Some((redirection, address)) = redirection.zip(old_vdso_address) {
            let content = redirection.build_content(relocate_kernel_mappings(
                tracer,
                tracee,
                std::mem::take(&mut self.kernel_ranges),
            )?);
            tracee.memory.write_all_at(&content, address).context("write the old vDSO")?;
        }

        for group in Vec::from_iter(file_mappings).chunks(MAX_DESCRIPTORS_PER_MESSAGE) {
            let opened = group
                .iter()
                .map(|((id, is_writable), _)| files.open_for_mapping(*id, *is_writable));
            let fds = transfer.pass_descriptors(tracer, tracee, opened.collect::<Result<_>>()?)?;
            let mut batch = Batch::new(pid);
            for (fd, (_, mappings)) in fds.into_iter().zip(group) {
                for (mapping, offset) in mappings {
                    push_mapping(&mut batch, mapping, Some((fd, *offset)));
                }
                batch.push(Sysno::close, words![fd]);
            }
            batch.run(tracer, tracee)?;
        }
        Ok(())
    }
}

/// Moves the kernel's mappings to a random slot. Returns the vDSO's address.
pub fn relocate_kernel_mappings(
    tracer: &mut Tracer,
    tracee: &Tracee,
    ranges: [Option<Range>; KERNEL_MAPPINGS.len()],
) -> Result<u64> {
    let (vdso_address, _) = ranges[VDSO_INDEX].context("the vDSO's layout has changed")?;
    let slot_offset = (1 + RandomState::new().hash_one(()) % VDSO_SLOT_COUNT) * VDSO_SLOT_BYTES;
    let distance = (CONTROL_END + slot_offset + VDSO_SLOT_BYTES / 2).wrapping_sub(vdso_address);
    let mut batch = Batch::new(tracee.process.host_pid);
    for range in ranges.into_iter().flatten() {
        // Unlike `mremap`, this fails if the address is in use.
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED_NOREPLACE;
        batch.push(
            Sysno::mmap,
            words![range.0.wrapping_add(distance), range.1 - range.0, 0, flags, -1_i32, 0],
        );
        push_remap(&mut batch, range, range.0.wrapping_add(distance));
    }
    batch.run(tracer, tracee)?;
    Ok(vdso_address.wrapping_add(distance))
}

/// `file` is a descriptor and an offset.
fn push_mapping(batch: &mut Batch, mapping: &Mapping, file: Option<(i32, u64)>) {
    let (start, end) = mapping.range;
    let select = |flag, value| if mapping.flags.contains(flag) { value } else { 0 };
    let sharing = match select(MappingFlags::SHARED, libc::MAP_SHARED)
        | select(MappingFlags::DROPPABLE, MAP_DROPPABLE)
    {
        0 => libc::MAP_PRIVATE,
        sharing => sharing,
    };
    let flags = sharing
        | libc::MAP_FIXED_NOREPLACE
        | select(MappingFlags::GROWS_DOWN, libc::MAP_GROWSDOWN)
        | select(MappingFlags::NO_RESERVE, libc::MAP_NORESERVE)
        | if file.is_none() { libc::MAP_ANONYMOUS } else { 0 };
    // A private mapping counts against the commit limit from the time that it is writable.
    let is_accounted =
        mapping.flags & (MappingFlags::ACCOUNTED | MappingFlags::SHARED) == MappingFlags::ACCOUNTED;
    let protection = mapping.protection | if is_accounted { libc::PROT_WRITE } else { 0 };
    let (fd, offset) = file.unwrap_or((-1, 0));
    batch.push(Sysno::mmap, words![start, end - start, protection, flags, fd, offset]);
    if protection != mapping.protection || mapping.protection_key != 0 {
        push_protection(batch, mapping);
    }
    push_flags(batch, mapping, MappingFlags::empty());
    if file.is_some() && mapping.protection & libc::PROT_EXEC != 0 {
        // This saves the page faults on code after the move.
        batch.push_fallible(Sysno::madvise, words![start, end - start, libc::MADV_POPULATE_READ]);
    }
}

fn push_protection(batch: &mut Batch, mapping: &Mapping) {
    let (start, end) = mapping.range;
    if mapping.protection_key == 0 {
        batch.push(Sysno::mprotect, words![start, end - start, mapping.protection]);
    }
    // Without support for protection keys, even key 0 is invalid.
    let push = if mapping.protection_key == 0 { Batch::push_fallible } else { Batch::push };
    push(
        batch,
        Sysno::pkey_mprotect,
        words![start, end - start, mapping.protection, mapping.protection_key],
    );
}

fn push_flags(batch: &mut Batch, mapping: &Mapping, old_flags: MappingFlags) {
    let ((start, end), flags) = (mapping.range, mapping.flags);
    let cleared = ADVICE
        .iter()
        .filter(|entry| (old_flags - flags).contains(entry.0))
        .filter_map(|entry| entry.2);
    let set =
        ADVICE.iter().filter(|entry| (flags - old_flags).contains(entry.0)).map(|entry| entry.1);
    for advice in cleared.chain(set) {
        batch.push(Sysno::madvise, words![start, end - start, advice]);
    }
    if (flags ^ old_flags).intersects(MappingFlags::LOCKED | MappingFlags::LOCKED_ON_FAULT) {
        if flags.contains(MappingFlags::LOCKED) {
            batch.push(Sysno::mlock2, words![start, end - start, libc::MLOCK_ONFAULT]);
            if !flags.contains(MappingFlags::LOCKED_ON_FAULT) {
                // It sets the flag, and then fails for pages without access or beyond a file's end.
                batch.push_fallible(Sysno::mlock2, words![start, end - start, 0]);
            }
        } else {
            batch.push(Sysno::munlock, [start, end - start]);
        }
    }
}

fn push_remap(batch: &mut Batch, (start, end): Range, address: u64) {
    let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
    batch.push(Sysno::mremap, words![start, end - start, end - start, flags, address]);
}
