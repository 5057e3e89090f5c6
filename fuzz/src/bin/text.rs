//! Listen URLs, address pools, identities, ids, host names and paths. What parses must print as
//! text that parses to the same value, because the map stores that text. Also option values.
#![no_main]

#[path = "../../../crates/splice-cli/src/operator/parse.rs"]
mod parse;

use std::{
    fmt::{Debug, Display},
    str::FromStr,
};

use splice_proto::{
    id::InstanceId,
    listen::{HostName, ListenUrl, RoutePath},
};

libfuzzer_sys::fuzz_target!(|text: &str| {
    check_round_trip::<ListenUrl>(text);
    check_round_trip::<InstanceId>(text);
    check_round_trip::<splice_api::AddressPool>(text);
    check_round_trip::<splice_identity::Identity>(text);
    let _ = splice_api::Release::try_from(text.to_owned());
    let _ = text.parse::<splice_init::setting::Setting>();
    let _ = (parse::parse_name(text), parse::parse_seconds(text), parse::parse_key_value(text));
    let _ = (parse::parse_ports(text), parse::parse_matchmaker(text));
    let _ = splice_client::ControlAddresses::try_from(vec![text.to_owned()]);
    let path = RoutePath::new(text);
    assert_eq!(RoutePath::new(path.as_str()), path);
    assert_eq!(HostName::new(text), HostName::new(&text.to_ascii_uppercase()));
});

fn check_round_trip<T: FromStr + Display + Debug + PartialEq>(text: &str) {
    if let Ok(value) = text.parse::<T>() {
        assert_eq!(value.to_string().parse().ok(), Some(value));
    }
}
