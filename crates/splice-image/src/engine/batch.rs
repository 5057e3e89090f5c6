//! Batches of system calls that run inside stopped threads.
//!
//! During a move, each process maps a *control area*. Its first page has an interpreter for a table
//! of system calls, so a whole batch costs one ptrace round trip per thread.

use std::fs::File;
use std::marker::PhantomData;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use nix::sys::ptrace;
use nix::unistd::Pid;
use syscalls::Sysno;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::memory::mappings::read_vdso;
use super::memory::ranges::PAGE_SIZE;
use super::process::Process;
use super::sys::ptrace::{INTERPRETER_CODE, get_registers, set_registers};
use super::tracer::{Stop, Tracer, check_call_result};

/// No allocator or loader uses this part of the address space. It has a `syscall` instruction.
pub const CONTROL_ADDRESS: u64 = 0x6a00_0000_0000;
pub const CONTROL_END: u64 = CONTROL_ADDRESS + (64 << 20);
const INTERPRETER_ADDRESS: u64 = CONTROL_ADDRESS + SYSCALL_INSTRUCTION.len() as u64;
const DATA_ADDRESS: u64 = CONTROL_ADDRESS + PAGE_SIZE;
pub const SYSCALL_INSTRUCTION: [u8; 2] = [0x0f, 0x05];
/// The number, 6 arguments and the result.
type Row = [u64; 8];

/// Converts each argument of an injected call to a register's value.
macro_rules! words {
    ($($argument:expr),* $(,)?) => { [$($argument as u64),*] };
}
pub(crate) use words;

/// The address space of a process, with its control area.
pub struct Tracee {
    pub process: Arc<Process>,
    /// `/proc/PID/mem`, which ignores page protections. An `execve` disconnects it.
    pub memory: File,
}

impl Tracee {
    pub fn open(process: Arc<Process>) -> Result<Self> {
        let path = process.get_path("mem");
        let memory = File::options().read(true).write(true).open(&path);
        Ok(Self { process, memory: memory.with_context(|| format!("open {path}"))? })
    }

    pub fn read_value<T: FromBytes + IntoBytes>(&self, address: u64) -> Result<T> {
        let mut value = T::new_zeroed();
        let result = self.memory.read_exact_at(value.as_mut_bytes(), address);
        result.map(|()| value).with_context(|| format!("read address {address:#x}"))
    }

    /// Is false after the process has exited or executed another file.
    pub fn has_control_area(&self) -> bool {
        self.read_value::<[u8; 128]>(CONTROL_ADDRESS).is_ok_and(|code| code == INTERPRETER_CODE)
    }

    /// Overwrites the leader's registers. Forked processes do not inherit the area.
    pub fn map_control_area(&self, tracer: &mut Tracer) -> Result<()> {
        if self.has_control_area() {
            return Ok(());
        }
        let (vdso_address, vdso) = read_vdso(self)?;
        let offset = vdso.windows(2).position(|bytes| bytes == SYSCALL_INSTRUCTION);
        let address = vdso_address + offset.context("the vDSO has no syscall instruction")? as u64;
        let (tid, length) = (self.process.host_pid, CONTROL_END - CONTROL_ADDRESS);
        let flags = libc::MAP_PRIVATE
            | libc::MAP_ANONYMOUS
            | libc::MAP_NORESERVE
            | libc::MAP_FIXED_NOREPLACE;
        let writable = libc::PROT_READ | libc::PROT_WRITE;
        for (call, arguments) in [
            (Sysno::mmap, words![CONTROL_ADDRESS, length, writable, flags, u64::MAX, 0]),
            (Sysno::madvise, words![CONTROL_ADDRESS, length, libc::MADV_DONTFORK, 0, 0, 0]),
            (
                Sysno::mprotect,
                words![CONTROL_ADDRESS, PAGE_SIZE, libc::PROT_READ | libc::PROT_EXEC, 0, 0, 0],
            ),
        ] {
            tracer.inject_call(tid, address, call, arguments).context("map the control area")?;
        }
        Ok(self.memory.write_all_at(&INTERPRETER_CODE, CONTROL_ADDRESS)?)
    }

    /// Overwrites the leader's registers.
    pub fn unmap_control_area(&self, tracer: &mut Tracer) -> Result<()> {
        let arguments = words![CONTROL_ADDRESS, CONTROL_END - CONTROL_ADDRESS, 0, 0, 0, 0];
        tracer.inject_call(self.process.host_pid, CONTROL_ADDRESS, Sysno::munmap, arguments)
    }
}

/// The index of a call in its batch.
#[derive(Clone, Copy)]
pub struct Call(usize);

/// Memory of the control area that a call writes.
#[derive(Clone, Copy)]
pub struct Output<T> {
    pub address: u64,
    _type: PhantomData<T>,
}

/// Calls for one or more threads of a process. Each thread runs its calls in order, and a failed
/// call does not stop it. Different threads run concurrently.
pub struct Batch {
    data: Vec<u8>,
    rows: Vec<Row>,
    required_calls: Vec<usize>,
    /// The host's id of each thread, and the index of its first row.
    tables: Vec<(i32, usize)>,
}

impl Batch {
    /// The calls run in the thread `tid`, until [`Self::select_thread`].
    pub fn new(tid: i32) -> Self {
        Self {
            data: Vec::new(),
            rows: Vec::new(),
            required_calls: Vec::new(),
            tables: vec![(tid, 0)],
        }
    }

    /// Directs the following calls to `tid`, which is the current thread or a new one.
    pub fn select_thread(&mut self, tid: i32) {
        if self.tables.last().is_some_and(|table| table.0 != tid) {
            self.rows.push([u64::MAX; 8]);
            self.tables.push((tid, self.rows.len()));
        }
    }

    /// Appends a call whose failure makes [`Self::run`] fail.
    pub fn push<const N: usize>(&mut self, call: Sysno, arguments: [u64; N]) -> Call {
        self.required_calls.push(self.rows.len());
        self.push_fallible(call, arguments)
    }

    pub fn push_fallible<const N: usize>(&mut self, call: Sysno, arguments: [u64; N]) -> Call {
        let mut row = [call.id() as u64, 0, 0, 0, 0, 0, 0, 0];
        row[1..=N].copy_from_slice(&arguments);
        self.rows.push(row);
        Call(self.rows.len() - 1)
    }

    /// Returns the address that `value` will have in the process.
    pub fn store<T: IntoBytes + Immutable + ?Sized>(&mut self, value: &T) -> u64 {
        let address = DATA_ADDRESS + self.data.len() as u64;
        self.data.extend(value.as_bytes());
        self.data.resize(self.data.len().next_multiple_of(8), 0);
        address
    }

    pub fn store_path(&mut self, path: &Path) -> u64 {
        self.store(&[path.as_os_str().as_bytes(), &[0]].concat()[..])
    }

    pub fn reserve<T: FromBytes + IntoBytes + Immutable>(&mut self) -> Output<T> {
        Output { address: self.store(&T::new_zeroed()), _type: PhantomData }
    }

    /// Runs the calls. This overwrites the threads' registers, and their signals must be blocked.
    pub fn run(mut self, tracer: &mut Tracer, tracee: &Tracee) -> Result<BatchResults> {
        let mut results = BatchResults {
            rows_offset: self.data.len(),
            data: Vec::new(),
            created_tids: Vec::new(),
        };
        if self.rows.is_empty() {
            return Ok(results);
        }
        let tables = self.start(tracee)?;
        // Every thread must be stopped again before this returns, also after an error.
        let mut outcome = Ok(());
        for (tid, end_address) in tables {
            outcome =
                outcome.and(wait_for_table(tracer, tid, end_address, &mut results.created_tids));
        }
        outcome?;
        tracee.memory.read_exact_at(&mut self.data, DATA_ADDRESS)?;
        results.data = self.data;
        for index in self.required_calls {
            let row = &self.rows[index];
            check_call_result(Sysno::from(row[0] as u32), results.get(Call(index))).with_context(
                || format!("process {} with arguments {:x?}", tracee.process.pid, &row[1..7]),
            )?;
        }
        Ok(results)
    }

    /// Resumes the threads without waiting, for a table that ends in `exit` or `execve`.
    /// Returns each thread's id and the address of its table's end.
    pub fn start(&mut self, tracee: &Tracee) -> Result<Vec<(i32, u64)>> {
        self.rows.push([u64::MAX; 8]);
        let rows_address = DATA_ADDRESS + self.data.len() as u64;
        self.data.extend(self.rows.as_bytes());
        let length = self.data.len() as u64;
        ensure!(
            length <= CONTROL_END - DATA_ADDRESS,
            "a batch of {length} bytes exceeds the control area"
        );
        tracee
            .memory
            .write_all_at(&self.data, DATA_ADDRESS)
            .context("write to the control area")?;
        let get_address = |index: usize| rows_address + (index * size_of::<Row>()) as u64;
        let next_starts = self.tables.iter().skip(1).map(|table| table.1).chain([self.rows.len()]);
        let mut tables = Vec::new();
        for (&(tid, start), next_start) in self.tables.iter().zip(next_starts) {
            let mut registers = get_registers(tid)?;
            (registers.rip, registers.rsp) = (INTERPRETER_ADDRESS, CONTROL_END);
            (registers.rbx, registers.orig_rax) = (get_address(start), -1);
            set_registers(tid, registers)?;
            ptrace::cont(Pid::from_raw(tid), None)?;
            tables.push((tid, get_address(next_start - 1)));
        }
        Ok(tables)
    }
}

fn wait_for_table(
    tracer: &mut Tracer,
    tid: i32,
    end_address: u64,
    created_tids: &mut Vec<i32>,
) -> Result<()> {
    loop {
        match tracer.wait_for_stop(tid)? {
            Stop::Signal(libc::SIGSTOP) if get_registers(tid)?.rbx == end_address => return Ok(()),
            Stop::Event { event: libc::PTRACE_EVENT_CLONE | libc::PTRACE_EVENT_FORK, .. } => {
                let created_tid = ptrace::getevent(Pid::from_raw(tid))? as i32;
                tracer.wait_for_stop(created_tid)?;
                created_tids.push(created_tid);
            }
            // Another process's SIGSTOP is dropped: its SIGCONT may come before the batch ends.
            Stop::Signal(libc::SIGSTOP) | Stop::Event { .. } => {}
            Stop::Exited => bail!("thread {tid} was killed"),
            stop => bail!("thread {tid} reported {stop:?} during a batch"),
        }
        ptrace::cont(Pid::from_raw(tid), None)?;
    }
}

pub struct BatchResults {
    data: Vec<u8>,
    rows_offset: usize,
    /// The host's ids of the stopped threads and processes that `clone3` calls created.
    pub created_tids: Vec<i32>,
}

impl BatchResults {
    /// Returns the call's result, or its negated `errno`.
    pub fn get(&self, call: Call) -> i64 {
        self.load_at(self.rows_offset + (call.0 + 1) * size_of::<Row>() - 8)
    }

    pub fn load<T: FromBytes>(&self, output: Output<T>) -> T {
        self.load_at((output.address - DATA_ADDRESS) as usize)
    }

    fn load_at<T: FromBytes>(&self, offset: usize) -> T {
        T::read_from_prefix(&self.data[offset..]).expect("the batch reserved the value").0
    }
}
