//! System V shared memory, semaphores and message queues.
//!
//! They belong to the program's IPC namespace, so its root process reads and creates them. They
//! are small in practice, and travel in the pause.

mod capture;
mod restore;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// Limits what the segments add to the pause.
const MAX_SEGMENT_BYTES: u64 = 64 << 20;
/// The mode's bit for a segment that is removed when its last attachment ends.
const SHM_DEST: u32 = 0o1000;
const GETALL: i32 = 13;
const SETALL: i32 = 17;

/// `struct shmid_ds`, `semid_ds` or `msqid_ds`. Each starts with `struct ipc_perm`.
type Status = [u64; 15];
/// `shm_segsz`, or `sem_otime`.
const FIRST_FIELD_INDEX: usize = 6;
/// `sem_nsems`, or `msg_qnum`.
const COUNT_INDEX: usize = 10;
const QUEUE_CAPACITY_INDEX: usize = 11;

#[derive(Default, Serialize, Deserialize)]
pub struct SystemVState {
    objects: Vec<Object>,
    attachments: Vec<Attachment>,
}

#[derive(Serialize, Deserialize)]
struct Object {
    id: i32,
    key: i32,
    /// The user and the group, if the program has started as root.
    owner: Option<[u32; 2]>,
    mode: u32,
    content: Content,
}

#[derive(Serialize, Deserialize)]
enum Content {
    Segment(ByteBuf),
    /// Programs wait for the first operation to learn that a set has been initialized.
    Semaphores {
        values: Vec<u16>,
        has_operation_time: bool,
    },
    /// Each message starts with its type.
    Queue {
        messages: Vec<ByteBuf>,
        capacity: u64,
    },
}

#[derive(Serialize, Deserialize)]
struct Attachment {
    pid: i32,
    id: i32,
    address: u64,
    flags: i32,
}
