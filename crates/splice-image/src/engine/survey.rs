//! Finds the causes of a refusal while the program runs, from `/proc` and the monitor.
//!
//! A freeze applies the same rules to the stopped program. It also finds the few causes that need
//! a duplicate of a descriptor, such as a Unix socket's peer.

use std::collections::BTreeSet;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;

use anyhow::{Result, ensure};

use super::descriptors::support::{StandardStreams, classify_descriptor};
use super::files::{PathClass, check_path_exists, is_outside_mount};
use super::memory::mappings::{MappingKind, parse_mappings};
use super::process::{Fields, Process, list_children};
use super::program::ProgramState;
use super::refusals::RefusalList;
use super::timers::list_posix_timers;
use crate::{Cause, Refusal};

/// An image's size may count this much shared memory more than once.
const MAX_RECOUNTED_KIBIBYTES: u64 = 64 << 10;

pub fn list_refusals(program: &ProgramState) -> Vec<Refusal> {
    let Ok(launch) = program.get_launch() else { return Vec::new() };
    let (refusals, streams) = (RefusalList::default(), StandardStreams::new(launch));
    let mut socket_inodes = BTreeSet::new();
    for process in list_processes(program) {
        // Any other error means that the process or the descriptor is gone.
        let record = |result: Result<()>| drop(refusals.filter_result(&process, result));
        record(
            process
                .read_fields("status")
                .and_then(|status| check_process(&process, &status, &refusals)),
        );
        record(list_posix_timers(&process).map(drop));
        if program.monitor.is_stopped_by_signal(process.host_pid) {
            refusals.add_cause(&process, Cause::Attribute("is stopped by a signal".into()));
        }
        for entry in
            parse_mappings(&process.read_file("maps").unwrap_or_default()).unwrap_or_default()
        {
            let result = entry.classify().and_then(|kind| match kind {
                // Only a freeze finds the path of a file that has left its mount.
                MappingKind::File if entry.path == Path::new("/") => Ok(()),
                MappingKind::File
                    if launch.write_log.classify_path(entry.path) == PathClass::Host =>
                {
                    entry.check_read_only()
                }
                _ => Ok(()),
            });
            record(result.map_err(Into::into));
        }
        for fd in process.list_ids("fd").unwrap_or_default() {
            let Ok(metadata) = std::fs::metadata(process.get_path(&format!("fd/{fd}"))) else {
                continue;
            };
            if streams.list_indexes(&metadata).next().is_none() {
                record(classify_descriptor(&process, fd, &metadata, &launch.write_log).map(drop));
            }
            socket_inodes.extend(metadata.file_type().is_socket().then_some(metadata.ino()));
        }
    }
    add_observed_refusals(program, &refusals, |inode| socket_inodes.contains(&inode));
    refusals.to_vec()
}

pub fn measure_memory(program: &ProgramState) -> u64 {
    let processes = list_processes(program);
    let read_sizes = |name, keys: &[&str]| -> Vec<u64> {
        let texts = processes.iter().filter_map(|process| process.read_fields(name).ok());
        let add_fields =
            |text: Fields| keys.iter().filter_map(|key| text.parse::<u64>(key).ok()).sum();
        texts.map(add_fields).collect()
    };
    let mut shared = read_sizes("status", &["RssShmem"]);
    // Only a walk of all pages divides them among the processes that share them.
    if shared.iter().sum::<u64>() - shared.iter().max().unwrap_or(&0) > MAX_RECOUNTED_KIBIBYTES {
        shared = read_sizes("smaps_rollup", &["Pss_Shmem"]);
    }
    read_sizes("status", &["RssAnon", "VmSwap"]).into_iter().chain(shared).sum::<u64>() << 10
}

pub fn add_observed_refusals(
    program: &ProgramState,
    refusals: &RefusalList,
    is_socket_open: impl Fn(u64) -> bool,
) {
    let causes = program.get_launch().map(|launch| launch.write_log.list_causes());
    causes.into_iter().flatten().for_each(|cause| refusals.add(cause.into()));
    let observations = program.monitor.observations.lock();
    observations.refusals.iter().for_each(|refusal| refusals.add(refusal.clone()));
    for (_, cause) in
        observations.socket_refusals.iter().filter(|(inode, _)| is_socket_open(**inode))
    {
        refusals.add(cause.clone().into());
    }
}

/// Adds the causes that belong to a process as a whole.
pub fn check_process(process: &Process, status: &Fields, refusals: &RefusalList) -> Result<()> {
    let refuse = |text: String| refusals.add_cause(process, Cause::Attribute(text));
    let state = status.get("State")?;
    if state.starts_with('Z') {
        ensure!(
            status.get("Threads")? == "1",
            Cause::Attribute("has threads that outlive its main thread".into())
        );
        return Ok(());
    }

    // The files of a process that is not dumpable belong to root.
    let environment = std::fs::File::open(process.get_path("environ"));
    if environment.is_err_and(|error| error.kind() == std::io::ErrorKind::PermissionDenied) {
        anyhow::bail!(Cause::Attribute(
            "is not dumpable, so only an agent that runs as root can move it".into()
        ));
    }
    let root = process.read_link("root")?;
    if root != Path::new("/") {
        refuse(format!("has changed its root directory to {}", root.display()));
    }
    let directory = process.read_link("cwd")?;
    if is_outside_mount(&directory, &process.get_path("cwd")) {
        refuse("works in a directory that it has renamed to another mount".into());
    }
    if let Err(description) = check_path_exists(&directory) {
        refuse(format!("works in {description}"));
    }
    Ok(())
}

pub fn list_processes(program: &ProgramState) -> Vec<Process> {
    let mut pids = list_children(program.options.init_pid);
    pids.extend(
        program
            .get_launch()
            .ok()
            .filter(|launch| !launch.root.has_exited())
            .map(|launch| launch.root.host_pid),
    );
    let mut processes = Vec::new();
    while let Some(pid) = pids.pop() {
        pids.extend(list_children(pid));
        processes.extend(Process::open(pid));
    }
    processes
}
