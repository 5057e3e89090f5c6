//! Write tracking with userfaultfd and `PAGEMAP_SCAN`.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use super::check_result;

pub const UFFD_USER_MODE_ONLY: u64 = 1;
const UFFD_API: u64 = 0xaa;
const UFFD_FEATURE_WP_UNPOPULATED: u64 = 1 << 13;
const UFFD_FEATURE_WP_ASYNC: u64 = 1 << 15;
const UFFDIO_API: u64 = 0xc018_aa3f;
const UFFDIO_REGISTER: u64 = 0xc020_aa00;
const UFFDIO_UNREGISTER: u64 = 0x8010_aa01;
const UFFDIO_WRITEPROTECT: u64 = 0xc018_aa06;
const UFFDIO_REGISTER_MODE_WP: u64 = 2;
const PAGEMAP_SCAN: u64 = 0xc060_6610;
const PM_SCAN_WP_MATCHING: u64 = 1;
const PM_SCAN_CHECK_WPASYNC: u64 = 2;
const PAGE_IS_WRITTEN: u64 = 1 << 1;
const PAGE_IS_FILE: u64 = 1 << 2;
const PAGE_IS_PRESENT: u64 = 1 << 3;
const PAGE_IS_SWAPPED: u64 = 1 << 4;
const PAGE_IS_PFNZERO: u64 = 1 << 5;

/// Creates a userfaultfd for the calling process.
pub fn create_userfaultfd() -> io::Result<OwnedFd> {
    let flags = UFFD_USER_MODE_ONLY | libc::O_CLOEXEC as u64;
    // SAFETY: the call takes no pointer, and returns a new descriptor.
    unsafe {
        let fd = check_result(libc::syscall(libc::SYS_userfaultfd, flags))?;
        Ok(OwnedFd::from_raw_fd(fd as i32))
    }
}

/// Makes the kernel resolve the write faults of `userfaultfd` itself. It needs Linux 6.7.
pub fn enable_write_tracking(userfaultfd: &OwnedFd) -> io::Result<()> {
    let mut request = [UFFD_API, UFFD_FEATURE_WP_ASYNC | UFFD_FEATURE_WP_UNPOPULATED, 0];
    // SAFETY: `request` is a `struct uffdio_api`.
    check_result(unsafe { libc::ioctl(userfaultfd.as_raw_fd(), UFFDIO_API as _, &raw mut request) })
        .map(drop)
}

pub fn register_range(userfaultfd: &OwnedFd, start: u64, end: u64) -> io::Result<()> {
    let (fd, mut request) =
        (userfaultfd.as_raw_fd(), [start, end - start, UFFDIO_REGISTER_MODE_WP, 0]);
    // SAFETY: `request` is a `struct uffdio_register`.
    check_result(unsafe { libc::ioctl(fd, UFFDIO_REGISTER as _, &raw mut request) }).map(drop)
}

pub fn unregister_range(userfaultfd: &OwnedFd, start: u64, end: u64) -> io::Result<()> {
    let (fd, request) = (userfaultfd.as_raw_fd(), [start, end - start]);
    // SAFETY: `request` is a `struct uffdio_range`.
    check_result(unsafe { libc::ioctl(fd, UFFDIO_UNREGISTER as _, &raw const request) }).map(drop)
}

/// Marks the pages of a registered range as written, and removes the markers of discarded ones.
pub fn clear_protection(userfaultfd: &OwnedFd, (start, end): (u64, u64)) -> io::Result<()> {
    let (fd, mut request) = (userfaultfd.as_raw_fd(), [start, end - start, 0]);
    // SAFETY: `request` is a `struct uffdio_writeprotect`.
    check_result(unsafe { libc::ioctl(fd, UFFDIO_WRITEPROTECT as _, &raw mut request) }).map(drop)
}

/// The kernel's `struct page_region`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct PageRegion {
    pub start: u64,
    pub end: u64,
    categories: u64,
}

impl PageRegion {
    /// A discarded page of a file mapping leaves a marker that reads as swapped and not written,
    /// so swapped pages count as written.
    pub fn is_written(&self) -> bool {
        self.categories != 0
    }

    pub fn is_swapped(&self) -> bool {
        self.categories & PAGE_IS_SWAPPED != 0
    }
}

/// Whether a userfaultfd tracks the mapping that has the page at `address`.
pub fn is_page_tracked(pagemap: &impl AsRawFd, address: u64) -> io::Result<bool> {
    let mut region = PageRegion::default();
    let (end, output) = (address + 4096, &raw mut region as u64);
    let mut request = [96, PM_SCAN_CHECK_WPASYNC, address, end, 0, output, 1, 0, 0, 0, 0, 0];
    // SAFETY: `request` is a `struct pm_scan_arg`, whose output vector is `region`.
    match check_result(unsafe {
        libc::ioctl(pagemap.as_raw_fd(), PAGEMAP_SCAN as _, &raw mut request)
    }) {
        Err(error) if error.raw_os_error() == Some(libc::EPERM) => Ok(false),
        result => result.map(|_| true),
    }
}

/// Fills `regions` with the private pages from `start` to `end`. Returns their count, and the
/// address at which to continue. `should_protect` skips mappings that are not registered.
pub fn scan_private_pages(
    pagemap: &impl AsRawFd,
    (start, end): (u64, u64),
    is_file_backed: bool,
    should_protect: bool,
    regions: &mut [PageRegion],
) -> io::Result<(usize, u64)> {
    let flags = if should_protect { PM_SCAN_WP_MATCHING } else { 0 };
    // `PAGE_IS_FILE` costs a cache miss per page, so anonymous ranges omit it.
    let excluded = PAGE_IS_PFNZERO | if is_file_backed { PAGE_IS_FILE } else { 0 };
    // Holes must not match: protecting them would allocate page tables for every reservation.
    let (any_of, returned) = (PAGE_IS_PRESENT | PAGE_IS_SWAPPED, PAGE_IS_WRITTEN | PAGE_IS_SWAPPED);
    let (output, capacity) = (regions.as_mut_ptr() as u64, regions.len() as u64);
    let mut request =
        [96, flags, start, end, 0, output, capacity, 0, excluded, excluded, any_of, returned];
    // SAFETY: `request` is a `struct pm_scan_arg`, whose output vector is `regions`.
    let count = unsafe { libc::ioctl(pagemap.as_raw_fd(), PAGEMAP_SCAN as _, &raw mut request) };
    let count = check_result(count)? as usize;
    Ok((count, if count == regions.len() { request[4] } else { end }))
}
