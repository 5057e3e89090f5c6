//! Creating, updating, restarting and deleting services.

use serde_with::ser::SerializeAsWrap;
use splice_api::{
    ApiError, ErrorCode, LAUNCH_FILE_VARIABLE, MAX_REPLICAS, MoveOutcome, MoveRequest,
    RestartQuery, ServiceSpec, ServiceUpdate, TEMPLATE_LABEL, validate_name,
};
use splice_proto::id::{MapVersion, ServiceId};

use super::{check_range, check_version, listen::is_literal_conflict};
use crate::{
    FormatVersion, Reply, RouteMap, Stored,
    query::describe_service,
    service::{MoveGoal, MoveSchedule, RESTART_REASON, Revision, ServiceRecord},
    state::Cluster,
};

const MAX_LISTEN_URLS: usize = 64;
const MAX_SPEC_BYTES: usize = 64 << 10;
/// How long a restart waits for a host on which to look for a replaced program.
const PROGRAM_CHECK_TIMEOUT_MS: u64 = 10_000;

impl RouteMap {
    pub(super) fn create_service(&mut self, spec: ServiceSpec) -> Result<Reply, ApiError> {
        let service_id = ServiceId(self.cluster.random.draw_id());
        self.check_spec(service_id, &spec)?;
        self.check_change(None, &spec)?;
        self.add_service(service_id, spec);
        Ok(self.build_service_reply(service_id))
    }

    /// Adds a service whose `spec` has been checked.
    pub(super) fn add_service(&mut self, service_id: ServiceId, spec: ServiceSpec) {
        self.insert_service(Box::new(ServiceRecord::new(service_id, spec, self.version())));
        self.assign_initial_gateways(service_id);
    }

    pub(super) fn redefine_service(
        &mut self,
        name: &str,
        update: ServiceUpdate,
    ) -> Result<Reply, ApiError> {
        let service = self.find_service(name)?;
        self.check_definition_version(service, update.expected_version)?;
        let (service_id, current) = (service.id(), service.spec.clone());
        let names_revision = update.command.is_some()
            || update.environment.is_some()
            || !update.set_environment.is_empty();
        let mut spec = ServiceSpec {
            listen: update.listen.unwrap_or(current.listen),
            command: update.command.unwrap_or(current.command),
            environment: update.environment.unwrap_or(current.environment),
            labels: update.labels.unwrap_or(current.labels),
            replicas: update.replicas.unwrap_or(current.replicas),
            outbound: update.outbound.apply_to(current.outbound),
            working_directory: (update.working_directory.or(current.working_directory))
                .filter(|path| !path.is_empty()),
            ..current
        };
        for key in &update.unset_environment {
            if update.set_environment.contains_key(key) {
                let message = format!("environment variable {key:?} is both set and unset");
                return Err(ApiError::new(ErrorCode::InvalidRequest, message));
            }
            spec.environment.remove(key);
        }
        spec.environment.extend(update.set_environment);
        if let Some(template) = service.spec.labels.get(TEMPLATE_LABEL)
            && self.cluster.is_version_4()
        {
            spec.labels.entry(TEMPLATE_LABEL.to_owned()).or_insert_with(|| template.clone());
        }
        check_same_kind(&service.spec, &spec)?;
        self.check_spec(service_id, &spec)?;
        self.check_change(Some(&service.spec), &spec)?;
        self.replace_definition(service_id, spec);
        if names_revision
            && !self.cluster.is_version_4()
            && let Some(service) = self.services.get_mut(&service_id)
        {
            service.revisions.is_latest_failed = false;
        }
        Ok(self.build_service_reply(service_id))
    }

    pub(super) fn replace_definition(&mut self, service_id: ServiceId, spec: ServiceSpec) {
        self.update_definition(service_id, |service, cluster| {
            service.replace_spec(spec, cluster);
            (service.recovery.launch_due_at_ms, service.replication.launch_due_at_ms) = (0, 0);
        });
    }

    /// Checks what `spec` adds to the `current` definition, or to none. A service may keep a setting
    /// that release 0.1.0 accepted.
    pub(super) fn check_change(
        &self,
        current: Option<&ServiceSpec>,
        spec: &ServiceSpec,
    ) -> Result<(), ApiError> {
        self.validate_new_urls(&spec.listen, current.map_or(&[], |current| &current.listen))?;
        match (current, &spec.host) {
            (Some(current), _) => check_same_kind(current, spec)?,
            (None, Some(host)) => self.cluster.check_schedulable(host)?,
            (None, None) => {}
        }
        match find_ineffective_setting(current, spec).filter(|_| !self.cluster.is_version_1()) {
            Some(message) => Err(ApiError::new(ErrorCode::InvalidRequest, message)),
            None => Ok(()),
        }
    }

    pub(super) fn restart_service(
        &mut self,
        name: &str,
        options: RestartQuery,
    ) -> Result<Reply, ApiError> {
        let service_id = self.find_service(name)?.id();
        self.update_service(service_id, |service, cluster| {
            let reason = RESTART_REASON;
            // The replica of a canary runs the untried build too.
            if !options.discard_state
                && !service.recovery.is_finished
                && service.get_open_trial().is_none()
                && cluster.is_version_4()
                && service.promote_replica(reason, cluster).is_some()
            {
                if !options.keep_revision {
                    enqueue_deployment_move(service, cluster);
                }
                return;
            }
            if options.discard_state {
                service.files.discard_files();
            }
            let is_latest_on_trial = service.get_open_trial().is_some()
                && service.revisions.get_pending_index().is_none();
            if service.route.holder.is_some() {
                service.restart_generation(crate::LossKind::Restart, reason.to_owned(), cluster);
            }
            let (previous, revisions) = (service.revisions.running, &mut service.revisions);
            if let Some(revision_index) = revisions.get_pending_index()
                && !is_latest_on_trial
                && !options.keep_revision
                && !revisions.is_latest_failed
            {
                revisions.running.revision_index = revision_index;
                if cluster.is_version_3() {
                    service.record_restart_deployment(previous, cluster);
                    // An earlier operation is not to blame for this revision.
                    service.trial = None;
                    service.skip_superseded_moves(cluster);
                }
            }
            (service.recovery.failure_count, service.recovery.launch_due_at_ms) = (0, 0);
        });
        Ok(self.build_service_reply(service_id))
    }

    pub(super) fn delete_service(
        &mut self,
        name: &str,
        expected_version: Option<MapVersion>,
    ) -> Result<(), ApiError> {
        let service = self.find_service(name)?;
        self.check_definition_version(service, expected_version)?;
        self.mark_deleted(service.id());
        Ok(())
    }

    /// Deletes a finished service, unless its holder is still closing its clients.
    pub(crate) fn delete_finished_service(&mut self, service_id: ServiceId) {
        let service = self.services.get(&service_id);
        if service.is_some_and(|service| !service.is_deleted && service.route.holder.is_none()) {
            self.mark_deleted(service_id);
        }
    }

    fn mark_deleted(&mut self, service_id: ServiceId) {
        self.remove_service_bans(service_id);
        self.update_definition(service_id, |service, cluster| {
            let deployment = service.find_reversible_deployment(None, cluster);
            cluster.record_irreversible_deployment(deployment.map(|it| it.version));
            for mut status in service.moves.drain(..).map(|record| record.status) {
                if status.outcome.is_none() {
                    status.outcome = Some(MoveOutcome::Failed);
                    status.reason = Some("the service was deleted".to_owned());
                    if cluster.is_version_3() {
                        cluster.exclude_move(&mut status);
                    }
                }
                cluster.archive_move(status);
            }
            // The record may outlast a dead host, and its open trial would occupy the batch.
            service.trial.take_if(|_| cluster.is_version_3());
            service.end_generation();
            service.is_deleted = true;
        });
    }

    /// Checks that `spec` is well-formed and conflicts with no service other than `service_id`.
    pub(super) fn check_spec(
        &self,
        service_id: ServiceId,
        spec: &ServiceSpec,
    ) -> Result<(), ApiError> {
        validate_spec(spec, self.format_version())?;
        if self.index.names.get(&spec.name).is_some_and(|&owner| owner != service_id) {
            let message = format!("service {} already exists", spec.name);
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        let current = self.services.get(&service_id).map_or(&[][..], |it| it.get_listen_urls());
        for url in spec.listen.iter().filter(|url| !current.contains(url)) {
            if let Some(owner) = self.find_listen_conflict(url, service_id) {
                let owner = &self.services[&owner].spec.name;
                let message = format!("listen URL {url} conflicts with service {owner}");
                return Err(ApiError::new(ErrorCode::Conflict, message));
            }
        }
        Ok(())
    }

    /// Accepts every version that the service has had with its current definition.
    fn check_definition_version(
        &self,
        service: &ServiceRecord,
        expected: Option<MapVersion>,
    ) -> Result<(), ApiError> {
        let first_version = service.definition_version.filter(|_| !self.cluster.is_version_1());
        let versions = first_version.unwrap_or(service.version)..=service.version;
        check_version(expected.filter(|version| !versions.contains(version)), service.version)
    }

    fn build_service_reply(&self, service_id: ServiceId) -> Reply {
        Reply::Service(Box::new(describe_service(&self.services[&service_id])))
    }
}

/// Queues the move that gives a promoted replica the pending revision or a replaced program. Only
/// the agent of a target can tell whether the program was replaced.
fn enqueue_deployment_move(service: &mut ServiceRecord, cluster: &mut Cluster) {
    let revisions = &service.revisions;
    let (goal, queue_timeout_ms) = match revisions.get_pending_index() {
        Some(_) if !revisions.is_latest_failed => (MoveGoal::UseLatest, None),
        _ => (MoveGoal::ReplaceProgram, Some(PROGRAM_CHECK_TIMEOUT_MS)),
    };
    let request = MoveRequest {
        service: service.spec.name.clone(),
        queue_timeout_ms,
        ..MoveRequest::default()
    };
    service.enqueue_move(request, MoveSchedule { goal, ..MoveSchedule::default() }, cluster);
}

fn find_ineffective_setting(current: Option<&ServiceSpec>, spec: &ServiceSpec) -> Option<String> {
    if current.is_some_and(|it| Revision::from_spec(it) == Revision::from_spec(spec)) {
        return None;
    }
    let has_launch_settings =
        !spec.environment.is_empty() || spec.working_directory.is_some() || spec.host.is_some();
    Some(match spec.command.first() {
        None if has_launch_settings => {
            "environment, working_directory and host need a command".to_owned()
        }
        Some(program) if program.is_empty() => "the program of command is empty".to_owned(),
        Some(_) if spec.environment.contains_key(LAUNCH_FILE_VARIABLE) => {
            format!("environment variable {LAUNCH_FILE_VARIABLE} is set by the agent")
        }
        _ => return None,
    })
}

/// Checks what is fixed for the life of a service.
fn check_same_kind(current: &ServiceSpec, spec: &ServiceSpec) -> Result<(), ApiError> {
    let (name, group) = (&spec.name, current.group_name());
    let message = if spec.command.is_empty() != current.command.is_empty() {
        format!("command of service {name} cannot change to or from empty")
    } else if spec.group_name() != group {
        format!("group cannot change from {group} to {}", spec.group_name())
    } else {
        return Ok(());
    };
    Err(ApiError::new(ErrorCode::InvalidRequest, message))
}

pub(super) fn validate_spec(spec: &ServiceSpec, version: FormatVersion) -> Result<(), ApiError> {
    let reject = |message| Err(ApiError::new(ErrorCode::InvalidRequest, message));
    validate_name("service", &spec.name)?;
    validate_name("group", spec.group_name())?;
    check_range("the number of listen URLs", spec.listen.len(), 1..=MAX_LISTEN_URLS)?;
    check_range("replicas", spec.replicas, 0..=MAX_REPLICAS)?;
    crate::outbound::validate_settings(&spec.outbound)?;
    if spec.replicas > 0 && spec.command.is_empty() {
        return reject("replicas need a command, because agents start them".to_owned());
    }
    let encoded = version.encode_value(&SerializeAsWrap::<_, Stored>::new(spec));
    check_range("the definition's size in bytes", encoded.len(), 0..=MAX_SPEC_BYTES)?;
    for (index, url) in spec.listen.iter().enumerate() {
        if let Some(other) =
            spec.listen[..index].iter().find(|other| is_literal_conflict(url, other))
        {
            return reject(format!("listen URL {url} conflicts with {other}"));
        }
    }
    if let Some(key) =
        spec.environment.keys().find(|key| key.is_empty() || key.contains(['=', '\0']))
    {
        return reject(format!("environment variable name {key:?} is empty or has '=' or NUL"));
    }
    if spec.command.iter().chain(spec.environment.values()).any(|value| value.contains('\0')) {
        return reject("command and environment must not contain NUL".to_owned());
    }
    if let Some(path) = &spec.working_directory
        && (!path.starts_with('/') || path.contains('\0'))
    {
        return reject(format!("working_directory {path:?} must be an absolute path without NUL"));
    }
    Ok(())
}
