//! Partitions and packet loss, as nftables rules in the lab's switch.
//!
//! The rules match bridge ports, so they follow a private address from host to host, and the sender
//! gets no local error.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::{SWITCH, get_namespace_name, run_tool};

const LOSS_RESOLUTION: f64 = 1_000_000.0;

/// Drops IP packets between lab members. A selector is a member's name or role.
#[derive(Debug, Clone, clap::Args)]
pub struct PacketFilter {
    /// Members on one side: names (gateway-1, router), or control, gateway, agent or clients.
    #[arg(long, required = true, value_delimiter = ',', value_name = "MEMBERS")]
    pub from: Vec<String>,
    /// Members on the other side. Members that --from selects are left out.
    #[arg(long, value_delimiter = ',', value_name = "MEMBERS")]
    #[arg(default_value = "control,gateway,agent")]
    pub to: Vec<String>,
    /// Drop only the packets that --from sends.
    #[arg(long)]
    pub one_way: bool,
    /// The share of packets to drop, from 0 to 1.
    #[arg(long, default_value_t = 1.0, value_name = "SHARE")]
    pub loss: f64,
}

/// A [`PacketFilter`] that is in force.
pub struct InstalledFilter {
    table: String,
}

#[derive(Deserialize)]
struct Port {
    ifname: String,
    /// `ROLE/NAME` of the attached member.
    #[serde(default)]
    ifalias: String,
}

impl PacketFilter {
    /// Adds this filter to those of the lab in `directory`.
    pub fn install(&self, directory: &Path) -> Result<InstalledFilter> {
        let switch = get_namespace_name(directory, SWITCH)?;
        let listing = run_tool(Some(&switch), &["ip", "-json", "link"], "")
            .with_context(|| format!("no lab is running in {}", directory.display()))?;
        let rules = self.render_rules(&serde_json::from_str::<Vec<Port>>(&listing)?)?;
        let table = format!("filter_{:016x}", rand::random::<u64>());
        let chain = format!("chain forward {{\ntype filter hook forward priority 0;\n{rules}}}");
        run_nft(directory, &format!("table bridge {table} {{\n{chain}\n}}"))?;
        Ok(InstalledFilter { table })
    }

    fn render_rules(&self, ports: &[Port]) -> Result<String> {
        let loss = self.loss;
        ensure!((0.0..=1.0).contains(&loss), "loss is {loss}, expected 0 to 1");
        let from_ports = select_ports(ports, &self.from)?;
        let mut to_ports = select_ports(ports, &self.to)?;
        to_ports.retain(|port| !from_ports.contains(port));
        ensure!(!to_ports.is_empty(), "--to selects no member outside --from");

        let threshold = (loss * LOSS_RESOLUTION).round();
        let condition = if threshold < LOSS_RESOLUTION {
            format!("numgen random mod {LOSS_RESOLUTION} < {threshold}")
        } else {
            String::new()
        };
        let render_rule = |input: &[&str], output: &[&str]| {
            let (input, output) = (input.join(", "), output.join(", "));
            format!("iifname {{ {input} }} oifname {{ {output} }} ether type ip {condition} drop\n")
        };
        let mut rules = render_rule(&from_ports, &to_ports);
        if !self.one_way {
            rules += &render_rule(&to_ports, &from_ports);
        }
        Ok(rules)
    }
}

impl InstalledFilter {
    /// Removes this filter from the lab in `directory`.
    pub fn remove(self, directory: &Path) -> Result<()> {
        run_nft(directory, &format!("delete table bridge {}", self.table))
    }
}

/// Removes every filter of the lab in `directory`.
pub fn remove_all_filters(directory: &Path) -> Result<()> {
    run_nft(directory, "flush ruleset")
}

fn run_nft(directory: &Path, script: &str) -> Result<()> {
    let switch = get_namespace_name(directory, SWITCH)?;
    run_tool(Some(&switch), &["nft", "-f", "-"], &format!("{script}\n")).map(drop)
}

fn select_ports<'a>(ports: &'a [Port], selectors: &[String]) -> Result<Vec<&'a str>> {
    let is_match = |port: &Port, selector: &String| {
        port.ifalias
            .split_once('/')
            .is_some_and(|(role, name)| role == selector || name == selector)
    };
    for selector in selectors {
        let has_match = ports.iter().any(|port| is_match(port, selector));
        ensure!(has_match, "no lab member has name or role {selector:?}");
    }
    let is_selected = |port: &&Port| selectors.iter().any(|selector| is_match(port, selector));
    Ok(ports.iter().filter(is_selected).map(|port| port.ifname.as_str()).collect())
}
