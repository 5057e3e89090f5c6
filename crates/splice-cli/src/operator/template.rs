//! `splice template`.

use std::collections::BTreeMap;

use anyhow::Result;
use clap::{Args, Subcommand};
use splice_api::{
    ServiceTemplate,
    path::{self, fill_parameter},
};

use super::{
    listen_url::warn_of_ignored_parameters,
    output::{format_optional, format_table},
    parse::{parse_matchmaker, parse_name, parse_ports},
    service::{LaunchSettings, resolve_directory, resolve_program},
    session::Session,
};

#[derive(Subcommand)]
pub enum TemplateCommand {
    /// Create or replace a template. Its existing services stay as they are.
    Set(Box<SetArguments>),
    /// List the templates.
    List,
    /// Delete a template that has no services.
    Delete {
        /// The template's name.
        #[arg(value_parser = parse_name)]
        name: String,
    },
}

#[derive(Args)]
#[command(mut_arg("command", |command| command.required(true)))]
pub struct SetArguments {
    /// The template's name. The names of its services start with it and a hyphen.
    #[arg(value_parser = parse_name)]
    name: String,
    /// A listen URL with {name} for the service's name or {port} for a free one of --ports. Both
    /// also work in the command and in --env.
    #[arg(long, value_name = "URL", num_args = 1.., required = true)]
    listen: Vec<String>,
    /// The values of {port}.
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_ports)]
    ports: Option<[u16; 2]>,
    /// The name of a matchmaker that may create, locate and delete its services.
    #[arg(long = "matchmaker", value_name = "NAME", value_parser = parse_matchmaker)]
    matchmakers: Vec<String>,
    /// How many of its services may exist at once. Default 10,000.
    #[arg(long, value_name = "COUNT")]
    max_services: Option<u32>,
    /// The gateway group that serves its services.
    #[arg(long)]
    group: Option<String>,
    #[command(flatten)]
    settings: LaunchSettings,
}

pub async fn run_command(session: &Session, command: TemplateCommand) -> Result<()> {
    let Session { client, output, .. } = session;
    match command {
        TemplateCommand::Set(arguments) => {
            let SetArguments { name, listen, ports, matchmakers, max_services, group, settings } =
                *arguments;
            listen.iter().for_each(|url| warn_of_ignored_parameters(url));
            let template = ServiceTemplate {
                listen,
                ports,
                command: resolve_program(settings.command)?,
                environment: settings.environment.into_iter().collect(),
                labels: settings.labels.into_iter().collect(),
                group,
                working_directory: resolve_directory(settings.working_directory)?
                    .filter(|path| !path.is_empty()),
                matchmakers,
                max_services,
                replicas: settings.replicas.unwrap_or(0),
                outbound: settings.outbound.into_settings(),
            };
            let request = client.put(fill_parameter(path::TEMPLATE, &name)).json(&template);
            session.commit(request, format!("set template {name}")).await
        }
        TemplateCommand::List => {
            output.print_response(client.get(path::TEMPLATES), format_templates).await
        }
        TemplateCommand::Delete { name } => {
            let request = client.delete(fill_parameter(path::TEMPLATE, &name));
            session.commit(request, format!("deleted template {name}")).await
        }
    }
}

fn format_templates(templates: BTreeMap<String, ServiceTemplate>) -> String {
    let rows = templates.into_iter().map(|(name, template)| {
        [
            name,
            template.listen.join(" "),
            format_optional(template.ports.map(|[first, last]| format!("{first}-{last}"))),
            template.matchmakers.join(" "),
            template.command.join(" "),
        ]
    });
    format_table(["TEMPLATE", "LISTEN", "PORTS", "MATCHMAKERS", "COMMAND"], rows)
}
