//! Moves of programs that change their memory and files meanwhile. The oracle checks each of them.

use libtest_mimic::Trial;

use crate::build_trial;
use crate::busy::compile_program;
use crate::host::{Fault, Host, wait_until};
use crate::python::{PORT, Python, WITHOUT_RSEQ};

const MOVES_PER_SEED: u32 = 8;

pub fn list_trials() -> Vec<Trial> {
    macro_rules! build_named_trials {
        ($($test:ident),* $(,)?) => { vec![$(build_trial(concat!("memory::", stringify!($test)), $test)),*] };
    }
    build_named_trials![
        another_register_layout_is_refused,
        absolute_cpu_deadline_matches_the_clock,
        discarded_page_follows_its_file_again,
        file_with_both_kinds_of_mappings_and_no_descriptor_is_refused,
        holes_of_shared_memory_stay_unallocated,
        large_sparse_memfd_moves,
        periodic_timer_loses_no_expiry,
        program_stays_on_the_cpus_of_its_smallest_host,
        random_program_moves_exactly,
        raw_clock_continues_from_a_host_with_another_skew,
        robust_mutex_in_a_file_of_both_hosts_keeps_its_owner,
        segment_beside_the_c_library_moves_with_a_file,
        shared_memory_counts_once,
    ]
}

/// The first bytes of the two records whose payloads describe the source's host.
const HEADER_TAG: u8 = 1;
const FINAL_TAG: u8 = 9;

fn another_register_layout_is_refused() {
    let mut python = Python::start();
    let fault = Fault::EditRecords(|record| {
        // The list of 30 offsets starts with that of AVX, 576.
        let index = record.windows(3).rposition(|bytes| bytes == [30, 0xc0, 4]);
        if let (HEADER_TAG, Some(index)) = (record[0], index) {
            record[index + 2] += 1;
        }
    });
    let error = python.host.try_move(fault, &mut |_| {}).unwrap_err();
    assert!(error.to_string().contains("registers in another layout"), "{error:?}");
}

fn program_stays_on_the_cpus_of_its_smallest_host() {
    let mut python = Python::start();
    let first_cpu = python.evaluate("min(os.sched_getaffinity(0))");
    // The header ends with the count of CPUs, in one byte below 128.
    let fault = Fault::EditRecords(|record| {
        if record[0] == HEADER_TAG {
            let allowed = rustix::thread::sched_getaffinity(None).unwrap();
            record.pop();
            record.pop_if(|byte| *byte >= 128);
            record.extend((1..128).find(|count| allowed.is_set(usize::from(*count) - 1)));
        }
    });
    for fault in [fault, Fault::None] {
        python.host.try_move(fault, &mut |_| {}).unwrap();
        assert_eq!(python.evaluate("os.sched_getaffinity(0)"), format!("{{{first_cpu}}}"));
    }
}

/// The calls are `timer_create`, `timer_settime` with `TIMER_ABSTIME`, and `timer_gettime`.
fn absolute_cpu_deadline_matches_the_clock() {
    let mut python = Python::start();
    python.evaluate("any(time.thread_time() > 0.5 for _ in iter(int, 1))");
    python.host.move_program();
    python.evaluate("(timer := ctypes.c_int(), setting := (ctypes.c_long * 4)())");
    python.evaluate(
        "setting.__setitem__(slice(2, 4), divmod(time.process_time_ns() + 100 * 10**9, 10**9))",
    );
    let results = "libc.syscall(222, time.CLOCK_PROCESS_CPUTIME_ID, None, ctypes.byref(timer)), libc.syscall(223, timer, 1, setting, None), libc.syscall(224, timer, setting)";
    assert_eq!(python.evaluate(results), "(0, 0, 0)");
    assert_eq!(python.evaluate("0 < setting[2] * 10**9 + setting[3] <= 100 * 10**9"), "True");
}

/// A page that is discarded after its last scan leaves a marker, which reads as swapped.
fn discarded_page_follows_its_file_again() {
    let mut python = Python::start();
    python.evaluate("os.ftruncate(fd := os.open('file', os.O_RDWR | os.O_CREAT), 999 * PAGE)");
    python.evaluate("(memory := mmap.mmap(fd, 0, mmap.MAP_PRIVATE)).write(bytes(999 * PAGE))");
    let (control, mut index) = (python.control, 0);
    let mut discard_page = |host: &mut Host| {
        index += 1;
        let expression = format!("memory.madvise(mmap.MADV_DONTNEED, {index} * PAGE, PAGE)");
        crate::python::evaluate(host, control, &expression);
    };
    python.host.try_move(Fault::None, &mut discard_page).unwrap();
    python.evaluate(&format!("os.pwrite(fd, b'x', {index} * PAGE)"));
    assert_eq!(python.evaluate(&format!("chr(memory[{index} * PAGE])")), "x");
}

fn large_sparse_memfd_moves() {
    let mut python = Python::start();
    python.evaluate("next(case := use_large_sparse_memfd())");
    python.host.move_program();
    assert_eq!(python.evaluate("next(case, 'finished')"), "finished");
}

/// One machine has one skew, so the source claims another. Its raw clock is then expected to step.
fn raw_clock_continues_from_a_host_with_another_skew() {
    let mut python = Python::start();
    let fault = Fault::EditRecords(|record| {
        if record[0] == FINAL_TAG {
            let skew = record.last_chunk_mut().unwrap();
            *skew = (i64::from_le_bytes(*skew) + 1_000_000_000_000).to_le_bytes();
        }
    });
    let skew_s = "time.clock_gettime(time.CLOCK_MONOTONIC_RAW) - time.monotonic()";
    python.evaluate(&format!("(first_skew_s := {skew_s})"));
    for (fault, expected) in [(fault, "1"), (Fault::None, "1"), (fault, "2")] {
        python.host.try_move(fault, &mut |_| {}).unwrap();
        assert_eq!(python.evaluate(&format!("round(({skew_s} - first_skew_s) / 1000)")), expected);
    }
}

fn periodic_timer_loses_no_expiry() {
    let mut python = Python::start();
    for clock in ["CLOCK_MONOTONIC", "CLOCK_REALTIME"] {
        python.evaluate(&format!("(count_missing := start_counted_timer(time.{clock}))"));
        for fault in [Fault::None, Fault::ThawAfterStaging, Fault::None] {
            python.host.try_move(fault, &mut |_| {}).unwrap();
            assert_eq!(python.evaluate("count_missing()"), "0");
        }
    }
}

fn robust_mutex_in_a_file_of_both_hosts_keeps_its_owner() {
    let directory = tempfile::tempdir().unwrap();
    let mut python = Python::start_with_shared_paths(vec![directory.path().into()]);
    python.evaluate(&format!("(mutex := lock_robust_mutex({:?}))", directory.path().join("mutex")));
    for fault in [Fault::ThawAfterStaging, Fault::None] {
        python.host.try_move(fault, &mut |_| {}).unwrap();
        // Both copies have the file mapped, until one has been killed.
        wait_until("the end of the other copy", || {
            (count_mappings(directory.path()) == 1).then_some(())
        });
        assert_eq!(python.evaluate("struct.unpack_from('i', mutex)[0] == os.getpid()"), "True");
    }
    assert_eq!(python.evaluate("libc.pthread_mutex_unlock(mutex)"), "0");
}

fn count_mappings(path: &std::path::Path) -> usize {
    let read_maps = |pid| std::fs::read_to_string(format!("/proc/{pid}/maps")).ok();
    let texts = crate::observer::list_ids("/proc").into_iter().filter_map(read_maps);
    texts.filter(|text| text.contains(path.to_str().unwrap())).count()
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
    let seed_count = read_number("SPLICE_IMAGE_MOVES", MOVES_PER_SEED).div_ceil(MOVES_PER_SEED);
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
