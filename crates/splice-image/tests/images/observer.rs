//! Describes everything that `/proc` shows of an idle program. It shares no code with the engine.
//!
//! It lists what to ignore, not what to compare, so a field of a newer kernel is compared too.

use std::{collections::BTreeSet, fs, os::unix::fs::FileExt, path::Path};

use xxhash_rust::xxh3::xxh3_64;

use crate::host::{Host, wait_until};

/// Lines of `status` and `fdinfo` with statistics, the host's ids, or running timers. The last two
/// count the translation of file identities, and the mappings are compared one by one.
#[rustfmt::skip]
const IGNORED_FIELDS: &[&str] = &[
    "VmPeak", "VmHWM", "VmRSS", "Rss", "VmPTE", "VmSwap", "FDSize", "SigQ", "Ngid", "voluntary_",
    "nonvoluntary_", "mnt_id", "ino", "eventfd-id", "it_value", "settime flags",
    "Seccomp_filters", "VmSize",
];
const IDENTICAL_FILES: &[&str] =
    &["auxv", "cmdline", "environ", "limits", "timers", "oom_score_adj", "coredump_filter"];
/// Larger mappings without access are reservations.
const MAX_HIDDEN_BYTES: u64 = 1 << 20;

/// Waits until the program is idle.
pub fn observe_program(host: &Host) -> BTreeSet<String> {
    // The program's own `/proc` shows the ids of its namespace.
    let proc = format!("/proc/{}/root/proc", host.root_pid);
    let mut previous = BTreeSet::new();
    wait_until("the program to be idle", || {
        let mut lines = BTreeSet::new();
        for pid in list_ids(&proc).into_iter().filter(|pid| *pid != 1) {
            let description = describe_process(&format!("{proc}/{pid}"));
            lines.extend(description.into_iter().map(|line| format!("process {pid} {line}")));
        }
        let is_idle =
            !lines.iter().any(|line| line.contains("State:\tR") || line.contains("State:\tD"));
        (std::mem::replace(&mut previous, lines.clone()) == lines && is_idle).then_some(lines)
    })
}

pub fn list_ids(directory: &str) -> Vec<i32> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect()
}

fn read_text(path: &str) -> String {
    String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned()
}

fn read_fields(path: &str) -> Vec<String> {
    let is_compared = |line: &&str| !IGNORED_FIELDS.iter().any(|field| line.starts_with(field));
    read_text(path).lines().filter(is_compared).map(str::to_owned).collect()
}

/// The link of a socket or a pipe ends in an inode number of the host.
fn read_link(path: &str) -> String {
    let target = fs::read_link(path).unwrap_or_default().display().to_string();
    // A deleted file becomes a memfd with the same name.
    let target = target.replace("/memfd:/", "/");
    target
        .trim_end_matches(|character: char| {
            character.is_ascii_digit() && target.ends_with(']') || character == ']'
        })
        .to_owned()
}

fn describe_process(directory: &str) -> Vec<String> {
    let stat = read_text(&format!("{directory}/stat"));
    let fields: Vec<&str> = stat.rsplit(')').next().unwrap().split_whitespace().collect();
    let select_fields = |numbers: &[usize]| {
        format!(
            "stat {:?}",
            numbers.iter().map(|number| fields.get(number - 3)).collect::<Vec<_>>()
        )
    };
    // The state, parent, group, session and exit status are all that a zombie has left.
    let mut lines = vec![select_fields(&[3, 4, 5, 6, 38, 52])];
    if fields.first() == Some(&"Z") {
        return lines;
    }
    lines.push(select_fields(&[18, 19, 26, 27, 28, 40, 41, 45, 46, 47, 48, 49, 50, 51]));
    lines.extend(
        IDENTICAL_FILES
            .iter()
            .map(|name| format!("{name} {:?}", read_text(&format!("{directory}/{name}")))),
    );
    lines.extend(
        ["exe", "cwd", "root"]
            .map(|name| format!("{name} {}", read_link(&format!("{directory}/{name}")))),
    );
    for tid in list_ids(&format!("{directory}/task")) {
        let task = format!("{directory}/task/{tid}");
        let mut fields = read_fields(&format!("{task}/status"));
        fields.push(format!("personality {}", read_text(&format!("{task}/personality"))));
        lines.extend(fields.iter().map(|field| format!("thread {tid} {field}")));
    }
    for fd in list_ids(&format!("{directory}/fd")) {
        let link = read_link(&format!("{directory}/fd/{fd}"));
        // The standard streams are the test's own, whose offsets change.
        let fields =
            if fd > 2 { read_fields(&format!("{directory}/fdinfo/{fd}")) } else { Vec::new() };
        lines.push(format!("descriptor {fd} {link}"));
        lines.extend(fields.iter().map(|field| format!("descriptor {fd} {}", remove_inode(field))));
    }
    lines.extend(describe_mappings(directory));
    lines
}

/// Removes the inode from an epoll entry or a watch, and the index and the inode from a lock.
fn remove_inode(field: &str) -> String {
    let words = field.split_whitespace().filter(|word| {
        !["ino:", "f_handle:"].iter().any(|it| word.starts_with(it))
            && word.matches(':').count() < 2
    });
    words.collect::<Vec<_>>().join(" ")
}

/// Returns the start, the end and the attributes of each mapping. It joins adjacent ones with equal
/// attributes, because the kernel may or may not.
pub fn list_mappings(directory: &str, is_in_move: bool) -> Vec<(u64, u64, String)> {
    let smaps = read_text(&format!("{directory}/smaps"));
    let (mut mappings, mut header) = (Vec::<(u64, u64, String)>::new(), Vec::new());
    for line in smaps.lines() {
        let words: Vec<&str> = line.split_whitespace().collect();
        if !words[0].ends_with(':') {
            header = words;
        } else if words[0] == "VmFlags:" {
            let parse_hex = |text| u64::from_str_radix(text, 16).unwrap();
            let (start, end) = header[0]
                .split_once('-')
                .map(|(start, end)| (parse_hex(start), parse_hex(end)))
                .unwrap();
            // Shared anonymous memory becomes a memfd with the same name.
            let name = header[5..].join(" ").replace("/memfd:/", "/");
            // Of a file's several names, the target may show another.
            let has_aliases = is_in_move && name.starts_with(splice_namespace::SERVICE_DIRECTORY);
            let name = if has_aliases { "/".into() } else { name };
            let base = if Path::new(&name).is_absolute() {
                start.wrapping_sub(parse_hex(header[2]))
            } else {
                0
            };
            // Whether a mapping that is no longer writable stays charged depends on its history.
            let flags = words[1..].iter().filter(|flag| **flag != "ac" || header[1].contains('w'));
            // A frozen source has the flag of its write tracking.
            let flags = flags.filter(|flag| **flag != "uw" || !is_in_move);
            let attributes = format!("{} {name} {base:x} {:?}", header[1], Vec::from_iter(flags));
            match mappings.last_mut() {
                Some(last) if last.1 == start && last.2 == attributes => last.1 = end,
                _ => mappings.push((start, end, attributes)),
            }
        }
    }
    mappings
}

fn describe_mappings(directory: &str) -> Vec<String> {
    let mappings = list_mappings(directory, false);
    let Ok(memory) = fs::File::open(format!("{directory}/mem")) else { return Vec::new() };
    let mut lines = Vec::new();
    for (start, end, attributes) in
        mappings.into_iter().filter(|it| !it.2.contains("splice-identities"))
    {
        lines.push(format!("mapping {start:x}-{end:x} {attributes}"));
        let is_reservation = attributes.starts_with("---") && end - start > MAX_HIDDEN_BYTES;
        if !is_reservation && !attributes.contains("[vvar") {
            let mut content = vec![0; (end - start) as usize];
            let length = memory.read_at(&mut content, start).unwrap_or(0);
            lines.push(format!("content {start:x} {attributes} {:x}", xxh3_64(&content[..length])));
        }
    }
    lines
}
