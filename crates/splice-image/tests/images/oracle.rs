//! Compares the memory and the files of a frozen source with those of its staged target. It shares
//! no code with the engine.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use rustix::fs::{SeekFrom, seek};
use splice_namespace::SERVICE_DIRECTORY;
use xxhash_rust::xxh3::xxh3_64;

use crate::observer::{list_ids, list_mappings};

const PAGE_BYTES: usize = 4096;
/// Reading all of a larger shared mapping would allocate it.
const MAX_SHARED_BYTES: u64 = 64 << 20;
/// Bits of a `pagemap` entry.
const IS_PRESENT_OR_SWAPPED: u64 = 3 << 62;
const IS_FILE_PAGE: u64 = 1 << 61;

/// Takes the host's pids of the two root processes.
pub fn list_differences(source_pid: i32, target_pid: i32) -> Vec<String> {
    let roots = [source_pid, target_pid].map(|pid| format!("/proc/{pid}/root"));
    let mut differences = Vec::new();
    let files =
        roots.each_ref().map(|root| describe_directory(format!("{root}{SERVICE_DIRECTORY}")));
    compare_entries("file", files, &mut differences);
    for pid in list_ids(&format!("{}/proc", roots[0])).into_iter().filter(|pid| *pid != 1) {
        let directories = roots.each_ref().map(|root| format!("{root}/proc/{pid}"));
        let descriptors = directories.each_ref().map(|it| describe_open_files(it));
        compare_entries(&format!("process {pid} descriptor"), descriptors, &mut differences);
        let pages = compare_memory(&directories).into_iter();
        differences.extend(pages.map(|line| format!("process {pid} {line}")));
    }
    differences
}

fn compare_entries(
    subject: &str,
    [expected, actual]: [BTreeMap<PathBuf, String>; 2],
    differences: &mut Vec<String>,
) {
    for name in expected.keys().chain(actual.keys().filter(|it| !expected.contains_key(*it))) {
        let [expected, actual] = [&expected, &actual].map(|entries| entries.get(name));
        if expected != actual {
            differences.push(format!("{subject} {name:?} is {actual:?}, not {expected:?}"));
        }
    }
}

fn describe_directory(root: String) -> BTreeMap<PathBuf, String> {
    let (mut entries, mut directories) = (BTreeMap::new(), vec![PathBuf::from(&root)]);
    while let Some(directory) = directories.pop() {
        for path in fs::read_dir(directory).into_iter().flatten().map(|it| it.unwrap().path()) {
            // The target removes its staging directories at the activation.
            if path.to_string_lossy().contains("/.splice-move-") {
                continue;
            }
            let metadata = fs::symlink_metadata(&path).unwrap();
            let content = match fs::read_link(&path) {
                Ok(target) => format!("{target:?}"),
                _ if metadata.is_file() => format!("{} {}", metadata.nlink(), describe_file(&path)),
                _ => String::new(),
            };
            let name = path.strip_prefix(&root).unwrap().into();
            entries.insert(name, format!("{:o} {content}", metadata.mode()));
            directories.extend(metadata.is_dir().then_some(path));
        }
    }
    entries
}

/// Lists the regular files that have no name, by descriptor.
fn describe_open_files(directory: &str) -> BTreeMap<PathBuf, String> {
    let describe_descriptor = |fd: i32| {
        let path = PathBuf::from(format!("{directory}/fd/{fd}"));
        let metadata = fs::metadata(&path).ok().filter(|_| fd > 2)?;
        let is_unnamed = metadata.is_file() && metadata.nlink() == 0;
        is_unnamed.then(|| (fd.to_string().into(), describe_file(&path)))
    };
    list_ids(&format!("{directory}/fd")).into_iter().filter_map(describe_descriptor).collect()
}

/// Returns the length, and a hash that does not tell zeros from holes.
fn describe_file(path: &Path) -> String {
    let Ok(file) = File::open(path) else { return "unreadable".into() };
    let (mut offset, mut hash) = (0, 0);
    while let Ok(data_offset) = seek(&file, SeekFrom::Data(offset)) {
        let mut page = [0; PAGE_BYTES];
        file.read_at(&mut page, data_offset).unwrap();
        if page != [0; PAGE_BYTES] {
            hash ^= xxh3_64(&[&data_offset.to_le_bytes()[..], &page].concat());
        }
        offset = data_offset + PAGE_BYTES as u64;
    }
    format!("{} {hash:x}", file.metadata().unwrap().len())
}

struct AddressSpace {
    memory: File,
    pagemap: File,
    /// The addresses of the remaining times that interrupted sleeps have reported.
    remainder_addresses: Vec<u64>,
}

impl AddressSpace {
    /// Fails for a zombie.
    fn open(directory: &str, remainder_addresses: Vec<u64>) -> Option<Self> {
        let open_file = |name| File::open(format!("{directory}/{name}")).ok();
        Some(Self {
            memory: open_file("mem")?,
            pagemap: open_file("pagemap")?,
            remainder_addresses,
        })
    }

    fn read_entries(&self, start: u64, end: u64) -> Vec<u64> {
        let mut bytes = vec![0; (end - start) as usize / PAGE_BYTES * 8];
        self.pagemap.read_exact_at(&mut bytes, start / PAGE_BYTES as u64 * 8).unwrap();
        bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect()
    }

    /// Returns `None` beyond the end of a file.
    fn read_page(&self, address: u64) -> Option<[u8; PAGE_BYTES]> {
        let mut page = [0; PAGE_BYTES];
        self.memory.read_exact_at(&mut page, address).ok()?;
        for ignored in self.remainder_addresses.iter().flat_map(|start| *start..start + 16) {
            if let Some(byte) = page.get_mut(ignored.wrapping_sub(address) as usize) {
                *byte = 0;
            }
        }
        Some(page)
    }
}

/// The target starts each sleep again and interrupts it, so the kernel reports another remainder.
fn list_remainder_addresses(directory: &str) -> Vec<u64> {
    let find_address = |tid| {
        let text = fs::read_to_string(format!("{directory}/task/{tid}/syscall")).ok()?;
        let words = Vec::from_iter(text.split(' '));
        let index = match words[0].parse().ok()? {
            libc::SYS_nanosleep => 2,
            libc::SYS_clock_nanosleep | libc::SYS_restart_syscall => 4,
            _ => return None,
        };
        u64::from_str_radix(&words[index][2..], 16).ok()
    };
    list_ids(&format!("{directory}/task")).into_iter().filter_map(find_address).collect()
}

fn compare_memory(directories: &[String; 2]) -> Vec<String> {
    let addresses = list_remainder_addresses(&directories[1]);
    let [Some(source), Some(target)] =
        directories.each_ref().map(|it| AddressSpace::open(it, addresses.clone()))
    else {
        return Vec::new();
    };
    let [mut expected, mut actual] = directories.each_ref().map(|it| list_mappings(it, true));
    // The translation of file identities patches the C library, and adds pages of code.
    let is_patched = actual.iter().any(|mapping| mapping.2.contains("splice-identities"));
    for mappings in [&mut expected, &mut actual] {
        mappings.retain(|(start, _, attributes)| {
            let is_patch = is_patched && attributes.starts_with("r-xp  0 ");
            let is_control_area = start >> 32 == 0x6a00;
            let names = ["[vvar", "[vsyscall]", "splice-identities"];
            !is_patch && !is_control_area && !names.iter().any(|name| attributes.contains(name))
        });
    }
    if expected != actual {
        let lost = expected.iter().filter(|it| !actual.contains(it)).map(|it| format!("- {it:x?}"));
        let new = actual.iter().filter(|it| !expected.contains(it)).map(|it| format!("+ {it:x?}"));
        return lost.chain(new).collect();
    }
    let mut differences = Vec::new();
    for (start, end, attributes) in expected {
        let (is_shared, is_file) = (attributes.as_bytes()[3] == b's', attributes.contains(" /"));
        if is_patched && attributes.starts_with("r-xp") && attributes.contains("/libc.so") {
            continue;
        }
        let is_sparse = !is_file || end - start > MAX_SHARED_BYTES;
        let entries = [&source, &target].map(|space| space.read_entries(start, end));
        for (index, address) in (start..end).step_by(PAGE_BYTES).enumerate() {
            if is_sparse && (entries[0][index] | entries[1][index]) & IS_PRESENT_OR_SWAPPED == 0 {
                continue;
            }
            let pages = [&source, &target].map(|space| space.read_page(address));
            let follows_file = |space: &AddressSpace| {
                space.read_entries(address, address + PAGE_BYTES as u64)[0] & IS_FILE_PAGE != 0
            };
            let difference = match pages {
                [Some(expected), Some(actual)] if expected != actual => {
                    let offset = (0..PAGE_BYTES).position(|it| expected[it] != actual[it]).unwrap();
                    format!("has {} at offset {offset}, not {}", actual[offset], expected[offset])
                }
                [Some(_), None] | [None, Some(_)] => "is readable on one side".into(),
                _ if is_file && !is_shared && follows_file(&source) != follows_file(&target) => {
                    "follows its file on one side".into()
                }
                _ => continue,
            };
            differences.push(format!("page {address:#x} of {attributes} {difference}"));
        }
    }
    differences
}
