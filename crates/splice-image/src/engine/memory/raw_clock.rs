//! Continues `CLOCK_MONOTONIC_RAW`, for which a time namespace has no offset of its own.
//!
//! Each host's raw clock differs from its monotonic one by all corrections since its boot, the
//! *skew*. The vDSO's `clock_gettime` is redirected to a stub that adds the hosts' difference.

use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use rustix::time::ClockId;
use syscalls::Sysno;
use zerocopy::IntoBytes;

use super::mappings::{MappingKind, VDSO_INDEX, parse_mappings, read_vdso};
use super::ranges::PAGE_SIZE;
use super::restore::relocate_kernel_mappings;
use super::vdso::VdsoRedirection;
use crate::engine::batch::{Batch, Tracee, words};
use crate::engine::sys::raw_clock_stub::RAW_CLOCK_STUB_CODE;
use crate::engine::sys::read_clock_ns;
use crate::engine::tracer::Tracer;

const STUB_ADDRESS: u64 = 0x69fe_0000_0000;
const FUNCTION_ADDRESS: u64 = STUB_ADDRESS + RAW_CLOCK_STUB_CODE.len() as u64;
const OFFSET_ADDRESS: u64 = FUNCTION_ADDRESS + 8;
/// A smaller difference becomes part of the pause.
pub const MIN_SHIFT_NS: i64 = 1_000_000;

pub fn read_skew_ns() -> i64 {
    // A preemption between the two clocks only lowers a result.
    let read_difference =
        |_| read_clock_ns(ClockId::MonotonicRaw) - read_clock_ns(ClockId::Monotonic);
    (0..3).map(read_difference).max().expect("there are three")
}

/// Adds `shift_ns` to the raw clock of a skeleton, whose memory must be complete.
pub fn shift_raw_clock(tracer: &mut Tracer, tracee: &Tracee, shift_ns: i64) -> Result<()> {
    if !tracee.read_value(STUB_ADDRESS).is_ok_and(|code: [u8; _]| code == RAW_CLOCK_STUB_CODE) {
        install_stub(tracer, tracee).context("redirect the raw clock")?;
    }
    let offset_ns = tracee.read_value::<i64>(OFFSET_ADDRESS)? + shift_ns;
    Ok(tracee.memory.write_all_at(offset_ns.as_bytes(), OFFSET_ADDRESS)?)
}

fn install_stub(tracer: &mut Tracer, tracee: &Tracee) -> Result<()> {
    let (old_address, content) = read_vdso(tracee)?;
    let redirection = VdsoRedirection::plan_all(&content, &content)?;
    let mut ranges = [None; _];
    for entry in parse_mappings(&tracee.process.read_file("maps")?)? {
        if let Ok(MappingKind::Kernel(index)) = entry.classify() {
            ranges[usize::from(index)] = Some(entry.range);
        }
    }
    let new_address = relocate_kernel_mappings(tracer, tracee, ranges)?;
    let mut batch = Batch::new(tracee.process.host_pid);
    let stub_range = Some((STUB_ADDRESS, STUB_ADDRESS + PAGE_SIZE));
    for (index, range) in ranges.into_iter().chain([stub_range]).enumerate() {
        let Some((start, end)) = range else { continue };
        let protection = libc::PROT_READ | if index < VDSO_INDEX { 0 } else { libc::PROT_EXEC };
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED_NOREPLACE;
        batch.push(Sysno::mmap, words![start, end - start, protection, flags, -1_i32, 0]);
    }
    batch.run(tracer, tracee)?;
    let mut content = redirection.build_content(new_address);
    let offset =
        redirection.redirect_function(&mut content, "__vdso_clock_gettime", STUB_ADDRESS)?;
    tracee.memory.write_all_at(&content, old_address)?;
    tracee.memory.write_all_at(&RAW_CLOCK_STUB_CODE, STUB_ADDRESS)?;
    Ok(tracee.memory.write_all_at((new_address + offset).as_bytes(), FUNCTION_ADDRESS)?)
}
