//! Applying many definitions at once.

use splice_api::*;
use splice_map::{Command, SchedulerConfig};

use crate::fleet::*;

#[test]
fn one_invalid_definition_refuses_the_whole_batch() {
    let mut fleet = Fleet::with_service();
    let (valid, other) =
        (build_spec("a", "tcp://0.0.0.0:2"), || build_spec("b", "tcp://0.0.0.0:3"));
    let existing = || build_spec("s0", "tcp://0.0.0.0:1");
    let reserved = [(LAUNCH_FILE_VARIABLE.to_owned(), String::new())];
    let version = fleet.map.version();
    for (invalid, expected_message) in [
        (valid.clone(), "defined twice"),
        (build_spec("b", "tcp://0.0.0.0:1"), "conflicts with service s0"),
        (build_spec("b", "tcp://0.0.0.0:2"), "conflicts with service b"),
        (ServiceSpec { listen: Vec::new(), ..other() }, "service \"b\": the number of listen URLs"),
        (ServiceSpec { group: Some("typo".into()), ..other() }, "group typo does not exist"),
        (ServiceSpec { host: Some("typo".into()), ..other() }, "host typo does not exist"),
        (ServiceSpec { environment: reserved.clone().into(), ..other() }, "set by the agent"),
        (
            ServiceSpec { environment: reserved.into(), command: Vec::new(), ..other() },
            "need a command",
        ),
        (ServiceSpec { group: Some("other".into()), ..existing() }, "group cannot change"),
        (ServiceSpec { command: Vec::new(), ..existing() }, "to or from empty"),
    ] {
        let error = fleet.apply(Command::ApplyServices(vec![valid.clone(), invalid])).unwrap_err();
        assert_contains(Some(error.message), expected_message);
        assert_eq!((fleet.map.version(), fleet.map.list_services().len()), (version, 1));
    }
}

#[test]
fn swapped_urls_wait_for_the_fences_of_both_services() {
    let mut fleet = Fleet::with_programs(2, None);
    let specs = vec![build_spec("s0", "tcp://0.0.0.0:2"), build_spec("s1", "tcp://0.0.0.0:1")];
    fleet.apply(Command::ApplyServices(specs.clone())).unwrap();
    assert!(specs.iter().all(|spec| fleet.get_service(&spec.name).pending_listen == spec.listen));
    fleet.run_until_idle();
    assert_eq!(fleet.map.diff_services(&specs).unwrap().unchanged_count, 2);
}

#[test]
fn node_timeout_must_exceed_the_heartbeat_interval() {
    assert_eq!(SchedulerConfig::default().find_invalid_setting(), None);
    let config = SchedulerConfig { node_timeout_ms: 300, ..SchedulerConfig::default() };
    assert_contains(config.find_invalid_setting(), "node_timeout_ms is 300");
}
