//! An HTTP gateway in front of an object server, whose defects a test defines.

use std::{sync::Arc, time::SystemTime};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{body::Incoming, client, server, service::service_fn};
use hyper_util::rt::TokioIo;
use pagestore_bucket::BucketConfig;
use pagestore_object_server::Credentials;
use tokio::net::{TcpListener, TcpStream};

use super::{ACCESS_KEY_ID, SECRET_ACCESS_KEY, TestServer};

pub type Response = hyper::Response<Bytes>;

pub struct Exchange {
    pub request: hyper::Request<Bytes>,
    pub server_address: String,
}

impl Exchange {
    pub fn is_listing(&self) -> bool {
        self.request.uri().query().is_some_and(|query| query.contains("list-type"))
    }

    /// Signs the request again, with its current body and without the header `name`.
    pub fn remove_signed_header(&mut self, name: &str) {
        let (mut head, body) = std::mem::take(&mut self.request).into_parts();
        head.headers.remove(name);
        let credentials = Credentials {
            access_key_id: ACCESS_KEY_ID.into(),
            secret_access_key: SECRET_ACCESS_KEY.into(),
        };
        credentials.sign_request(&mut head, &body, SystemTime::now()).unwrap();
        self.request = hyper::Request::from_parts(head, body);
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
