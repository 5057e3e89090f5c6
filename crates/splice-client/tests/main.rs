//! The client against scripted control nodes on loopback.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::{
    body::{Frame, Incoming},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use serde_json::{Value, json};
use splice_api::{ErrorCode, InstanceReport, RenewalRequest, path};
use splice_client::{ControlClient, Error};
use splice_identity::{Authority, Credentials, DEFAULT_LIFETIME};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

#[derive(Debug, Clone)]
struct Call {
    node: SocketAddr,
    uri: String,
    idempotency_key: Option<hyper::header::HeaderValue>,
    body: Bytes,
}

enum Answer {
    Complete(u16, Value),
    /// Sends these lines, and then stays silent like a paused node.
    Stall(Vec<Value>),
}

/// Gets each call with its index among the calls to all nodes.
type Script = dyn Fn(usize, &Call, &Authority) -> Answer + Send + Sync;

struct Cluster {
    authority: Authority,
    script: Box<Script>,
    calls: Mutex<Vec<Call>>,
}

impl Cluster {
    async fn start(
        script: impl Fn(usize, &Call, &Authority) -> Answer + Send + Sync + 'static,
    ) -> (Arc<Self>, ControlClient, Credentials) {
        let authority = Authority::create_root("test").unwrap();
        let cluster =
            Arc::new(Self { authority, script: Box::new(script), calls: Mutex::default() });
        let mut addresses = Vec::new();
        for _ in 0..3 {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            addresses.push(listener.local_addr().unwrap());
            tokio::spawn(cluster.clone().serve_node(listener));
        }
        let credentials = cluster.issue_credentials("splice://agent/test");
        (cluster, ControlClient::new(addresses, &credentials), credentials)
    }

    fn issue_credentials(&self, uri: &str) -> Credentials {
        let pem =
            self.authority.issue_certificate(&uri.parse().unwrap(), &[], DEFAULT_LIFETIME).unwrap();
        Credentials::from_pem(
            self.authority.certificate_pem(),
            &pem.certificate_chain_pem,
            &pem.private_key_pem,
        )
        .unwrap()
    }

    fn get_calls(&self) -> Vec<Call> {
        self.calls.lock().unwrap().clone()
    }

    async fn serve_node(self: Arc<Self>, listener: TcpListener) {
        let config = self.issue_credentials("splice://control/test").build_control_server_config();
        let acceptor = TlsAcceptor::from(Arc::new(config));
        let node = listener.local_addr().unwrap();
        loop {
            let handshake = acceptor.accept(listener.accept().await.unwrap().0);
            let cluster = self.clone();
            let service = service_fn(move |request| cluster.clone().answer_call(node, request));
            tokio::spawn(async move {
                let stream = TokioIo::new(handshake.await.ok()?);
                http1::Builder::new().serve_connection(stream, service).await.ok()
            });
        }
    }

    async fn answer_call(
        self: Arc<Self>,
        node: SocketAddr,
        request: hyper::Request<Incoming>,
    ) -> hyper::Result<hyper::Response<impl hyper::body::Body<Data = Bytes, Error = Infallible>>>
    {
        let uri = request.uri().to_string();
        let idempotency_key = request.headers().get(path::IDEMPOTENCY_KEY_HEADER).cloned();
        let call = Call { node, uri, idempotency_key, body: request.collect().await?.to_bytes() };
        let mut calls = self.calls.lock().unwrap();
        let (status, lines, is_stalled) = match (self.script)(calls.len(), &call, &self.authority) {
            Answer::Complete(status, body) => (status, vec![body], false),
            Answer::Stall(lines) => (200, lines, true),
        };
        calls.push(call);
        let lines = stream::iter(lines).chain(stream::pending().take(is_stalled.into()));
        let body = StreamBody::new(lines.map(|line| Ok(Frame::data(format!("{line}\n").into()))));
        Ok(hyper::Response::builder().status(status).body(body).unwrap())
    }
}

fn build_error(code: ErrorCode) -> Answer {
    Answer::Complete(code.http_status(), json!({"code": code, "message": "scripted failure"}))
}

fn build_keepalive(version: u64) -> Value {
    json!({"keepalive": {"version": version}})
}

#[tokio::test]
async fn write_passes_a_silent_and_a_failing_node_with_one_key() {
    let (cluster, client, _) = Cluster::start(|index, _, _| match index {
        0 => Answer::Stall(Vec::new()),
        1 => build_error(ErrorCode::Unavailable),
        _ => Answer::Complete(200, json!(7)),
    })
    .await;
    assert_eq!(client.post("/write").json(&1).send::<u32>().await.unwrap(), 7);
    let attempts = cluster.get_calls();
    assert!(attempts[0].idempotency_key.is_some());
    assert!(attempts.iter().all(|call| call.idempotency_key == attempts[0].idempotency_key));

    client.post("/next").send::<u32>().await.unwrap();
    let next = cluster.get_calls().into_iter().find(|call| call.uri == "/next").unwrap();
    assert_ne!(next.node, attempts[0].node);
    assert_ne!(next.idempotency_key, attempts[0].idempotency_key);
}

#[tokio::test]
async fn refusal_is_returned_and_an_outage_times_out() {
    let (_, client, _) = Cluster::start(|_, call, _| {
        build_error(if call.uri == "/refused" {
            ErrorCode::Conflict
        } else {
            ErrorCode::Unavailable
        })
    })
    .await;
    let error = client.get("/refused").send::<()>().await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::Conflict));
    let error = client.get("/").timeout(Duration::from_secs(1)).send::<()>().await.unwrap_err();
    assert!(
        matches!(error, Error::Timeout { .. }) && error.to_string().contains("scripted failure"),
        "{error}"
    );
}

#[tokio::test]
async fn watch_leaves_a_silent_node_and_never_goes_back() {
    let (cluster, client, _) = Cluster::start(|_, call, _| match &*call.uri {
        "/watch" => Answer::Stall(vec![build_keepalive(5)]),
        "/watch?since=5" => Answer::Stall([6, 4, 9].map(build_keepalive).into()),
        _ => Answer::Stall(vec![build_keepalive(7)]),
    })
    .await;
    let mut watch = client.watch::<()>("/watch");
    for expected in [5, 6, 7] {
        assert_eq!(watch.next_event().await.unwrap().version().0, expected);
    }
    let calls = cluster.get_calls();
    assert_ne!(calls[0].node, calls[1].node);
}

#[tokio::test]
async fn reports_are_delivered_in_order_after_failures() {
    let (cluster, client, _) = Cluster::start(|index, _, _| match index {
        0..4 => build_error(ErrorCode::Internal),
        _ => Answer::Complete(200, json!({"version": 1})),
    })
    .await;
    let reporter = client.spawn_reporter("/reports");
    (1..=3).for_each(|report| reporter.send_report(report));
    reporter.flush().await;
    assert_eq!(cluster.get_calls()[4].body, "[1,2,3]");
}

#[tokio::test]
async fn repetition_of_a_loss_report_in_flight_is_dropped() {
    let (is_serving, serving) = tokio::sync::watch::channel(false);
    let (has_call, mut first_call) = tokio::sync::watch::channel(false);
    let (cluster, client, _) = Cluster::start(move |_, _, _| {
        has_call.send_replace(true);
        match *serving.borrow() {
            true => Answer::Complete(200, json!({"version": 1})),
            false => build_error(ErrorCode::Unavailable),
        }
    })
    .await;
    let loss = InstanceReport::HolderLost { epoch: Default::default() };
    let answer = InstanceReport::ReplicaQueryAnswered { query: Default::default() };
    let reporter = client.spawn_instance_reporter();
    reporter.send_report(loss.clone());
    first_call.wait_for(|&has_call| has_call).await.unwrap();
    for report in [&loss, &loss, &answer, &loss] {
        reporter.send_report(report.clone());
    }
    is_serving.send_replace(true);
    reporter.flush().await;
    let bodies: BTreeSet<_> = cluster.get_calls().into_iter().map(|call| call.body).collect();
    let batches = [vec![&loss], vec![&answer, &loss]];
    assert_eq!(bodies, batches.map(|it| Bytes::from(serde_json::to_vec(&it).unwrap())).into());
}

#[tokio::test]
async fn certificate_is_renewed_when_due() {
    let (_, client, credentials) = Cluster::start(|index, call, authority| {
        let RenewalRequest { csr_pem } = serde_json::from_slice(&call.body).unwrap();
        let lifetime = if index == 0 { Duration::from_secs(6) } else { DEFAULT_LIFETIME };
        let chain = authority.sign_request(
            &csr_pem,
            &"splice://agent/test".parse().unwrap(),
            &[],
            lifetime,
        );
        Answer::Complete(200, json!({"certificate_chain_pem": chain.unwrap()}))
    })
    .await;
    let first_expiry = credentials.certificate_info().expires_at;
    client.renew_certificate(&credentials).await.unwrap();
    tokio::spawn(client.renew_certificate_periodically(credentials.clone()));
    let renewal = async {
        while credentials.certificate_info().expires_at < first_expiry {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), renewal).await.unwrap();
}
