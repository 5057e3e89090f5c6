//! The identity of the running kernel.

use std::{fs, io};

const BOOT_ID_FILE: &str = "/proc/sys/kernel/random/boot_id";

/// Returns the random UUID that the kernel draws at each boot.
pub fn read_boot_id() -> io::Result<String> {
    Ok(fs::read_to_string(BOOT_ID_FILE)?.trim().to_owned())
}

/// Returns a number that is equal for all processes of one boot of one machine.
pub fn read_machine_id() -> Option<u64> {
    let boot_id = u128::from_str_radix(&read_boot_id().ok()?.replace('-', ""), 16).ok()?;
    Some((boot_id >> 64) as u64 ^ boot_id as u64)
}
