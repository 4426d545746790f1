//! An HTTP gateway in front of an object server, whose defects a test defines.

use std::sync::Arc;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{body::Incoming, client, server, service::service_fn};
use hyper_util::rt::TokioIo;
use pagestore_bucket::BucketConfig;
use tokio::net::{TcpListener, TcpStream};

use super::TestServer;

pub type Response = hyper::Response<Bytes>;

pub struct Exchange {
    pub request: hyper::Request<Bytes>,
    server_address: String,
}

impl Exchange {
    pub fn is_listing(&self) -> bool {
        self.request.uri().query().is_some_and(|query| query.contains("list-type"))
    }

    pub async fn forward_request(self) -> Response {
        let stream = TokioIo::new(TcpStream::connect(self.server_address).await.unwrap());
        let (mut sender, connection) = client::conn::http1::handshake(stream).await.unwrap();
        tokio::spawn(connection);
        let response = sender.send_request(self.request.map(Full::new)).await.unwrap();
        let (head, body) = response.into_parts();
        Response::from_parts(head, body.collect().await.unwrap().to_bytes())
    }
}

pub fn create_response(status: u16, body: impl Into<Bytes>) -> Response {
    hyper::Response::builder().status(status).body(body.into()).unwrap()
}

/// Returns the configuration of a client whose requests go to `handle_exchange`.
pub async fn start_gateway<F: Future<Output = Response> + Send>(
    server: &TestServer,
    handle_exchange: impl Fn(Exchange) -> F + Send + Sync + 'static,
) -> BucketConfig {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let s3_endpoints = vec![format!("http://{}", listener.local_addr().unwrap())];
    let state = Arc::new((handle_exchange, server.server.get_address().to_owned()));
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let state = state.clone();
            let service = service_fn(move |request: hyper::Request<Incoming>| {
                let (state, (head, body)) = (state.clone(), request.into_parts());
                async move {
                    let request =
                        hyper::Request::from_parts(head, body.collect().await?.to_bytes());
                    let exchange = Exchange { request, server_address: state.1.clone() };
                    hyper::Result::Ok(state.0(exchange).await.map(Full::new))
                }
            });
            let builder = server::conn::http1::Builder::new();
            tokio::spawn(builder.serve_connection(TokioIo::new(stream), service));
        }
    });
    BucketConfig { s3_endpoints, ..server.get_bucket_config() }
}
