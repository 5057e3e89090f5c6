//! Fixtures of the unit tests.

use crate::{
    plan::RunSpec,
    session::{ClientLabel, ClientTraits},
    time::SECOND,
    workload::{Ending, Protocol, SizeName, Workload},
};

/// Returns a run of 2 services and 1,000 connections, with a ramp of 1 s and a duration of 100 s.
pub fn create_spec(profile_fields: &str, size_fields: &str) -> RunSpec {
    let text = format!(
        "[profile.test]\n{profile_fields}
        [small]
        ramp_s = 1
        duration_s = 100
        drain_s = 10
        gateways = 2
        hosts = 2
        control_nodes = 1
        services = 2
        connections = 1000
        probe_share = 0.01
        probe_interval_ms = 10
        groups = [{{ name = 'all', profile = 'test', services = 2, connections = 1000, zipf = 1 }}]
        {size_fields}"
    );
    let gateway_ips = vec![[127, 0, 0, 1].into(), [127, 0, 0, 2].into()];
    let workload = Workload::parse(&text).unwrap();
    let spec = RunSpec::new(&workload, SizeName::Small, 1, gateway_ips, String::new()).unwrap();
    RunSpec { client_process_count: 1, ..spec }
}

/// Returns an ordinary TCP client of service 0 on gateway 0.
pub fn create_label(id: u64) -> ClientLabel {
    ClientLabel { id, service: 0, gateway: 0, protocol: Protocol::Tcp, is_probe: false }
}

/// Returns a healthy client that ends at 10 s.
pub fn create_client(protocol: Protocol, ending: Ending) -> ClientTraits {
    ClientTraits {
        label: ClientLabel { protocol, ..create_label(7) },
        room: 0,
        is_timed: true,
        may_overflow: false,
        ending,
        ends_at: 10 * SECOND,
    }
}
