//! The benchmark's result.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use crate::{
    peers::{case::Case, measure::Sample},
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
    pub fn new(case: Case, runs: Runs) -> Self {
        let get_median = |subject| {
            let mut values: Vec<_> =
                runs.get(&subject)?.iter().map(|sample| sample.value).collect();
            values.sort_by(f64::total_cmp);
            Some(values[(values.len() - 1) / 2].midpoint(values[values.len() / 2]))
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
            runs,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut write_row = |name: &str, unit: &str, cells: [String; 7]| {
            writeln!(
                formatter,
                "{name:<17}{unit:<19}{}",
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
            let figures = [
                case.splice,
                case.haproxy,
                case.nginx,
                case.quinn,
                case.ratio,
                case.haproxy_plaintext_backend,
                case.nginx_plaintext_backend,
            ];
            write_row(&case.name, case.unit, figures.map(format_figure))?;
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
        if let Some(reference) = self.reference {
            let (p50, p99, cpu) = (reference.p50_ms, reference.p99_ms, 100.0 * reference.cpu_share);
            write!(formatter, " (reference: p50 {p50:.2} ms, p99 {p99:.2} ms, {cpu:.0}% CPU)")?;
        }
        formatter.write_str(if self.is_generator_limited { " [generator was late]" } else { "" })
    }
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
        assert_eq!(CaseReport::new(Case::HotEcho, runs.clone()).ratio, Some(0.25));
        assert_eq!(CaseReport::new(Case::IdleMemory, runs).ratio, Some(0.5));
    }
}
