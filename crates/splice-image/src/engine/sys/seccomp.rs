//! The installation of a seccomp filter.

use std::io;

use super::check_result;

/// Installs `filter` for the calling thread. It does not allocate.
pub fn install_filter(filter: &[libc::sock_filter]) -> io::Result<()> {
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_ptr().cast_mut() };
    // Without `SPEC_ALLOW`, some kernels enable speculation mitigations that slow the program.
    let (mode, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW);
    // SAFETY: `program` describes `filter`.
    check_result(unsafe { libc::syscall(libc::SYS_seccomp, mode, flags, &raw const program) })
        .map(drop)
}
