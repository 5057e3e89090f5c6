//! The ptrace requests that `nix` lacks, or limits to signals below `SIGRTMIN`.

use std::io;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::check_result;

const NT_X86_XSTATE: usize = 0x202;
const PTRACE_GET_RSEQ_CONFIGURATION: u32 = 0x420f;
const PTRACE_PEEKSIGINFO_SHARED: u64 = 1;
/// The XSAVE area has 11,008 bytes with AMX.
const MAX_EXTENDED_STATE_BYTES: usize = 16 << 10;

// `rbx` points to rows of [number, 6 arguments, result], and a negative number ends the table.
// The end is a SIGSTOP, because a blocked SIGTRAP from `int3` would reset the program's handler.
// The first instruction is for single calls, and the table's interpreter follows it.
std::arch::global_asm!(
    ".pushsection .rodata",
    ".globl splice_image_interpreter",
    ".hidden splice_image_interpreter",
    "splice_image_interpreter: syscall",
    "2: mov rax, [rbx]; test rax, rax; js 3f",
    "mov rdi, [rbx+8]; mov rsi, [rbx+16]; mov rdx, [rbx+24]",
    "mov r10, [rbx+32]; mov r8, [rbx+40]; mov r9, [rbx+48]",
    "syscall; mov [rbx+56], rax; add rbx, 64; jmp 2b",
    "3: mov eax, {gettid}; syscall; mov edi, eax; mov esi, {sigstop}",
    "mov eax, {tkill}; syscall; jmp 3b",
    ".org splice_image_interpreter + 128",
    ".popsection",
    gettid = const libc::SYS_gettid,
    sigstop = const libc::SIGSTOP,
    tkill = const libc::SYS_tkill,
);

// SAFETY: the assembly above defines 128 read-only bytes under this name.
unsafe extern "C" {
    #[link_name = "splice_image_interpreter"]
    pub safe static INTERPRETER_CODE: [u8; 128];
}

/// The kernel's `struct user_regs_struct`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Registers {
    r15_to_r12: [u64; 4],
    rbp: u64,
    pub rbx: u64,
    r11: u64,
    r10: u64,
    r9: u64,
    r8: u64,
    pub rax: i64,
    rcx: u64,
    rdx: u64,
    rsi: u64,
    rdi: u64,
    /// The number of the system call that the thread is in, or -1.
    pub orig_rax: i64,
    pub rip: u64,
    pub cs: u64,
    eflags: u64,
    pub rsp: u64,
    segments: [u64; 7],
}

impl Registers {
    pub fn get_arguments(&self) -> [u64; 6] {
        [self.rdi, self.rsi, self.rdx, self.r10, self.r8, self.r9]
    }

    pub fn set_arguments(&mut self, arguments: [u64; 6]) {
        [self.rdi, self.rsi, self.rdx, self.r10, self.r8, self.r9] = arguments;
    }
}

/// A `siginfo_t`. The first field is the signal's number.
pub type SignalInfo = [u32; 32];

#[derive(Clone, Copy, Debug, Serialize, Deserialize, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct RseqRegistration {
    /// 0 if the thread has registered none.
    pub address: u64,
    pub length: u32,
    pub signature: u32,
    flags: u64,
}

/// # Safety
///
/// `data` must have the type and length that `request` reads or writes.
unsafe fn send_request<T>(request: u32, tid: i32, address: usize, data: &mut T) -> io::Result<i64> {
    // SAFETY: by this function's contract.
    check_result(unsafe { libc::syscall(libc::SYS_ptrace, request, tid, address, data as *mut T) })
}

pub fn get_registers(tid: i32) -> io::Result<Registers> {
    let mut registers = Registers::new_zeroed();
    // SAFETY: `Registers` has the layout of `user_regs_struct`.
    unsafe { send_request(libc::PTRACE_GETREGS as _, tid, 0, &mut registers) }.map(|_| registers)
}

pub fn set_registers(tid: i32, mut registers: Registers) -> io::Result<()> {
    // SAFETY: `Registers` has the layout of `user_regs_struct`.
    unsafe { send_request(libc::PTRACE_SETREGS as _, tid, 0, &mut registers) }.map(drop)
}

pub fn get_signal_mask(tid: i32) -> io::Result<u64> {
    let mut mask = 0u64;
    // SAFETY: the address argument is the length of `mask`.
    unsafe { send_request(libc::PTRACE_GETSIGMASK as _, tid, 8, &mut mask) }.map(|_| mask)
}

pub fn set_signal_mask(tid: i32, mut mask: u64) -> io::Result<()> {
    // SAFETY: the address argument is the length of `mask`.
    unsafe { send_request(libc::PTRACE_SETSIGMASK as _, tid, 8, &mut mask) }.map(drop)
}

pub fn get_rseq_registration(tid: i32) -> io::Result<RseqRegistration> {
    let (mut output, length) = (RseqRegistration::new_zeroed(), size_of::<RseqRegistration>());
    // SAFETY: the address argument is the length of `output`.
    unsafe { send_request(PTRACE_GET_RSEQ_CONFIGURATION, tid, length, &mut output) }.map(|_| output)
}

/// Returns the XSAVE area, whose length depends on the CPU.
pub fn get_extended_state(tid: i32) -> io::Result<Vec<u8>> {
    let mut state = vec![0; MAX_EXTENDED_STATE_BYTES];
    let mut vector = libc::iovec { iov_base: state.as_mut_ptr().cast(), iov_len: state.len() };
    // SAFETY: `vector` describes `state`.
    unsafe { send_request(libc::PTRACE_GETREGSET as _, tid, NT_X86_XSTATE, &mut vector) }?;
    state.truncate(vector.iov_len);
    Ok(state)
}

pub fn set_extended_state(tid: i32, state: &[u8]) -> io::Result<()> {
    let mut vector = libc::iovec { iov_base: state.as_ptr() as *mut _, iov_len: state.len() };
    // SAFETY: `vector` describes `state`, which the kernel only reads.
    unsafe { send_request(libc::PTRACE_SETREGSET as _, tid, NT_X86_XSTATE, &mut vector) }.map(drop)
}

/// Returns the queued signals of the thread `tid`, or those of its process.
pub fn peek_signals(tid: i32, is_process_wide: bool) -> io::Result<Vec<SignalInfo>> {
    let flags = if is_process_wide { PTRACE_PEEKSIGINFO_SHARED } else { 0 };
    let mut signals = Vec::new();
    loop {
        // `struct ptrace_peeksiginfo_args`: the offset, then the flags and a count of 1.
        let (arguments, mut signal) = ([signals.len() as u64, flags | 1 << 32], [0; 32]);
        let request = libc::PTRACE_PEEKSIGINFO as _;
        // SAFETY: `signal` has room for one `siginfo_t`.
        if unsafe { send_request(request, tid, arguments.as_ptr() as usize, &mut signal) }? == 0 {
            return Ok(signals);
        }
        signals.push(signal);
    }
}

/// Resumes `tid` from a signal-delivery stop, and delivers `signal`.
pub fn deliver_signal(tid: i32, signal: i32) -> io::Result<()> {
    // SAFETY: the request takes no pointer.
    check_result(unsafe { libc::ptrace(libc::PTRACE_CONT, tid, 0usize, signal as usize) }).map(drop)
}

/// Like [`deliver_signal`], but `tid` stops at the next entry or exit of a system call.
pub fn step_to_next_call(tid: i32, signal: i32) -> io::Result<()> {
    // SAFETY: the request takes no pointer.
    check_result(unsafe { libc::ptrace(libc::PTRACE_SYSCALL, tid, 0usize, signal as usize) })
        .map(drop)
}

/// Leaves `tid` in its group stop, which `SIGCONT` can then end.
pub fn listen_for_continuation(tid: i32) -> io::Result<()> {
    // SAFETY: the request takes no pointer.
    check_result(unsafe { libc::ptrace(libc::PTRACE_LISTEN, tid, 0usize, 0usize) }).map(drop)
}

/// Returns the call at which the filter has stopped `tid`.
pub fn get_reported_call(tid: i32) -> io::Result<libc::seccomp_data> {
    // `struct ptrace_syscall_info`: the kind and the architecture, two pointers, and the call.
    let mut words = [0u64; 11];
    // SAFETY: the address argument is the length of `words`.
    unsafe {
        send_request(libc::PTRACE_GET_SYSCALL_INFO as _, tid, size_of_val(&words), &mut words)
    }?;
    let [header, instruction_pointer, _, number, args @ .., _] = words;
    Ok(libc::seccomp_data {
        nr: number as i32,
        arch: (header >> 32) as u32,
        instruction_pointer,
        args,
    })
}

/// Returns the address and the length of the robust futex list's head.
pub fn get_robust_list(tid: i32) -> io::Result<[u64; 2]> {
    let (mut address, mut length) = (0u64, 0u64);
    // SAFETY: the kernel writes one word to each pointer.
    let result =
        unsafe { libc::syscall(libc::SYS_get_robust_list, tid, &raw mut address, &raw mut length) };
    check_result(result).map(|_| [address, length])
}

/// Returns the id of a tracee of the calling thread that has a status, and whether it has exited.
/// Without `tid`, the kernel visits all tracees.
pub fn peek_tracee(tid: Option<i32>, should_block: bool) -> io::Result<Option<(i32, bool)>> {
    let flags = libc::__WALL | libc::__WNOTHREAD | libc::WEXITED | libc::WNOWAIT;
    let flags = flags | if should_block { 0 } else { libc::WNOHANG };
    let (kind, tid) = tid.map_or((libc::P_ALL, 0), |tid| (libc::P_PID, tid));
    let mut info = SignalInfo::default();
    // SAFETY: `info` has room for one `siginfo_t`.
    check_result(unsafe { libc::syscall(libc::SYS_waitid, kind, tid, &raw mut info, flags, 0) })?;
    let [_, _, code, _, tid, ..] = info.map(|word| word as i32);
    Ok((tid != 0).then_some((tid, code != libc::CLD_TRAPPED)))
}

/// Returns the status of the tracee `tid` if it has stopped or exited.
pub fn take_status(tid: i32) -> io::Result<Option<i32>> {
    let (flags, mut status) = (libc::__WALL | libc::__WNOTHREAD | libc::WNOHANG, 0);
    // SAFETY: the kernel writes one `int` to `status`.
    match check_result(unsafe { libc::waitpid(tid, &raw mut status, flags) }) {
        // An `execve` has changed the thread's id.
        Err(error) if error.raw_os_error() == Some(libc::ECHILD) => Ok(None),
        result => Ok((result? != 0).then_some(status)),
    }
}
