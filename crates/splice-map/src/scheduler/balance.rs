//! Evens out two-dimensional loads over nodes, with as few reassignments as it can.

use std::{
    iter::Sum,
    ops::{Add, Mul, Sub},
};

/// Bounds the cost of one reassignment on a node with very many items.
const MAX_COMPARED_ITEMS: usize = 512;

/// The amounts of two resources. After [`Self::normalize`], 1 is the mean of a node.
#[derive(Debug, Default, Clone, Copy, PartialEq)]
pub(super) struct Load(pub f64, pub f64);

impl Load {
    pub fn get_peak(self) -> f64 {
        self.0.max(self.1)
    }

    pub fn raise_to(self, floor: Self) -> Self {
        Self(self.0.max(floor.0), self.1.max(floor.1))
    }

    pub fn normalize(self, mean: Self) -> Self {
        Self(self.0 / mean.0, self.1 / mean.1)
    }
}

impl Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0, self.1 + other.1)
    }
}

impl Sub for Load {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0, self.1 - other.1)
    }
}

impl Mul<f64> for Load {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self(self.0 * factor, self.1 * factor)
    }
}

impl Sum for Load {
    fn sum<I: Iterator<Item = Self>>(loads: I) -> Self {
        loads.fold(Self::default(), Add::add)
    }
}

/// A load that can be reassigned. It is divided evenly over `nodes`.
pub(super) struct Item<Key> {
    pub key: Key,
    pub load: Load,
    pub nodes: Vec<usize>,
    pub is_changed: bool,
}

impl<Key> Item<Key> {
    pub fn new(key: Key, load: Load, nodes: Vec<usize>) -> Self {
        Self { key, load, nodes, is_changed: false }
    }

    /// Adds `factor` times its load to `loads`.
    pub fn charge_nodes(&self, loads: &mut [Load], factor: f64) {
        for &node in &self.nodes {
            loads[node] = loads[node] + self.get_share() * factor;
        }
    }

    fn get_share(&self) -> Load {
        self.load * (1.0 / self.nodes.len() as f64)
    }
}

/// When to reassign, and how much.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    /// Balancing starts when a node exceeds the mean by this fraction, or is far below it. It
    /// continues to half of that, so that noise does not start it again.
    pub tolerance: f64,
    /// A reassignment must leave its target this much below the former load of its source.
    pub min_improvement: f64,
    pub max_change_count: usize,
}

/// Reassigns `items` from the busiest nodes, and updates `loads`, which include them. Each step
/// lowers the sum of the squared loads as much as it can, so no sequence of steps is a cycle.
///
/// `is_preferred(nodes, source, target)` is overridden only for a source beyond twice the tolerance.
pub(super) fn balance_items<Key>(
    loads: &mut [Load],
    items: &mut [Item<Key>],
    limits: Limits,
    is_preferred: impl Fn(&[usize], usize, usize) -> bool,
) {
    let start_limit = compute_source_limit(loads, limits.tolerance);
    if loads.iter().all(|load| load.get_peak() <= start_limit) {
        return;
    }
    items.sort_by(|first, second| second.load.get_peak().total_cmp(&first.load.get_peak()));
    let mut candidates = vec![Vec::new(); loads.len()];
    for (index, item) in items.iter().enumerate() {
        item.nodes.iter().for_each(|&node| candidates[node].push(index));
    }
    let mut change_count = 0;
    while change_count < limits.max_change_count {
        let limit = compute_source_limit(loads, limits.tolerance / 2.0);
        let source = (0..loads.len())
            .filter(|&node| loads[node].get_peak() > limit && !candidates[node].is_empty())
            .max_by(|&first, &second| loads[first].get_peak().total_cmp(&loads[second].get_peak()));
        let Some(source) = source else { break };
        let compared = candidates[source].iter().take(MAX_COMPARED_ITEMS).map(|&it| &items[it]);
        let step =
            find_step(loads, compared.clone(), source, limits, &is_preferred).or_else(|| {
                let is_overloaded = loads[source].get_peak() > 1.0 + 2.0 * limits.tolerance;
                is_overloaded.then(|| find_step(loads, compared, source, limits, |_, _, _| true))?
            });
        let Some((position, target)) = step else {
            candidates[source].clear();
            continue;
        };
        let item = &mut items[candidates[source].remove(position)];
        item.charge_nodes(loads, -1.0);
        item.nodes.iter_mut().filter(|node| **node == source).for_each(|node| *node = target);
        item.charge_nodes(loads, 1.0);
        item.is_changed = true;
        change_count += 1;
    }
}

/// Returns the load above which a node gives up items. An underused node lowers it to the mean.
pub(super) fn compute_source_limit(loads: &[Load], tolerance: f64) -> f64 {
    let is_underused = |load: &Load| load.get_peak() * (1.0 + 3.0 * tolerance) < 1.0;
    if loads.iter().any(is_underused) { 1.0 } else { 1.0 + tolerance }
}

/// Returns the position in `items` and the target of the best reassignment from `source`.
fn find_step<'a, Key: 'a>(
    loads: &[Load],
    items: impl Iterator<Item = &'a Item<Key>>,
    source: usize,
    limits: Limits,
    is_allowed: impl Fn(&[usize], usize, usize) -> bool,
) -> Option<(usize, usize)> {
    let max_peak = loads[source].get_peak() - limits.min_improvement;
    let (mut best_gain, mut best_step) = (0.0, None);
    for (position, item) in items.enumerate() {
        let share = item.get_share();
        for (target, &load) in loads.iter().enumerate() {
            let difference = loads[source] - load - share;
            let gain = share.0 * difference.0 + share.1 * difference.1;
            if gain > best_gain
                && (load + share).get_peak() < max_peak
                && !item.nodes.contains(&target)
                && is_allowed(&item.nodes, source, target)
            {
                (best_gain, best_step) = (gain, Some((position, target)));
            }
        }
    }
    best_step
}
