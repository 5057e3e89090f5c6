//! Sets of addresses, stored as sorted and disjoint half-open ranges.

pub const PAGE_SIZE: u64 = 4096;

pub type Range = (u64, u64);

/// Appends `range`, which must not start before the last element of `ranges`.
pub fn append_range(ranges: &mut Vec<Range>, range: Range) {
    match ranges.last_mut() {
        Some(last) if last.1 >= range.0 => last.1 = last.1.max(range.1),
        _ => ranges.push(range),
    }
}

pub fn unite_ranges(left: &[Range], right: &[Range]) -> Vec<Range> {
    let mut sorted = [left, right].concat();
    sorted.sort();
    let mut union = Vec::with_capacity(sorted.len());
    sorted.into_iter().for_each(|range| append_range(&mut union, range));
    union
}

pub fn subtract_ranges(left: &[Range], right: &[Range]) -> Vec<Range> {
    let mut difference = Vec::new();
    let mut first_index = 0;
    for &(mut start, end) in left {
        while right.get(first_index).is_some_and(|range| range.1 <= start) {
            first_index += 1;
        }
        for removed in right[first_index..].iter().take_while(|range| range.0 < end) {
            if removed.0 > start {
                difference.push((start, removed.0));
            }
            start = removed.1;
        }
        if start < end {
            difference.push((start, end));
        }
    }
    difference
}

pub fn intersect_ranges(left: &[Range], right: &[Range]) -> Vec<Range> {
    subtract_ranges(left, &subtract_ranges(left, right))
}

pub fn has_overlap(ranges: &[Range], (start, end): Range) -> bool {
    ranges.get(ranges.partition_point(|range| range.1 <= start)).is_some_and(|range| range.0 < end)
}

pub fn count_bytes(ranges: &[Range]) -> u64 {
    ranges.iter().map(|range| range.1 - range.0).sum()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn convert_to_ranges(bits: u64) -> Vec<Range> {
        let mut ranges = Vec::new();
        (0..64)
            .filter(|bit| bits >> bit & 1 == 1)
            .for_each(|bit| append_range(&mut ranges, (bit, bit + 1)));
        ranges
    }

    proptest! {
        #[test]
        fn operations_match_those_of_bit_sets(left_bits: u64, right_bits: u64, start in 0..62u64) {
            let (left, right) = (convert_to_ranges(left_bits), convert_to_ranges(right_bits));
            prop_assert_eq!(unite_ranges(&left, &right), convert_to_ranges(left_bits | right_bits));
            prop_assert_eq!(subtract_ranges(&left, &right), convert_to_ranges(left_bits & !right_bits));
            prop_assert_eq!(intersect_ranges(&left, &right), convert_to_ranges(left_bits & right_bits));
            prop_assert_eq!(has_overlap(&left, (start, start + 2)), left_bits >> start & 3 != 0);
            prop_assert_eq!(count_bytes(&left), u64::from(left_bits.count_ones()));
        }
    }
}
