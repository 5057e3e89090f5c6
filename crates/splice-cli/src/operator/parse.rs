//! Parsers of option values.

use std::time::Duration;

use anyhow::Context;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde::de::{DeserializeOwned, IntoDeserializer, value};
use splice_api::{AddressPolicy, ApiError, MoveMode, validate_name};

const MAX_DURATION: Duration = Duration::from_secs(366 * 24 * 3_600);

/// Accepts only a name that is safe in a request path.
pub fn parse_name(text: &str) -> Result<String, ApiError> {
    validate_name("the", text).map(|()| text.to_owned())
}

pub fn parse_seconds(text: &str) -> Result<Duration, String> {
    let duration = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    duration
        .filter(|duration| *duration <= MAX_DURATION)
        .ok_or_else(|| format!("expected 0 to {} seconds", MAX_DURATION.as_secs()))
}

pub fn parse_key_value(text: &str) -> Result<(String, String), &'static str> {
    let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE")?;
    Ok((key.to_owned(), value.to_owned()))
}

pub fn parse_ports(text: &str) -> anyhow::Result<[u16; 2]> {
    let (first, last) = text.split_once('-').context("expected FIRST-LAST")?;
    Ok([first.parse()?, last.parse()?])
}

/// Accepts the subject that `splice key` shows, too.
pub fn parse_matchmaker(text: &str) -> anyhow::Result<String> {
    let name = text.strip_prefix("matchmaker/").unwrap_or(text);
    format!("splice://matchmaker/{name}").parse::<splice_identity::Identity>()?;
    Ok(name.to_owned())
}

pub fn create_mode_parser() -> impl TypedValueParser<Value = MoveMode> {
    create_variant_parser(&["move", "readdress"])
}

pub fn create_address_policy_parser() -> impl TypedValueParser<Value = AddressPolicy> {
    create_variant_parser(&["random", "fresh", "reuse", "return"])
}

/// Converts a duration that [`parse_seconds`] accepted.
pub fn to_milliseconds(duration: Duration) -> u64 {
    duration.as_millis() as u64
}

fn create_variant_parser<T: DeserializeOwned + Clone + Send + Sync + 'static>(
    names: &'static [&'static str],
) -> impl TypedValueParser<Value = T> {
    PossibleValuesParser::new(names)
        .try_map(|name| -> Result<T, value::Error> { T::deserialize(name.into_deserializer()) })
}
