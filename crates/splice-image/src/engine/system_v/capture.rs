//! Reads the objects of a stopped program.

use std::os::unix::fs::FileExt;

use anyhow::{Result, bail, ensure};
use serde_bytes::ByteBuf;
use syscalls::Sysno;
use zerocopy::IntoBytes;

use super::{
    Attachment, COUNT_INDEX, Content, FIRST_FIELD_INDEX, GETALL, MAX_SEGMENT_BYTES, Object,
    QUEUE_CAPACITY_INDEX, Status, SystemVState,
};
use crate::Cause;
use crate::engine::batch::{Batch, Tracee, words};
use crate::engine::memory::mappings::parse_all_mappings;
use crate::engine::memory::ranges::PAGE_SIZE;
use crate::engine::stop::StoppedTree;
use crate::engine::tracer::Tracer;

/// Each call with its command that returns the highest index, and the one that reads an index.
const QUERIES: [(Sysno, i32, i32); 3] =
    [(Sysno::shmctl, 14, 15), (Sysno::semctl, 19, 20), (Sysno::msgctl, 12, 13)];
const MSG_COPY: i32 = 0o40000;
/// `msg_cbytes`.
const QUEUED_BYTES_INDEX: usize = 9;

impl SystemVState {
    /// `root` is the first process of `tree`.
    pub fn capture(
        tracer: &mut Tracer,
        root: &Tracee,
        tree: &StoppedTree,
        is_root_user: bool,
    ) -> Result<Self> {
        let (mut state, mut segment_bytes) = (Self::default(), 0);
        let mut reader = ObjectReader { tracer, root };
        let statuses = reader.list_objects()?;
        if statuses.iter().any(|(call, ..)| *call == Sysno::shmctl) {
            state.attachments = list_attachments(tree, &statuses)?;
        }
        for (call, id, status) in statuses {
            let content = match call {
                Sysno::shmctl => {
                    segment_bytes += status[FIRST_FIELD_INDEX];
                    let limit =
                        format!("more than {MAX_SEGMENT_BYTES} bytes of System V shared memory");
                    ensure!(segment_bytes <= MAX_SEGMENT_BYTES, Cause::Descriptor(limit));
                    reader.read_segment(id, &status)
                }
                Sysno::semctl => reader.read_semaphores(id, &status),
                _ => reader.read_queue(id, &status),
            };
            let content = content.map_err(|error| {
                let cause = error.root_cause();
                Cause::Descriptor(format!(
                    "a System V object that its first process cannot read: {cause}"
                ))
            })?;
            state.objects.push(Object {
                id,
                key: status[0] as i32,
                owner: is_root_user.then_some([(status[0] >> 32) as u32, status[1] as u32]),
                mode: (status[2] >> 32) as u32,
                content,
            });
        }
        Ok(state)
    }
}

fn list_attachments(
    tree: &StoppedTree,
    statuses: &[(Sysno, i32, Status)],
) -> Result<Vec<Attachment>> {
    let mut attachments = Vec::new();
    for stopped in tree.list_live() {
        let text = stopped.process.read_file("maps")?;
        for entry in parse_all_mappings(&text)?.iter().filter(|entry| entry.is_plain_segment()) {
            let (id, (address, end)) = (entry.inode as i32, entry.range);
            let is_whole = statuses.iter().any(|(call, other_id, status)| {
                let length = status[FIRST_FIELD_INDEX].next_multiple_of(PAGE_SIZE);
                (*call, *other_id, length, 0) == (Sysno::shmctl, id, end - address, entry.offset)
            });
            let flags = match entry.protection {
                libc::PROT_READ if is_whole => libc::SHM_RDONLY,
                protection if is_whole && protection == libc::PROT_READ | libc::PROT_WRITE => 0,
                _ => bail!(Cause::Mapping(
                    "System V shared memory in part, or with another protection than `shmat` gives"
                        .into()
                )),
            };
            attachments.push(Attachment { pid: stopped.process.pid, id, address, flags });
        }
    }
    Ok(attachments)
}

struct ObjectReader<'a> {
    tracer: &'a mut Tracer,
    root: &'a Tracee,
}

impl ObjectReader<'_> {
    /// Returns each object's control call, id and status.
    fn list_objects(&mut self) -> Result<Vec<(Sysno, i32, Status)>> {
        let push_query = |batch: &mut Batch, call, index: i64, command: i32| {
            let output = batch.reserve::<Status>();
            let arguments = match call {
                Sysno::semctl => words![index, 0, command, output.address],
                _ => words![index, command, output.address, 0],
            };
            (call, batch.push_fallible(call, arguments), output)
        };
        let mut batch = self.start_batch();
        let limits = QUERIES.map(|(call, command, _)| push_query(&mut batch, call, 0, command).1);
        let results = batch.run(self.tracer, self.root)?;
        let (mut batch, mut queries) = (self.start_batch(), Vec::new());
        for ((call, _, command), limit) in QUERIES.into_iter().zip(limits) {
            queries.extend(
                (0..=results.get(limit)).map(|index| push_query(&mut batch, call, index, command)),
            );
        }
        let results = batch.run(self.tracer, self.root)?;
        let found = queries.into_iter().filter(|(_, query, _)| results.get(*query) >= 0);
        Ok(found
            .map(|(call, query, output)| (call, results.get(query) as i32, results.load(output)))
            .collect())
    }

    fn read_segment(&mut self, id: i32, status: &Status) -> Result<Content> {
        let mut batch = self.start_batch();
        let call = batch.push(Sysno::shmat, words![id, 0, libc::SHM_RDONLY]);
        let address = batch.run(self.tracer, self.root)?.get(call) as u64;
        let mut content = vec![0; status[FIRST_FIELD_INDEX] as usize];
        let result = self.root.memory.read_exact_at(&mut content, address);
        let mut batch = self.start_batch();
        batch.push(Sysno::shmdt, [address]);
        batch.run(self.tracer, self.root)?;
        Ok(result.map(|()| Content::Segment(content.into()))?)
    }

    fn read_semaphores(&mut self, id: i32, status: &Status) -> Result<Content> {
        let (mut batch, mut values) =
            (self.start_batch(), vec![0u16; status[COUNT_INDEX] as usize]);
        let address = batch.store(&values[..]);
        batch.push(Sysno::semctl, words![id, 0, GETALL, address]);
        batch.run(self.tracer, self.root)?;
        self.root.memory.read_exact_at(values.as_mut_bytes(), address)?;
        Ok(Content::Semaphores { values, has_operation_time: status[FIRST_FIELD_INDEX] != 0 })
    }

    fn read_queue(&mut self, id: i32, status: &Status) -> Result<Content> {
        let (mut messages, max_length) = (Vec::new(), status[QUEUED_BYTES_INDEX] as usize);
        for index in 0..status[COUNT_INDEX] {
            let (mut batch, mut message) = (self.start_batch(), vec![0u8; 8 + max_length]);
            let (address, flags) = (batch.store(&message[..]), MSG_COPY | libc::IPC_NOWAIT);
            let call = batch.push(Sysno::msgrcv, words![id, address, max_length, index, flags]);
            message.truncate(8 + batch.run(self.tracer, self.root)?.get(call) as usize);
            self.root.memory.read_exact_at(&mut message, address)?;
            messages.push(ByteBuf::from(message));
        }
        Ok(Content::Queue { messages, capacity: status[QUEUE_CAPACITY_INDEX] })
    }

    fn start_batch(&self) -> Batch {
        Batch::new(self.root.process.host_pid)
    }
}
