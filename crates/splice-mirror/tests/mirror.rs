//! Compares a mirror with its source after generated changes.

use std::{
    collections::BTreeMap,
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
    time::Instant,
};

use proptest::{collection::vec, prelude::*};
use rustix::fs::{FallocateFlags, IFlags, XattrFlags};
use splice_mirror::{MirrorError, MirrorSource, MirrorTarget, WriterState};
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
        // The generated cases sync thousands of times, which takes no time on tmpfs.
        Self::create_in(Path::new("/dev/shm"))
    }

    fn create_in(parent: &Path) -> Self {
        let directories = [(); 2].map(|()| tempfile::tempdir_in(parent).unwrap());
        let [source, target] = directories.each_ref().map(|it| it.path().to_owned());
        Self { source: MirrorSource::new(source), target: MirrorTarget::new(target), directories }
    }

    fn get_path(&self, side: usize, name: &str) -> PathBuf {
        self.directories[side].path().join(name)
    }

    /// Returns the number of records.
    fn copy_round(&mut self) -> usize {
        self.copy_round_with(&create_stopped_state())
    }

    /// Copies every file so that later rounds skip it.
    fn copy_settled_files(&mut self) -> usize {
        self.copy_round_with(&WriterState::default());
        let settle_time = self.source.get_settle_time().unwrap();
        std::thread::sleep(settle_time.saturating_duration_since(Instant::now()));
        self.copy_round()
    }

    fn copy_round_with(&mut self, state: &WriterState) -> usize {
        let mut record_count = 0;
        let result = self.source.send_changes::<MirrorError>(state, |record| {
            record_count += 1;
            self.target.apply(record)
        });
        result.and_then(|()| self.target.sync_changes()).unwrap();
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

#[test]
fn cancellation_ends_a_round_before_the_next_block() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("file"), vec![1; 4 << 20]).unwrap();
    let (state, mut block_count) = (create_stopped_state(), 0);
    let result = MirrorSource::new(directory.path().into()).send_changes(&state, |record| {
        if format!("{record:?}").contains("Write") {
            block_count += 1;
            state.is_cancelled.store(true, std::sync::atomic::Ordering::Relaxed);
        }
        Ok(())
    });
    assert!(matches!(result, Err(MirrorError::Cancelled)), "{result:?}");
    assert_eq!(block_count, 1);
}

fn create_stopped_state() -> WriterState {
    WriterState { stop_time: Some(Instant::now()), ..WriterState::default() }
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
    assert!(fixture.copy_settled_files() > 16);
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
            true => fixture.target.commit(),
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
    let result =
        fixture.source.send_changes(&create_stopped_state(), |it| fixture.target.apply(it));
    assert!(result.unwrap_err().to_string().contains("not empty"));
    fixture.target = MirrorTarget::new(fixture.get_path(0, ""));
    fixture.copy_round();
    let path = fixture.get_path(0, "a");
    drop(fixture.target);
    assert_eq!(fs::read(path).unwrap(), b"saved");
}

#[test]
fn file_is_skipped_only_if_it_was_read_after_a_stop_and_was_never_mapped() {
    let mut fixture = Fixture::new();
    let (state, path) = (create_stopped_state(), fixture.get_path(0, "log"));
    fs::write(&path, "saved").unwrap();
    fixture.copy_round_with(&state);
    let settle_time = fixture.source.get_settle_time().unwrap();
    std::thread::sleep(settle_time.saturating_duration_since(Instant::now()));
    // A `write` that has set the change time may run until the next stop, however old that time is.
    fixture.copy_round_with(&state);
    assert_ne!(fixture.copy_round(), 0);
    assert_eq!(fixture.copy_round(), 0);
    let mapped_inodes = [path.metadata().unwrap().ino()].into();
    assert_ne!(fixture.copy_round_with(&WriterState { mapped_inodes, ..state }), 0);
}

#[test]
fn holes_are_not_read_and_a_new_hole_is_copied() {
    let mut fixture = Fixture::new();
    let file = File::create(fixture.get_path(0, "sparse")).unwrap();
    // Reading this length would take hours.
    let offset = 1 << 45;
    file.write_all_at(b"first", 0).and_then(|()| file.write_all_at(b"last", offset)).unwrap();
    fixture.copy_round();
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    rustix::fs::fallocate(&file, flags, 0, 1 << 20).unwrap();
    fixture.copy_round();
    let copy = File::open(fixture.get_path(1, "sparse")).unwrap();
    for (offset, expected) in [(0, &[0; 4]), (offset, b"last")] {
        let mut actual = [1; 4];
        copy.read_exact_at(&mut actual, offset).unwrap();
        assert_eq!(&actual, expected);
    }
}

#[test]
fn reserved_space_stays_reserved() {
    const RESERVED_BYTES: u64 = 4 << 20;
    for mut fixture in [Fixture::new(), Fixture::create_in(&std::env::temp_dir())] {
        for (name, flags) in [("a", FallocateFlags::empty()), ("b", FallocateFlags::KEEP_SIZE)] {
            let file = File::create(fixture.get_path(0, name)).unwrap();
            rustix::fs::fallocate(&file, flags, 0, RESERVED_BYTES).unwrap();
        }
        fs::write(fixture.get_path(0, "c"), vec![0; RESERVED_BYTES as usize]).unwrap();
        fixture.copy_round();
        for name in ["a", "b", "c"] {
            let [source, target] = [0, 1].map(|it| fixture.get_path(it, name).metadata().unwrap());
            assert_eq!(target.len(), source.len(), "{name}");
            assert!(target.blocks() * 512 >= RESERVED_BYTES, "{name}: {}", target.blocks());
        }
    }
}

#[test]
fn access_control_lists_and_inode_flags_are_copied() {
    let mut fixture = Fixture::create_in(&std::env::temp_dir());
    // The version, and entries for the owner, the user 1234, the group, the mask and the others.
    let mut list = 2_u32.to_le_bytes().to_vec();
    for (tag, rights, id) in [(1, 7, !0), (2, 6, 1234), (4, 0, !0), (16, 6, !0), (32, 0, !0)] {
        list.extend([tag | rights << 16, id].into_iter().flat_map(u32::to_le_bytes));
    }
    let (access, default) = ("system.posix_acl_access", "system.posix_acl_default");
    let file = File::create(fixture.get_path(0, "a")).unwrap();
    rustix::fs::fsetxattr(&file, access, &list, XattrFlags::empty()).unwrap();
    let flags = rustix::fs::ioctl_getflags(&file).unwrap() | IFlags::SYNC | IFlags::NODUMP;
    rustix::fs::ioctl_setflags(&file, flags).unwrap();
    rustix::fs::setxattr(fixture.get_path(0, ""), default, &list, XattrFlags::empty()).unwrap();
    fixture.copy_round();
    // The target's new entry inherits a list that the source's lacks.
    fs::write(fixture.get_path(0, "b"), "").unwrap();
    rustix::fs::removexattr(fixture.get_path(0, "b"), access).unwrap();
    fixture.copy_round();
    let read_list = |name, attribute| {
        let mut value = [0; 256];
        let length = rustix::fs::getxattr(fixture.get_path(1, name), attribute, &mut value);
        length.ok().map(|length| value[..length].to_vec())
    };
    assert_eq!(read_list("a", access), Some(list.clone()));
    assert_eq!((read_list("", default), read_list("b", access)), (Some(list), None));
    let copy = File::open(fixture.get_path(1, "a")).unwrap();
    assert_eq!(rustix::fs::ioctl_getflags(copy).unwrap(), flags);
}

#[test]
fn selected_path_behind_a_symbolic_link_is_not_copied() {
    let (mut fixture, outside) = (Fixture::new(), tempfile::tempdir().unwrap());
    fs::write(outside.path().join("secret"), "foreign").unwrap();
    symlink(outside.path(), fixture.get_path(0, "link")).unwrap();
    fixture.source.select_paths(["link/secret".into()]);
    fixture.copy_round();
    drop(fixture.target);
    assert_eq!(fs::read(outside.path().join("secret")).unwrap(), b"foreign");
}
