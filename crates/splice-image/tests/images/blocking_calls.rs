//! A blocking call has the same result as without a tracer, whatever stops its thread.

use crate::host::{Fault, wait_until};
use crate::python::Python;

type Interruption = fn(&mut Python);

pub const INTERRUPTIONS: [(&str, Interruption); 2] =
    [("ignored_signals", send_ignored_signals), ("moves", abort_and_move)];

/// These cases also run in processes that have a second thread.
pub const THREADED_CASES: [&str; 7] = [
    "blocked_write",
    "blocked_writev",
    "blocked_sendfile",
    "blocked_splice",
    "blocked_receive_of_all_bytes",
    "blocked_messages",
    "blocked_write_with_a_timeout",
];

fn send_ignored_signals(python: &mut Python) {
    python.evaluate("signal_calls(signal.SIGWINCH), signal_calls(signal.SIGPIPE)");
}

fn abort_and_move(python: &mut Python) {
    for fault in [Fault::ThawAfterStaging, Fault::None] {
        python.host.try_move(fault, &mut |_| {}).unwrap();
    }
}

/// The case's calls are interrupted at each of its `yield` statements.
pub fn check_call(name: &str, interrupt: Interruption, idle_thread_count: u32) {
    let mut python = Python::start();
    python.evaluate(&format!("(IDLE_THREAD_COUNT := {idle_thread_count})"));
    python.evaluate(&format!("(case := {name}())"));
    while python.evaluate("next(case, 'finished')") != "finished" {
        python.evaluate("wait_for_calls()");
        interrupt(&mut python);
    }
}

pub fn handler_ends_a_continued_call() {
    let interrupt = |python: &mut Python| {
        send_ignored_signals(python);
        abort_and_move(python);
    };
    check_call("end_calls_with_handler", interrupt, 0);
}

pub fn writes_are_complete_while_children_exit() {
    Python::start().evaluate("write_while_children_exit()");
}

pub fn timed_wait_lasts_while_children_exit() {
    Python::start().evaluate("wait_for_events_while_children_exit()");
}

pub fn writes_are_complete_while_their_descriptor_is_replaced() {
    Python::start().evaluate("write_while_descriptor_is_replaced()");
}

pub fn random_bytes_are_complete_under_ignored_signals() {
    Python::start().evaluate("read_random_bytes_under_signals()");
}

pub fn socket_timeouts_end_under_ignored_signals() {
    check_timeouts(send_ignored_signals);
}

pub fn socket_timeouts_end_under_moves() {
    check_timeouts(|python| python.host.move_program());
}

/// If each interruption restarted the timeouts, the calls would never end.
fn check_timeouts(interrupt: Interruption) {
    let mut python = Python::start();
    python.evaluate("next(case := start_calls_with_timeouts())");
    wait_until("the timeouts", || {
        interrupt(&mut python);
        (python.evaluate("any(call.is_alive() for call in CALLS)") == "False").then_some(())
    });
    python.evaluate("next(case, None)");
}

/// The first move finds calls that the kernel has restarted without a stop. The second finds later
/// calls with the same registers.
pub fn sleeps_last_although_another_thread_takes_their_signal() {
    let mut python = Python::start();
    python.evaluate("(case := sleep_under_taken_signals())");
    while python.evaluate("next(case, 'finished')") != "finished" {
        python.host.move_program();
    }
}

pub fn thousands_of_threads_move() {
    let mut python = Python::start();
    // The C library starts them without a round trip through the interpreter's lock.
    python.evaluate("(attributes := ctypes.create_string_buffer(64), thread := ctypes.c_long())");
    python.evaluate("libc.pthread_attr_init(attributes)");
    python.evaluate("libc.pthread_attr_setstacksize(attributes, 1 << 16)");
    let create_thread = "libc.pthread_create(ctypes.byref(thread), attributes, libc.pause, None)";
    for _ in 0..20 {
        assert_eq!(python.evaluate(&format!("sum({create_thread} for _ in range(200))")), "0");
    }
    python.host.move_program();
    assert_eq!(python.evaluate("len(os.listdir('/proc/self/task'))"), "4001");
}

/// The mapping stands for the JDK's library.
pub fn child_keeps_its_start_time() {
    let mut python = Python::start();
    python.evaluate("(file := open('libjava.so', 'w+b'), file.truncate(9), library := mmap.mmap(file.fileno(), 9))");
    python.evaluate(
        "(read_start := lambda child: open(f'/proc/{child.pid}/stat').read().split()[21])",
    );
    python.evaluate("(children := [])");
    for _ in 0..3 {
        python.evaluate("children.append(subprocess.Popen(['sleep', '1000'])), time.sleep(0.02)");
        let expected = python.evaluate("list(map(read_start, children))");
        python.host.move_program();
        assert_eq!(python.evaluate("list(map(read_start, children))"), expected);
    }
}

/// The pipe gets the descriptor of a `stat` file that was not read, by `close` or by `dup2`.
pub fn start_time_is_not_written_to_other_files() {
    let mut python = Python::start();
    python.evaluate("(file := open('libjava.so', 'w+b'), file.truncate(9), library := mmap.mmap(file.fileno(), 9))");
    python.evaluate("(child := subprocess.Popen(['sleep', '1000']), pipe := os.pipe())");
    python.evaluate("(expected := b'%d (sleep)' % child.pid + b' word' * 50)");
    python.host.move_program();
    for replacement in ["os.close(fd) or os.dup(pipe[0])", "os.dup2(pipe[0], fd)"] {
        python.evaluate("os.write(pipe[1], expected)");
        let open = "fd := os.open(f'/proc/{child.pid}/stat', os.O_RDONLY)";
        let content = python.evaluate(&format!("({open}, os.read({replacement}, 999))[1]"));
        assert_eq!(content, python.evaluate("expected"));
    }
}
