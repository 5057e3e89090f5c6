//! Example services, written on the public SDK alone.

mod chat;
pub mod command;
mod ledger;
mod lines;
