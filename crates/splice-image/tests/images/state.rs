//! Exact or refused: compares everything observable before and after a move.

use splice_image::ImageError;

use crate::{host::Fault, python::Python};

/// Only a freeze finds these, because the survey of a running program duplicates no descriptor.
const FREEZE_ONLY_REFUSALS: [&str; 6] = [
    "refusal_of_urgent_data",
    "refusal_of_unfinished_datagram",
    "refusal_of_packets_in_a_closed_pipe",
    "refusal_of_unread_inotify_event",
    "refusal_of_large_system_v_segment",
    "refusal_of_descriptor_in_transit",
];

/// The first move of a program with files patches its C library.
const CASES_WITH_FILES: &[&str] = &[
    "case_unix_sockets",
    "case_named_unix_connections",
    "case_inotify_watches",
    "case_direct_io",
    "case_files_and_locks",
    "case_closed_and_in_memory_sqlite_databases",
    "case_file_identities",
    "case_open_sqlite_databases",
];

fn assert_unchanged(python: &mut Python, step: &str, action: impl FnOnce(&mut Python)) {
    let changes = python.list_changes(action);
    assert!(changes.is_empty(), "{step} changed the program:\n{}", changes.join("\n"));
}

/// The patch changes the C library's code, and adds two pages of code.
fn assert_only_patched(changes: Vec<String>) {
    let expected = [
        ("- process 2 content ", "/libc.so"),
        ("- process 2 thread 2 VmLib:", ""),
        ("+ process 2 content ", "/libc.so"),
        ("+ process 2 thread 2 VmLib:", ""),
        ("+ process 2 mapping 69ff00000000-69ff00001000 r-xp  0 ", ""),
        ("+ process 2 content 69ff00000000 r-xp  0 ", ""),
        ("+ process 2 mapping ", " r-xp  0 "),
        ("+ process 2 content ", " r-xp  0 "),
    ];
    let mut unexpected = changes.clone();
    for (prefix, text) in expected {
        let index = unexpected.iter().position(|it| it.starts_with(prefix) && it.contains(text));
        unexpected.remove(index.unwrap_or_else(|| panic!("{changes:#?} lacks {prefix:?}")));
    }
    assert!(unexpected.is_empty(), "a move changed the program:\n{}", unexpected.join("\n"));
}

/// The second move starts from a restored program.
pub fn check_case(name: &str) {
    let mut python = Python::start();
    let changes =
        python.list_changes(|python| drop(python.evaluate(&format!("next(case := {name}())"))));
    // Running any code changes the content of memory.
    assert!(
        changes.iter().any(|line| !line.contains(" content ")),
        "the observer misses the case's state"
    );
    assert_eq!(python.host.get_program().list_refusals(), []);
    assert_unchanged(&mut python, "an abort", |python| {
        python.host.try_move(Fault::ThawInPause(1 + name.len() % 3), &mut |_| {}).unwrap();
        python.host.try_move(Fault::ThawAfterStaging, &mut |_| {}).unwrap()
    });
    if CASES_WITH_FILES.contains(&name) {
        assert_only_patched(python.list_changes(|python| python.host.move_program()));
    } else {
        assert_unchanged(&mut python, "a move", |python| python.host.move_program());
    }
    assert_unchanged(&mut python, "a second move", |python| python.host.move_program());
    assert_eq!(python.evaluate("next(case, 'finished')"), "finished");
}

/// The state appears after the first round, so the pause has to carry it.
pub fn check_case_during_move(name: &str) {
    let mut python = Python::start();
    let (control, mut expression) = (python.control, Some(format!("next(case := {name}())")));
    let mut create_state = |host: &mut _| {
        drop(expression.take().map(|text| crate::python::evaluate(host, control, &text)))
    };
    python.host.try_move(Fault::None, &mut create_state).unwrap();
    assert_eq!(python.evaluate("next(case, 'finished')"), "finished");
}

/// The cursors into `smaps` are positioned before the last round.
pub fn large_mappings_have_the_flags_of_the_pause() {
    check_change_after_each_round("large_regions");
}

/// The rounds keep an epoll instance's `fdinfo` open, and reuse the options of known connections.
pub fn connections_have_the_interests_and_options_of_the_pause() {
    check_change_after_each_round("polled_connections");
}

/// The program has a function with each of the prefixes `create_`, `change_` and `describe_`.
fn check_change_after_each_round(name: &str) {
    let mut python = Python::start();
    python.evaluate(&format!("len(subject := create_{name}())"));
    let (control, mut step, mut expected) = (python.control, 0, String::new());
    let describe = format!("describe_{name}(subject)");
    let mut change_subject = |host: &mut _| {
        step += 1;
        crate::python::evaluate(host, control, &format!("change_{name}(subject, {step})"));
        expected = crate::python::evaluate(host, control, &describe);
    };
    python.host.try_move(Fault::None, &mut change_subject).unwrap();
    assert_eq!(python.evaluate(&describe), expected);
}

pub fn check_refusal(name: &str) {
    let mut python = Python::start();
    let expected = python.evaluate(&format!("next(case := {name}())"));
    if !FREEZE_ONLY_REFUSALS.contains(&name) {
        let message = ImageError::Refused(python.host.get_program().list_refusals()).to_string();
        assert!(message.contains(&expected), "{message:?} lacks {expected:?}");
    }
    assert_unchanged(&mut python, "a refusal", |python| {
        let error = python.host.try_move(Fault::None, &mut |_| {}).unwrap_err();
        assert!(
            matches!(error, ImageError::Refused(_)) && error.to_string().contains(&expected),
            "{error:?}"
        );
    });
    python.evaluate("next(case, None)");
}

pub fn all_causes_are_reported_at_once() {
    let mut python = Python::start();
    let names = ["netlink_socket", "terminal", "unlisted_prctl"];
    let create_all = |host: &mut _, control| {
        names.map(|name| {
            crate::python::evaluate(host, control, &format!("next({name} := refusal_of_{name}())"))
        })
    };
    let (control, mut causes) = (python.control, None);
    let result = python.host.try_move(Fault::None, &mut |host| {
        _ = causes.get_or_insert_with(|| create_all(host, control))
    });
    let surveyed = python.host.get_program().list_refusals();
    assert_eq!(result, Err(ImageError::Refused(surveyed.clone())));
    for cause in causes.unwrap() {
        assert!(surveyed.iter().any(|refusal| refusal.to_string().contains(&cause)), "{cause}");
    }
}

/// A peek with an offset skips an empty message that any earlier peek has returned.
pub fn empty_unix_message_moves_or_is_refused() {
    let mut python = Python::start();
    for kind in ["SOCK_DGRAM", "SOCK_SEQPACKET"] {
        python.evaluate(&format!("(pair := socket.socketpair(type=socket.{kind}))"));
        for (messages, has_abort, is_refused) in [
            ("[b'', b'a']", true, false),
            ("[b'a', b'', b'b']", true, true),
            ("[b'', b'', b'a', b'']", false, false),
        ] {
            python.evaluate(&format!("list(map(pair[0].send, messages := {messages}))"));
            if has_abort {
                python.host.try_move(Fault::ThawAfterStaging, &mut |_| {}).unwrap();
            }
            let result = python.host.try_move(Fault::None, &mut |_| {});
            let read_all = "[pair[1].recv(9, socket.MSG_DONTWAIT) for _ in messages]";
            assert_eq!(python.evaluate(read_all), messages);
            let is_named = |error: ImageError| error.to_string().contains("an empty message");
            assert_eq!(result.map_err(is_named), if is_refused { Err(true) } else { Ok(()) });
            python.host.move_program();
        }
    }
}

pub fn probed_features_are_absent_and_do_not_refuse() {
    let mut python = Python::start();
    // `io_uring_setup`, `io_setup`, `clone3` and `userfaultfd`.
    let errors = python.evaluate(
        "[(libc.syscall(number, 1, 0), ctypes.get_errno()) for number in (425, 206, 435, 323)]",
    );
    assert_eq!(errors, "[(-1, 38), (-1, 38), (-1, 38), (-1, 38)]");
    python.evaluate("expect_errno(errno.EPROTONOSUPPORT, lambda: socket.socket(proto=262))"); // MPTCP
    python.host.move_program();
}

/// Each text reaches the target in another kind of record.
pub fn comparison_detects_a_wrong_image() {
    let cases: [(&[u8], &str, &str); 3] = [
        (b"MARKER IN MEMORY", "(marker := 'marker in memory'.upper())", " content "),
        (b"THREADMARK", "libc.prctl(15, b'threadmark'.upper())", "Name:"),
        (
            b"SOCKETMARK",
            "(server := socket.create_server('\\0socketmark'.upper(), family=1))",
            "getsockname",
        ),
    ];
    for (text, expression, expected) in cases {
        let mut python = Python::start();
        python.evaluate(expression);
        let changes = python.list_changes(|python| {
            python.host.try_move(Fault::CorruptRecords(text), &mut |_| {}).unwrap()
        });
        assert!(
            changes.iter().any(|line| line.contains(expected)),
            "{changes:?} lacks {expected:?}"
        );
    }
}

/// With the whole timeout at each move, the sleeps would never end.
pub fn sleeps_end_neither_early_nor_never() {
    let mut python = Python::start();
    let calls =
        "lambda: libc.usleep(2_000_000), lambda: libc.sleep(2), lambda: libc.poll(None, 0, 2000)";
    python.evaluate("(ends := [], start := time.monotonic())");
    python.evaluate(&format!("[start_thread(lambda call=call: ends.append((call(), time.monotonic() - start >= 2))) for call in ({calls})]"));
    let mut faults = [Fault::ThawBeforeFreeze, Fault::None, Fault::ThawAfterStaging, Fault::None]
        .into_iter()
        .cycle();
    crate::host::wait_until("the sleeps to end", || {
        python.host.try_move(faults.next().unwrap(), &mut |_| {}).unwrap();
        (python.evaluate("len(ends)") == "3").then_some(())
    });
    assert_eq!(python.evaluate("ends"), "[(0, True), (0, True), (0, True)]");
}

/// The move comes after most of the sleep, and the call reports no remaining time.
pub fn sleep_continues_with_its_remaining_time() {
    let mut python = Python::start();
    python.evaluate("(start := time.monotonic(), join := start_thread(lambda: (libc.usleep(6_000_000), time.monotonic())))");
    python.evaluate("time.sleep(4), (moved := time.monotonic())");
    python.host.move_program();
    assert_eq!(python.evaluate("join()[0], start + 6 <= join()[1] < moved + 6"), "(0, True)");
}

/// `mremap` ends the tracking of the joined mapping, and leaves its pages marked as protected.
pub fn joined_mapping_keeps_its_later_writes() {
    let mut python = Python::start();
    python.evaluate("setattr(libc.mmap, 'restype', ctypes.c_long)");
    python.evaluate("(start := libc.mmap(ctypes.c_long(1 << 36), 1 << 16, 3, 0x32, -1, 0))");
    python.evaluate("(untouched := libc.mmap(ctypes.c_long(2 << 36), 4096, 3, 0x32, -1, 0))");
    let join_mappings =
        "libc.mremap(ctypes.c_long(untouched), 4096, 4096, 3, ctypes.c_long(start + (1 << 16)))";
    let (control, mut step) = (python.control, 0);
    let mut write_pages = |host: &mut _| {
        step += 1;
        if step == 3 {
            crate::python::evaluate(host, control, join_mappings);
        }
        crate::python::evaluate(host, control, &format!("ctypes.memset(start, {step}, 1 << 16)"));
    };
    python.host.min_round_count = 20;
    python
        .host
        .try_move(Fault::None, &mut |host| {
            write_pages(host);
            // The next round stops the program, and registers the mapping again.
            std::thread::sleep(std::time::Duration::from_millis(10));
        })
        .unwrap();
    assert_eq!(python.evaluate("set(ctypes.string_at(start, 1 << 16))"), format!("{{{step}}}"));
}
