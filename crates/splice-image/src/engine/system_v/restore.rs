//! Creates the objects with their ids, and attaches the segments.

use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use rustix::process::{getegid, geteuid};
use syscalls::Sysno;

use super::{Content, Object, QUEUE_CAPACITY_INDEX, SETALL, SHM_DEST, Status, SystemVState};
use crate::Cause;
use crate::engine::batch::{Batch, Tracee, words};
use crate::engine::last_pid::write_setting;
use crate::engine::skeleton::Skeleton;
use crate::engine::tracer::Tracer;

impl SystemVState {
    /// Must follow the last update of the mappings, and precede that of the credentials.
    pub fn restore(&self, skeleton: &mut Skeleton, root_pid: i32) -> Result<()> {
        let (tracer, root) = skeleton.split_mut(root_pid)?;
        for object in &self.objects {
            object.create(tracer, &root.tracee).context("restore a System V object")?;
        }
        let mut batches = skeleton.start_batches();
        for it in &self.attachments {
            batches.get(it.pid)?.push(Sysno::shmat, words![it.id, it.address, it.flags]);
        }
        skeleton.run_batches(batches)?;
        let mut batches = skeleton.start_batches();
        for object in &self.objects {
            object.push_permissions(batches.get(root_pid)?);
        }
        skeleton.run_batches(batches)
    }
}

impl Object {
    fn create(&self, tracer: &mut Tracer, root: &Tracee) -> Result<()> {
        let (id, flags) = (self.id, libc::IPC_CREAT | libc::IPC_EXCL | 0o600);
        let (prefix, call, arguments) = match &self.content {
            Content::Segment(bytes) => ("shm", Sysno::shmget, words![self.key, bytes.len(), flags]),
            Content::Semaphores { values, .. } => {
                ("sem", Sysno::semget, words![self.key, values.len(), flags])
            }
            Content::Queue { .. } => ("msg", Sysno::msgget, words![self.key, flags, 0]),
        };
        let path = format!("/proc/sys/kernel/{prefix}_next_id");
        write_setting(tracer, root, &path, id)?;
        let mut batch = Batch::new(root.process.host_pid);
        let call = batch.push(call, arguments);
        let is_chosen = batch.run(tracer, root)?.get(call) == i64::from(id);
        ensure!(is_chosen, Cause::IncompatibleTarget(format!("cannot write {path}")));
        let mut batch = Batch::new(root.process.host_pid);
        match &self.content {
            Content::Segment(bytes) => {
                let call = batch.push(Sysno::shmat, words![id, 0, 0]);
                let address = batch.run(tracer, root)?.get(call) as u64;
                root.memory.write_all_at(bytes, address)?;
                batch = Batch::new(root.process.host_pid);
                batch.push(Sysno::shmdt, [address]);
            }
            Content::Semaphores { values, has_operation_time } => {
                if *has_operation_time {
                    // It waits for the value 0, which a new semaphore has.
                    let operation = batch.store(&[0u16; 3]);
                    batch.push(Sysno::semop, words![id, operation, 1]);
                }
                let values = batch.store(&values[..]);
                batch.push(Sysno::semctl, words![id, 0, SETALL, values]);
            }
            Content::Queue { messages, .. } => {
                for message in messages {
                    let (address, length) =
                        (batch.store(&message[..]), message.len().saturating_sub(8));
                    batch.push(Sysno::msgsnd, words![id, address, length, libc::IPC_NOWAIT]);
                }
            }
        }
        batch.run(tracer, root).map(drop)
    }

    fn push_permissions(&self, batch: &mut Batch) {
        let [user, group] = self.owner.unwrap_or([geteuid().as_raw(), getegid().as_raw()]);
        let mut status = Status::default();
        status[..3].copy_from_slice(&[
            u64::from(user) << 32,
            group.into(),
            u64::from(self.mode) << 32,
        ]);
        if let Content::Queue { capacity, .. } = self.content {
            status[QUEUE_CAPACITY_INDEX] = capacity;
        }
        let (id, status) = (self.id, batch.store(&status));
        match self.content {
            Content::Segment(_) => batch.push(Sysno::shmctl, words![id, libc::IPC_SET, status]),
            Content::Semaphores { .. } => {
                batch.push(Sysno::semctl, words![id, 0, libc::IPC_SET, status])
            }
            Content::Queue { .. } => batch.push(Sysno::msgctl, words![id, libc::IPC_SET, status]),
        };
        if self.mode & SHM_DEST != 0 {
            batch.push(Sysno::shmctl, words![id, libc::IPC_RMID, 0]);
        }
    }
}
