//! Builds the router and the OpenAPI document from the same handler signatures.

use std::sync::Arc;

use axum::{
    Extension, Router,
    extract::{Request, State},
    http::header::CONTENT_TYPE,
    response::{AppendHeaders, IntoResponse},
    routing::{MethodFilter, on},
};
use serde::de::DeserializeOwned;
use splice_api::{
    ApiError, ErrorCode,
    path::{IDEMPOTENCY_KEY_HEADER, MEMBERS_HEADER},
};
use splice_identity::Role;
use utoipa::{
    IntoParams, PartialSchema,
    openapi::{
        self, ComponentsBuilder, HttpMethod, Info, OpenApi, Paths, Ref, Required, ResponseBuilder,
        path::{Operation, OperationBuilder, ParameterBuilder, ParameterIn},
        request_body::RequestBodyBuilder,
        security::{SecurityRequirement, SecurityScheme},
    },
};

use super::{
    access::{Access, Caller},
    body::{Content, RequestBody, ResponseBody, Schemas, build_error_response},
    call::Call,
    redaction::redact_response,
};
use crate::node::Node;

const SECURITY_SCHEME: &str = "client_certificate";

/// The method, path and summary of an endpoint.
pub(super) struct Endpoint(pub HttpMethod, pub &'static str, pub &'static str);

pub(super) struct Registry {
    /// Applies to the endpoints that are added next.
    pub access: Access,
    router: Router<Arc<Node>>,
    paths: Paths,
    schemas: Schemas,
}

impl Registry {
    pub fn new() -> Self {
        Self {
            access: Access::Role(Role::Operator),
            router: Router::new(),
            paths: Paths::new(),
            schemas: Vec::new(),
        }
    }

    pub fn add<Query, Body, Reply, Output>(
        &mut self,
        endpoint: Endpoint,
        handler: impl Fn(Call<Query>, Body) -> Output + Copy + Send + Sync + 'static,
    ) where
        Query: DeserializeOwned + IntoParams + Send + 'static,
        Body: RequestBody,
        Reply: ResponseBody,
        Output: Future<Output = Result<Reply, ApiError>> + Send,
    {
        let access = self.access;
        let serve = move |State(node): State<Arc<Node>>,
                          Extension(caller): Extension<Caller>,
                          request: Request| async move {
            let method = request.method().to_string();
            let needs_redaction = caller.needs_redaction();
            let result = async {
                let caller = match super::relay::RelayClaim::decode(&request)? {
                    Some(claim) => claim.verify(&node, &caller).await?,
                    None => caller,
                };
                let (call, body) = Call::decode(node.clone(), caller, access, request).await?;
                let header = AppendHeaders(Reply::MEDIA_TYPE.map(|value| (CONTENT_TYPE, value)));
                Ok((header, handler(call, body).await?.into_body()).into_response())
            };
            let mut response = result.await.unwrap_or_else(|error: ApiError| {
                // A standby has no watch that would announce the members.
                let header = (error.code == ErrorCode::NoVacancy).then(|| {
                    let addresses = &node.announcement.borrow().member_addresses;
                    let addresses: Vec<_> = addresses.iter().map(ToString::to_string).collect();
                    [(MEMBERS_HEADER, addresses.join(","))]
                });
                (header, build_error_response(error)).into_response()
            });
            if needs_redaction {
                response = redact_response(response).await;
            }
            let status = response.status().as_str().to_owned();
            let labels = [("method", method), ("path", endpoint.1.into()), ("status", status)];
            node.metrics.requests.get_or_create(&labels).inc();
            response
        };
        let mut operation = self.describe_operation::<Query, Body, Reply>(&endpoint);
        operation.operation_id =
            std::any::type_name_of_val(&handler).rsplit("::").next().map(Into::into);
        let Endpoint(method, path, _) = endpoint;
        self.router = std::mem::take(&mut self.router).route(path, on(get_filter(&method), serve));
        self.paths.add_path_operation(path, vec![method], operation);
    }

    pub fn finish(mut self) -> (Router<Arc<Node>>, OpenApi) {
        let error_schema = ApiError::collect_schema(&mut self.schemas);
        self.schemas.extend(error_schema.map(|schema| ("ApiError".into(), schema)));
        let components = ComponentsBuilder::new().schemas_from_iter(self.schemas).security_scheme(
            SECURITY_SCHEME,
            SecurityScheme::MutualTls { description: None, deprecated: None, extensions: None },
        );
        let mut document =
            OpenApi::new(Info::new("Splice control API", env!("CARGO_PKG_VERSION")), self.paths);
        document.components = Some(components.build());
        (self.router, document)
    }

    fn describe_operation<Query: IntoParams, Body: Content, Reply: Content>(
        &mut self,
        Endpoint(method, path, summary): &Endpoint,
    ) -> Operation {
        let error_content = openapi::Content::new(Some(Ref::from_schema_name("ApiError")));
        let failure = ResponseBuilder::new()
            .description("Failure")
            .content("application/json", error_content);
        let mut success = ResponseBuilder::new().description("Success");
        if let Some((media_type, content)) = self.describe_content::<Reply>() {
            success = success.content(media_type, content);
        }
        let mut operation = OperationBuilder::new()
            .summary(Some(*summary))
            .tags(Some(self.access.list_names()))
            .parameters(Some(Query::into_params(|| Some(ParameterIn::Query))))
            .response("200", success)
            .response("default", failure);
        let describe_parameter = |name: &str, location, required| {
            ParameterBuilder::new()
                .name(name)
                .parameter_in(location)
                .required(required)
                .schema(Some(String::schema()))
                .build()
        };
        if let Some(name) = path.split(['{', '}']).nth(1) {
            operation =
                operation.parameter(describe_parameter(name, ParameterIn::Path, Required::True));
        }
        if *method != HttpMethod::Get && self.access.list_roles().contains(&Role::Operator) {
            operation = operation.parameter(describe_parameter(
                IDEMPOTENCY_KEY_HEADER,
                ParameterIn::Header,
                Required::False,
            ));
        }
        if self.access != Access::Token {
            for name in self.access.list_names() {
                operation = operation.security(SecurityRequirement::new(SECURITY_SCHEME, [name]));
            }
        }
        let body = self.describe_content::<Body>().map(|(media_type, content)| {
            RequestBodyBuilder::new()
                .content(media_type, content)
                .required(Some(Required::True))
                .build()
        });
        operation.request_body(body).build()
    }

    fn describe_content<T: Content>(&mut self) -> Option<(&'static str, openapi::Content)> {
        Some((T::MEDIA_TYPE?, openapi::Content::new(T::collect_schema(&mut self.schemas))))
    }
}

fn get_filter(method: &HttpMethod) -> MethodFilter {
    match method {
        HttpMethod::Post => MethodFilter::POST,
        HttpMethod::Put => MethodFilter::PUT,
        HttpMethod::Patch => MethodFilter::PATCH,
        HttpMethod::Delete => MethodFilter::DELETE,
        _ => MethodFilter::GET,
    }
}
