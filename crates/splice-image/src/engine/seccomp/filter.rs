//! Compiles [`rules`](super::rules) to a BPF program.
//!
//! `seccompiler` has no conditions on the instruction pointer.

use std::sync::LazyLock;

use libc::sock_filter as Instruction;
use libc::{BPF_ABS, BPF_ALU, BPF_AND, BPF_JA, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W};
use syscalls::Sysno;

use super::rules::{ALLOWED_CALLS, Action, Condition, list_call_rules};
use crate::engine::batch::{Batch, CONTROL_ADDRESS, words};

pub const AUDIT_ARCH_X86_64: u32 = 0xc000_003e;
// Offsets in `struct seccomp_data`.
const NUMBER_OFFSET: u32 = 0;
const ARCHITECTURE_OFFSET: u32 = 4;
const INSTRUCTION_POINTER_HIGH_OFFSET: u32 = 12;
const ARGUMENTS_OFFSET: u32 = 16;

pub static FILTER: LazyLock<Vec<Instruction>> = LazyLock::new(compile_filter);

/// The kernel skips the filter for a call that is allowed by its number alone. The calls that have
/// conditions come first, because they do run it.
fn compile_filter() -> Vec<Instruction> {
    let mut filter = vec![load_word(ARCHITECTURE_OFFSET), skip_if_equal(AUDIT_ARCH_X86_64, 4, 0)];
    filter.extend(compile_action(Action::Report));
    filter.push(load_word(NUMBER_OFFSET));
    for rules in list_call_rules() {
        let mut block = Vec::new();
        for (conditions, action) in &rules.cases {
            block.extend(compile_case(conditions, *action));
        }
        block.extend(compile_action(rules.default));
        filter.push(skip_if_equal(rules.call.id() as u32, 1, 0));
        filter.push(build_instruction(BPF_JMP | BPF_JA, block.len() as u32));
        filter.extend(block);
    }
    for call in ALLOWED_CALLS {
        filter.push(skip_if_equal(call.id() as u32, 0, 1));
        filter.extend(compile_action(Action::Allow));
    }
    filter.extend(compile_action(Action::Report));
    filter
}

/// Appends the installation of a further filter, which reports `calls` unless they come from the
/// 4 GiB at `exempt_address`.
pub fn push_reporting_filter(batch: &mut Batch, calls: &[Sysno], exempt_address: u64) {
    let mut filter = vec![load_word(NUMBER_OFFSET)];
    for (index, call) in calls.iter().enumerate() {
        filter.push(skip_if_equal(call.id() as u32, (calls.len() - index) as u8, 0));
    }
    filter.extend(compile_action(Action::Allow));
    filter.push(load_word(INSTRUCTION_POINTER_HIGH_OFFSET));
    filter.push(skip_if_equal((exempt_address >> 32) as u32, 0, 1));
    filter.extend(compile_action(Action::Allow));
    filter.extend(compile_action(Action::Report));
    let encode = |it: &Instruction| {
        [u32::from(it.code) | u32::from(it.jt) << 16 | u32::from(it.jf) << 24, it.k]
    };
    let address = batch.store(&Vec::from_iter(filter.iter().map(encode))[..]);
    let program = batch.store(&words![filter.len(), address]);
    let flags = libc::SECCOMP_FILTER_FLAG_TSYNC
        | libc::SECCOMP_FILTER_FLAG_TSYNC_ESRCH
        | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    batch.push(Sysno::seccomp, words![libc::SECCOMP_SET_MODE_FILTER, flags, program]);
}

fn compile_case(conditions: &[Condition], action: Action) -> Vec<Instruction> {
    conditions.iter().rev().fold(compile_action(action), |rest, condition| {
        let mut block = vec![load_word(ARGUMENTS_OFFSET + 8 * condition.argument_index)];
        if condition.mask != u32::MAX {
            block.push(build_instruction(BPF_ALU | BPF_AND | BPF_K, condition.mask));
        }
        block.push(skip_if_equal(condition.value, 0, rest.len() as u8));
        block.extend(rest);
        block
    })
}

/// The engine's own calls, which run in the control area, are always allowed.
fn compile_action(action: Action) -> Vec<Instruction> {
    let allow = build_instruction(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW);
    let result = match action {
        Action::Allow => return vec![allow],
        Action::Report => libc::SECCOMP_RET_TRACE,
        Action::Deny(errno) => libc::SECCOMP_RET_ERRNO | errno as u32,
    };
    vec![
        load_word(INSTRUCTION_POINTER_HIGH_OFFSET),
        skip_if_equal((CONTROL_ADDRESS >> 32) as u32, 0, 1),
        allow,
        build_instruction(BPF_RET | BPF_K, result),
    ]
}

fn build_instruction(code: u32, operand: u32) -> Instruction {
    Instruction { code: code as u16, jt: 0, jf: 0, k: operand }
}

fn load_word(offset: u32) -> Instruction {
    build_instruction(BPF_LD | BPF_W | BPF_ABS, offset)
}

fn skip_if_equal(value: u32, equal_count: u8, unequal_count: u8) -> Instruction {
    Instruction {
        jt: equal_count,
        jf: unequal_count,
        ..build_instruction(BPF_JMP | BPF_JEQ | BPF_K, value)
    }
}
