//! The commands `dev` and `lab`.

mod dev;
mod lab;

pub use dev::{DevArguments, run_dev};
pub use lab::{LabCommand, run_lab};

fn block_on(future: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future)
}
