//! Range and consistency checks on a parsed workload.

use anyhow::{Context, Result, ensure};

use super::*;

/// The largest message.
const MAX_MESSAGE_BYTES: f64 = (1 << 30) as f64;
const MAX_STATE_BYTES: f64 = (1u64 << 36) as f64;
/// The limit of every duration, rate and factor, in the field's own unit.
const MAX_QUANTITY: f64 = 1e9;
const MAX_NODE_COUNT: f64 = u16::MAX as f64;
const MAX_CONNECTION_COUNT: f64 = 1e8;

impl Workload {
    /// Checks every value's range, and that names and totals agree.
    pub fn validate(&self) -> Result<()> {
        for (name, profile) in &self.profiles {
            validate_profile(profile).with_context(|| format!("in [profile.{name}]"))?;
        }
        ensure!(self.small.is_some() || self.fleet.is_some(), "no [small] or [fleet] table");
        for (name, size) in [("small", &self.small), ("fleet", &self.fleet)] {
            if let Some(size) = size {
                validate_size(size, self).with_context(|| format!("in [{name}]"))?;
            }
        }
        Ok(())
    }
}

fn validate_profile(profile: &Profile) -> Result<()> {
    check_mix("protocols", &profile.protocols)?;
    if !profile.close.is_empty() {
        check_mix("close", &profile.close)?;
    }
    ensure!(
        profile.protocols.get(&Protocol::Udp).is_none_or(|&share| share == 0.0)
            || [profile.slow.share, profile.stuck.share, profile.path.share] == [0.0; 3],
        "udp clients have no flow control and no modelled path, so slow.share, stuck.share and \
         path.share must be 0"
    );
    check_range("quic_streams", profile.quic_streams.into(), 1.0, 1_000.0)?;
    check_range("rate_sigma", profile.rate_sigma, 0.0, 10.0)?;
    check_shares(&[
        ("slow.share", profile.slow.share),
        ("stuck.share", profile.stuck.share),
        ("split.share", profile.split.share),
        ("path.share", profile.path.share),
        ("path.loss", profile.path.loss),
    ])?;
    check_quantities(&[
        ("session_mean_s", profile.session_mean_s),
        ("rebind_mean_s", profile.rebind_mean_s),
        ("idle_timeout_s", profile.idle_timeout_s),
        ("reply_timeout_s", profile.reply_timeout_s.unwrap_or_default()),
        ("state.dirty_share_per_s", profile.state.dirty_share_per_s),
    ])?;
    for (name, distribution, limit) in [
        ("join_bytes", profile.join_bytes, MAX_MESSAGE_BYTES),
        ("half_close.tail_bytes", profile.half_close.tail_bytes, MAX_MESSAGE_BYTES),
        ("half_close.tail_s", profile.half_close.tail_s, MAX_QUANTITY),
        ("slow.bytes_per_s", profile.slow.bytes_per_s, MAX_QUANTITY),
        ("stuck.for_s", profile.stuck.for_s, MAX_QUANTITY),
        ("stuck.gap_s", profile.stuck.gap_s, MAX_QUANTITY),
        ("split.gap_ms", profile.split.gap_ms, MAX_QUANTITY),
        ("path.rtt_ms", profile.path.rtt_ms, MAX_QUANTITY),
        ("path.jitter_ms", profile.path.jitter_ms, MAX_QUANTITY),
        ("reconnect_ms", profile.reconnect_ms, MAX_QUANTITY),
        ("state.base_bytes", profile.state.base_bytes, MAX_STATE_BYTES),
        ("state.per_conn_bytes", profile.state.per_conn_bytes, MAX_STATE_BYTES),
    ] {
        check_distribution(name, distribution, limit)?;
    }
    validate_each("flows", &profile.flows, validate_flow)
}

fn validate_flow(flow: &Flow) -> Result<()> {
    check_range("per_s", flow.per_s, 0.0, 1e6)?;
    check_quantities(&[("on_s", flow.on_s), ("off_s", flow.off_s)])?;
    ensure!(flow.off_s == 0.0 || flow.on_s >= 0.001, "off_s needs an on_s of at least 0.001");
    ensure!(!(flow.datagram && flow.own_stream), "datagram and own_stream are both true");
    check_distribution("bytes", flow.bytes, MAX_MESSAGE_BYTES)
}

fn validate_size(size: &Size, workload: &Workload) -> Result<()> {
    check_quantities(&[
        ("ramp_s", size.ramp_s),
        ("duration_s", size.duration_s),
        ("drain_s", size.drain_s),
    ])?;
    for (name, count) in [
        ("gateways", size.gateways),
        ("hosts", size.hosts),
        ("control_nodes", size.control_nodes),
        ("services", size.services),
    ] {
        check_range(name, count as f64, 1.0, MAX_NODE_COUNT)?;
    }
    check_shares(&[("probe_share", size.probe_share)])?;
    if size.probe_share > 0.0 {
        check_range("probe_interval_ms", size.probe_interval_ms, 0.01, MAX_QUANTITY)?;
    }
    validate_each("groups", &size.groups, |group| validate_group(group, size, workload))?;
    let service_count: usize = size.groups.iter().map(|group| group.services).sum();
    let connection_count: usize = size.groups.iter().map(|group| group.connections).sum();
    for (name, total, sum) in [
        ("services", size.services, service_count),
        ("connections", size.connections, connection_count),
    ] {
        ensure!(total == sum, "{name} is {total}, but the groups add up to {sum}");
    }
    validate_each("moves", &size.moves, |entry| validate_move(entry, size))?;
    validate_each("surges", &size.surges, |surge| validate_surge(surge, size))?;
    validate_each("faults", &size.faults, |fault| validate_fault(fault, size))
}

fn validate_group(group: &Group, size: &Size, workload: &Workload) -> Result<()> {
    let Group { name, profile, .. } = group;
    ensure!(workload.profiles.contains_key(profile), "profile {profile:?} is not defined");
    let use_count = size.groups.iter().filter(|other| other.name == *name).count();
    ensure!(use_count == 1, "{use_count} groups have the name {name:?}");
    check_range("services", group.services as f64, 1.0, MAX_NODE_COUNT)?;
    check_range("connections", group.connections as f64, 0.0, MAX_CONNECTION_COUNT)?;
    check_range("replicas", group.replicas.into(), 0.0, 1.0)?;
    if group.runtime == ServiceRuntime::Forward {
        ensure!(group.replicas == 0, "replicas is 1, but the runtime \"forward\" has no replica");
        for protocol in [Protocol::Quic, Protocol::Udp] {
            ensure!(
                workload.profiles[profile].protocols.get(&protocol).is_none_or(|&it| it == 0.0),
                "profile {profile:?} uses {}, which the runtime \"forward\" does not serve",
                protocol.as_str()
            );
        }
    }
    check_range("zipf", group.zipf, 0.0, 100.0)
}

fn validate_move(entry: &MoveEntry, size: &Size) -> Result<()> {
    if let Selection::Group(name) = &entry.select {
        check_group_name(Some(name), size)?;
    }
    check_quantities(&[
        ("at_s", entry.at_s),
        ("deadline_s", entry.deadline_s.unwrap_or_default()),
        ("spread_s", entry.spread_s),
        ("every_s", entry.every_s),
    ])
}

fn validate_surge(surge: &Surge, size: &Size) -> Result<()> {
    check_group_name(surge.group.as_ref(), size)?;
    check_quantities(&[("at_s", surge.at_s), ("for_s", surge.for_s)])?;
    match surge.kind {
        SurgeKind::Rate => {
            check_range("factor", surge.factor.context("a rate surge needs factor")?, 0.0, 1e6)
        }
        SurgeKind::Join => {
            let count = surge.connections.context("a join surge needs connections")?;
            check_range("connections", count as f64, 0.0, MAX_CONNECTION_COUNT)
        }
        SurgeKind::Push => {
            let bytes = surge.bytes.context("a push surge needs bytes")?;
            check_distribution("bytes", bytes, MAX_MESSAGE_BYTES)
        }
    }
}

fn validate_fault(fault: &Fault, size: &Size) -> Result<()> {
    check_group_name(fault.group.as_ref(), size)?;
    let is_zone_fault = matches!(fault.kind, FaultKind::ZoneCrash | FaultKind::ZonePause);
    ensure!(!is_zone_fault || size.zones.is_some(), "a zone fault needs zones");
    check_quantities(&[
        ("at_s", fault.at_s),
        ("for_s", fault.for_s.unwrap_or_default()),
        ("delay_ms", fault.delay_ms),
        ("jitter_ms", fault.jitter_ms),
    ])?;
    check_shares(&[
        ("share", fault.share),
        ("loss", fault.loss),
        ("reorder", fault.reorder),
        ("duplicate", fault.duplicate),
    ])
}

fn validate_each<T>(name: &str, items: &[T], validate: impl Fn(&T) -> Result<()>) -> Result<()> {
    let mut items = items.iter().enumerate();
    items
        .try_for_each(|(index, item)| validate(item).with_context(|| format!("in {name}[{index}]")))
}

fn check_group_name(name: Option<&String>, size: &Size) -> Result<()> {
    let Some(name) = name else { return Ok(()) };
    ensure!(size.groups.iter().any(|group| group.name == *name), "group {name:?} is not defined");
    Ok(())
}

fn check_mix<K>(name: &str, shares: &BTreeMap<K, f64>) -> Result<()> {
    shares.values().try_for_each(|&share| check_shares(&[(name, share)]))?;
    let sum: f64 = shares.values().sum();
    ensure!((sum - 1.0).abs() < 0.02, "the shares of {name} add up to {sum}, expected 1");
    Ok(())
}

fn check_distribution(name: &str, distribution: Distribution, limit: f64) -> Result<()> {
    match distribution {
        Distribution::Constant(value) => check_range(name, value, 0.0, limit),
        Distribution::Uniform { min, max } => {
            check_range(&format!("{name}.max"), max, 0.0, limit)?;
            check_range(&format!("{name}.min"), min, 0.0, max)
        }
        Distribution::LogNormal { median, p99, max } => {
            check_range(&format!("{name}.max"), max, 0.0, limit)?;
            check_range(&format!("{name}.median"), median, 1e-9, max)?;
            check_range(&format!("{name}.p99"), p99, median, limit)
        }
    }
}

fn check_shares(fields: &[(&str, f64)]) -> Result<()> {
    fields.iter().try_for_each(|&(name, value)| check_range(name, value, 0.0, 1.0))
}

fn check_quantities(fields: &[(&str, f64)]) -> Result<()> {
    fields.iter().try_for_each(|&(name, value)| check_range(name, value, 0.0, MAX_QUANTITY))
}

fn check_range(name: &str, value: f64, min: f64, max: f64) -> Result<()> {
    ensure!((min..=max).contains(&value), "{name} is {value}, expected {min} to {max}");
    Ok(())
}
