//! A client for the fault and statistics endpoints.

use std::{
    error::Error,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{Method, Request, StatusCode, client::conn::http1, header::HOST};
use hyper_util::rt::TokioIo;
use pagestore_platform::{Environment, Network};
use serde::de::DeserializeOwned;

use crate::{
    Faults, Statistics,
    s3::Credentials,
    service::{FAULTS_PATH, STATISTICS_PATH},
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

type BoxError = Box<dyn Error + Send + Sync>;

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error("the request to object server {address} failed: {source}")]
    Transport { address: String, source: BoxError },
    #[error("the object server answered with status {status}: {body}")]
    Rejected { status: u16, body: String },
    #[error("the response of the object server is invalid: {0}")]
    InvalidResponse(#[from] serde_json::Error),
}

/// Its requests are not counted in the statistics, and injected faults do not apply to them.
#[derive(Clone)]
pub struct AdminClient {
    network: Arc<dyn Network>,
    address: String,
    credentials: Credentials,
}

impl AdminClient {
    /// `address` is `host:port`.
    pub fn new(
        environment: &Environment,
        address: &str,
        access_key_id: &str,
        secret_access_key: &str,
    ) -> Self {
        Self {
            network: environment.network.clone(),
            address: address.to_owned(),
            credentials: Credentials {
                access_key_id: access_key_id.to_owned(),
                secret_access_key: secret_access_key.into(),
            },
        }
    }

    pub async fn get_statistics(&self) -> Result<Statistics, AdminError> {
        self.call_endpoint(Method::GET, STATISTICS_PATH, Vec::new()).await
    }

    pub async fn get_faults(&self) -> Result<Faults, AdminError> {
        self.call_endpoint(Method::GET, FAULTS_PATH, Vec::new()).await
    }

    /// Replaces all faults, including the latency that the server was started with.
    pub async fn set_faults(&self, faults: &Faults) -> Result<(), AdminError> {
        let body = serde_json::to_vec(faults).expect("the faults have only string keys");
        self.call_endpoint::<Faults>(Method::PUT, FAULTS_PATH, body).await.map(drop)
    }

    /// Starts or ends an outage, and keeps the other faults.
    pub async fn set_outage(&self, outage: bool) -> Result<(), AdminError> {
        self.set_faults(&Faults { outage, ..self.get_faults().await? }).await
    }

    async fn call_endpoint<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Vec<u8>,
    ) -> Result<T, AdminError> {
        let (status, body) =
            tokio::time::timeout(REQUEST_TIMEOUT, self.send_request(method, path, body))
                .await
                .unwrap_or_else(|error| Err(error.into()))
                .map_err(|source| AdminError::Transport {
                    address: self.address.clone(),
                    source,
                })?;
        if !status.is_success() {
            let body = String::from_utf8_lossy(&body).into_owned();
            return Err(AdminError::Rejected { status: status.as_u16(), body });
        }
        Ok(serde_json::from_slice(&body)?)
    }

    async fn send_request(
        &self,
        method: Method,
        path: &str,
        body: Vec<u8>,
    ) -> Result<(StatusCode, Bytes), BoxError> {
        let builder = Request::builder().method(method).uri(path).header(HOST, &self.address);
        let (mut request, ()) = builder.body(())?.into_parts();
        self.credentials.sign_request(&mut request, &body, SystemTime::now())?;
        let stream = TokioIo::new(self.network.connect(&self.address).await?);
        let (mut sender, connection) = http1::handshake(stream).await?;
        let exchange = async move {
            let request = Request::from_parts(request, Full::new(Bytes::from(body)));
            let response = sender.send_request(request).await?;
            Ok((response.status(), response.into_body().collect().await?.to_bytes()))
        };
        // The connection ends when `exchange` drops `sender`, and reports its errors through it.
        tokio::join!(exchange, connection).0
    }
}
