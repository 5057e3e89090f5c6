//! Collects every cause of a refusal, so that one attempt reports them all.

use std::collections::BTreeSet;

use anyhow::Result;
use parking_lot::Mutex;

use super::process::Process;
use crate::{Cause, ImageError, Refusal};

/// Keeps the message readable when thousands of descriptors refuse with different paths.
const MAX_CAUSE_COUNT: usize = 32;

#[derive(Default)]
pub struct RefusalList(Mutex<BTreeSet<Refusal>>);

impl RefusalList {
    pub fn add(&self, refusal: Refusal) {
        let mut refusals = self.0.lock();
        if refusals.len() < MAX_CAUSE_COUNT {
            refusals.insert(refusal);
        }
    }

    pub fn add_cause(&self, process: &Process, cause: Cause) {
        self.add(Refusal { process_name: process.read_name(), cause });
    }

    /// Records an error that is a [`Cause`] and returns `None` for it. Other errors pass.
    pub fn filter_result<T>(&self, process: &Process, result: Result<T>) -> Result<Option<T>> {
        result.map(Some).or_else(|error| {
            self.add_cause(process, error.downcast()?);
            Ok(None)
        })
    }

    pub fn to_vec(&self) -> Vec<Refusal> {
        self.0.lock().iter().cloned().collect()
    }

    /// Fails with [`ImageError::Refused`] unless the list is empty.
    pub fn check(&self) -> Result<()> {
        let refusals = self.to_vec();
        if refusals.is_empty() { Ok(()) } else { Err(ImageError::Refused(refusals).into()) }
    }
}

pub fn convert_error(error: anyhow::Error) -> ImageError {
    match (error.downcast_ref::<ImageError>(), error.downcast_ref::<Cause>()) {
        (Some(error), _) => error.clone(),
        (_, Some(cause)) => ImageError::Refused(vec![cause.clone().into()]),
        _ => ImageError::Failed(format!("{error:#}")),
    }
}

/// The files of a process that has been killed seem to be missing, which is no cause for a refusal.
pub fn explain_error(error: anyhow::Error, root: &Process) -> anyhow::Error {
    if root.is_exiting() {
        anyhow::anyhow!("the root process ended during the move")
    } else {
        error
    }
}
