//! The system calls that a stop interrupts.
//!
//! The kernel restarts most of them from the registers, on any host. Two groups need more:
//!
//! - Relative sleeps, `poll` and `futex` keep their deadline in a *restart block*, which cannot be
//!   read or written. The target makes the same call with the remaining time, and interrupts it.
//! - `epoll_wait` and socket calls with a timeout fail with `EINTR`, although no handler ran.
//!
//! [`continuation`](super::continuation) keeps a socket's timeout, and completes partial transfers.

use anyhow::Result;
use nix::sys::ptrace;
use nix::unistd::Pid;
use rustc_hash::FxHashMap;
use std::os::unix::fs::FileExt;
use syscalls::Sysno;
use zerocopy::IntoBytes;

use super::remainder::is_transfer_call;
use crate::engine::batch::{CONTROL_ADDRESS, CONTROL_END, SYSCALL_INSTRUCTION, Tracee};
use crate::engine::stop::StoppedThread;
use crate::engine::sys::ptrace::{Registers, get_registers, get_rseq_registration};
use crate::engine::sys::{NANOSECONDS_PER_SECOND, join_time, split_time};
use crate::engine::tracer::Tracer;

const ERESTARTSYS: i64 = -512;
/// Restarts the call, unless a signal handler runs first.
pub const ERESTARTNOHAND: i64 = -514;
pub const ERESTART_RESTARTBLOCK: i64 = -516;
const RESTART_SYSCALL: i64 = libc::SYS_restart_syscall;
pub const INSTRUCTION_LENGTH: u64 = SYSCALL_INSTRUCTION.len() as u64;
const NANOSECONDS_PER_MILLISECOND: i64 = 1_000_000;

/// The calls that use a restart block, by the host's thread id. Once the kernel has restarted
/// one, the registers no longer name it.
#[derive(Default)]
pub struct InterruptedCalls(FxHashMap<i32, InterruptedCall>);

#[derive(Clone, Copy)]
pub struct InterruptedCall {
    number: i64,
    return_address: u64,
    arguments: [u64; 6],
    /// In the program's monotonic clock. It is never before the call's real deadline, and is
    /// `None` only until [`InterruptedCalls::observe_thread`] has seen the call.
    deadline_ns: Option<i64>,
}

impl InterruptedCall {
    /// Returns the call in `registers` if the kernel is about to replace its number.
    pub fn from_registers(registers: &Registers) -> Option<Self> {
        let number = registers.orig_rax;
        let is_replaced =
            registers.rax == ERESTART_RESTARTBLOCK && number >= 0 && number != RESTART_SYSCALL;
        let (return_address, arguments) = (registers.rip, registers.get_arguments());
        is_replaced.then_some(Self { number, return_address, arguments, deadline_ns: None })
    }
}

enum TimeoutArgument {
    /// The index of a pointer to a `timespec`, and that of a pointer for the remaining time.
    Timespec(usize, Option<usize>),
    Milliseconds(usize),
}

/// Returns `None` for a call whose deadline is absolute, or that has none.
fn find_relative_timeout(number: i64, arguments: &[u64; 6]) -> Option<TimeoutArgument> {
    match number {
        libc::SYS_nanosleep => Some(TimeoutArgument::Timespec(0, Some(1))),
        libc::SYS_clock_nanosleep => Some(TimeoutArgument::Timespec(2, Some(3))),
        libc::SYS_poll if arguments[2] as i32 >= 0 => Some(TimeoutArgument::Milliseconds(2)),
        libc::SYS_futex if arguments[1] as i32 & libc::FUTEX_CMD_MASK == libc::FUTEX_WAIT => {
            Some(TimeoutArgument::Timespec(3, None))
        }
        _ => None,
    }
}

/// Returns the call that the kernel has restarted without a ptrace stop, because another thread took
/// the signal that woke this one. Only four calls use a restart block, and their arguments remain.
fn infer_call(tracee: &Tracee, registers: &Registers) -> Option<i64> {
    const MAX_CLOCK_ID: u64 = 15;
    /// The default of `fs.nr_open`, and far below the address of any data.
    const MAX_POLL_COUNT: u64 = 1 << 20;
    let [first, second, third, fourth, ..] = registers.get_arguments();
    let is_time = |address| {
        let time = tracee.read_value::<[i64; 2]>(address);
        time.is_ok_and(|[seconds, rest]| {
            seconds >= 0 && (0..NANOSECONDS_PER_SECOND).contains(&rest)
        })
    };
    let futex_command = second as i32 & libc::FUTEX_CMD_MASK;
    let is_futex_wait = [libc::FUTEX_WAIT, libc::FUTEX_WAIT_BITSET].contains(&futex_command);
    let candidates = [
        (libc::SYS_clock_nanosleep, first <= MAX_CLOCK_ID && second == 0 && is_time(third)),
        (libc::SYS_nanosleep, is_time(first) && (second == 0 || is_time(second))),
        (
            libc::SYS_futex,
            first > MAX_CLOCK_ID && second < MAX_POLL_COUNT && is_futex_wait && is_time(fourth),
        ),
        (libc::SYS_poll, second < MAX_POLL_COUNT && (third >> 32 == 0 || third as i64 == -1)),
    ];
    let numbers = Vec::from_iter(candidates.into_iter().filter(|it| it.1).map(|it| it.0));
    // A `mov eax, NUMBER` before the instruction decides between several.
    let code = tracee.read_value::<[u8; 5]>(registers.rip - INSTRUCTION_LENGTH - 5).ok()?;
    let is_loaded = |number: &i64| code == [0xb8, *number as u8, 0, 0, 0];
    numbers.iter().copied().find(|number| numbers.len() == 1 || is_loaded(number))
}

pub fn has_relative_timeout(number: i64, arguments: &[u64; 6]) -> bool {
    match find_relative_timeout(number, arguments) {
        Some(TimeoutArgument::Timespec(index, _)) => arguments[index] != 0,
        timeout => timeout.is_some() || number == RESTART_SYSCALL,
    }
}

/// Returns the descriptor of a blocking `connect` that `registers` will restart.
pub fn find_interrupted_connect(registers: &Registers) -> Option<i32> {
    let is_restarted = [ERESTARTSYS, ERESTARTNOHAND].contains(&registers.rax);
    (registers.orig_rax == libc::SYS_connect && is_restarted)
        .then(|| registers.get_arguments()[0] as i32)
}

/// Whether a call that a stop has ended with `EINTR` can be repeated. A wait for events with a
/// timeout cannot: it would delay the program's timers, so it fails as after `SIGSTOP`.
fn can_repeat_call(number: i64, arguments: &[u64; 6]) -> bool {
    use Sysno::*;
    match Sysno::new(number as usize) {
        Some(epoll_wait | epoll_pwait) => (arguments[3] as i32) < 0,
        Some(epoll_pwait2) => arguments[3] == 0,
        Some(rt_sigtimedwait) => arguments[2] == 0,
        Some(semtimedop) => arguments[3] == 0,
        Some(semop) => true,
        _ => is_transfer_call(number),
    }
}

/// Returns whether a stop or an ignored signal would end the call with `EINTR`.
pub fn is_timed_wait(number: i64, arguments: &[u64; 6]) -> bool {
    use Sysno::*;
    let call = Sysno::new(number as usize);
    matches!(call, Some(epoll_wait | epoll_pwait | epoll_pwait2 | rt_sigtimedwait | semtimedop))
        && !can_repeat_call(number, arguments)
}

/// Returns whether `result` is that of a call which a signal or a stop has ended without progress.
pub fn is_interruption(result: i64) -> bool {
    result == -i64::from(libc::EINTR) || (ERESTART_RESTARTBLOCK..=ERESTARTSYS).contains(&result)
}

/// Makes a call that has failed with `EINTR` restart unless a handler runs, if that is exact.
/// Returns whether `registers` have changed.
pub fn repeat_interrupted_call(registers: &mut Registers) -> bool {
    let should_repeat = registers.rax == -i64::from(libc::EINTR)
        && can_repeat_call(registers.orig_rax, &registers.get_arguments());
    if should_repeat {
        registers.rax = ERESTARTNOHAND;
    }
    should_repeat
}

impl InterruptedCalls {
    /// Records the call of a thread that has just stopped, and adjusts the registers to resume with.
    /// `signaled_call` is the last one that a signal has interrupted since the previous stop.
    /// `is_same_sleep` says that the call of the previous stop has not returned.
    pub fn observe_thread(
        &mut self,
        tracee: &Tracee,
        thread: &mut StoppedThread,
        signaled_call: Option<InterruptedCall>,
        is_same_sleep: bool,
        now_ns: i64,
    ) {
        let registers = &mut thread.registers;
        let arguments = registers.get_arguments();
        let mut known = signaled_call
            .or(self.0.remove(&thread.host_tid))
            .filter(|call| call.arguments == arguments);
        // The kernel may have prepared the restart, without the thread having run since.
        if registers.rax == RESTART_SYSCALL
            && known.is_some_and(|call| call.return_address == registers.rip + INSTRUCTION_LENGTH)
        {
            registers.rip += INSTRUCTION_LENGTH;
            (registers.orig_rax, registers.rax) = (RESTART_SYSCALL, ERESTART_RESTARTBLOCK);
        }
        known = known.filter(|call| {
            registers.orig_rax == RESTART_SYSCALL && call.return_address == registers.rip
        });
        let number = match known {
            Some(call) => call.number,
            None if registers.orig_rax == RESTART_SYSCALL => {
                infer_call(tracee, registers).unwrap_or(RESTART_SYSCALL)
            }
            None => registers.orig_rax,
        };
        repeat_interrupted_call(registers);
        if registers.rax != ERESTART_RESTARTBLOCK || number < 0 || number == RESTART_SYSCALL {
            return;
        }
        let read_deadline = |start_ns: i64, address| {
            Some(start_ns.saturating_add(join_time(tracee.read_value(address).ok()?)))
        };
        let start_ns = thread.sleep_start_ns.unwrap_or(now_ns);
        let known_deadline = known.and_then(|call| call.deadline_ns).filter(|_| is_same_sleep);
        let deadline_ns = match find_relative_timeout(number, &arguments) {
            None => return (registers.orig_rax, registers.rax) = (number, ERESTARTNOHAND),
            Some(TimeoutArgument::Timespec(_, Some(index))) if arguments[index] != 0 => {
                read_deadline(now_ns, arguments[index])
            }
            Some(TimeoutArgument::Timespec(index, _)) => {
                known_deadline.or_else(|| read_deadline(start_ns, arguments[index]))
            }
            Some(TimeoutArgument::Milliseconds(index)) => known_deadline.or(Some(
                start_ns + i64::from(arguments[index] as i32) * NANOSECONDS_PER_MILLISECOND,
            )),
        };
        if deadline_ns.is_some() {
            self.0.insert(
                thread.host_tid,
                InterruptedCall { number, return_address: registers.rip, arguments, deadline_ns },
            );
        }
    }

    /// Returns the registers for the image, and the deadline of a call that needs a restart block.
    pub fn export_call(&self, thread: &StoppedThread) -> (Registers, Option<i64>) {
        let (mut registers, call) = (thread.registers, self.0.get(&thread.host_tid));
        if let Some(call) = call {
            registers.orig_rax = call.number;
        } else if registers.rax == ERESTART_RESTARTBLOCK && registers.orig_rax >= 0 {
            // The kernel has restarted the call without a ptrace stop, so its number is lost.
            registers.rax = -i64::from(libc::EINTR);
        }
        (registers, call.and_then(|call| call.deadline_ns))
    }

    /// Gives the thread `host_tid` the restart block for the call in `registers`. If the call
    /// completes instead, `registers` gets its result.
    pub fn import_call(
        &mut self,
        tracer: &mut Tracer,
        tracee: &Tracee,
        host_tid: i32,
        registers: &mut Registers,
        [now_ns, deadline_ns]: [i64; 2],
    ) -> Result<()> {
        let (number, arguments) = (registers.orig_rax, registers.get_arguments());
        let (mut shortened, remaining_ns) = (arguments, deadline_ns.saturating_sub(now_ns).max(0));
        match find_relative_timeout(number, &arguments) {
            Some(TimeoutArgument::Timespec(index, _)) => {
                shortened[index] = CONTROL_END - 16;
                tracee
                    .memory
                    .write_all_at(split_time(remaining_ns).as_bytes(), shortened[index])?;
            }
            Some(TimeoutArgument::Milliseconds(index)) => {
                shortened[index] = (remaining_ns as u64)
                    .div_ceil(NANOSECONDS_PER_MILLISECOND as u64)
                    .min(i32::MAX as u64);
            }
            None => anyhow::bail!("system call {number} has no relative timeout"),
        }
        tracer.enter_call(host_tid, CONTROL_ADDRESS, Sysno::from(number as u32), shortened)?;
        ptrace::interrupt(Pid::from_raw(host_tid))?;
        tracer.step_to_system_call(host_tid)?;
        registers.rax = get_registers(host_tid)?.rax;
        let deadline_ns = Some(deadline_ns);
        self.0.insert(
            host_tid,
            InterruptedCall { number, return_address: registers.rip, arguments, deadline_ns },
        );
        tracer.step_to_signal_handling(host_tid)
    }
}

/// A batch makes the kernel forget the active critical section, so its abort is applied here.
pub fn abort_restartable_sequence(tracee: &Tracee, thread: &mut StoppedThread) -> Result<()> {
    let registration = get_rseq_registration(thread.host_tid)?;
    if registration.address == 0 {
        return Ok(());
    }
    let [_, section_address]: [u64; 2] = tracee.read_value(registration.address)?;
    if section_address != 0 {
        let [_, start, length, abort_address]: [u64; 4] = tracee.read_value(section_address)?;
        if thread.registers.rip.wrapping_sub(start) < length {
            thread.registers.rip = abort_address;
        }
    }
    Ok(())
}
