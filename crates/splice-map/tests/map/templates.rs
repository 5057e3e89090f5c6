//! The ports and the label of a template's services.

use splice_api::*;
use splice_map::{Command, TemplateCommand};

use crate::fleet::*;

/// Returns a fleet whose `lobby` has port 1, after two requests for a match on port 1 or 2.
fn create_matches(lobby_url: &str, template_url: &str) -> Fleet {
    let mut fleet = Fleet::with_programs(0, None);
    fleet.apply(Command::CreateService(build_spec("lobby", lobby_url))).unwrap();
    let template = Box::new(ServiceTemplate {
        listen: vec![template_url.to_owned()],
        command: vec!["server".to_owned()],
        ports: Some([1, 2]),
        ..Default::default()
    });
    fleet
        .apply(Command::Template(TemplateCommand::Set { name: "match".into(), template }))
        .unwrap();
    for name in ["match-1", "match-2"].map(str::to_owned) {
        let command =
            TemplateCommand::CreateService { template: "match".into(), name, matchmaker: None };
        let _ = fleet.apply(Command::Template(command));
    }
    fleet
}

#[test]
fn match_gets_a_port_that_no_service_uses() {
    for (lobby_url, template_url) in [
        ("tcp://0.0.0.0:1", "tcp://192.0.2.1:{port}"),
        ("ws://0.0.0.0:1", "ws://0.0.0.0:{port}/{name}"),
    ] {
        let services = create_matches(lobby_url, template_url).map.list_services();
        assert_eq!(
            services.iter().map(|it| it.listen[0].address.port()).collect::<Vec<_>>(),
            [1, 2]
        );
    }
}

#[test]
fn update_of_labels_keeps_a_match_in_its_template() {
    let mut fleet = create_matches("tcp://0.0.0.0:1", "tcp://0.0.0.0:{port}");
    let update =
        ServiceUpdate { labels: Some([("debug".into(), "1".into())].into()), ..Default::default() };
    fleet.apply(Command::UpdateService { name: "match-1".into(), update }).unwrap();
    let deletion = Command::Template(TemplateCommand::Delete { name: "match".into() });
    assert_eq!(fleet.apply(deletion).unwrap_err().code, ErrorCode::Refused);
}
