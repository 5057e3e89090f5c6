//! A blocking call has the same result as without a tracer, whatever stops its thread.

use crate::host::{Fault, wait_until};
use crate::python::Python;

type Interruption = fn(&mut Python);

pub const INTERRUPTIONS: [(&str, Interruption); 2] =
    [("ignored_signals", send_ignored_signals), ("moves", abort_and_move)];

fn send_ignored_signals(python: &mut Python) {
    python.evaluate("signal_calls(signal.SIGWINCH), signal_calls(signal.SIGPIPE)");
}

fn abort_and_move(python: &mut Python) {
    for fault in [Fault::ThawAfterStaging, Fault::None] {
        python.host.try_move(fault, &mut |_| {}).unwrap();
    }
}

/// The case's calls are interrupted at each of its `yield` statements.
pub fn check_call(name: &str, interrupt: Interruption) {
    let mut python = Python::start();
    python.evaluate(&format!("(case := {name}())"));
    while python.evaluate("next(case, 'finished')") != "finished" {
        python.evaluate("wait_for_calls()");
        interrupt(&mut python);
    }
}

pub fn handler_ends_a_continued_call() {
    check_call("end_calls_with_handler", |python| {
        send_ignored_signals(python);
        abort_and_move(python);
    });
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
