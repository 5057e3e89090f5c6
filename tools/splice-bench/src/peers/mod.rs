//! `splice bench peers`: measures the gateway beside HAProxy and nginx.
//!
//! One generator drives each proxy in turn, on the same cores. The same backend logic answers
//! behind all of them: as an SDK service behind Splice, and as a socket server behind the peers.
//! Both ends verify every byte.

mod backend;
mod case;
pub mod command;
pub mod cores;
mod measure;
mod message;
mod population;
mod report;
mod room_schedule;
mod testbed;
mod traffic;
mod usage;

pub use usage::sum_cpu_time;
