//! Keeps secrets from the dashboard, viewers and matchmakers.

use axum::{body::to_bytes, response::Response};
use serde_json::Value;
use splice_api::strip_process_output;

use super::body::build_error_response;
use crate::{error::build_internal_error, replica::run_in_background};

/// Applies [`remove_secrets`] to the body. One that is not JSON is withheld.
pub(super) async fn redact_response(response: Response) -> Response {
    let (head, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.unwrap_or_default();
    let redact_body =
        move || serde_json::from_slice(&bytes).map(|it| remove_secrets(it).to_string());
    match run_in_background(redact_body).await {
        Ok(text) => Response::from_parts(head, text.into()),
        Err(error) => build_error_response(build_internal_error(error)),
    }
}

/// Removes what a viewer must not see: the output of processes, and the arguments of commands.
pub(super) fn remove_secrets(value: Value) -> Value {
    match value {
        Value::String(text) => strip_process_output(&text).into(),
        Value::Array(items) => items.into_iter().map(remove_secrets).collect(),
        Value::Object(mut fields) => {
            if let Some(Value::Array(command)) = fields.get_mut("command") {
                command.truncate(1);
            }
            fields.into_iter().map(|(key, value)| (key, remove_secrets(value))).collect()
        }
        value => value,
    }
}
