//! Installs the translation in a skeleton.
//!
//! A second filter reports the calls that return an identity, which costs two ptrace stops. So the
//! C library's `stat` wrappers are redirected to a *stub* that translates inside the process. The
//! stub and the patches are ordinary memory, which later moves copy. Only the table is replaced.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;

use anyhow::Result;
use memchr::memmem;
use rustc_hash::FxHashMap;
use rustix::fs::{MemfdFlags, memfd_create};
use syscalls::Sysno;
use zerocopy::IntoBytes;

use super::{IDENTITY_CALLS, IdentityTable};
use crate::engine::batch::{Batch, SYSCALL_INSTRUCTION, Tracee, words};
use crate::engine::memory::mappings::{MapsEntry, parse_all_mappings};
use crate::engine::memory::ranges::PAGE_SIZE;
use crate::engine::seccomp::filter::push_reporting_filter;
use crate::engine::skeleton::Skeleton;
use crate::engine::sys::stat_stub::{HASH_MULTIPLIER, STAT_STUB_CODE};

/// It is below the control area, where no allocator or loader maps anything.
pub const STUB_ADDRESS: u64 = 0x69ff_0000_0000;
pub const TABLE_ADDRESS: u64 = STUB_ADDRESS + PAGE_SIZE;
/// A site is an instruction of 5 bytes and `syscall`. Only the first is replaced, so a thread may
/// be anywhere.
type SiteCode = [u8; 7];
const SYSCALL_OFFSET: u64 = 5;
/// `mov r9, [rsp + 8]` in glibc's function `syscall`, through which libuv calls `statx`.
const GENERIC_SITE: SiteCode = [0x4c, 0x8b, 0x4c, 0x24, 0x08, 0x0f, 0x05];
const TRAMPOLINE_BYTES: u64 = 64;
const MAX_JUMP_DISTANCE: u64 = 1 << 30;
const LIBRARY_PREFIXES: [&[u8]; 3] = [b"libc.so", b"libc-", b"ld-musl-"];

/// The offset of each site in a mapping, with its code.
type Sites = Vec<(u64, SiteCode)>;

/// Must follow the last update of the memory.
pub fn install_translation(skeleton: &mut Skeleton, table: &IdentityTable) -> Result<()> {
    let slots = encode_table(table);
    let mut file = File::from(memfd_create("splice-identities", MemfdFlags::CLOEXEC)?);
    file.write_all(slots.as_bytes())?;
    let mut known_sites = FxHashMap::default();
    for process in skeleton.processes.values() {
        let (tracer, tracee) = (&mut skeleton.tracer, &process.tracee);
        let fd =
            process.transfer.pass_descriptors(tracer, tracee, vec![file.try_clone()?.into()])?[0];
        let mut batch = Batch::new(tracee.process.host_pid);
        let (length, flags) =
            (slots.as_bytes().len(), libc::MAP_SHARED | libc::MAP_FIXED_NOREPLACE);
        batch.push(Sysno::mmap, words![TABLE_ADDRESS, length, libc::PROT_READ, flags, fd, 0]);
        batch.push(Sysno::close, words![fd]);
        push_reporting_filter(&mut batch, &IDENTITY_CALLS, STUB_ADDRESS);
        let is_patched = tracee.read_value::<u8>(STUB_ADDRESS).is_ok();
        let patches = match is_patched {
            true => Vec::new(),
            false => plan_patches(tracee, &mut batch, &mut known_sites)?,
        };
        batch.run(tracer, tracee)?;
        patches
            .iter()
            .try_for_each(|(address, code)| tracee.memory.write_all_at(code, *address))?;
    }
    Ok(())
}

/// Returns the hash table in the stub's format.
fn encode_table(table: &IdentityTable) -> Vec<[u64; 4]> {
    let mask = table.slot_count - 1;
    let mut rows = vec![[0; 4]; 1 + table.slot_count];
    rows[0] = [RandomState::new().hash_one(()), mask as u64, 0, 0];
    let devices = table.devices.iter().map(|(own, seen)| [*own, 0, *seen, 0]);
    let files = table.files.iter().map(|(own, seen)| [own.0, own.1, seen.0, seen.1]);
    for row in devices.chain(files) {
        let mut index = (row[0].wrapping_add(row[1]).wrapping_mul(HASH_MULTIPLIER) >> 32) as usize;
        while rows[1 + (index & mask)][0] != 0 {
            index += 1;
        }
        rows[1 + (index & mask)] = row;
    }
    rows
}

/// Appends the calls that map the new code, and returns the bytes to write after them.
fn plan_patches(
    tracee: &Tracee,
    batch: &mut Batch,
    known_sites: &mut FxHashMap<(u64, u64), Sites>,
) -> Result<Vec<(u64, Vec<u8>)>> {
    let text = tracee.process.read_file("maps")?;
    let entries = parse_all_mappings(&text)?;
    let Some(library) = entries.iter().find(|entry| is_library_code(entry)) else {
        return Ok(Vec::new());
    };
    let Some(page) = find_free_page(&entries, library.range.0) else { return Ok(Vec::new()) };
    let sites = known_sites.entry((library.inode, library.offset));
    let mut patches = vec![(STUB_ADDRESS, STAT_STUB_CODE.to_vec())];
    let trampolines = (page..page + PAGE_SIZE).step_by(TRAMPOLINE_BYTES as usize);
    for (&(offset, code), trampoline) in
        sites.or_insert_with(|| find_sites(tracee, library)).iter().zip(trampolines)
    {
        let site = library.range.0 + offset;
        if tracee.read_value(site).is_ok_and(|actual: SiteCode| actual == code) {
            patches.push((trampoline, encode_trampoline(trampoline, site, code)));
            patches.push((site, encode_jump(site, trampoline)));
        }
    }
    for address in [STUB_ADDRESS, page] {
        let protection = libc::PROT_READ | libc::PROT_EXEC;
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED_NOREPLACE;
        batch.push(Sysno::mmap, words![address, PAGE_SIZE, protection, flags, -1_i32, 0]);
    }
    Ok(patches)
}

/// The name of a library that has travelled as content still ends in its path.
fn is_library_code(entry: &MapsEntry) -> bool {
    let name = entry.path.file_name().unwrap_or_default().as_bytes();
    entry.protection == libc::PROT_READ | libc::PROT_EXEC
        && !entry.is_shared()
        && LIBRARY_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
}

/// Returns the nearest page that touches no mapping. In a gap, it is at the end that faces `address`.
fn find_free_page(entries: &[MapsEntry], address: u64) -> Option<u64> {
    let gaps = entries.windows(2).filter(|pair| pair[1].range.0 - pair[0].range.1 >= 3 * PAGE_SIZE);
    let pages = gaps.map(|pair| match pair[1].range.0 <= address {
        true => pair[1].range.0 - 2 * PAGE_SIZE,
        false => pair[0].range.1 + PAGE_SIZE,
    });
    pages
        .filter(|page| page.abs_diff(address) < MAX_JUMP_DISTANCE)
        .min_by_key(|page| page.abs_diff(address))
}

fn find_sites(tracee: &Tracee, library: &MapsEntry) -> Sites {
    let mut code = vec![0; (library.range.1 - library.range.0) as usize];
    let _ = tracee.memory.read_exact_at(&mut code, library.range.0);
    let calls = [Sysno::stat, Sysno::fstat, Sysno::lstat, Sysno::newfstatat, Sysno::statx];
    let patterns = [&calls.map(encode_site)[..], &[GENERIC_SITE]].concat();
    let ends = memmem::find_iter(&code, &SYSCALL_INSTRUCTION);
    let offsets = ends.filter_map(|end| end.checked_sub(SYSCALL_OFFSET as usize));
    let find_pattern = |offset| patterns.iter().find(|it| code[offset..].starts_with(*it));
    offsets.filter_map(|offset| Some((offset as u64, *find_pattern(offset)?))).collect()
}

/// Returns `mov eax, NUMBER` and `syscall`.
fn encode_site(call: Sysno) -> SiteCode {
    let [low, high, ..] = call.id().to_le_bytes();
    [0xb8, low, high, 0, 0, 0x0f, 0x05]
}

fn encode_jump(address: u64, destination: u64) -> Vec<u8> {
    [&[0xe9][..], &(destination.wrapping_sub(address + 5) as u32).to_le_bytes()].concat()
}

/// Calls the stub below the caller's red zone, with a register that `syscall` overwrites too.
fn encode_trampoline(address: u64, site: u64, site_code: SiteCode) -> Vec<u8> {
    let mut code = site_code[..SYSCALL_OFFSET as usize].to_vec();
    if site_code == GENERIC_SITE {
        code.extend([0x3d].into_iter().chain(Sysno::statx.id().to_le_bytes())); // cmp eax, SYS_statx
        code.extend([0x74, 0x05]); // je over the jump
        code.extend(encode_jump(address + code.len() as u64, site + SYSCALL_OFFSET));
    }
    code.extend([0x48, 0x8d, 0x64, 0x24, 0x80]); // lea rsp, [rsp - 128]
    code.extend([0x49, 0xbb].into_iter().chain(STUB_ADDRESS.to_le_bytes())); // mov r11, STUB_ADDRESS
    code.extend([0x41, 0xff, 0xd3]); // call r11
    code.extend([0x48, 0x8d, 0xa4, 0x24, 0x80, 0, 0, 0]); // lea rsp, [rsp + 128]
    code.extend(encode_jump(address + code.len() as u64, site + site_code.len() as u64));
    code
}
