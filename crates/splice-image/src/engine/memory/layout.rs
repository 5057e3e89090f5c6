//! The differences between two layouts of an address space.

use serde::{Deserialize, Serialize};

use super::mappings::MappingFlags;
use super::ranges::{Range, append_range, has_overlap, subtract_ranges};
use crate::engine::files::FileId;

/// The flags that only `mmap` sets.
const CREATION_FLAGS: MappingFlags = MappingFlags::SHARED
    .union(MappingFlags::GROWS_DOWN)
    .union(MappingFlags::NO_RESERVE)
    .union(MappingFlags::DROPPABLE)
    .union(MappingFlags::MAY_WRITE);
/// `madvise` can replace one of these with the other, but cannot clear both.
const HUGE_PAGE_FLAGS: MappingFlags = MappingFlags::HUGE_PAGE.union(MappingFlags::NO_HUGE_PAGE);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Backing {
    Anonymous,
    /// `base` is the address at which offset 0 of the file would be.
    File {
        id: FileId,
        base: u64,
    },
    /// An index into [`KERNEL_MAPPINGS`](super::mappings::KERNEL_MAPPINGS).
    Kernel(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mapping {
    pub range: Range,
    pub backing: Backing,
    pub protection: i32,
    pub protection_key: u8,
    pub flags: MappingFlags,
}

/// The target applies the fields in this order.
#[derive(Default, Serialize, Deserialize)]
pub struct LayoutUpdate {
    pub unmapped: Vec<Range>,
    /// Mappings that keep their pages, each with its previous flags.
    pub changed: Vec<(Mapping, MappingFlags)>,
    pub mapped: Vec<Mapping>,
    /// Private pages that the source has released, for example with `MADV_DONTNEED`.
    pub discarded: Vec<Range>,
}

/// `copied` lists the private pages that the target has. The program may have mapped the ranges
/// `replaced` anew, with the same attributes.
///
/// `mremap` fails on a range that spans two of the kernel's mappings, so what is one mapping on the
/// source must become one on the target. The kernel merges two only if at most one has had pages,
/// and if both are anonymous or come from the same `open`.
pub fn compare_layouts(
    old: &[Mapping],
    new: &[Mapping],
    copied: &[Range],
    replaced: &[Range],
) -> LayoutUpdate {
    let mut update = LayoutUpdate::default();
    let mut retained = Vec::new();
    for mapping in new {
        let kept = find_kept_ranges(old, mapping, copied, replaced);
        let gaps = subtract_ranges(&[mapping.range], kept.as_ref().map_or(&[], |kept| &kept.1));
        update.mapped.extend(gaps.into_iter().map(|range| Mapping { range, ..*mapping }));
        let Some((previous, ranges)) = kept else { continue };
        for range in ranges {
            if (Mapping { range: mapping.range, ..*previous }) != *mapping {
                update.changed.push((Mapping { range, ..*mapping }, previous.flags));
            }
            append_range(&mut retained, range);
        }
    }
    let old_ranges: Vec<Range> = old.iter().map(|mapping| mapping.range).collect();
    update.unmapped = subtract_ranges(&old_ranges, &retained);
    update
}

/// Returns the one old mapping that becomes part of `mapping`, and which ranges of it do.
fn find_kept_ranges<'a>(
    old: &'a [Mapping],
    mapping: &Mapping,
    copied: &[Range],
    replaced: &[Range],
) -> Option<(&'a Mapping, Vec<Range>)> {
    let (start, end) = mapping.range;
    let first_index = old.partition_point(|previous| previous.range.1 <= start);
    let overlapping = old[first_index..].iter().take_while(|previous| previous.range.0 < end);
    let mut candidates: Vec<_> = overlapping
        .filter(|previous| can_change_into(previous, mapping))
        .map(|previous| {
            (
                previous,
                subtract_ranges(
                    &[(previous.range.0.max(start), previous.range.1.min(end))],
                    replaced,
                ),
            )
        })
        .collect();
    if candidates.len() > 1 {
        candidates.retain(|(_, ranges)| ranges.iter().any(|range| has_overlap(copied, *range)));
    }
    let is_whole =
        |ranges: &[Range]| mapping.backing == Backing::Anonymous || ranges == [mapping.range];
    candidates.pop().filter(|(_, ranges)| candidates.is_empty() && is_whole(ranges))
}

fn can_change_into(old: &Mapping, new: &Mapping) -> bool {
    old.backing == new.backing
        && !(old.flags ^ new.flags).intersects(CREATION_FLAGS)
        && (new.flags.intersects(HUGE_PAGE_FLAGS) || !old.flags.intersects(HUGE_PAGE_FLAGS))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_mapping(range: Range) -> Mapping {
        let flags = MappingFlags::empty();
        Mapping { range, backing: Backing::Anonymous, protection: 3, protection_key: 0, flags }
    }

    #[test]
    fn a_grown_mapping_keeps_its_pages() {
        let update =
            compare_layouts(&[build_mapping((2, 4))], &[build_mapping((1, 6))], &[(2, 3)], &[]);
        assert_eq!(update.mapped, [build_mapping((1, 2)), build_mapping((4, 6))]);
        assert!(update.unmapped.is_empty() && update.changed.is_empty());
    }

    #[test]
    fn joined_mappings_with_pages_are_replaced() {
        let old = [build_mapping((1, 2)), build_mapping((3, 4))];
        let update = compare_layouts(&old, &[build_mapping((1, 4))], &[(1, 2), (3, 4)], &[]);
        assert_eq!(
            (update.unmapped, update.mapped),
            (vec![(1, 2), (3, 4)], vec![build_mapping((1, 4))])
        );
    }

    #[test]
    fn a_range_that_was_mapped_anew_is_replaced_alone() {
        let layout = [build_mapping((1, 9))];
        let update = compare_layouts(&layout, &layout, &[(1, 9)], &[(4, 6)]);
        assert_eq!((update.unmapped, update.mapped), (vec![(4, 6)], vec![build_mapping((4, 6))]));
    }
}
