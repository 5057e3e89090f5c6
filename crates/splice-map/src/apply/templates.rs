//! Templates, and what a matchmaker may do with them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{
    ApiError, Committed, DEFAULT_MAX_TEMPLATE_SERVICES, ErrorCode, ListenUrl, ServiceSpec,
    ServiceTemplate, TEMPLATE_LABEL, validate_name,
};
use splice_proto::id::{MapVersion, ServiceId};

use super::services::validate_spec;
use crate::{Reply, RouteMap, Stored, state::not_found_error};

const NAME_PLACEHOLDER: &str = "{name}";
const PORT_PLACEHOLDER: &str = "{port}";

/// A change to a template or to one of its services. Permissions are checked when it is applied,
/// so a concurrent change cannot outdate the check.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum TemplateCommand {
    Set {
        name: String,
        #[serde(with = "As::<Box<Stored>>")]
        template: Box<ServiceTemplate>,
    },
    Delete {
        name: String,
    },
    CreateService {
        template: String,
        name: String,
        /// `None` for an operator.
        matchmaker: Option<String>,
    },
    DeleteService {
        name: String,
        expected_version: Option<MapVersion>,
        matchmaker: String,
    },
}

impl TemplateCommand {
    pub(super) fn describe_action(&self) -> String {
        match self {
            Self::Set { name, .. } => format!("set template {name}"),
            Self::Delete { name } => format!("delete template {name}"),
            Self::CreateService { template, name, .. } => {
                format!("create service {name} from template {template}")
            }
            Self::DeleteService { name, .. } => format!("delete service {name}"),
        }
    }
}

impl RouteMap {
    /// Returns the templates without their environments, which may hold secrets.
    pub fn list_templates(&self) -> BTreeMap<String, ServiceTemplate> {
        let mut templates = self.cluster.templates.clone();
        templates.values_mut().for_each(|template| template.environment.clear());
        templates
    }

    /// Fails unless the service `name` is from a template that lists `matchmaker`.
    pub fn check_matchmaker(&self, matchmaker: &str, name: &str) -> Result<(), ApiError> {
        self.cluster.check_adoption_finished(ErrorCode::Unavailable)?;
        let label = self.find_service(name)?.spec.labels.get(TEMPLATE_LABEL);
        check_permission(label.and_then(|it| self.cluster.templates.get(it)), matchmaker, name)
    }

    pub(super) fn apply_template_command(
        &mut self,
        command: TemplateCommand,
    ) -> Result<Reply, ApiError> {
        match command {
            TemplateCommand::Set { name, template } => {
                self.check_template(&name, &template)?;
                self.cluster.templates.insert(name, *template);
            }
            TemplateCommand::Delete { name } => {
                if let count @ 1.. = self.count_template_services(&name) {
                    let message = format!("template {name} still has {count} services");
                    return Err(ApiError::new(ErrorCode::Refused, message));
                }
                self.cluster
                    .templates
                    .remove(&name)
                    .ok_or_else(|| not_found_error("template", &name))?;
            }
            TemplateCommand::CreateService { template, name, matchmaker } => {
                let spec = self.build_template_spec(&template, &name, matchmaker.as_deref())?;
                return self.create_service(spec);
            }
            TemplateCommand::DeleteService { name, expected_version, matchmaker } => {
                self.check_matchmaker(&matchmaker, &name)?;
                self.delete_service(&name, expected_version)?;
            }
        }
        Ok(Reply::Committed(Committed { version: self.version() }))
    }

    fn check_template(&self, name: &str, template: &ServiceTemplate) -> Result<(), ApiError> {
        validate_name("template", name)?;
        let has_port = |url: &String| url.contains(PORT_PLACEHOLDER);
        let fixed_url =
            template.listen.iter().find(|url| !has_port(url) && !url.contains(NAME_PLACEHOLDER));
        let [first_port, last_port] = template.ports.unwrap_or([1, 1]);
        let message = if let Some(url) = fixed_url {
            format!("listen URL {url:?} needs {NAME_PLACEHOLDER} or {PORT_PLACEHOLDER}")
        } else if template.listen.iter().any(has_port) != template.ports.is_some() {
            format!("ports and a listen URL with {PORT_PLACEHOLDER} need each other")
        } else if first_port == 0 || first_port > last_port {
            format!("ports {first_port} to {last_port} must ascend from at least 1")
        } else if template.command.is_empty() {
            "the command of a template must not be empty".to_owned()
        } else {
            let spec = self.fill_template(name, template, &format!("{name}-0"), first_port)?;
            validate_spec(&spec, self.format_version())?;
            return self.check_change(None, &spec);
        };
        Err(ApiError::new(ErrorCode::InvalidRequest, message))
    }

    fn count_template_services(&self, template_name: &str) -> usize {
        let services = self.services.values().filter(|service| !service.is_deleted);
        let labels = services.filter_map(|service| service.spec.labels.get(TEMPLATE_LABEL));
        labels.filter(|label| *label == template_name).count()
    }

    /// Refuses a name with the longer prefix of another matchmaker's template, and one that would
    /// put a server name into another domain. Server names ignore letter case.
    fn check_name_ownership(
        &self,
        template_name: &str,
        name: &str,
        matchmaker: &str,
    ) -> Result<(), ApiError> {
        let owner = self.cluster.templates.iter().find(|(other_name, other)| {
            name.to_lowercase().starts_with(&format!("{}-", other_name.to_lowercase()))
                && other_name.len() > template_name.len()
                && check_permission(Some(other), matchmaker, name).is_err()
        });
        let is_in_server_name = self.cluster.templates[template_name].listen.iter().any(|url| {
            let mut parameters = url.split(['?', '&']);
            parameters.any(|it| it.starts_with("server_name=") && it.contains(NAME_PLACEHOLDER))
        });
        let message = match owner {
            Some((owner, _)) => format!("service name {name:?} has the prefix of template {owner}"),
            None if is_in_server_name && name[template_name.len()..].contains('.') => {
                format!(
                    "service name {name:?} is part of a server name, so it must not contain '.'"
                )
            }
            None => return Ok(()),
        };
        Err(ApiError::new(ErrorCode::Forbidden, message))
    }

    fn build_template_spec(
        &self,
        template_name: &str,
        name: &str,
        matchmaker: Option<&str>,
    ) -> Result<ServiceSpec, ApiError> {
        let template = (self.cluster.templates.get(template_name))
            .ok_or_else(|| not_found_error("template", template_name))?;
        matchmaker.map_or(Ok(()), |it| check_permission(Some(template), it, name))?;
        validate_name("service", name)?;
        // The prefix keeps a matchmaker from taking the name, path or server name of other services.
        if !name.starts_with(&format!("{template_name}-")) {
            let message = format!("service name {name:?} must start with \"{template_name}-\"");
            return Err(ApiError::new(ErrorCode::InvalidRequest, message));
        }
        if let Some(matchmaker) = matchmaker.filter(|_| self.cluster.is_version_3()) {
            self.check_name_ownership(template_name, name, matchmaker)?;
        }
        let max_services = template.max_services.unwrap_or(DEFAULT_MAX_TEMPLATE_SERVICES);
        if self.count_template_services(template_name) >= max_services as usize {
            let message =
                format!("template {template_name} has reached max_services {max_services}");
            return Err(ApiError::new(ErrorCode::Refused, message));
        }
        let Some([first_port, last_port]) = template.ports else {
            return self.fill_template(template_name, template, name, 0);
        };
        // The search starts at a varying port, so that one that was just freed is seldom reused.
        let start_port =
            first_port + (self.version().0 % u64::from(last_port - first_port + 1)) as u16;
        let (group, mut waiting_port) =
            (template.group.as_deref().unwrap_or(splice_api::DEFAULT_GROUP), None);
        for port in (start_port..=last_port).chain(first_port..start_port) {
            let urls = fill_urls(
                template.listen.iter().filter(|url| url.contains(PORT_PLACEHOLDER)),
                name,
                port,
            )?;
            let is_used = |url| match self.cluster.is_version_4() {
                true => self.index.listen_urls.is_address_used(url),
                false => self.find_listen_conflict(url, ServiceId(0)).is_some(),
            };
            if urls.iter().any(is_used) {
                continue;
            }
            if !urls.iter().any(|url| self.is_changing_owner(group, url)) {
                return self.fill_template(template_name, template, name, port);
            }
            waiting_port.get_or_insert(port);
        }
        if let Some(port) = waiting_port {
            return self.fill_template(template_name, template, name, port);
        }
        let message =
            format!("ports {first_port} to {last_port} of template {template_name} are in use");
        Err(ApiError::new(ErrorCode::Refused, message))
    }

    fn fill_template(
        &self,
        template_name: &str,
        template: &ServiceTemplate,
        name: &str,
        port: u16,
    ) -> Result<ServiceSpec, ApiError> {
        let ServiceTemplate {
            listen,
            mut command,
            mut environment,
            mut labels,
            group,
            working_directory,
            ..
        } = template.clone();
        let is_version_3 = self.cluster.is_version_3();
        let fill_own_text = |text: &str| match template.ports.is_none() && is_version_3 {
            true => text.replace(NAME_PLACEHOLDER, name),
            false => fill_placeholders(text, name, port),
        };
        let server_start = find_forwarded_server(&command).filter(|_| is_version_3);
        let mut own_length = server_start.unwrap_or(usize::MAX);
        for argument in &mut command {
            let (own_text, server_text) = argument.split_at(own_length.min(argument.len()));
            own_length -= own_text.len();
            *argument = fill_own_text(own_text) + &server_text.replace(NAME_PLACEHOLDER, name);
        }
        environment.values_mut().for_each(|value| *value = fill_own_text(value));
        labels.insert(TEMPLATE_LABEL.to_owned(), template_name.to_owned());
        let (name, listen) = (name.to_owned(), fill_urls(listen.iter(), name, port)?);
        Ok(ServiceSpec {
            name,
            listen,
            command,
            environment,
            labels,
            group,
            host: None,
            replicas: template.replicas,
            outbound: template.outbound.clone(),
            working_directory,
        })
    }
}

fn check_permission(
    template: Option<&ServiceTemplate>,
    matchmaker: &str,
    service: &str,
) -> Result<(), ApiError> {
    if template.is_some_and(|template| template.matchmakers.iter().any(|it| it == matchmaker)) {
        return Ok(());
    }
    let message =
        format!("service {service} is not from a template that lists matchmaker {matchmaker}");
    Err(ApiError::new(ErrorCode::Forbidden, message))
}

/// Returns how many bytes of `command` precede SERVER in `sidecar --forward IP:0 -- SERVER...`,
/// which may be a shell's script. In SERVER, `{port}` stands for the port that the sidecar picks.
fn find_forwarded_server(command: &[String]) -> Option<usize> {
    let pieces = command.iter().flat_map(|it| it.split_inclusive([' ', '\t', '\n', '=']));
    let mut words = pieces
        .scan(0, |end, piece| {
            *end += piece.len();
            Some((piece.trim_matches([' ', '\t', '\n', '=', '\'', '"', '\\']), *end))
        })
        .filter(|(word, _)| !word.is_empty())
        .skip_while(|(word, _)| *word != "sidecar");
    words.find(|(word, _)| ["--forward", "--"].contains(word)).filter(|(word, _)| *word != "--")?;
    words.next().filter(|(address, _)| address.ends_with(":0"))?;
    words.find(|(word, _)| *word == "--").map(|(_, end)| end)
}

fn fill_placeholders(text: &str, name: &str, port: u16) -> String {
    text.replace(NAME_PLACEHOLDER, name).replace(PORT_PLACEHOLDER, &port.to_string())
}

fn fill_urls<'a>(
    urls: impl Iterator<Item = &'a String>,
    name: &str,
    port: u16,
) -> Result<Vec<ListenUrl>, ApiError> {
    let urls = urls.map(|url| fill_placeholders(url, name, port).parse::<ListenUrl>());
    urls.collect::<Result<_, _>>()
        .map_err(|error| ApiError::new(ErrorCode::InvalidRequest, error.to_string()))
}
