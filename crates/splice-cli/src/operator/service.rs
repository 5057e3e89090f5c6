//! `splice service`.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use splice_api::{
    Committed, CreatedService, ErrorCode, Gateway, Instance, JoinToken, JoinTokenRequest,
    ListenUrl, MoveOutcome, RestartQuery, Service, ServiceRevision, ServiceSpec, ServiceUpdate,
    TemplateServiceRequest, VersionQuery,
    path::{self, fill_parameter},
};
use splice_proto::id::{MapVersion, MoveId};

use super::{
    endpoints::{attach_endpoints, print_endpoints},
    listen_url::parse_listen_url,
    logs::{LogArguments, print_logs},
    moves::{format_move, list_recent_moves, wait_for_move},
    outbound::{self, OutboundArguments},
    output::{format_optional, format_table},
    parse::{parse_key_value, parse_name, parse_seconds, to_milliseconds},
    replica::{format_replicas, wait_for_replica},
    session::{LONG_POLL_WAIT, Progress, Session},
};

const DEFAULT_START_TIMEOUT: Duration = Duration::from_secs(60);
/// A command that fails to start this many times in a row is reported as broken.
pub const MAX_START_FAILURES: u32 = 4;

#[derive(Subcommand)]
pub enum ServiceCommand {
    /// Register a service, start it, and wait until clients can connect on every live gateway.
    Create(CreateArguments),
    /// Show one service.
    Get(ServiceName),
    /// Show where clients should connect: the service's preferred live gateways, best first.
    Endpoints(ServiceName),
    /// Print the output of a service's instances on all hosts, the oldest instance first.
    Logs(LogArguments),
    /// List all services.
    List,
    /// Replace parts of a definition. A new command or environment is pending until it is deployed.
    Update(UpdateArguments),
    /// Replace a hung holder with its replica or, at the cost of its state and connections, with an empty instance.
    Restart {
        #[command(flatten)]
        service: ServiceName,
        /// Start an empty instance even if a replica is in sync.
        #[arg(long)]
        discard_state: bool,
    },
    /// Stop a service and remove it. Its connections are reset.
    Delete {
        #[command(flatten)]
        service: ServiceName,
        /// Fail if the definition has changed since the service had this version.
        #[arg(long, value_name = "VERSION")]
        expected_version: Option<u64>,
    },
    /// Print a new token with which an orchestrator starts instances of an external service.
    Token {
        #[command(flatten)]
        service: ServiceName,
        /// Let the token expire after this time.
        #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
        lifetime: Option<Duration>,
    },
    /// Revoke all join tokens of a service. Running instances continue.
    RevokeTokens(ServiceName),
}

#[derive(Args)]
pub struct ServiceName {
    /// The service's name.
    #[arg(value_parser = parse_name)]
    pub name: String,
}

#[derive(Args)]
pub struct Definition {
    #[command(flatten)]
    service: ServiceName,
    /// SCHEME://IP:PORT[/PATH][?server_name=NAME&alpn=ID], where SCHEME is tcp, tls, ws, wss, quic,
    /// webtransport or udp. The IP 0.0.0.0 means each gateway's own public address. NAME may be *.DOMAIN.
    #[arg(long, value_name = "URL", num_args = 1.., value_parser = parse_listen_url)]
    listen: Vec<ListenUrl>,
    #[command(flatten)]
    settings: LaunchSettings,
}

/// What a service's definition shares with a template.
#[derive(Args)]
pub struct LaunchSettings {
    /// An environment variable for the command.
    #[arg(long = "env", value_name = "KEY=VALUE", value_parser = parse_key_value)]
    pub environment: Vec<(String, String)>,
    /// A label by which reshuffles can select the service.
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = parse_key_value)]
    pub labels: Vec<(String, String)>,
    /// The path, on every host, in which the command runs. By default, or if it is empty, the
    /// service has a directory of its own on each host.
    #[arg(long, value_name = "DIR")]
    pub working_directory: Option<String>,
    /// With 1, a replica on another host takes over from a lost holder, and no client notices. It
    /// doubles the service's memory, and adds a round trip to its output.
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(..=i64::from(splice_api::MAX_REPLICAS)))]
    pub replicas: Option<u32>,
    #[command(flatten)]
    pub outbound: OutboundArguments,
    /// The program that agents start, and its arguments.
    #[arg(last = true)]
    pub command: Vec<String>,
}

#[derive(Args)]
#[command(mut_arg("listen", |listen| listen.required_unless_present("template")))]
#[command(mut_arg("command", |command| command.required_unless_present_any(["external", "template"])))]
pub struct CreateArguments {
    #[command(flatten)]
    definition: Definition,
    /// The host of the first instance. By default, the least loaded one.
    #[arg(long)]
    host: Option<String>,
    /// The gateway group that serves the service.
    #[arg(long)]
    group: Option<String>,
    /// An orchestrator starts the instances, with a join token and no agent.
    #[arg(long, conflicts_with_all = ["command", "host", "environment", "working_directory"])]
    external: bool,
    /// Take the whole definition from this template. NAME must start with TEMPLATE and a hyphen.
    #[arg(long, value_parser = parse_name, conflicts_with_all = ["environment", "labels", "working_directory", "replicas", "command", "OutboundArguments", "listen", "host", "group", "external"])]
    template: Option<String>,
    /// Return once the service is registered.
    #[arg(long)]
    no_wait: bool,
}

#[derive(Args)]
pub struct UpdateArguments {
    #[command(flatten)]
    definition: Definition,
    /// Set one environment variable and keep the others, whereas --env replaces them all.
    #[arg(long = "set-env", value_name = "KEY=VALUE", value_parser = parse_key_value)]
    set_environment: Vec<(String, String)>,
    /// Remove one environment variable.
    #[arg(long = "unset-env", value_name = "KEY")]
    unset_environment: Vec<String>,
    /// Let --env remove the variables that it does not name.
    #[arg(long)]
    force: bool,
    /// Fail if the definition has changed since the service had this version.
    #[arg(long, value_name = "VERSION")]
    expected_version: Option<u64>,
}

pub async fn run_command(session: &Session, command: ServiceCommand) -> Result<()> {
    let Session { client, output, .. } = session;
    match command {
        ServiceCommand::Create(arguments) => create_service(session, arguments).await,
        ServiceCommand::Get(ServiceName { name }) => {
            let (service, document) = outbound::fetch_service(session, &name).await?;
            output.print(&document, |_| format_service(&service, &document))
        }
        ServiceCommand::Endpoints(ServiceName { name }) => print_endpoints(session, &name).await,
        ServiceCommand::Logs(arguments) => print_logs(session, arguments).await,
        ServiceCommand::List => {
            output.print_response(client.get(path::SERVICES), format_services).await
        }
        ServiceCommand::Update(arguments) => update_service(session, arguments).await,
        ServiceCommand::Restart { service: ServiceName { name }, discard_state } => {
            let options = RestartQuery { discard_state, keep_revision: false };
            let last_move_id = list_recent_moves(session, &name).await?.pop().map(|it| it.move_id);
            let service = restart_service(session, &name, options).await?;
            let service = wait_for_deployment(session, service, last_move_id).await?;
            print_when_served(session, &service, path::GATEWAYS).await
        }
        ServiceCommand::Delete { service: ServiceName { name }, expected_version } => {
            let committed =
                delete_service(session, &name, expected_version.map(MapVersion)).await?;
            output.print(&committed, |_| format!("deleted service {name}"))
        }
        ServiceCommand::Token { service, lifetime } => {
            let request = client
                .post(fill_parameter(path::SERVICE_JOIN_TOKENS, service.name))
                .json(&JoinTokenRequest { lifetime_ms: lifetime.map(to_milliseconds) });
            output.print_response(request, |JoinToken { token }| token).await
        }
        ServiceCommand::RevokeTokens(ServiceName { name }) => {
            let request = client.delete(fill_parameter(path::SERVICE_JOIN_TOKENS, &name));
            session.commit(request, format!("revoked the join tokens of service {name}")).await
        }
    }
}

pub fn format_services(services: Vec<Service>) -> String {
    let header = ["SERVICE", "HOST", "ADDRESS", "GENERATION", "EPOCH", "LISTEN", "WAITING FOR"];
    let rows = services.into_iter().map(|service| {
        [
            service.name,
            format_optional(service.holder.as_ref().map(|holder| &holder.host)),
            format_optional(service.holder.map(|holder| holder.private_address)),
            service.generation.to_string(),
            service.epoch.to_string(),
            format_listen_urls(&service.listen),
            format_optional(service.waiting_for),
        ]
    });
    format_table(header, rows)
}

async fn create_service(session: &Session, arguments: CreateArguments) -> Result<()> {
    let CreateArguments { definition, host, group, external, template, no_wait } = arguments;
    if let Some(template) = template {
        let name = definition.service.name;
        // A matchmaker may not list all gateways.
        let gateways_path = fill_parameter(path::SERVICE_GATEWAYS, &name);
        let request = session.client.post(fill_parameter(path::TEMPLATE_SERVICES, template));
        let created = request.json(&TemplateServiceRequest { name }).send().await?;
        return finish_creation(session, created, no_wait, &gateways_path).await;
    }
    let spec = ServiceSpec {
        name: definition.service.name,
        listen: definition.listen,
        command: resolve_program(definition.settings.command)?,
        environment: definition.settings.environment.into_iter().collect(),
        labels: definition.settings.labels.into_iter().collect(),
        group,
        host,
        replicas: definition.settings.replicas.unwrap_or(0),
        outbound: definition.settings.outbound.into_settings(),
        working_directory: resolve_directory(definition.settings.working_directory)?
            .filter(|path| !path.is_empty()),
    };
    if let Some(group) = spec.group.as_ref().filter(|_| !no_wait) {
        let gateways: Vec<Gateway> = session.client.get(path::GATEWAYS).send().await?;
        ensure!(
            gateways.iter().any(|gateway| gateway.group == *group),
            "group {group} has no gateway; pass --no-wait to register the service before its gateways"
        );
    }
    let created: CreatedService = session.client.post(path::SERVICES).json(&spec).send().await?;
    finish_creation(session, created, external || no_wait, path::GATEWAYS).await
}

async fn finish_creation(
    session: &Session,
    created: CreatedService,
    no_wait: bool,
    gateways_path: &str,
) -> Result<()> {
    if no_wait {
        return session
            .output
            .print(&created, |created| format_service(&created.service, &serde_json::Value::Null));
    }
    let service = wait_for_start(session, &created.service.name).await?;
    if service.epoch.0 == 0 {
        // It never had a holder, so nothing is lost, and a corrected command can reuse the name.
        delete_service(session, &service.name, Some(service.version)).await?;
    }
    check_started(&service)?;
    let service = wait_for_replica(session, service).await?;
    print_when_served(session, &service, gateways_path).await
}

/// Replaces the holder of service `name`, and waits for the next one.
pub async fn restart_service(
    session: &Session,
    name: &str,
    options: RestartQuery,
) -> Result<Service> {
    session
        .client
        .post(fill_parameter(path::SERVICE_RESTART, name))
        .query(&options)
        .send::<Service>()
        .await?;
    let service = wait_for_start(session, name).await?;
    check_started(&service)?;
    Ok(service)
}

/// Waits for the move that follows the failover of a restart, which is the first after `last_move_id`.
async fn wait_for_deployment(
    session: &Session,
    service: Service,
    last_move_id: Option<MoveId>,
) -> Result<Service> {
    let name = &service.name;
    let mut moves = list_recent_moves(session, name).await?.into_iter();
    let queued = moves.find(|it| Some(it.move_id) > last_move_id && it.operation_id.is_none());
    let Some(queued) = queued else { return Ok(service) };
    let status = wait_for_move(session, queued.move_id).await?;
    let message = format!("service {name} has failed over to its replica, but");
    match status.outcome {
        // A move is cancelled if the program is unchanged.
        Some(MoveOutcome::Completed | MoveOutcome::Cancelled) => {}
        Some(MoveOutcome::Refused) if service.pending_revision.is_none() => {
            eprintln!("{message} no replaced program was deployed: {}", format_move(&status));
        }
        _ => bail!("{message} its deployment did not complete: {}", format_move(&status)),
    }
    wait_for_start(session, name).await
}

async fn update_service(session: &Session, arguments: UpdateArguments) -> Result<()> {
    let UpdateArguments { definition, set_environment, unset_environment, force, expected_version } =
        arguments;
    ensure!(
        !unset_environment.iter().any(|key| key.contains('=')),
        "--unset-env takes KEY, not KEY=VALUE"
    );
    let expected_version = expected_version.map(MapVersion);
    let update = ServiceUpdate {
        listen: collect_unless_empty(definition.listen),
        command: collect_unless_empty(resolve_program(definition.settings.command)?),
        environment: collect_unless_empty(definition.settings.environment),
        labels: collect_unless_empty(definition.settings.labels),
        expected_version,
        working_directory: resolve_directory(definition.settings.working_directory)?,
        set_environment: set_environment.into_iter().collect(),
        unset_environment,
        replicas: definition.settings.replicas,
        outbound: definition.settings.outbound.into_update(),
    };
    ensure!(
        update != ServiceUpdate { expected_version, ..ServiceUpdate::default() },
        "no change is given; see `splice service update --help`"
    );
    if !force {
        check_removed_variables(session, &definition.service.name, &update).await?;
    }
    let request = session.client.patch(fill_parameter(path::SERVICE, definition.service.name));
    let mut service = request.json(&update).send().await?;
    if update.replicas.is_some() {
        service = wait_for_replica(session, service).await?;
    }
    print_when_served(session, &service, path::GATEWAYS).await
}

/// Fails if `update` replaces the environment with one that lacks a variable which it does not unset.
async fn check_removed_variables(
    session: &Session,
    name: &str,
    update: &ServiceUpdate,
) -> Result<()> {
    let Some(environment) = &update.environment else { return Ok(()) };
    let request = session.client.get(fill_parameter(path::SERVICE_REVISIONS, name));
    let revisions: Vec<ServiceRevision> = match request.send().await {
        // The update reports an unknown service.
        Err(error) if error.code() == Some(ErrorCode::NotFound) => return Ok(()),
        result => result?,
    };
    let removed: Vec<_> = (revisions.into_iter().filter(|revision| revision.is_latest))
        .flat_map(|revision| revision.environment_names)
        .filter(|key| !environment.contains_key(key) && !update.set_environment.contains_key(key))
        .filter(|key| !update.unset_environment.contains(key))
        .collect();
    ensure!(
        removed.is_empty(),
        "--env would remove the variables {removed:?} of service {name}: use --set-env to keep \
         them, or pass --force"
    );
    Ok(())
}

async fn delete_service(
    session: &Session,
    name: &str,
    expected_version: Option<MapVersion>,
) -> Result<Committed> {
    let request = session.client.delete(fill_parameter(path::SERVICE, name));
    Ok(request.query(&VersionQuery { expected_version }).send().await?)
}

/// Waits until the service has a holder, or its command has failed repeatedly.
async fn wait_for_start(session: &Session, name: &str) -> Result<Service> {
    let result = wait_for_service(session, name, |service| {
        let has_only_pending_urls = service.holder.is_some() && !service.pending_listen.is_empty();
        let is_starting = !has_only_pending_urls && service.failure_count < MAX_START_FAILURES;
        Ok(service.waiting_for.clone().filter(|_| is_starting))
    })
    .await;
    result.with_context(|| format!("service {name} is registered but has no holder"))
}

/// Polls the service `name` until `get_reason` names nothing to wait for.
pub async fn wait_for_service(
    session: &Session,
    name: &str,
    get_reason: impl Fn(&Service) -> Result<Option<String>>,
) -> Result<Service> {
    let request = session.client.get(fill_parameter(path::SERVICE, name)).wait(LONG_POLL_WAIT);
    let poll = async || {
        let service = request.send().await?;
        Ok(get_reason(&service)?.map_or(Progress::Done(service), Progress::WaitingFor))
    };
    session.wait_with_default_timeout(DEFAULT_START_TIMEOUT, poll).await
}

pub fn check_started(service: &Service) -> Result<()> {
    if service.holder.is_none() {
        let Service { name, failure_count, last_failure, .. } = service;
        let reason = format_optional(last_failure.as_ref());
        bail!("service {name} failed to start {failure_count} times: {reason}");
    }
    Ok(())
}

/// Waits until the services that lose clients to the listen URLs of `service` are fenced from them.
async fn wait_for_listen_urls(session: &Session, service: &Service) -> Result<Service> {
    if service.pending_listen.is_empty() {
        return Ok(service.clone());
    }
    let name = &service.name;
    let get_reason =
        |it: &Service| Ok(it.waiting_for.clone().filter(|_| !it.pending_listen.is_empty()));
    let result = wait_for_service(session, name, get_reason).await;
    result
        .with_context(|| format!("a listen URL of service {name} is registered but still pending"))
}

/// Prints the service once every live gateway of its group has applied its version.
async fn print_when_served(
    session: &Session,
    service: &Service,
    gateways_path: &str,
) -> Result<()> {
    let service = &wait_for_listen_urls(session, service).await?;
    let request = session.client.get(gateways_path);
    let poll = async || check_gateways(service, request.send().await?);
    let result = session.wait_with_default_timeout(DEFAULT_START_TIMEOUT, poll).await;
    result.with_context(|| format!("service {} is registered but not served", service.name))?;
    let document = attach_endpoints(session, service.clone()).await?;
    session.output.print(&document, |_| format_service(service, &serde_json::Value::Null))
}

pub fn check_gateways(service: &Service, mut gateways: Vec<Gateway>) -> Result<Progress<()>> {
    gateways.retain(|gateway| gateway.is_live && gateway.group == service.group);
    if gateways.is_empty() {
        eprintln!("warning: group {} has no live gateway, so no client can connect", service.group);
    }
    let version = service.version.max(service.listen_version);
    for Gateway { name, load, .. } in gateways {
        let Some(load) = load.filter(|load| load.applied_version >= version) else {
            let reason = format!("gateway {name} to apply map version {version}");
            return Ok(Progress::WaitingFor(reason));
        };
        let mut errors = load.listen_errors.iter();
        if let Some(error) = errors.find(|error| error.service_id == service.service_id) {
            bail!("gateway {name}: {}", error.message);
        }
    }
    Ok(Progress::Done(()))
}

/// Makes a relative program path absolute, because agents have another working directory.
pub fn resolve_program(mut command: Vec<String>) -> Result<Vec<String>> {
    if let Some(program) = command.first_mut().filter(|program| program.contains('/')) {
        *program = std::path::absolute(&program)?.to_string_lossy().into_owned();
    }
    Ok(command)
}

pub fn resolve_directory(directory: Option<String>) -> Result<Option<String>> {
    Ok(match directory {
        Some(path) if !path.is_empty() => Some(std::path::absolute(path)?.to_string_lossy().into()),
        directory => directory,
    })
}

fn collect_unless_empty<T, Collection: FromIterator<T>>(items: Vec<T>) -> Option<Collection> {
    (!items.is_empty()).then(|| items.into_iter().collect())
}

fn format_service(service: &Service, document: &serde_json::Value) -> String {
    let labels: Vec<_> =
        service.labels.iter().map(|(key, value)| format!("{key}={value}")).collect();
    let fields = [
        ("version", service.version.to_string()),
        ("generation", service.generation.to_string()),
        ("epoch", service.epoch.to_string()),
        ("revision", format_revision(service)),
        ("holder", format_optional(service.holder.as_ref().map(format_instance))),
        ("target", service.target.as_ref().map(format_instance).unwrap_or_default()),
        ("replica", format_replicas(service)),
        ("unprotected", service.unprotected_reason.clone().unwrap_or_default()),
        (
            "failovers",
            Some(service.failover_count)
                .filter(|&it| it > 0)
                .map(|it| it.to_string())
                .unwrap_or_default(),
        ),
        ("move refusal", service.move_refusal.clone().unwrap_or_default()),
        ("waiting for", service.waiting_for.clone().unwrap_or_default()),
        ("last failure", service.last_failure.clone().unwrap_or_default()),
        ("listen", format_listen_urls(&service.listen)),
        ("outbound", outbound::format_settings(&service.outbound)),
        ("outbound open", outbound::format_connections(document)),
        ("group", service.group.clone()),
        ("labels", labels.join(" ")),
        ("command", service.command.join(" ")),
    ];
    let rows = fields.into_iter().filter(|(_, value)| !value.is_empty());
    format_table(["name", &service.name], rows.map(|(key, value)| [key.to_owned(), value]))
}

fn format_revision(service: &Service) -> String {
    let mut text = service.revision.to_string();
    text.extend(service.is_on_trial.then_some(", on trial"));
    let failure = if service.is_pending_revision_failed { ", and has failed" } else { "" };
    text.extend(service.pending_revision.map(|number| format!(" ({number} is pending{failure})")));
    text
}

pub fn format_instance(Instance { host, private_address, pid, .. }: &Instance) -> String {
    format!("{host} ({private_address}, pid {})", format_optional(*pid))
}

fn format_listen_urls(urls: &[ListenUrl]) -> String {
    urls.iter().map(ListenUrl::to_string).collect::<Vec<_>>().join(" ")
}
