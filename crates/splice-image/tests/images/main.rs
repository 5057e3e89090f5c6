//! Moves real processes between namespaces. As root, all tests also run as `nobody`.

mod blocking_calls;
mod busy;
mod connections;
mod host;
mod memory;
mod observer;
mod oracle;
mod python;
mod state;

use std::{os::unix::process::CommandExt, process::Command};

use libtest_mimic::{Arguments, Trial};
use rustix::process::{Resource, Rlimit, geteuid, getrlimit, setrlimit};

const NOBODY_ID: u32 = 65534;

fn build_trial(name: impl Into<String>, test: impl FnOnce() + Send + 'static) -> Trial {
    Trial::test(name, || {
        test();
        Ok(())
    })
}

macro_rules! build_trials {
    ($($test:path),* $(,)?) => { vec![$(build_trial(stringify!($test), $test)),*] };
}

/// Returns the names of the Python functions that start with `prefix`.
fn list_functions(prefix: &str) -> impl Iterator<Item = &'static str> {
    let names =
        python::SOURCE.lines().filter_map(|line| line.strip_prefix("def ")?.split('(').next());
    names.filter(move |name| name.starts_with(prefix))
}

fn main() {
    splice_namespace::run_helper_if_requested(splice_image::run_exec_hook);
    if !cfg!(target_arch = "x86_64") {
        return assert!(splice_image::check_host_support().is_err());
    }
    splice_image::check_host_support().unwrap();
    tracing_subscriber::fmt()
        .with_env_filter(tracing_subscriber::EnvFilter::from_default_env())
        .init();
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();

    let mut trials = build_trials![
        blocking_calls::handler_ends_a_continued_call,
        blocking_calls::random_bytes_are_complete_under_ignored_signals,
        blocking_calls::socket_timeouts_end_under_ignored_signals,
        blocking_calls::socket_timeouts_end_under_moves,
        blocking_calls::writes_are_complete_while_children_exit,
        blocking_calls::timed_wait_lasts_while_children_exit,
        blocking_calls::writes_are_complete_while_their_descriptor_is_replaced,
        blocking_calls::child_keeps_its_start_time,
        blocking_calls::start_time_is_not_written_to_other_files,
        blocking_calls::sleeps_last_although_another_thread_takes_their_signal,
        blocking_calls::thousands_of_threads_move,
        busy::busy_program_survives_moves_and_aborts,
        busy::killed_program_ends_its_move,
        busy::killed_skeleton_leaves_the_source_unharmed,
        connections::bind_for_each_client_does_not_list_all_udp_sockets,
        connections::own_reuseport_program_selects_the_socket,
        connections::udp_groups_that_no_probe_reaches_move,
        connections::connection_attempts_continue,
        connections::connection_that_the_relay_has_reset_stays_reset,
        connections::connections_without_a_descriptor_return_to_the_relay,
        connections::corked_output_moves,
        connections::empty_unix_message_moves_after_a_shutdown,
        connections::memfd_keeps_its_owner,
        connections::many_descriptions_of_one_inode_stay_distinct,
        connections::reset_connection_in_the_accept_queue_is_not_dropped,
        connections::unread_error_of_a_udp_socket_does_not_refuse,
        connections::full_queues_and_half_closes_move,
        connections::restored_connection_carries_bulk_data,
        state::joined_mapping_keeps_its_later_writes,
        state::all_causes_are_reported_at_once,
        state::comparison_detects_a_wrong_image,
        state::connections_have_the_interests_and_options_of_the_pause,
        state::empty_unix_message_moves_or_is_refused,
        state::large_mappings_have_the_flags_of_the_pause,
        state::probed_features_are_absent_and_do_not_refuse,
        state::sleep_continues_with_its_remaining_time,
        state::sleeps_end_neither_early_nor_never,
    ];
    trials.push(build_trial("busy::measure_pause", busy::measure_pause).with_ignored_flag(true));
    trials.extend(memory::list_trials());
    for name in list_functions("case_") {
        trials.push(build_trial(name, || state::check_case(name)));
        trials.push(build_trial(format!("{name}_during_move"), || {
            state::check_case_during_move(name)
        }));
    }
    for name in list_functions("blocked_") {
        for (suffix, interruption) in blocking_calls::INTERRUPTIONS {
            trials.push(build_trial(format!("{name}_survives_{suffix}"), move || {
                blocking_calls::check_call(name, interruption, 0)
            }));
            if blocking_calls::THREADED_CASES.contains(&name) {
                trials.push(build_trial(format!("threaded_{name}_survives_{suffix}"), move || {
                    blocking_calls::check_call(name, interruption, 1)
                }));
            }
        }
    }
    trials.extend(
        list_functions("refusal_").map(|name| build_trial(name, || state::check_refusal(name))),
    );
    let mut arguments = Arguments::from_args();
    arguments.test_threads.get_or_insert(4);
    libtest_mimic::run(&arguments, trials).exit_if_failed();

    if geteuid().is_root() {
        let mut command = Command::new("/proc/self/exe");
        command.args(std::env::args_os().skip(1)).uid(NOBODY_ID).gid(NOBODY_ID).current_dir("/");
        assert!(command.status().unwrap().success());
    }
}
