//! Finds the other paths at which bind mounts show a file.

use std::path::{Path, PathBuf};

use procfs::process::MountInfo;

/// One directory or file of a file system, and where it is mounted.
pub(crate) struct Mount {
    device: String,
    root: PathBuf,
    mount_point: PathBuf,
}

pub(crate) fn read_mounts() -> procfs::ProcResult<Vec<Mount>> {
    Ok(procfs::process::Process::myself()?.mountinfo()?.into_iter().map(Mount::from).collect())
}

/// Returns the paths of `path`, which is canonical, and of anything below it that is mounted apart.
pub(crate) fn list_aliases(mounts: &[Mount], path: &Path) -> Vec<PathBuf> {
    // Of equal mount points, the last hides the others.
    let containing = (mounts.iter().filter(|mount| path.starts_with(&mount.mount_point)))
        .max_by_key(|mount| mount.mount_point.components().count());
    let own_source = containing.and_then(|mount| {
        Some((&mount.device, mount.root.join(path.strip_prefix(&mount.mount_point).ok()?)))
    });
    let nested = mounts.iter().filter(|mount| mount.mount_point.starts_with(path));
    let sources = own_source.into_iter().chain(nested.map(|it| (&it.device, it.root.clone())));
    let mut aliases = Vec::new();
    for (device, source) in sources {
        for mount in mounts.iter().filter(|mount| mount.device == *device) {
            if mount.root.starts_with(&source) {
                aliases.push(mount.mount_point.clone());
            } else if let Ok(rest) = source.strip_prefix(&mount.root) {
                aliases.push(mount.mount_point.join(rest));
            }
        }
    }
    aliases
}

impl From<MountInfo> for Mount {
    fn from(info: MountInfo) -> Self {
        // proc_pid_mountinfo(5) escapes these, and `procfs` leaves them so.
        let escapes = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
        let parse_path = |text: &str| {
            escapes.iter().fold(text.to_owned(), |text, (from, to)| text.replace(from, to)).into()
        };
        let mount_point = parse_path(&info.mount_point.to_string_lossy());
        Self { root: parse_path(&info.root), device: info.majmin, mount_point }
    }
}

#[test]
fn every_mount_of_a_directory_its_ancestors_and_its_contents_is_an_alias() {
    let mounts = [
        "8:1 / /",
        "8:2 / /mnt/data\\040disk",
        "8:2 /agent /var/lib/agent",
        "8:2 /agent/data/logs /var/log/services",
        "8:2 /other /srv",
        "8:3 /volume /var/lib/agent/data/services",
        "8:3 / /mnt/third",
    ];
    let parse =
        |text| MountInfo::from_line(&format!("1 0 {text} rw - ext4 none rw")).unwrap().into();
    let aliases = list_aliases(&mounts.map(parse), Path::new("/var/lib/agent/data"));
    let expected = [
        "/mnt/data disk/agent/data",
        "/var/lib/agent/data",
        "/var/log/services",
        "/var/lib/agent/data/services",
        "/mnt/third/volume",
    ];
    assert_eq!(aliases, expected.map(PathBuf::from));
}
