//! Finds changed pages with asynchronous userfaultfd write protection and `PAGEMAP_SCAN`.
//!
//! The tracking exists only during a move. Closing the userfaultfd ends it.

use std::fs::File;
use std::os::fd::OwnedFd;

use anyhow::{Context, Result};
use syscalls::Sysno;

use super::layout::{Backing, LayoutUpdate, Mapping, compare_layouts};
use super::mappings::{MappingFlags, MappingKind, MapsEntry, parse_mappings};
use super::pages::list_pages;
use super::ranges::{
    Range, append_range, has_overlap, intersect_ranges, subtract_ranges, unite_ranges,
};
use super::smaps::SmapsCursors;
use crate::engine::batch::{Batch, Tracee, words};
use crate::engine::files::FileCatalog;
use crate::engine::parallel::run_both;
use crate::engine::process::Process;
use crate::engine::refusals::RefusalList;
use crate::engine::sys::memory::{self, PageRegion};
use crate::engine::tracer::{Tracer, check_call_result};

const REGION_BUFFER_LENGTH: usize = 8192;

pub struct MemoryTracker {
    /// `None` for a process at its limit of descriptors. The freeze then copies all of its pages.
    userfaultfd: Option<OwnedFd>,
    pagemap: File,
    regions: Vec<PageRegion>,
    /// The layout that the target has.
    mappings: Vec<Mapping>,
    /// The private pages that the target has.
    copied: Vec<Range>,
    /// Mappings whose tracking has begun since the last round.
    registered: Vec<Range>,
    /// Registered ranges that may have protection bits of an earlier registration. A page with such
    /// a bit can be writable, and its writes are then never reported.
    uncleared: Vec<Range>,
    /// The last round's `maps` and `smaps`. The pause finds the flags that have changed alone.
    last_texts: [Vec<u8>; 2],
    cursors: SmapsCursors,
    /// Pages that the last round failed to read.
    pub unreadable: Vec<Range>,
}

#[derive(Default)]
struct ScannedPages {
    present: Vec<Range>,
    written: Vec<Range>,
    /// The pages of file mappings that are swapped out, or have the marker of a discarded page.
    ambiguous: Vec<Range>,
}

impl MemoryTracker {
    /// The process must be stopped.
    pub fn create(tracer: &mut Tracer, tracee: &Tracee) -> Result<Self> {
        Ok(Self {
            userfaultfd: create_userfaultfd(tracer, tracee)?,
            pagemap: File::open(tracee.process.get_path("pagemap"))?,
            regions: vec![PageRegion::default(); REGION_BUFFER_LENGTH],
            mappings: Vec::new(),
            copied: Vec::new(),
            registered: Vec::new(),
            uncleared: Vec::new(),
            last_texts: Default::default(),
            cursors: SmapsCursors::default(),
            unreadable: Vec::new(),
        })
    }

    /// Starts tracking the new mappings. The process must be stopped: the range of a mapping that it
    /// has replaced meanwhile would split the new one, and make its `mremap` fail.
    pub fn register_mappings(&mut self, maps: &[u8]) -> Result<()> {
        let Some(userfaultfd) = &self.userfaultfd else { return Ok(()) };
        let mut registered = Vec::new();
        for (start, end) in list_ranges(&parse_mappings(maps)?, MapsEntry::has_private_pages) {
            // After a failure the rounds skip the range, and the freeze copies all of it.
            if !memory::is_page_tracked(&self.pagemap, start)?
                && memory::register_range(userfaultfd, start, end).is_ok()
            {
                registered.push((start, end));
            }
        }
        self.registered = unite_ranges(&self.registered, &registered);
        self.uncleared = unite_ranges(&self.uncleared, &registered);
        Ok(())
    }

    /// Returns whether the mapping at `address` has existed at an earlier stop.
    pub fn is_tracked(&self, address: u64) -> bool {
        memory::is_page_tracked(&self.pagemap, address).unwrap_or(false)
    }

    fn mark_known_entries(&self, entries: &mut [MapsEntry]) {
        for entry in entries {
            entry.is_known = entry.is_tracked && !has_overlap(&self.uncleared, entry.range);
        }
    }

    /// Brings the new registrations among `entries` into a known state. That visits each page, so
    /// it is no part of a stop. It fails for a mapping that the process has replaced meanwhile.
    fn clear_protections(&mut self, entries: &[MapsEntry]) {
        let Some(userfaultfd) = &self.userfaultfd else { return };
        let tracked = list_ranges(entries, |entry| entry.is_tracked);
        let mut cleared = intersect_ranges(&tracked, &self.uncleared);
        self.registered = unite_ranges(&self.registered, &cleared);
        cleared.retain(|range| memory::clear_protection(userfaultfd, *range).is_ok());
        self.uncleared = subtract_ranges(&self.uncleared, &cleared);
    }

    /// Returns the layout's changes and the pages to copy since the previous call. The process may
    /// run, so the result is approximate, and a later call corrects it. Returns `None` if the
    /// process has exited or executed another file.
    pub fn scan_running(
        &mut self,
        tracee: &Tracee,
        files: &FileCatalog,
        max_cursor_count: usize,
    ) -> Result<Option<(LayoutUpdate, Vec<Range>)>> {
        let [last_maps, mut text] = std::mem::take(&mut self.last_texts);
        let maps = tracee.process.read_file("maps").unwrap_or_default();
        if maps != last_maps || !self.registered.is_empty() {
            text = tracee.process.read_file("smaps").unwrap_or_default();
        }
        if !tracee.has_control_area() {
            return Ok(None);
        }
        let mut entries = parse_mappings(&text)?;
        self.cursors.update_positions(&tracee.process, &entries, max_cursor_count);
        self.mark_known_entries(&mut entries);
        let mappings = convert_entries(&tracee.process, &mut entries, files, None)?;
        self.clear_protections(&entries);
        let pages = match scan_pages(&self.pagemap, &mut self.regions, &entries, true) {
            Err(_) if !tracee.has_control_area() => return Ok(None),
            result => result?,
        };
        let changes = self.record_changes(&entries, mappings, pages);
        self.last_texts = [maps, text];
        Ok(Some(changes))
    }

    /// Like [`Self::scan_running`], but exact, for a stopped process.
    pub fn scan_stopped(
        &mut self,
        tracee: &Tracee,
        maps: &[u8],
        files: &FileCatalog,
        refusals: &RefusalList,
    ) -> Result<(LayoutUpdate, Vec<Range>)> {
        let process = &*tracee.process;
        let cursors = std::mem::take(&mut self.cursors);
        let Self { userfaultfd, pagemap, regions, .. } = self;
        let is_tracked = |address| memory::is_page_tracked(pagemap, address).unwrap_or(false);
        let (pages, text) = run_both(
            || scan_pages(pagemap, regions, &parse_mappings(maps)?, false),
            || cursors.read_flags(process, userfaultfd.as_ref(), maps, is_tracked),
        );
        let (text, mut pages) = (text?, pages?);
        let mut entries = parse_mappings(&text)?;
        self.mark_known_entries(&mut entries);
        let mappings = convert_entries(process, &mut entries, files, Some(refusals))?;
        let private = list_ranges(&entries, MapsEntry::has_private_pages);
        let discarded = self.find_discarded_pages(tracee, &pages.ambiguous)?;
        let omitted = unite_ranges(&subtract_ranges(&[(0, u64::MAX)], &private), &discarded);
        pages.present = subtract_ranges(&pages.present, &omitted);
        pages.written = subtract_ranges(&pages.written, &omitted);
        Ok(self.record_changes(&entries, mappings, pages))
    }

    /// Returns the pages of `ambiguous` that follow their file again. The process must be stopped.
    fn find_discarded_pages(&mut self, tracee: &Tracee, ambiguous: &[Range]) -> Result<Vec<Range>> {
        let mut pages = ScannedPages::default();
        for &range in ambiguous {
            let userfaultfd = self.userfaultfd.as_ref();
            if userfaultfd.is_none_or(|it| memory::clear_protection(it, range).is_err()) {
                // In a mapping that is not tracked, a fault removes the marker.
                list_pages(&[range]).for_each(|address| drop(tracee.read_value::<u8>(address)));
            }
            pages.scan_range(&self.pagemap, &mut self.regions, range, true, false)?;
        }
        Ok(subtract_ranges(ambiguous, &pages.present))
    }

    fn record_changes(
        &mut self,
        entries: &[MapsEntry],
        mappings: Vec<Mapping>,
        pages: ScannedPages,
    ) -> (LayoutUpdate, Vec<Range>) {
        // A mapping that was not tracked throughout is new, or `mremap` has moved or joined it.
        let untracked =
            list_ranges(entries, |entry| entry.has_private_pages() && !entry.is_tracked);
        let replaced = unite_ranges(&untracked, &std::mem::take(&mut self.registered));
        let replaced = unite_ranges(&replaced, &self.uncleared);
        let mut update = compare_layouts(&self.mappings, &mappings, &self.copied, &replaced);
        let retained = subtract_ranges(&self.copied, &update.unmapped);
        update.discarded = subtract_ranges(&retained, &pages.present);
        let stale = std::mem::take(&mut self.unreadable);
        let missing = subtract_ranges(&pages.present, &subtract_ranges(&retained, &stale));
        (self.mappings, self.copied) = (mappings, pages.present);
        (update, unite_ranges(&pages.written, &missing))
    }
}

fn scan_pages(
    pagemap: &File,
    regions: &mut [PageRegion],
    entries: &[MapsEntry],
    should_protect: bool,
) -> Result<ScannedPages> {
    let mut runs: Vec<(Range, bool)> = Vec::new();
    for entry in entries.iter().filter(|entry| entry.has_private_pages()) {
        match (runs.last_mut(), entry.inode != 0) {
            (Some(last), is_file) if (last.0.1, last.1) == (entry.range.0, is_file) => {
                last.0.1 = entry.range.1
            }
            (_, is_file) => runs.push((entry.range, is_file)),
        }
    }
    let mut pages = ScannedPages::default();
    for (range, is_file) in runs {
        pages.scan_range(pagemap, regions, range, is_file, should_protect)?;
    }
    Ok(pages)
}

impl ScannedPages {
    /// The range must follow those of the earlier calls.
    fn scan_range(
        &mut self,
        pagemap: &File,
        regions: &mut [PageRegion],
        (mut start, end): Range,
        is_file: bool,
        should_protect: bool,
    ) -> Result<()> {
        while start < end {
            let count;
            (count, start) =
                memory::scan_private_pages(pagemap, (start, end), is_file, should_protect, regions)
                    .context("PAGEMAP_SCAN")?;
            for region in &regions[..count] {
                append_range(&mut self.present, (region.start, region.end));
                if region.is_written() {
                    append_range(&mut self.written, (region.start, region.end));
                }
                if is_file && region.is_swapped() {
                    append_range(&mut self.ambiguous, (region.start, region.end));
                }
            }
        }
        Ok(())
    }
}

/// A userfaultfd belongs to the address space of the process that creates it.
fn create_userfaultfd(tracer: &mut Tracer, tracee: &Tracee) -> Result<Option<OwnedFd>> {
    let mut batch = Batch::new(tracee.process.host_pid);
    let call = batch.push_fallible(Sysno::userfaultfd, [memory::UFFD_USER_MODE_ONLY]);
    let fd = batch.run(tracer, tracee)?.get(call);
    if fd == -i64::from(libc::EMFILE) {
        return Ok(None);
    }
    check_call_result(Sysno::userfaultfd, fd)?;
    let duplicate = tracee.process.duplicate_descriptor(fd as i32);
    let mut batch = Batch::new(tracee.process.host_pid);
    batch.push(Sysno::close, words![fd]);
    batch.run(tracer, tracee)?;
    let userfaultfd = duplicate?;
    memory::enable_write_tracking(&userfaultfd).context("enable write tracking")?;
    Ok(Some(userfaultfd))
}

fn list_ranges<'a>(
    entries: &[MapsEntry<'a>],
    predicate: impl Fn(&MapsEntry<'a>) -> bool,
) -> Vec<Range> {
    entries.iter().filter(|entry| predicate(entry)).map(|entry| entry.range).collect()
}

/// Removes the entries that cannot move. Only the last round reports them, in `refusals`, because
/// a running process may unmap them before.
fn convert_entries(
    process: &Process,
    entries: &mut Vec<MapsEntry>,
    files: &FileCatalog,
    refusals: Option<&RefusalList>,
) -> Result<Vec<Mapping>> {
    let mut mappings = Vec::with_capacity(entries.len());
    for entry in std::mem::take(entries) {
        let mapping = match (convert_entry(process, &entry, files), refusals) {
            (result, Some(refusals)) => refusals.filter_result(process, result)?,
            (result, None) => result.ok(),
        };
        if let Some(mapping) = mapping {
            mappings.push(mapping);
            entries.push(entry);
        }
    }
    Ok(mappings)
}

fn convert_entry(process: &Process, entry: &MapsEntry, files: &FileCatalog) -> Result<Mapping> {
    let base = entry.range.0.wrapping_sub(entry.offset);
    let (backing, flags) = match entry.classify()? {
        MappingKind::Anonymous => (Backing::Anonymous, entry.flags),
        MappingKind::Kernel(index) => (Backing::Kernel(index), MappingFlags::empty()),
        MappingKind::File => {
            (Backing::File { id: files.add_mapped_file(process, entry)?, base }, entry.flags)
        }
        MappingKind::SharedMemory => {
            (Backing::File { id: files.add_shared_memory(process, entry)?, base }, entry.flags)
        }
    };
    let MapsEntry { range, protection, protection_key, .. } = *entry;
    Ok(Mapping { range, backing, protection, protection_key, flags })
}
