//! Captures the state of stopped threads, and restores it into the skeleton's.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use syscalls::Sysno;

use super::credentials::Credentials;
use super::interrupted::InterruptedCalls;
use super::scheduling::Scheduling;
use crate::engine::batch::{Batch, BatchResults, words};
use crate::engine::program::Launch;
use crate::engine::stop::StoppedThread;
use crate::engine::sys::ptrace::{self, Registers, RseqRegistration, SignalInfo};

const NODE_COUNT: u64 = 1024;
type NodeMask = [u64; NODE_COUNT as usize / 64];

#[derive(Serialize, Deserialize)]
pub struct ThreadState {
    /// The id in the program's namespace.
    pub tid: i32,
    pub registers: Registers,
    /// The deadline of the interrupted call, if that needs a restart block.
    pub call_deadline_ns: Option<i64>,
    /// The end of the timeout of a call that blocks on a socket.
    pub socket_deadline_ns: Option<i64>,
    /// The XSAVE area without its trailing zeros.
    #[serde(with = "serde_bytes")]
    extended_state: Vec<u8>,
    signal_mask: u64,
    pub pending_signals: Vec<SignalInfo>,
    alternate_stack: [u64; 3],
    clear_tid_address: u64,
    robust_list: [u64; 2],
    rseq: RseqRegistration,
    name: [u8; 16],
    personality: i64,
    parent_death_signal: i32,
    timer_slack_ns: i64,
    /// The mode and the nodes of `set_mempolicy`.
    memory_policy: (i32, NodeMask),
    scheduling: Scheduling,
    credentials: Credentials,
}

impl ThreadState {
    /// Appends the thread's queries to `batch`, and returns the function that reads their results.
    /// The caller adds the pending signals.
    pub fn push_queries(
        batch: &mut Batch,
        thread: &StoppedThread,
        launch: &Launch,
        calls: &InterruptedCalls,
    ) -> Result<impl FnOnce(&BatchResults) -> Result<Self> + use<>> {
        let (host_tid, signal_mask) = (thread.host_tid, thread.signal_mask);
        let (registers, call_deadline_ns) = calls.export_call(thread);
        let socket_deadline_ns = thread.socket_deadline_ns;
        let mut extended_state = ptrace::get_extended_state(host_tid)?;
        let used_words = extended_state.as_chunks::<8>().0.iter().rposition(|word| *word != [0; 8]);
        extended_state.truncate(used_words.map_or(0, |index| 8 * (index + 1)));
        let (robust_list, rseq) =
            (ptrace::get_robust_list(host_tid)?, ptrace::get_rseq_registration(host_tid)?);
        let scheduling = Scheduling::read(host_tid)?.subtract(&launch.scheduling);

        batch.select_thread(host_tid);
        let (stack, clear_tid, name, death_signal) =
            (batch.reserve(), batch.reserve(), batch.reserve(), batch.reserve());
        batch.push(Sysno::sigaltstack, [0, stack.address]);
        batch.push(Sysno::prctl, words![libc::PR_GET_TID_ADDRESS, clear_tid.address]);
        batch.push(Sysno::prctl, words![libc::PR_GET_NAME, name.address]);
        batch.push(Sysno::prctl, words![libc::PR_GET_PDEATHSIG, death_signal.address]);
        let (policy_mode, policy_nodes) = (batch.reserve::<i32>(), batch.reserve::<NodeMask>());
        batch.push_fallible(
            Sysno::get_mempolicy,
            [policy_mode.address, policy_nodes.address, NODE_COUNT],
        );
        let tid_call = batch.push(Sysno::gettid, []);
        let personality_call = batch.push(Sysno::personality, words![u32::MAX]);
        let slack_call = batch.push(Sysno::prctl, words![libc::PR_GET_TIMERSLACK]);
        let read_credentials = Credentials::push_queries(batch, launch.is_root_user);
        Ok(move |results: &BatchResults| {
            Ok(Self {
                tid: results.get(tid_call) as i32,
                registers,
                call_deadline_ns,
                socket_deadline_ns,
                extended_state,
                signal_mask,
                pending_signals: Vec::new(),
                alternate_stack: results.load(stack),
                clear_tid_address: results.load(clear_tid),
                robust_list,
                rseq,
                name: results.load(name),
                personality: results.get(personality_call),
                parent_death_signal: results.load(death_signal),
                timer_slack_ns: results.get(slack_call),
                memory_policy: (results.load(policy_mode), results.load(policy_nodes)),
                scheduling,
                credentials: read_credentials(results)?,
            })
        })
    }

    /// Appends the calls that restore the thread `host_tid` of the process `pid`. The memory must
    /// be complete, because the kernel writes to the rseq area.
    pub fn push_restore(&self, batch: &mut Batch, pid: i32, host_tid: i32) -> Result<()> {
        self.scheduling.apply(host_tid)?;
        batch.select_thread(host_tid);
        // A change of credentials clears the parent's death signal, so it comes first.
        self.credentials.push_restore(batch);
        let (stack, name) = (batch.store(&self.alternate_stack), batch.store(&self.name));
        batch.push(Sysno::sigaltstack, [stack, 0]);
        batch.push(Sysno::set_tid_address, [self.clear_tid_address]);
        batch.push(Sysno::set_robust_list, self.robust_list);
        batch.push(Sysno::personality, words![self.personality]);
        batch.push(Sysno::prctl, words![libc::PR_SET_NAME, name]);
        batch.push(Sysno::prctl, words![libc::PR_SET_PDEATHSIG, self.parent_death_signal]);
        batch.push(Sysno::prctl, words![libc::PR_SET_TIMERSLACK, self.timer_slack_ns]);
        if let (mode @ 1.., nodes) = self.memory_policy {
            // It only decides where new pages are, so a target without these nodes has its default.
            let nodes = batch.store(&nodes);
            batch.push_fallible(Sysno::set_mempolicy, words![mode, nodes, NODE_COUNT + 1]);
        }
        if self.rseq.address != 0 {
            batch.push(
                Sysno::rseq,
                words![self.rseq.address, self.rseq.length, 0, self.rseq.signature],
            );
        }
        for signal in &self.pending_signals {
            let info = batch.store(signal);
            batch.push(Sysno::rt_tgsigqueueinfo, words![pid, self.tid, signal[0], info]);
        }
        Ok(())
    }

    pub fn get_robust_list_address(&self) -> u64 {
        self.robust_list[0]
    }

    /// Must follow the thread's last injected call. `xsave_length` is this host's.
    pub fn restore_registers(&self, host_tid: i32, xsave_length: usize) -> Result<()> {
        let mut extended_state = self.extended_state.clone();
        extended_state.resize(xsave_length.max(extended_state.len()), 0);
        ptrace::set_extended_state(host_tid, &extended_state).context("restore the XSAVE area")?;
        ptrace::set_registers(host_tid, self.registers)?;
        Ok(ptrace::set_signal_mask(host_tid, self.signal_mask)?)
    }
}
