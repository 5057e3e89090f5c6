//! Denies truncation by path with seccomp, on kernels whose Landlock does not control it.
//!
//! Before ABI 3, `truncate` and `open` with `O_RDONLY | O_TRUNC` empty a file without any right to
//! write it. A filter cannot see paths, so it denies both everywhere. `ftruncate` and `O_TRUNC` on a
//! file that is opened for writing still work. See `journal/bugs/truncation-before-landlock-3.md`.

use nix::libc::{
    self, BPF_ABS, BPF_ALU, BPF_AND, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, SECCOMP_RET_ALLOW,
    SECCOMP_RET_ERRNO, SECCOMP_RET_KILL_PROCESS,
};
use seccompiler::{BpfProgram, sock_filter};

/// Offsets in `struct seccomp_data`. Every architecture below is little-endian.
const NUMBER_OFFSET: u32 = 0;
const ARCHITECTURE_OFFSET: u32 = 4;
const ARGUMENTS_OFFSET: u32 = 16;
/// Marks the x32 variant of an x86-64 call.
const X32_BIT: u32 = 0x4000_0000;
/// `io_uring_setup` and `openat2`, whose flags a filter cannot read. Programs fall back without them.
const UNAVAILABLE_CALLS: [u32; 2] = [425, 437];

/// System call numbers of one `AUDIT_ARCH_` value.
struct Architecture {
    id: u32,
    truncate_calls: &'static [u32],
    /// `open`, `openat` and `open_by_handle_at`, each with the index of its flags.
    open_calls: &'static [(u32, u32)],
}

/// x86-64, x86, AArch64, ARM and RISC-V.
const ARCHITECTURES: [Architecture; 5] = [
    Architecture {
        id: 0xc000_003e,
        truncate_calls: &[76],
        open_calls: &[(2, 1), (257, 2), (304, 2)],
    },
    Architecture {
        id: 0x4000_0003,
        truncate_calls: &[92, 193],
        open_calls: &[(5, 1), (295, 2), (342, 2)],
    },
    Architecture { id: 0xc000_00b7, truncate_calls: &[45], open_calls: &[(56, 2), (265, 2)] },
    Architecture {
        id: 0x4000_0028,
        truncate_calls: &[92, 193],
        open_calls: &[(5, 1), (322, 2), (371, 2)],
    },
    Architecture { id: 0xc000_00f3, truncate_calls: &[45], open_calls: &[(56, 2), (265, 2)] },
];

/// Returns `None` on an architecture whose numbers it does not have.
pub(super) fn build_filter() -> Option<BpfProgram> {
    let is_known =
        matches!(std::env::consts::ARCH, "x86_64" | "x86" | "aarch64" | "arm" | "riscv64");
    let mut program = vec![load_word(ARCHITECTURE_OFFSET)];
    for architecture in &ARCHITECTURES {
        program.extend(run_if_equal(architecture.id, build_rules(architecture)));
    }
    program.push(return_action(SECCOMP_RET_KILL_PROCESS));
    is_known.then_some(program)
}

fn build_rules(architecture: &Architecture) -> BpfProgram {
    let fail_with = |errno: i32| vec![return_action(SECCOMP_RET_ERRNO | errno as u32)];
    let mut rules = vec![load_word(NUMBER_OFFSET), apply_mask(!X32_BIT)];
    for &number in architecture.truncate_calls {
        rules.extend(run_if_equal(number, fail_with(libc::EACCES)));
    }
    for number in UNAVAILABLE_CALLS {
        rules.extend(run_if_equal(number, fail_with(libc::ENOSYS)));
    }
    for &(number, flags_index) in architecture.open_calls {
        let mask = (libc::O_TRUNC | libc::O_RDWR | libc::O_WRONLY) as u32;
        let mut check = vec![load_word(ARGUMENTS_OFFSET + 8 * flags_index), apply_mask(mask)];
        // Access mode 3 neither reads nor writes.
        for flags in [libc::O_TRUNC as u32, mask] {
            check.extend(run_if_equal(flags, fail_with(libc::EACCES)));
        }
        check.push(return_action(SECCOMP_RET_ALLOW));
        rules.extend(run_if_equal(number, check));
    }
    rules.push(return_action(SECCOMP_RET_ALLOW));
    rules
}

/// Every path through `block` must return.
fn run_if_equal(value: u32, block: BpfProgram) -> BpfProgram {
    let jf = block.len().try_into().expect("a block has fewer than 256 instructions");
    [vec![sock_filter { jf, ..build_instruction(BPF_JMP | BPF_JEQ, value) }], block].concat()
}

fn load_word(offset: u32) -> sock_filter {
    build_instruction(BPF_LD | BPF_W | BPF_ABS, offset)
}

fn apply_mask(mask: u32) -> sock_filter {
    build_instruction(BPF_ALU | BPF_AND, mask)
}

fn return_action(action: u32) -> sock_filter {
    build_instruction(BPF_RET, action)
}

fn build_instruction(code: u32, k: u32) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: 0, k }
}

#[test]
fn file_is_truncated_only_through_a_writable_descriptor() {
    use std::process::Command;

    let file = tempfile::NamedTempFile::new().unwrap();
    let is_emptied = |statement: &str, is_filtered: bool| {
        std::fs::write(file.path(), "content").unwrap();
        let mut command = Command::new("python3");
        command.args(["-c", &format!("import os, sys; path = sys.argv[1]; {statement}")]);
        if is_filtered {
            crate::syscalls::enforce_filter(&mut command, build_filter().unwrap());
        }
        command.arg(file.path()).output().unwrap();
        file.path().metadata().unwrap().len() == 0
    };
    for (statement, is_allowed) in [
        ("os.truncate(path, 0)", false),
        ("os.open(path, os.O_RDONLY | os.O_TRUNC)", false),
        ("os.open(path, 3 | os.O_TRUNC)", false),
        ("open(path, 'w')", true),
        ("open(path, 'r+').truncate(0)", true),
    ] {
        assert!(is_emptied(statement, false), "{statement}");
        assert_eq!(is_emptied(statement, true), is_allowed, "{statement}");
    }
}
