//! Moves of programs that change their memory and files meanwhile. The oracle checks each of them.

use libtest_mimic::Trial;

use crate::build_trial;
use crate::busy::compile_program;
use crate::host::{Fault, Host, wait_until};
use crate::python::{PORT, Python, WITHOUT_RSEQ};

const MOVES_PER_SEED: u32 = 8;

pub fn list_trials() -> Vec<Trial> {
    let tests: [(&str, fn()); _] = [
        ("shared_memory_counts_once", shared_memory_counts_once),
        (
            "file_with_both_kinds_of_mappings_and_no_descriptor_is_refused",
            file_with_both_kinds_of_mappings_and_no_descriptor_is_refused,
        ),
        ("holes_of_shared_memory_stay_unallocated", holes_of_shared_memory_stay_unallocated),
        ("random_program_moves_exactly", random_program_moves_exactly),
        (
            "segment_beside_the_c_library_moves_with_a_file",
            segment_beside_the_c_library_moves_with_a_file,
        ),
    ];
    tests
        .map(|(name, test)| {
            build_trial(format!("memory::{name}"), test)
                .with_ignored_flag(name.starts_with("random"))
        })
        .into()
}

fn file_with_both_kinds_of_mappings_and_no_descriptor_is_refused() {
    let mut python = Python::start();
    python.evaluate("map_deleted_file_twice()");
    let error = python.host.try_move(Fault::None, &mut |_| {}).unwrap_err();
    assert!(error.to_string().contains("both shared and privately"), "{error:?}");
}

fn holes_of_shared_memory_stay_unallocated() {
    let mut python = Python::start();
    python.evaluate("(memory := create_sparse_memory())");
    for fault in [Fault::ThawAfterStaging, Fault::None] {
        python.host.try_move(fault, &mut |_| {}).unwrap();
        python.evaluate("(states := ctypes.create_string_buffer(len(memory) // PAGE))");
        let address = "ctypes.addressof(ctypes.c_char.from_buffer(memory))";
        python.evaluate(&format!(
            "call_kernel(27, {address}, len(memory), ctypes.addressof(states))"
        ));
        // A host with swapped pages or with huge ones can have more than the two that were read.
        assert_eq!(python.evaluate("sum(states.raw) <= 2048, memory[100 << 20]"), "(True, 1)");
    }
}

fn shared_memory_counts_once() {
    let mut python = Python::start();
    python.evaluate(
        "(memory := mmap.mmap(-1, 64 << 20)).write(bytes(64 << 20)), (pipe := os.pipe())",
    );
    let read_memory = "(memory.find(b'x', 0), os.write(pipe[1], b'x'), time.sleep(600))";
    python.evaluate(&format!(
        "[(fork_child(lambda: {read_memory}), os.read(pipe[0], 1)) for _ in range(8)]"
    ));
    let mebibytes = python.host.get_program().get_requirements().memory_bytes >> 20;
    assert!((64..256).contains(&mebibytes), "{mebibytes}");
}

/// The patch of the C library needs a free page near it.
fn segment_beside_the_c_library_moves_with_a_file() {
    let (_directory, path) = compile_program(
        b"#include <fcntl.h>\n#include <sys/shm.h>\n#include <unistd.h>\n\
        int main(void) { shmat(shmget(0, 1 << 20, 0600), 0, 0); creat(\"file\", 0600); pause(); }",
    );
    let mut host = Host::start(&["env", WITHOUT_RSEQ, &path]);
    let file = format!("/proc/{}/cwd/file", host.root_pid);
    wait_until("the file", || std::fs::metadata(&file).ok());
    host.move_program();
}

fn random_program_moves_exactly() {
    let read_number =
        |name, default: u32| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first_seed = read_number("SPLICE_IMAGE_SEED", 1);
    let seed_count = read_number("SPLICE_IMAGE_MOVES", 16).div_ceil(MOVES_PER_SEED);
    let (_directory, path) = compile_program(include_bytes!("random_server.c"));
    for seed in first_seed..first_seed + seed_count {
        println!("seed {seed}");
        let mut host = Host::start(&["env", WITHOUT_RSEQ, &path, &seed.to_string()]);
        let key = host.connect(PORT);
        let mut check_pages = |host: &mut Host| {
            host.get_connection(key).send_line("");
            assert_eq!(host.get_connection(key).receive_line(), "checked");
        };
        for index in 0..MOVES_PER_SEED {
            if (seed + index) % 4 == 0 {
                host.try_move(Fault::ThawAfterStaging, &mut check_pages).unwrap();
            }
            host.min_round_count = (seed + index) % 7;
            match index % 2 {
                0 => host.try_move(Fault::None, &mut check_pages).unwrap(),
                _ => host.move_program(),
            }
            check_pages(&mut host);
        }
    }
}
