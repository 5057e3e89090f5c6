//! The extended attributes and the inode flags that a program can set.

use std::{fs::File, io, path::Path};

use rustix::{
    buffer::spare_capacity,
    fs::{IFlags, XattrFlags, ioctl_getflags, ioctl_setflags},
    io::Errno,
};

/// The limit of Linux for a list of names, and for one value.
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;
/// The other attributes, such as a security label, belong to the host.
const COPIED_PREFIXES: [&[u8]; 2] = [b"user.", b"system.posix_acl_"];
/// These decide when a write is durable, so a target must support them.
const REQUIRED_FLAGS: IFlags = IFlags::SYNC.union(IFlags::DIRSYNC);
/// A target's file system may lack these.
const ADVISORY_FLAGS: [IFlags; 5] =
    [IFlags::NODUMP, IFlags::NOATIME, IFlags::NOCOW, IFlags::COMPRESSED, IFlags::TOPDIR];

/// Names and values, sorted by name.
pub type ExtendedAttributes = Vec<(Vec<u8>, Vec<u8>)>;

pub fn read_extended_attributes(path: &Path) -> io::Result<ExtendedAttributes> {
    let mut names = Vec::with_capacity(MAX_ATTRIBUTE_BYTES);
    match rustix::fs::llistxattr(path, spare_capacity(&mut names)) {
        Ok(_) | Err(Errno::NOTSUP) => {}
        Err(error) => return Err(error.into()),
    }
    let is_copied = |name: &&[u8]| COPIED_PREFIXES.iter().any(|prefix| name.starts_with(prefix));
    let mut attributes = Vec::new();
    for name in names.split(|&byte| byte == 0).filter(is_copied) {
        let mut value = Vec::with_capacity(MAX_ATTRIBUTE_BYTES);
        match rustix::fs::lgetxattr(path, name, spare_capacity(&mut value)) {
            Ok(_) => attributes.push((name.to_vec(), value.to_vec())),
            Err(Errno::NODATA) => {}
            Err(error) => return Err(error.into()),
        }
    }
    attributes.sort();
    Ok(attributes)
}

/// Returns whether `path` had other attributes than `expected`.
pub fn replace_extended_attributes(path: &Path, expected: &ExtendedAttributes) -> io::Result<bool> {
    let actual = read_extended_attributes(path)?;
    if actual == *expected {
        return Ok(false);
    }
    // An ACL can take the owner's right to change the other attributes, so it comes last.
    for (name, _) in actual.iter().rev() {
        rustix::fs::lremovexattr(path, &name[..])?;
    }
    for (name, value) in expected.iter().rev() {
        rustix::fs::lsetxattr(path, &name[..], value, XattrFlags::empty())?;
    }
    Ok(true)
}

pub fn read_flags(file: &File) -> io::Result<IFlags> {
    match ioctl_getflags(file) {
        Err(Errno::NOTTY | Errno::NOTSUP | Errno::INVAL | Errno::NOSYS) => Ok(IFlags::empty()),
        result => Ok(result? & get_copied_flags()),
    }
}

pub fn replace_flags(file: &File, expected: IFlags) -> io::Result<()> {
    let differing = (read_flags(file)? ^ expected) & get_copied_flags();
    for flag in differing.iter() {
        let result = ioctl_getflags(file).and_then(|flags| ioctl_setflags(file, flags ^ flag));
        if REQUIRED_FLAGS.contains(flag) {
            result.map_err(|error| io::Error::other(format!("cannot set {flag:?}: {error}")))?;
        }
    }
    Ok(())
}

fn get_copied_flags() -> IFlags {
    ADVISORY_FLAGS.into_iter().fold(REQUIRED_FLAGS, IFlags::union)
}
