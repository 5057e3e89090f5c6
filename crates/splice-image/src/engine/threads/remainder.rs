//! Finds what remains of a blocking call that a ptrace stop has ended early.
//!
//! The answer depends only on the registers, the memory and the descriptors, so the target of a
//! move finds the same one as the source.

use std::fs::{File, FileType};
use std::io::Seek;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::time::Duration;

use libc::{MSG_DONTWAIT, MSG_NOSIGNAL, MSG_PEEK, MSG_WAITALL, POLLIN, POLLOUT};
use rustix::event::PollFlags;
use rustix::fs::OFlags;
use rustix::net::sockopt::{self, Timeout};
use rustix::net::{AddressFamily, SocketType};
use syscalls::Sysno::{self, *};
use zerocopy::{FromBytes, IntoBytes};

use super::interrupted::ERESTARTNOHAND;
use crate::engine::batch::words;
use crate::engine::process::{Process, ThreadMemory};
use crate::engine::sys::descriptor::{get_option, poll_descriptor};
use crate::engine::sys::ptrace::Registers;

/// The kernel's `MAX_RW_COUNT`.
const MAX_TRANSFER_BYTES: u64 = 0x7fff_f000;
/// The major number of `/dev/zero` and `/dev/urandom`, whose reads end only at a signal.
const MEMORY_DEVICE_MAJOR: u32 = 1;
const MESSAGE_HEADER_BYTES: u64 = size_of::<libc::mmsghdr>() as u64;

/// The next call of an unfinished transfer.
#[derive(Clone, Copy)]
pub struct Remainder {
    pub call: Sysno,
    pub arguments: [u64; 6],
    /// Whether it is the original call, whose result replaces the count instead of adding to it.
    pub is_repetition: bool,
    pub wait: Option<SocketWait>,
}

/// A `poll` that precedes the call. It keeps the socket's timeout, and leaves a reset pending for
/// the program's next call, as a transfer that has made progress does.
#[derive(Clone, Copy)]
pub struct SocketWait {
    pub fd: i32,
    pub events: i16,
    pub timeout: Option<Duration>,
    /// Whether the kernel applies `timeout` to the whole call, and not to each part.
    pub is_total_timeout: bool,
    /// The error of a call that times out without progress.
    pub timeout_errno: i32,
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Input,
    Output,
}

/// Returns the direction of `call`, and the index of the descriptor on which it blocks.
fn classify_call(call: Sysno) -> Option<(Direction, usize)> {
    match call {
        read | readv | preadv2 | recvfrom | recvmsg | recvmmsg | accept | accept4 | getrandom => {
            Some((Direction::Input, 0))
        }
        write | writev | pwritev2 | sendto | sendmsg | sendmmsg | sendfile | connect => {
            Some((Direction::Output, 0))
        }
        splice | copy_file_range => Some((Direction::Output, 2)),
        _ => None,
    }
}

pub fn is_transfer_call(number: i64) -> bool {
    Sysno::new(number as usize).and_then(classify_call).is_some()
}

pub fn is_input_call(number: i64) -> bool {
    matches!(Sysno::new(number as usize).and_then(classify_call), Some((Direction::Input, _)))
}

/// Returns the descriptor on which the transfer `number` blocks.
pub fn find_blocking_descriptor(number: i64, arguments: &[u64; 6]) -> Option<i32> {
    let call = Sysno::new(number as usize).filter(|call| *call != getrandom)?;
    classify_call(call).map(|(_, index)| arguments[index] as i32)
}

/// Is false for most stops, and needs no system call.
pub fn may_have_remainder(registers: &Registers) -> bool {
    (registers.rax > 0 || registers.rax == ERESTARTNOHAND) && is_transfer_call(registers.orig_rax)
}

/// Returns whether the call in `registers` has made progress on a descriptor.
pub fn is_partial_transfer(registers: &Registers) -> bool {
    let has_count =
        ![libc::SYS_getrandom, libc::SYS_accept, libc::SYS_accept4].contains(&registers.orig_rax);
    registers.rax > 0 && has_count && is_transfer_call(registers.orig_rax)
}

/// Returns `None` if the call in `registers` is complete, or if the kernel restarts it exactly.
pub fn find_remainder(process: &Process, tid: i32, registers: &Registers) -> Option<Remainder> {
    let call = Sysno::new(registers.orig_rax as usize).filter(|_| may_have_remainder(registers))?;
    let (direction, fd_index) = classify_call(call)?;
    let (arguments, memory) = (registers.get_arguments(), ThreadMemory(tid));
    let count = registers.rax.max(0) as u64;
    let transfer = Transfer { process, memory, call, arguments, direction, count };
    match call {
        getrandom => transfer.continue_random_bytes(),
        _ if count == 0 => transfer.repeat_with_timeout(fd_index),
        accept | accept4 | connect => None,
        sendfile | splice | copy_file_range => transfer.continue_copy(fd_index),
        sendmmsg | recvmmsg => transfer.continue_messages(),
        _ => transfer.continue_buffers(),
    }
}

struct Transfer<'a> {
    process: &'a Process,
    memory: ThreadMemory,
    call: Sysno,
    arguments: [u64; 6],
    direction: Direction,
    /// The bytes or messages that the call has transferred.
    count: u64,
}

struct Descriptor {
    fd: i32,
    file: File,
    kind: FileType,
    device: u64,
}

impl Transfer<'_> {
    fn continue_random_bytes(&self) -> Option<Remainder> {
        let [address, length, flags, ..] = self.arguments;
        let (address, length) =
            find_rest(&[[address, length]], self.count).filter(|_| self.count > 0)?;
        Some(build_remainder(getrandom, words![address, length, flags, 0, 0, 0], None))
    }

    fn repeat_with_timeout(&self, fd_index: usize) -> Option<Remainder> {
        let find_wait = |index, direction| {
            let wait = self.open_blocking(index)?.plan_wait(direction, self.call);
            wait.filter(|wait| wait.timeout.is_some())
        };
        // `splice` can also read from a socket.
        let wait = find_wait(fd_index, self.direction)
            .or_else(|| (self.call == splice).then(|| find_wait(0, Direction::Input))?)?;
        Some(self.repeat_call(Some(wait)))
    }

    fn repeat_call(&self, wait: Option<SocketWait>) -> Remainder {
        Remainder { is_repetition: true, ..build_remainder(self.call, self.arguments, wait) }
    }

    /// The kernel has already advanced the offsets. Such a call ends with its input.
    fn continue_copy(&self, output_index: usize) -> Option<Remainder> {
        let mut arguments = self.arguments;
        let (input_index, offset_address, length_index) = match self.call {
            sendfile => (1, arguments[2], 3),
            _ => (0, arguments[1], 4),
        };
        let (output, input) = (self.open_blocking(output_index)?, self.open(input_index)?);
        let available_bytes = match input.kind.is_file() {
            true if offset_address != 0 => {
                input.file.metadata().ok()?.len().saturating_sub(self.read_value(offset_address)?)
            }
            true => {
                let position = (&input.file).stream_position().ok()?;
                input.file.metadata().ok()?.len().saturating_sub(position)
            }
            false => rustix::io::ioctl_fionread(&input.file).ok()?,
        };
        arguments[length_index] = find_rest(&[[0, arguments[length_index]]], self.count)?.1;
        if self.call == splice {
            arguments[5] |= u64::from(libc::SPLICE_F_NONBLOCK);
        }
        // A copy into a pipe ends when the pipe is full.
        (available_bytes > 0 && !output.kind.is_fifo()).then(|| {
            build_remainder(self.call, arguments, output.plan_wait(self.direction, self.call))
        })
    }

    fn continue_messages(&self) -> Option<Remainder> {
        let mut arguments = self.arguments;
        let (total_count, flags) = (u64::from(arguments[2] as u32), arguments[3] as i32);
        let descriptor = self.open_blocking(0)?;
        let is_waiting = flags & (MSG_DONTWAIT | libc::MSG_WAITFORONE) == 0
            && self.count < total_count.min(libc::UIO_MAXIOV as u64);
        // On a stream, the count includes a message that was transferred in part.
        if !is_waiting || descriptor.is_stream_socket() {
            return None;
        }
        // `recvmmsg` stores its interruption as the socket's error, and the time that it has left.
        if self.call == recvmmsg
            && poll_descriptor(&descriptor.file, PollFlags::ERR).contains(PollFlags::ERR)
        {
            let _ = sockopt::socket_error(&descriptor.file);
        } else if self.call == recvmmsg && arguments[4] != 0 {
            self.read_value::<[u64; 2]>(arguments[4]).filter(|timeout| *timeout != [0; 2])?;
        }
        arguments[1] += self.count * MESSAGE_HEADER_BYTES;
        arguments[2] = total_count - self.count;
        Some(build_remainder(self.call, arguments, descriptor.plan_wait(self.direction, self.call)))
    }

    /// Each call covers one buffer, so the program's vectors stay unchanged.
    fn continue_buffers(&self) -> Option<Remainder> {
        let [fd, address, length, fourth, _, sixth] = self.arguments;
        let (buffers, flags, has_control_data) = match self.call {
            read | write => (vec![[address, length]], 0, false),
            sendto | recvfrom => (vec![[address, length]], fourth as i32, false),
            preadv2 | pwritev2 if sixth as i32 & libc::RWF_NOWAIT != 0 => return None,
            sendmsg | recvmsg => {
                // `struct msghdr` starts with the name's address and length.
                let [_, _, vector_address, buffer_count, control_address] =
                    self.read_value::<[u64; 5]>(address)?;
                let buffers = self.read_vector(vector_address, buffer_count)?;
                (buffers, length as i32, control_address != 0)
            }
            _ => (self.read_vector(address, length)?, 0, false),
        };
        let (address, mut length) = find_rest(&buffers, self.count)?;
        let descriptor =
            self.open_blocking(0).filter(|_| flags & (MSG_DONTWAIT | libc::MSG_OOB) == 0)?;
        let is_output = self.direction == Direction::Output;
        if !descriptor.is_stream_socket() {
            let is_complete_without_signal = match is_output {
                true => descriptor.kind.is_fifo() || descriptor.kind.is_char_device(),
                false => {
                    descriptor.kind.is_char_device()
                        && rustix::fs::major(descriptor.device) == MEMORY_DEVICE_MAJOR
                }
            };
            let (call, arguments) =
                (if is_output { write } else { read }, [fd, address, length, 0, 0, 0]);
            return is_complete_without_signal.then(|| build_remainder(call, arguments, None));
        }
        if !is_output {
            if flags & MSG_WAITALL == 0 {
                let missing_bytes = descriptor.get_low_water_mark().checked_sub(self.count);
                length = length.min(missing_bytes.filter(|count| *count > 0)?);
            }
            // Control data ends such a call anyway, and the size of its buffer is overwritten.
            if has_control_data && descriptor.is_unix_socket() {
                return None;
            }
            if flags & MSG_PEEK != 0 {
                return Some(self.repeat_call(None));
            }
        }
        let wait = descriptor.plan_wait(self.direction, self.call);
        let (call, flags) = match is_output {
            true => (sendto, flags & !libc::MSG_FASTOPEN | MSG_NOSIGNAL),
            false => (recvfrom, flags | MSG_WAITALL),
        };
        let has_timeout = wait.is_some_and(|wait| wait.timeout.is_some());
        let flags = flags | if has_timeout { MSG_DONTWAIT } else { 0 };
        Some(build_remainder(call, words![fd, address, length, flags, 0, 0], wait))
    }

    /// The interrupted call has held the file until now, so the duplicate delays no `close`.
    fn open(&self, argument_index: usize) -> Option<Descriptor> {
        let fd = self.arguments[argument_index] as i32;
        let file = File::from(self.process.duplicate_descriptor(fd).ok()?);
        let metadata = file.metadata().ok()?;
        Some(Descriptor { fd, file, kind: metadata.file_type(), device: metadata.rdev() })
    }

    fn open_blocking(&self, argument_index: usize) -> Option<Descriptor> {
        self.open(argument_index).filter(|descriptor| {
            rustix::fs::fcntl_getfl(&descriptor.file).is_ok_and(|it| !it.contains(OFlags::NONBLOCK))
        })
    }

    fn read_value<T: FromBytes + IntoBytes>(&self, address: u64) -> Option<T> {
        let mut value = T::new_zeroed();
        self.memory.read(address, value.as_mut_bytes()).ok().map(|()| value)
    }

    fn read_vector(&self, address: u64, buffer_count: u64) -> Option<Vec<[u64; 2]>> {
        let mut buffers = vec![[0; 2]; buffer_count.min(libc::UIO_MAXIOV as u64) as usize];
        self.memory.read(address, buffers.as_mut_bytes()).ok().map(|()| buffers)
    }
}

impl Descriptor {
    fn is_stream_socket(&self) -> bool {
        sockopt::socket_type(&self.file) == Ok(SocketType::STREAM)
    }

    fn is_unix_socket(&self) -> bool {
        sockopt::socket_domain(&self.file) == Ok(AddressFamily::UNIX)
    }

    fn get_low_water_mark(&self) -> u64 {
        get_option::<i32>(&self.file, libc::SOL_SOCKET, libc::SO_RCVLOWAT).unwrap_or(1) as u64
    }

    /// Returns `None` unless this is a socket on which `poll` waits like `call`.
    fn plan_wait(&self, direction: Direction, call: Sysno) -> Option<SocketWait> {
        let (events, option) = match direction {
            Direction::Input if self.get_low_water_mark() > 1 => return None,
            Direction::Input => (POLLIN, Timeout::Recv),
            Direction::Output => (POLLOUT, Timeout::Send),
        };
        let timeout = sockopt::socket_timeout(&self.file, option).ok()?;
        let is_unix = self.is_unix_socket();
        let has_parts = matches!(call, sendfile | splice | sendmmsg | recvmmsg)
            || is_unix && direction == Direction::Output;
        let timeout_errno =
            if call == connect && !is_unix { libc::EINPROGRESS } else { libc::EAGAIN };
        let is_total_timeout = !has_parts;
        Some(SocketWait { fd: self.fd, events, timeout, is_total_timeout, timeout_errno })
    }
}

fn build_remainder(call: Sysno, arguments: [u64; 6], wait: Option<SocketWait>) -> Remainder {
    Remainder { call, arguments, is_repetition: false, wait }
}

/// Returns the address and the length of the rest of the first buffer that `count` bytes do not fill.
fn find_rest(buffers: &[[u64; 2]], count: u64) -> Option<(u64, u64)> {
    let limit = MAX_TRANSFER_BYTES.checked_sub(count).filter(|limit| *limit > 0)?;
    let mut offset = count;
    for &[address, length] in buffers {
        if offset < length {
            return Some((address.wrapping_add(offset), limit.min(length - offset)));
        }
        offset -= length;
    }
    None
}
