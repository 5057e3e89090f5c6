//! The imports that an agent reads from a program's scripts and ELF files.
#![no_main]

#[path = "../../../crates/splice-agent/src/programs/libraries.rs"]
mod libraries;

use std::{
    fs::{self, File, Metadata},
    io,
    path::{Path, PathBuf},
};

type ProgramFile = (PathBuf, Metadata);

fn open_file(path: &Path) -> io::Result<File> {
    File::open(path)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let names = ["program", "program.py", "program.js", "program.sh", "package.json"];
    let Some((&selector, contents)) = input.split_first() else { return };
    let path = Path::new(names[usize::from(selector) % names.len()]);
    fs::write(path, contents).unwrap();
    libraries::read_imports(path, libraries::ImportRules::Current);
    libraries::read_imports(path, libraries::ImportRules::Release0_4);
});
