//! The traffic half of `splice bench run`.

pub mod workload;
