//! The differences between two layouts of an address space.

use serde::{Deserialize, Serialize};

use super::mappings::MappingFlags;
use super::ranges::{Range, append_range, has_overlap};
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
    pub mapped: Vec<Mapping>,
    /// Mappings that keep their pages, each with its previous flags.
    pub changed: Vec<(Mapping, MappingFlags)>,
    /// Private pages that the source has released, for example with `MADV_DONTNEED`.
    pub discarded: Vec<Range>,
}

/// `copied` lists the private pages that the target has.
pub fn compare_layouts(old: &[Mapping], new: &[Mapping], copied: &[Range]) -> LayoutUpdate {
    let mut update = LayoutUpdate::default();
    let mut retained = Vec::new();
    for mapping in new {
        let (start, end) = mapping.range;
        let first_index = old.partition_point(|previous| previous.range.1 <= start);
        let overlapping = old[first_index..].iter().take_while(|previous| previous.range.0 < end);
        let compatible = overlapping.filter(|previous| can_change_into(previous, mapping));
        // The kernel does not merge two mappings that both have pages, and `mremap` fails on a
        // range that spans two. So what the source has joined is mapped and copied anew.
        let populated = compatible.clone().filter(|previous| has_overlap(copied, previous.range));
        let kept_count = if populated.count() > 1 { 0 } else { usize::MAX };
        let mut position = start;
        for previous in compatible.take(kept_count) {
            let range = (previous.range.0.max(start), previous.range.1.min(end));
            update.mapped.extend(slice_mapping(mapping, (position, range.0)));
            if (Mapping { range: mapping.range, ..*previous }) != *mapping {
                update.changed.push((Mapping { range, ..*mapping }, previous.flags));
            }
            append_range(&mut retained, range);
            position = range.1;
        }
        update.mapped.extend(slice_mapping(mapping, (position, end)));
    }
    let old_ranges: Vec<Range> = old.iter().map(|mapping| mapping.range).collect();
    update.unmapped = super::ranges::subtract_ranges(&old_ranges, &retained);
    update
}

fn can_change_into(old: &Mapping, new: &Mapping) -> bool {
    old.backing == new.backing
        && !(old.flags ^ new.flags).intersects(CREATION_FLAGS)
        && (new.flags.intersects(HUGE_PAGE_FLAGS) || !old.flags.intersects(HUGE_PAGE_FLAGS))
}

fn slice_mapping(mapping: &Mapping, range: Range) -> Option<Mapping> {
    (range.0 < range.1).then_some(Mapping { range, ..*mapping })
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
        let update = compare_layouts(&[build_mapping((2, 4))], &[build_mapping((1, 6))], &[(2, 3)]);
        assert_eq!(update.mapped, [build_mapping((1, 2)), build_mapping((4, 6))]);
        assert!(update.unmapped.is_empty() && update.changed.is_empty());
    }

    #[test]
    fn joined_mappings_with_pages_are_replaced() {
        let old = [build_mapping((1, 2)), build_mapping((3, 4))];
        let update = compare_layouts(&old, &[build_mapping((1, 4))], &[(1, 2), (3, 4)]);
        assert_eq!(
            (update.unmapped, update.mapped),
            (vec![(1, 2), (3, 4)], vec![build_mapping((1, 4))])
        );
    }
}
