//! The hello and commands that a service sends to its sidecar, and the trailer of a snapshot.
#![no_main]

#[path = "../../../crates/splice-sidecar/src/bridge/commands.rs"]
mod commands;
#[path = "../../../crates/splice-sidecar/src/bridge/frame.rs"]
mod frame;
#[path = "../../../crates/splice-sidecar/src/bridge/hello.rs"]
mod hello;
#[path = "../../../crates/splice-sidecar/src/bridge/input_quota.rs"]
mod input_quota;
#[path = "../../../crates/splice-sidecar/src/bridge/unanswered_requests.rs"]
mod unanswered_requests;

use commands::{PendingAnswers, apply_command};
use frame::{Command, Frame};
use splice_sdk::{
    ConnectionId, Context, HttpRequest, HttpResponse, Options, Protocol, Result, Service, StreamId,
    testing::ServiceTester,
};

/// Applies its encoded commands when a datagram arrives.
struct CommandReplay(Vec<u8>);

impl Service for CommandReplay {
    fn snapshot(&mut self) -> Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn restore(&mut self, _: &[u8]) -> Result {
        Ok(())
    }

    fn handle_request(
        &mut self,
        _: &mut Context,
        _: StreamId,
        request: &HttpRequest,
    ) -> HttpResponse {
        if request.path() == "/open" { HttpResponse::upgrade() } else { HttpResponse::Deferred }
    }

    fn handle_datagram(&mut self, context: &mut Context, _: ConnectionId, _: &[u8]) {
        let (mut input, mut answers) = (&self.0[..], PendingAnswers::default());
        let mut quotas = input_quota::InputQuotas::new(&Options::default());
        while let Ok(Some(Frame { frame_type, id, payload })) = Frame::decode(&mut input)
            && let Some(command) = Command::from_repr(frame_type)
            && apply_command(command, id, payload, context, &mut answers, &mut quotas).is_ok()
        {
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(Some(frame)) = Frame::decode(&mut &*input)
        && let Ok(hello) = hello::Hello::decode(frame)
    {
        hello.apply_settings(&mut Options::default());
    }
    let _ = PendingAnswers::split_trailer(input);
    let mut checkpoint = input.to_vec();
    if PendingAnswers::default().append_trailer(&mut checkpoint).is_ok() {
        let (snapshot, answers) = PendingAnswers::split_trailer(&checkpoint).unwrap();
        assert_eq!([snapshot, &answers.events].concat(), input[..input.len() - size_of::<u64>()]);
    }
    let commands = input.to_vec();
    let mut tester = ServiceTester::without_comparison(move || CommandReplay(commands.clone()));
    tester.connect_client(Protocol::Tcp);
    tester.connect_websocket("/open", &[]).unwrap();
    tester.connect_websocket("/deferred", &[]).unwrap_err();
    let http_client = tester.connect_client(Protocol::Ws);
    tester.send_data(http_client, b"GET / HTTP/1.1\r\n\r\n");
    let connection = tester.connect_client(Protocol::Quic);
    tester.send_datagram(connection, b"start");
});
