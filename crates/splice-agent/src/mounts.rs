//! Finds the other paths at which bind mounts show a file.

use std::{
    ffi::OsString,
    fs, io,
    os::unix::ffi::OsStringExt,
    path::{Path, PathBuf},
};

/// One directory or file of a file system, and where it is mounted.
pub(crate) struct Mount {
    device: Vec<u8>,
    root: PathBuf,
    mount_point: PathBuf,
}

/// A path may have any bytes, and `procfs` reads only UTF-8.
pub(crate) fn read_mounts() -> io::Result<Vec<Mount>> {
    let text = fs::read("/proc/self/mountinfo")?;
    let mounts: Option<_> = text.split_inclusive(|&byte| byte == b'\n').map(parse_mount).collect();
    mounts.ok_or_else(|| io::Error::other("a line of /proc/self/mountinfo is invalid"))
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

fn parse_mount(line: &[u8]) -> Option<Mount> {
    let mut fields = line.split(|&byte| byte == b' ').skip(2);
    let device = fields.next()?.to_vec();
    Some(Mount {
        device,
        root: parse_path(fields.next()?)?,
        mount_point: parse_path(fields.next()?)?,
    })
}

/// Decodes the octal escapes of proc_pid_mountinfo(5).
fn parse_path(field: &[u8]) -> Option<PathBuf> {
    let mut pieces = field.split(|&byte| byte == b'\\');
    let mut path = pieces.next()?.to_vec();
    for piece in pieces {
        let (digits, rest) = piece.split_at_checked(3)?;
        path.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
        path.extend(rest);
    }
    Some(OsString::from_vec(path).into())
}

#[test]
fn mount_point_may_have_any_bytes() {
    let mount = parse_mount(b"1 0 8:1 / /caf\xe9\\040\\134040 rw - ext4 none rw").unwrap();
    assert_eq!(mount.mount_point.into_os_string().into_vec(), b"/caf\xe9 \\040");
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
    let parse = |text| parse_mount(format!("1 0 {text} rw - ext4 none rw").as_bytes()).unwrap();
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
