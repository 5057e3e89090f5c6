//! Compares a mirror with its source after generated changes.

use std::{
    collections::{BTreeMap, HashSet},
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
    time::Duration,
};

use proptest::{collection::vec, prelude::*};
use splice_mirror::{MirrorError, MirrorSource, MirrorTarget};
use tempfile::TempDir;

const NAMES: [&str; 7] = ["a", "b", "c", "a/a", "a/b", "b/a", "a/a/a"];

#[derive(Debug, Clone)]
enum Operation {
    Write { offset: u64, length: usize, byte: u8 },
    Truncate(u64),
    CreateDirectory,
    Remove,
    Rename(&'static str),
    HardLink(&'static str),
    SymbolicLink,
    SetMode(u32),
    Round,
}

struct Fixture {
    source: MirrorSource,
    target: MirrorTarget,
    directories: [TempDir; 2],
}

impl Fixture {
    fn new() -> Self {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [source, target] = directories.each_ref().map(|it| it.path().to_owned());
        Self { source: MirrorSource::new(source), target: MirrorTarget::new(target), directories }
    }

    fn get_path(&self, side: usize, name: &str) -> PathBuf {
        self.directories[side].path().join(name)
    }

    /// Returns the number of records.
    fn copy_round(&mut self) -> usize {
        let mut record_count = 0;
        let result = self.source.send_changes::<MirrorError>(&HashSet::new(), |record| {
            record_count += 1;
            self.target.apply(record)
        });
        result.unwrap();
        record_count
    }

    fn run_operation(&mut self, name: &str, operation: Operation) -> io::Result<()> {
        let path = self.get_path(0, name);
        let open_file = || File::options().write(true).create(true).truncate(false).open(&path);
        match operation {
            Operation::Write { offset, length, byte } => {
                open_file()?.write_all_at(&vec![byte; length], offset)
            }
            Operation::Truncate(length) => open_file()?.set_len(length),
            Operation::CreateDirectory => fs::create_dir(path),
            Operation::Remove => fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)),
            Operation::Rename(other) => fs::rename(path, self.get_path(0, other)),
            Operation::HardLink(other) => fs::hard_link(path, self.get_path(0, other)),
            Operation::SymbolicLink => symlink("c", path),
            Operation::SetMode(mode) => fs::set_permissions(path, Permissions::from_mode(mode)),
            Operation::Round => {
                self.copy_round();
                Ok(())
            }
        }
    }
}

fn describe_tree(root: &Path, path: &Path, entries: &mut BTreeMap<PathBuf, (String, Vec<u8>)>) {
    let it = root.join(path).symlink_metadata().unwrap();
    let content = if it.is_file() { fs::read(root.join(path)).unwrap() } else { Vec::new() };
    let link = root.join(path).read_link().ok();
    let times = (it.mtime(), it.mtime_nsec());
    let description = format!("{:o} {} {times:?} {link:?}", it.mode(), it.nlink());
    entries.insert(path.into(), (description, content));
    for entry in it.is_dir().then(|| root.join(path).read_dir().unwrap()).into_iter().flatten() {
        describe_tree(root, &path.join(entry.unwrap().file_name()), entries);
    }
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let generate_name = || proptest::sample::select(&NAMES[..]);
    prop_oneof![
        3 => (0..200_000_u64, 0..100_000_usize, 0..3_u8)
            .prop_map(|(offset, length, byte)| Operation::Write { offset, length, byte }),
        1 => (0..300_000_u64).prop_map(Operation::Truncate),
        2 => Just(Operation::CreateDirectory),
        1 => Just(Operation::Remove),
        2 => generate_name().prop_map(Operation::Rename),
        1 => generate_name().prop_map(Operation::HardLink),
        1 => Just(Operation::SymbolicLink),
        1 => prop_oneof![Just(0o700), Just(0o755)].prop_map(Operation::SetMode),
        3 => Just(Operation::Round),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]
    #[test]
    fn target_equals_the_source_after_the_last_round(
        steps in vec((proptest::sample::select(&NAMES[..]), generate_operation()), 0..40),
    ) {
        let mut fixture = Fixture::new();
        for (name, operation) in steps {
            let _ = fixture.run_operation(name, operation);
        }
        fixture.copy_round();
        let [source, target] = fixture.directories.each_ref().map(|directory| {
            let mut entries = BTreeMap::new();
            describe_tree(directory.path(), Path::new(""), &mut entries);
            entries
        });
        prop_assert!(source == target, "{:?}", source.keys());
    }
}

#[test]
fn round_sends_only_changed_blocks_and_keeps_the_file() {
    let mut fixture = Fixture::new();
    fs::write(fixture.get_path(0, "log"), vec![1; 1 << 20]).unwrap();
    std::thread::sleep(Duration::from_millis(50));
    assert!(fixture.copy_round() > 16);
    assert_eq!(fixture.copy_round(), 0);
    let (copy, inode) = (
        File::open(fixture.get_path(1, "log")).unwrap(),
        fixture.get_path(0, "log").metadata().unwrap().ino(),
    );
    let file_id = fixture.source.get_file_id(Path::new("log"), inode).unwrap();
    fixture.run_operation("log", Operation::Write { offset: 70_000, length: 1, byte: 2 }).unwrap();
    assert_eq!(fixture.copy_round(), 2);
    let mut byte = [0];
    copy.read_exact_at(&mut byte, 70_000).unwrap();
    assert_eq!((byte, fixture.source.get_file_id(Path::new("log"), inode)), ([2], Some(file_id)));
}

#[test]
fn only_a_commit_keeps_the_copy() {
    for is_committed in [false, true] {
        let mut fixture = Fixture::new();
        fs::create_dir(fixture.get_path(0, "a")).unwrap();
        fs::write(fixture.get_path(0, "a/b"), "saved").unwrap();
        fixture.copy_round();
        let path = fixture.get_path(1, "a");
        match is_committed {
            true => fixture.target.commit().unwrap(),
            false => drop(fixture.target),
        }
        assert_eq!(path.exists(), is_committed);
    }
}

#[test]
fn shared_directory_is_left_alone_and_a_used_one_is_refused() {
    let mut fixture = Fixture::new();
    for side in [0, 1] {
        fs::write(fixture.get_path(side, "a"), "saved").unwrap();
    }
    let result = fixture.source.send_changes(&HashSet::new(), |it| fixture.target.apply(it));
    assert!(result.unwrap_err().to_string().contains("not empty"));
    fixture.target = MirrorTarget::new(fixture.get_path(0, ""));
    fixture.copy_round();
    let path = fixture.get_path(0, "a");
    drop(fixture.target);
    assert_eq!(fs::read(path).unwrap(), b"saved");
}
