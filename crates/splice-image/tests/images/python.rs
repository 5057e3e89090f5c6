//! A Python program that runs the cases of the Python files in this directory.

use std::collections::BTreeSet;

use splice_image::ConnectionKey;

use crate::{host::Host, observer::observe_program};

pub const SOURCE: &str = concat!(
    include_str!("server.py"),
    include_str!("cases.py"),
    include_str!("ipc_cases.py"),
    include_str!("memory_cases.py"),
    include_str!("refusals.py"),
    include_str!("blocking_calls.py"),
    "serve(globals())"
);
pub const PORT: u16 = 7000;
/// The kernel writes the current CPU to an rseq area, which would change the memory.
pub const WITHOUT_RSEQ: &str = "GLIBC_TUNABLES=glibc.pthread.rseq=0";

pub struct Python {
    pub host: Host,
    pub control: ConnectionKey,
}

impl Python {
    pub fn start() -> Self {
        Self::start_with_shared_paths(Vec::new())
    }

    pub fn start_with_shared_paths(paths: Vec<std::path::PathBuf>) -> Self {
        let command = ["env", WITHOUT_RSEQ, "python3", "-Ic", SOURCE];
        let mut host = Host::start_with_shared_paths(&command, paths);
        Self { control: host.connect(PORT), host }
    }

    pub fn evaluate(&mut self, expression: &str) -> String {
        evaluate(&mut self.host, self.control, expression)
    }

    /// Returns the lines of the program's description that `action` changes.
    pub fn list_changes(&mut self, action: impl FnOnce(&mut Self)) -> Vec<String> {
        // Describing itself changes the program's memory, so that comes first and last.
        let mut before = self.describe_self();
        before.extend(observe_program(&self.host));
        action(self);
        let mut after = observe_program(&self.host);
        after.extend(self.describe_self());
        let removed = before.difference(&after).map(|line| format!("- {line}"));
        removed.chain(after.difference(&before).map(|line| format!("+ {line}"))).collect()
    }

    fn describe_self(&mut self) -> BTreeSet<String> {
        self.evaluate("describe_process()").split('\t').map(str::to_owned).collect()
    }
}

pub fn evaluate(host: &mut Host, control: ConnectionKey, expression: &str) -> String {
    let connection = host.get_connection(control);
    connection.send_line(expression);
    let reply = connection.receive_line();
    assert!(!reply.starts_with("ERROR"), "{}", reply.replace('\t', "\n"));
    reply
}
