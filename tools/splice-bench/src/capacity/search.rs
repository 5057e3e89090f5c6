//! Finds the largest multiple of a workload that passes.

/// The factor between multiples, until one has passed and one has missed.
const EXPANSION_FACTOR: f64 = 1.5;

/// The bounds that the runs so far have established.
#[derive(Debug, Default, Clone, Copy)]
pub struct Search {
    largest_pass: Option<f64>,
    smallest_miss: Option<f64>,
}

impl Search {
    pub fn record_result(&mut self, multiple: f64, has_passed: bool) {
        *if has_passed { &mut self.largest_pass } else { &mut self.smallest_miss } = Some(multiple);
    }

    /// Returns `None` before the first result, and once the bounds differ by at most the share
    /// `precision`.
    pub fn get_next_multiple(&self, precision: f64) -> Option<f64> {
        match (self.largest_pass, self.smallest_miss) {
            (Some(pass), Some(miss)) => {
                (miss > pass * (1.0 + precision)).then(|| (pass * miss).sqrt())
            }
            (Some(pass), None) => Some(pass * EXPANSION_FACTOR),
            (None, miss) => Some(miss? / EXPANSION_FACTOR),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn search_ends_just_below_the_capacity(capacity in 0.05..20.0_f64) {
            let (mut search, mut next, mut run_count) = (Search::default(), Some(1.0), 0);
            while let Some(multiple) = next {
                search.record_result(multiple, multiple <= capacity);
                (next, run_count) = (search.get_next_multiple(0.06), run_count + 1);
            }
            prop_assert!((capacity / 1.06..=capacity).contains(&search.largest_pass.unwrap()));
            prop_assert!(run_count <= 12);
        }
    }
}
