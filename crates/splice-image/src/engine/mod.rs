//! The engine for x86-64 Linux. `docs/contributing/process-images.md` describes its parts.

mod batch;
mod capture;
mod clocks;
mod crashes;
mod descriptors;
mod files;
mod host;
mod identities;
mod last_pid;
mod memory;
mod parallel;
mod process;
mod process_state;
mod program;
mod records;
mod refusals;
mod restore;
mod seccomp;
mod skeleton;
mod stop;
mod supervisor;
mod survey;
mod sys;
mod system_v;
mod threads;
mod throttle;
mod timers;
mod tracer;
mod tracked;
mod transfer_socket;
mod tree;

pub(crate) use self::capture::run_source;
pub use self::host::check_host_support;
pub(crate) use self::program::ProgramState;
pub use self::program::run_exec_hook;
pub(crate) use self::restore::run_target;
