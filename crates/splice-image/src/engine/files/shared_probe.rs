//! Examines shared memory that only its mappings give access to, while the program is stopped.
//!
//! Reading a hole would allocate it, so `mincore` finds the pages that exist. The program can also
//! regain an unmapped part with `mremap`, so a temporary duplicate of a mapping reads those.

use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::LazyLock;

use anyhow::{Result, bail, ensure};
use rustix::fs::{MemfdFlags, makedev, memfd_create};
use syscalls::Sysno;

use crate::Cause;
use crate::engine::batch::{Batch, Tracee, words};
use crate::engine::memory::mappings::{MapsEntry, parse_mappings};
use crate::engine::memory::pages::list_pages;
use crate::engine::memory::ranges::{
    PAGE_SIZE, Range, append_range, count_bytes, has_overlap, intersect_ranges, subtract_ranges,
    unite_ranges,
};
use crate::engine::process::{Fields, Process};
use crate::engine::tracer::Tracer;

/// The result for this much fits into the control area.
const MAX_QUERY_BYTES: u64 = 16 << 30;
const MAX_UNMAPPED_LENGTH: u64 = 64 << 30;
/// Each stop reads the existing pages of the unmapped parts.
const MAX_UNMAPPED_BYTES: u64 = 64 << 20;

/// The device of shared anonymous memory and of memfds.
static ANONYMOUS_DEVICE: LazyLock<Option<u64>> = LazyLock::new(|| {
    let file = std::fs::File::from(memfd_create("", MemfdFlags::CLOEXEC).ok()?);
    Some(file.metadata().ok()?.dev())
});

/// One mapping of the object.
pub struct View<'a> {
    pub tracee: &'a Tracee,
    pub entry: MapsEntry<'a>,
}

/// What the last stop has found.
#[derive(Default)]
pub struct ObjectExtent {
    /// A multiple of the page size.
    pub length: u64,
    /// The offsets that have had a page at any stop. All others are holes.
    pub existing: Vec<Range>,
    /// The offset and the content of each existing page that no process maps.
    pub unmapped_pages: Vec<(u64, Vec<u8>)>,
}

impl ObjectExtent {
    /// `views` are all mappings of the object. It overwrites their leaders' registers.
    pub fn update(&mut self, tracer: &mut Tracer, device: u64, views: &[View]) -> Result<()> {
        let mapped = views.iter().map(|view| view.entry.get_offsets());
        let mapped = mapped.fold(Vec::new(), |union, range| unite_ranges(&union, &[range]));
        let (start, end) = (mapped[0].0, mapped[mapped.len() - 1].1);
        let mut probe = Probe { tracer, views, device };
        self.length = probe.find_length(start, end)?;
        let reachable = [(start, self.length.max(start))];
        let mut unknown = subtract_ranges(&reachable, &self.existing);
        for view in views {
            let offsets = [view.entry.get_offsets()];
            for range in intersect_ranges(&unknown, &offsets) {
                self.existing = unite_ranges(&self.existing, &probe.list_existing(range)?);
            }
            unknown = subtract_ranges(&unknown, &offsets);
        }
        self.unmapped_pages.clear();
        for gap in subtract_ranges(&reachable, &mapped) {
            self.existing = unite_ranges(&self.existing, &probe.list_existing(gap)?);
            let ranges = intersect_ranges(&self.existing, &[gap]);
            let byte_count = count_bytes(&ranges) + self.unmapped_pages.len() as u64 * PAGE_SIZE;
            ensure!(byte_count <= MAX_UNMAPPED_BYTES, probe.describe_excess(MAX_UNMAPPED_BYTES));
            probe.access_offsets(gap, |_, tracee, base| {
                list_pages(&ranges).try_for_each(|offset| {
                    let mut page = vec![0; PAGE_SIZE as usize];
                    tracee.memory.read_exact_at(&mut page, base.wrapping_add(offset))?;
                    self.unmapped_pages.push((offset, page));
                    Ok(())
                })
            })?;
        }
        Ok(())
    }
}

struct Probe<'a> {
    tracer: &'a mut Tracer,
    views: &'a [View<'a>],
    device: u64,
}

impl Probe<'_> {
    /// The mapped offsets are between `start` and `end`. Pages beyond the object's end are unreadable.
    fn find_length(&mut self, start: u64, end: u64) -> Result<u64> {
        let (mut low, mut high) = (start, end);
        if self.is_readable(end - PAGE_SIZE)? {
            low = end;
            while self.is_readable(high)? {
                (low, high) = (high + PAGE_SIZE, high + (high - end) + PAGE_SIZE);
                ensure!(
                    high - end <= MAX_UNMAPPED_LENGTH,
                    self.describe_excess(MAX_UNMAPPED_LENGTH)
                );
            }
        }
        while low < high {
            let middle = low + (high - low) / PAGE_SIZE / 2 * PAGE_SIZE;
            match self.is_readable(middle)? {
                true => low = middle + PAGE_SIZE,
                false => high = middle,
            }
        }
        Ok(low)
    }

    fn describe_excess(&self, max_bytes: u64) -> Cause {
        let path = self.views[0].entry.path.display();
        Cause::Mapping(format!("a part of {path}, whose other parts exceed {max_bytes} bytes"))
    }

    fn is_readable(&mut self, offset: u64) -> Result<bool> {
        self.access_offsets((offset, offset + PAGE_SIZE), |_, tracee, base| {
            Ok(tracee.read_value::<u8>(base.wrapping_add(offset)).is_ok())
        })
    }

    /// Returns the parts of `offsets` that may be no holes.
    fn list_existing(&mut self, offsets: Range) -> Result<Vec<Range>> {
        let device = self.device;
        self.access_offsets(offsets, |tracer, tracee, base| {
            let mut existing = Vec::new();
            for start in (offsets.0..offsets.1).step_by(MAX_QUERY_BYTES as usize) {
                let length = MAX_QUERY_BYTES.min(offsets.1 - start);
                let mut states = vec![0_u8; (length / PAGE_SIZE) as usize];
                let mut batch = Batch::new(tracee.process.host_pid);
                let output = batch.store(&states[..]);
                batch.push(Sysno::mincore, [base.wrapping_add(start), length, output]);
                batch.run(tracer, tracee)?;
                tracee.memory.read_exact_at(&mut states, output)?;
                let pages = list_pages(&[(start, start + length)]).collect::<Vec<_>>();
                for (offset, _) in pages.into_iter().zip(states).filter(|it| it.1 & 1 == 1) {
                    append_range(&mut existing, (offset, offset + PAGE_SIZE));
                }
            }
            // `mincore` also reports a page on a disk as absent. This check must follow it.
            let addresses = (base.wrapping_add(offsets.0), base.wrapping_add(offsets.1));
            let is_exact = existing == [offsets]
                || is_in_memory(&tracee.process, device)? && !has_swapped_pages(tracee, addresses)?;
            Ok(if is_exact { existing } else { vec![offsets] })
        })
    }

    /// Passes `access` a process that maps `offsets`, and the address at which offset 0 would be.
    fn access_offsets<T>(
        &mut self,
        (start, end): Range,
        access: impl FnOnce(&mut Tracer, &Tracee, u64) -> Result<T>,
    ) -> Result<T> {
        let preceding = self.views.iter().filter(|view| view.entry.offset <= start);
        let view = preceding.max_by_key(|view| view.entry.get_offsets().1);
        let View { tracee, entry } = view.expect("no offset precedes the first mapping");
        let (base, mapped_end) = (entry.range.0.wrapping_sub(entry.offset), entry.get_offsets().1);
        if end <= mapped_end {
            return access(self.tracer, tracee, base);
        }
        // With an old length of 0, `mremap` leaves the mapping as it is, and adds another.
        let first_offset = start.min(mapped_end - PAGE_SIZE);
        let (old_address, length) = (base.wrapping_add(first_offset), end - first_offset);
        let mut batch = Batch::new(tracee.process.host_pid);
        let call = batch
            .push_fallible(Sysno::mremap, words![old_address, 0, length, libc::MREMAP_MAYMOVE]);
        let address = batch.run(self.tracer, tracee)?.get(call);
        if address < 0 {
            let (path, error) =
                (entry.path.display(), std::io::Error::from_raw_os_error(-address as i32));
            bail!(Cause::Mapping(format!("{path}, and cannot map more of it: {error}")));
        }
        let result = access(self.tracer, tracee, (address as u64).wrapping_sub(first_offset));
        let mut batch = Batch::new(tracee.process.host_pid);
        batch.push(Sysno::munmap, words![address, length]);
        batch.run(self.tracer, tracee).and(result)
    }
}

/// Returns whether `device` is that of a tmpfs.
fn is_in_memory(process: &Process, device: u64) -> Result<bool> {
    if Some(device) == *ANONYMOUS_DEVICE {
        return Ok(true);
    }
    let parse_device = |line: &str| {
        let (major, minor) = line.split(' ').nth(2)?.split_once(':')?;
        Some(makedev(major.parse().ok()?, minor.parse().ok()?))
    };
    let mounts = process.read_fields("mountinfo")?.0;
    Ok(mounts.lines().any(|line| line.contains(" - tmpfs ") && parse_device(line) == Some(device)))
}

fn has_swapped_pages(tracee: &Tracee, addresses: Range) -> Result<bool> {
    let host = Fields::read("/proc/meminfo".into())?;
    if host.get("SwapTotal")? == host.get("SwapFree")? {
        return Ok(false);
    }
    let text = tracee.process.read_file("smaps")?;
    let entries = parse_mappings(&text)?;
    Ok(entries.iter().any(|it| it.has_swapped_pages && has_overlap(&[it.range], addresses)))
}
