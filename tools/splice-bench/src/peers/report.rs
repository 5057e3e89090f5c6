//! The benchmark's result.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use crate::{
    peers::{
        case::Case,
        measure::{Sample, StepFigures},
        testbed::NetworkKind,
    },
    proxy::Peer,
};

/// A proxy with one kind of backend leg.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, Serialize)]
#[value(rename_all = "snake_case")]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    Splice,
    Haproxy,
    Nginx,
    HaproxyPlaintextBackend,
    NginxPlaintextBackend,
    /// A relay on the quinn library. It is the only peer with `--quic`.
    Quinn,
}

/// The proxy in each column of the table. `None` is the ratio.
const COLUMN_SUBJECTS: [Option<Subject>; 7] = [
    Some(Subject::Splice),
    Some(Subject::Haproxy),
    Some(Subject::Nginx),
    Some(Subject::Quinn),
    None,
    Some(Subject::HaproxyPlaintextBackend),
    Some(Subject::NginxPlaintextBackend),
];

/// Every sample of one case.
pub type Runs = BTreeMap<Subject, Vec<Sample>>;

/// The document that `--json` prints.
#[derive(Debug, Serialize)]
pub struct Report {
    pub cases: Vec<CaseReport>,
    /// Of the ratios of `cases`.
    pub geometric_mean: Option<f64>,
}

/// The medians of one case. A figure is `None` if that proxy did not run.
#[derive(Debug, Serialize)]
pub struct CaseReport {
    pub name: String,
    pub unit: &'static str,
    pub splice: Option<f64>,
    pub haproxy: Option<f64>,
    pub nginx: Option<f64>,
    pub quinn: Option<f64>,
    /// Splice over the better peer. Above 1, Splice is better.
    pub ratio: Option<f64>,
    pub haproxy_plaintext_backend: Option<f64>,
    pub nginx_plaintext_backend: Option<f64>,
    pub network: NetworkKind,
    /// By proxy, at the reference rate or the fixed rate.
    pub cpu_us_per_message: BTreeMap<Subject, f64>,
    pub link_packets_per_message: BTreeMap<Subject, f64>,
    /// With `--forward`, the CPU time of the gateway and the sidecars over that of nginx with a
    /// plaintext backend leg. Below 1, Splice is better.
    pub forward_cpu_ratio: Option<f64>,
    pub runs: Runs,
}

impl Subject {
    /// Returns the peer and whether its backend leg is encrypted, or `None` for Splice.
    pub fn get_peer(self) -> Option<(Peer, bool)> {
        match self {
            Self::Splice => None,
            Self::Haproxy => Some((Peer::Haproxy, true)),
            Self::Nginx => Some((Peer::Nginx, true)),
            Self::HaproxyPlaintextBackend => Some((Peer::Haproxy, false)),
            Self::NginxPlaintextBackend => Some((Peer::Nginx, false)),
            Self::Quinn => Some((Peer::Quinn, true)),
        }
    }
}

impl Report {
    pub fn new(cases: Vec<CaseReport>) -> Self {
        let product: Option<f64> = cases.iter().map(|case| case.ratio).product();
        Self {
            geometric_mean: product.map(|product| product.powf(1.0 / cases.len() as f64)),
            cases,
        }
    }
}

impl CaseReport {
    pub fn new(case: Case, network: NetworkKind, runs: Runs) -> Self {
        let get_median = |subject| find_median_value(&runs, subject);
        let list_costs = |get_cost: fn(StepFigures) -> f64| {
            let get_entry = |(&subject, samples): (_, &Vec<Sample>)| {
                let costs = samples.iter().filter_map(|sample| sample.reference).map(get_cost);
                Some((subject, find_median(costs)?))
            };
            runs.iter().filter_map(get_entry).collect()
        };
        let [splice, haproxy, nginx, quinn] =
            [Subject::Splice, Subject::Haproxy, Subject::Nginx, Subject::Quinn].map(get_median);
        let get_ratio = |peer: Option<f64>| {
            let ratio = if case == Case::IdleMemory { peer? / splice? } else { splice? / peer? };
            ratio.is_finite().then_some(ratio)
        };
        Self {
            name: case.get_name(),
            unit: case.get_unit(),
            splice,
            haproxy,
            nginx,
            quinn,
            ratio: [haproxy, nginx, quinn].into_iter().filter_map(get_ratio).reduce(f64::min),
            haproxy_plaintext_backend: get_median(Subject::HaproxyPlaintextBackend),
            nginx_plaintext_backend: get_median(Subject::NginxPlaintextBackend),
            network,
            cpu_us_per_message: list_costs(|figures| figures.cpu_us_per_message),
            link_packets_per_message: list_costs(|figures| figures.link_packets_per_message),
            forward_cpu_ratio: None,
            runs,
        }
    }

    /// Adds the sidecars' CPU time to Splice's.
    pub fn include_sidecars(mut self) -> Self {
        let samples = self.runs.get(&Subject::Splice).into_iter().flatten();
        let costs = (samples.filter_map(|sample| sample.reference))
            .map(|it| it.cpu_us_per_message + it.instance_cpu_us_per_message.unwrap_or(0.0));
        if let Some(cost) = find_median(costs) {
            self.cpu_us_per_message.insert(Subject::Splice, cost);
            let nginx_cost = self.cpu_us_per_message.get(&Subject::NginxPlaintextBackend);
            self.forward_cpu_ratio = nginx_cost.map(|nginx_cost| cost / nginx_cost);
        }
        self
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut write_row = |name: &str, unit: &str, cells: [String; 7]| {
            writeln!(
                formatter,
                "{name:<21}{unit:<21}{}",
                cells.map(|cell| format!("{cell:>10}")).concat()
            )
        };
        write_row(
            "case",
            "unit",
            ["splice", "haproxy", "nginx", "quinn", "ratio", "haproxy*", "nginx*"]
                .map(String::from),
        )?;
        for case in &self.cases {
            let get_figure = |column: Option<_>| {
                column.map_or(case.ratio, |it| find_median_value(&case.runs, it))
            };
            write_row(&case.name, case.unit, COLUMN_SUBJECTS.map(get_figure).map(format_figure))?;
            let network = format!("  on {:?}", case.network).to_lowercase();
            for (unit, costs) in [
                ("CPU µs/message", &case.cpu_us_per_message),
                ("link packets/message", &case.link_packets_per_message),
            ] {
                if !costs.is_empty() {
                    let figures = COLUMN_SUBJECTS.map(|subject| costs.get(&subject?).copied());
                    write_row(&network, unit, figures.map(format_figure))?;
                }
            }
            if let Some(ratio) = case.forward_cpu_ratio {
                let figures =
                    COLUMN_SUBJECTS.map(|it| (it == Some(Subject::Splice)).then_some(ratio));
                write_row(&network, "CPU over nginx*", figures.map(format_figure))?;
            }
        }
        writeln!(formatter, "* with a plaintext backend leg; not part of the ratio")?;
        write!(
            formatter,
            "geometric mean over the better peer: {}",
            format_figure(self.geometric_mean)
        )
    }
}

impl fmt::Display for Sample {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&format_figure(Some(self.value)))?;
        if let Some(cpu_share) = self.cpu_share {
            write!(formatter, " at {:.0}% CPU", 100.0 * cpu_share)?;
        }
        formatter.write_str(if self.is_generator_limited {
            " [generator was late]"
        } else {
            ""
        })?;
        self.reference
            .iter()
            .chain(&self.capacity)
            .try_for_each(|figures| write!(formatter, "\n  {figures}"))
    }
}

impl fmt::Display for StepFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { messages_per_s, p50_ms, p99_ms, scheduling_lag_p99_ms: lag_ms, .. } = self;
        write!(
            formatter,
            "at {messages_per_s:.0}/s: p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, lag {lag_ms:.2} ms; \
             per message: {:.1} µs ({:.1} of the core), {:.2} link packets",
            self.cpu_us_per_message, self.core_us_per_message, self.link_packets_per_message
        )?;
        self.instance_cpu_us_per_message
            .map_or(Ok(()), |time_us| write!(formatter, ", {time_us:.1} µs in instances"))
    }
}

fn find_median_value(runs: &Runs, subject: Subject) -> Option<f64> {
    find_median(runs.get(&subject)?.iter().map(|sample| sample.value))
}

fn find_median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    Some(values.get(values.len() / 2)?.midpoint(values[(values.len() - 1) / 2]))
}

fn format_figure(figure: Option<f64>) -> String {
    match figure {
        None => "-".into(),
        Some(value @ ..100.0) => format!("{value:.2}"),
        Some(value) => format!("{value:.0}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ratio_is_over_the_better_encrypted_peer() {
        let values = [
            (Subject::Splice, 4.0),
            (Subject::Haproxy, 2.0),
            (Subject::Nginx, 16.0),
            (Subject::NginxPlaintextBackend, 99.0),
        ];
        let runs = Runs::from(
            values.map(|(subject, value)| (subject, vec![Sample { value, ..Sample::default() }])),
        );
        assert_eq!(
            CaseReport::new(Case::HotEcho, NetworkKind::Veth, runs.clone()).ratio,
            Some(0.25)
        );
        assert_eq!(CaseReport::new(Case::IdleMemory, NetworkKind::Veth, runs).ratio, Some(0.5));
    }
}
