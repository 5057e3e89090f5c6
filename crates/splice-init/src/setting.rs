//! Overrides of generated configuration files.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use toml::{Table, Value};

use crate::topology::NodeSpec;

/// The repeatable `--set` option.
#[derive(Debug, Default, Clone, clap::Args)]
pub struct SettingArguments {
    /// Override a configuration key of a role or of one node, such as gateway.buffer_mib=16.
    #[arg(long = "set", value_name = "ROLE_OR_NODE.KEY=VALUE")]
    pub settings: Vec<Setting>,
}

/// `SELECTOR.KEY=VALUE`, where the selector is a role or a node name and the value is TOML.
#[derive(Debug, Clone)]
pub struct Setting {
    selector: String,
    overrides: Table,
}

impl Setting {
    /// Creates a setting that applies `overrides` to the role or node `selector`.
    pub fn new(selector: impl ToString, overrides: Table) -> Self {
        Self { selector: selector.to_string(), overrides }
    }

    pub(crate) fn apply_to(&self, nodes: &mut [NodeSpec]) -> Result<()> {
        let selector = &self.selector;
        let mut selected_nodes = nodes
            .iter_mut()
            .filter(|node| node.name == *selector || node.role.to_string() == *selector)
            .peekable();
        ensure!(selected_nodes.peek().is_some(), "--set: no node has role or name {selector:?}");
        selected_nodes.for_each(|node| merge_tables(&mut node.config, &self.overrides));
        Ok(())
    }
}

impl FromStr for Setting {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        const EXPECTED_FORM: &str = "expected ROLE_OR_NODE.KEY=VALUE";
        let (path, value) = text.split_once('=').context(EXPECTED_FORM)?;
        let (selector, key) = path.split_once('.').context(EXPECTED_FORM)?;
        // A shell removes quotes, so a value that is not valid TOML is a string.
        let value = value.parse().unwrap_or_else(|_| Value::from(value));
        Ok(Self::new(selector, format!("{key} = {value}").parse().context(EXPECTED_FORM)?))
    }
}

/// Copies `overrides` into `base`. Tables are merged, and other values are replaced.
pub(crate) fn merge_tables(base: &mut Table, overrides: &Table) {
    for (key, value) in overrides {
        if let (Some(Value::Table(base)), Value::Table(overrides)) = (base.get_mut(key), value) {
            merge_tables(base, overrides);
        } else {
            base.insert(key.clone(), value.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::topology::Role;

    #[test]
    fn settings_merge_into_the_selected_nodes() {
        let mut nodes = [0, 1].map(|index| NodeSpec::new(Role::Gateway, index, [127, 0, 0, 1]));
        for text in ["gateway.timeouts.a=1", "gateway-2.timeouts.b=2", "gateway-2.group=east"] {
            text.parse::<Setting>().unwrap().apply_to(&mut nodes).unwrap();
        }
        assert_eq!(nodes[0].config, toml::toml! { timeouts = { a = 1 } });
        assert_eq!(nodes[1].config["timeouts"], toml::toml! { a = 1 b = 2 }.into());
        assert_eq!(nodes[1].config["group"], "east".into());
        assert!("agent.a=1".parse::<Setting>().unwrap().apply_to(&mut nodes).is_err());
    }

    proptest::proptest! {
        #[test]
        fn parser_never_panics(text in r#"[a-z.=\[\]{}"' 0-9\n]{0,30}|\PC*"#) {
            let _ = text.parse::<Setting>();
        }
    }
}
