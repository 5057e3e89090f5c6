//! What several fuzz targets share.

use std::sync::{Arc, LazyLock};

use splice_gateway_core::{Balancer, Directory, ServiceTable, http::HttpBudget};
use splice_proto::{budget::Budget, id::ServiceId};
use splice_sdk::{Context, HttpRequest, HttpResponse, Message, Result, Service, StreamId};

pub const SERVICE_ID: ServiceId = ServiceId(1);

/// Returns a directory in which one service has every request to port 80, and an unused budget.
pub fn create_gateway() -> (Arc<Directory>, HttpBudget) {
    static DIRECTORY: LazyLock<Arc<Directory>> = LazyLock::new(|| {
        let service = serde_json::json!({
            "name": "s",
            "listen": ["ws://0.0.0.0:80"],
            "route": { "service_id": SERVICE_ID, "version": 1, "generation": 1 },
            "is_holder_suspected": false,
        });
        let services = vec![serde_json::from_str(&service.to_string()).unwrap()];
        let (view, directory) = (
            splice_api::GatewayView { services, ..Default::default() },
            Arc::new(Directory::new(Vec::new())),
        );
        ServiceTable::new(directory.clone(), Balancer::new(1)).apply_delta(
            view,
            Default::default(),
            Default::default(),
        );
        directory
    });
    (DIRECTORY.clone(), HttpBudget::new(&Budget::for_gateway(1 << 30)))
}

/// Returns a chunk length of 1 to 256 from the first byte of `input`, and the other bytes.
pub fn split_chunk_len(input: &[u8]) -> (usize, &[u8]) {
    input.split_first().map_or((1, input), |(&first, rest)| (usize::from(first) + 1, rest))
}

/// A stateless service that sends back what it receives.
pub struct Echo;

impl Service for Echo {
    fn snapshot(&mut self) -> Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn restore(&mut self, _: &[u8]) -> Result {
        Ok(())
    }

    fn restore_part(&mut self, _: u64, _: Option<&[u8]>) -> Result {
        Ok(())
    }

    fn handle_request(
        &mut self,
        _: &mut Context,
        _: StreamId,
        request: &HttpRequest,
    ) -> HttpResponse {
        if request.is_upgrade() {
            return HttpResponse::Upgrade {
                subprotocol: request.subprotocols().next().map(str::to_owned),
            };
        }
        let headers = request.raw_headers().map(|(name, value)| (name.into(), value.into()));
        HttpResponse::Complete {
            status: 200,
            headers: headers.collect(),
            body: request.body().into(),
        }
    }

    fn handle_data(&mut self, context: &mut Context, stream: StreamId, data: &[u8]) {
        context.send(stream, data);
    }

    fn handle_message(&mut self, context: &mut Context, stream: StreamId, message: Message) {
        context.send(stream, message);
    }
}
