//! Each source of credentials, against a mock of its service on loopback.

use std::{fs, sync::Arc, time::Duration};

use object_store::{
    CredentialProvider,
    client::{HttpConnector, HttpRequestBody},
};
use pagestore_platform::Environment;
use pagestore_tls::TlsConfig;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    time::timeout,
};

use super::*;
use crate::s3::transport::SharedTransport;

const JSON_CREDENTIALS: &str = r#"{"AccessKeyId": "id", "SecretAccessKey": "secret",
    "Token": "token", "Expiration": "2999-01-01T00:00:00Z"}"#;
const XML_CREDENTIALS: &str = "<Response><AssumeRoleWithWebIdentityResult><Credentials>\
    <AccessKeyId>id</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>\
    <SessionToken>token</SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration>\
    </Credentials></AssumeRoleWithWebIdentityResult></Response>";

/// Returns the address of a server that expects one request per exchange. The request must contain
/// the first string, and gets the second.
async fn start_mock(tls: TlsConfig, exchanges: &'static [(&str, &str)]) -> String {
    let network = tls.secure_environment(Environment::system()).unwrap().network;
    let mut listener = network.listen("127.0.0.1:0").await.unwrap();
    let address = listener.get_local_address();
    tokio::spawn(async move {
        for (expected_text, body) in exchanges {
            let stream = listener.accept().await.unwrap().into_stream().await.unwrap();
            let (mut stream, mut request) = (BufReader::new(stream), String::new());
            while stream.read_line(&mut request).await.unwrap() > "\r\n".len() {}
            assert!(request.contains(expected_text), "{request}");
            let headers = format!("Content-Length: {}\r\nConnection: close", body.len());
            let response = format!("HTTP/1.1 200 OK\r\n{headers}\r\n\r\n{body}");
            stream.write_all(response.as_bytes()).await.unwrap();
            stream.flush().await.unwrap();
        }
    });
    address
}

fn create_provider(
    source: CredentialSource,
    authorities_pem: Option<&[u8]>,
    variables: &[(&str, &str)],
) -> Result<RenewableCredentials, ConfigError> {
    let config = BucketConfig {
        s3_credentials: Some(source),
        s3_access_key_id: None,
        s3_secret_access_key: None,
        ..BucketConfig::new("", "", "")
    };
    create_credential_provider(&config, authorities_pem, |name| {
        variables.iter().find(|variable| variable.0 == name).map(|variable| variable.1.to_owned())
    })
}

async fn assert_credentials(provider: Result<RenewableCredentials, ConfigError>) {
    let credential = provider.unwrap().get_credential().await.unwrap();
    assert_eq!(
        (&*credential.key_id, &*credential.secret_key, credential.token.as_deref()),
        ("id", "secret", Some("token"))
    );
}

/// The next request must get `expected_id`, unless it has waited in full for a fetch that a loaded
/// machine delays.
async fn assert_next_key_id(provider: &RenewableCredentials, expected_id: &str) {
    let start_time = tokio::time::Instant::now();
    while provider.get_credential().await.unwrap().key_id != expected_id {
        let (elapsed, valid_range) =
            (start_time.elapsed(), Duration::from_secs(1)..Duration::from_secs(30));
        assert!(valid_range.contains(&elapsed), "key_id is not {expected_id:?} after {elapsed:?}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

fn create_token_file() -> tempfile::TempPath {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    fs::write(&path, "token-from-file").unwrap();
    path
}

#[tokio::test]
async fn session_token_comes_from_the_options_or_the_environment() {
    let config = BucketConfig {
        s3_session_token: Some("token".into()),
        ..BucketConfig::new("", "id", "secret")
    };
    assert_credentials(create_credential_provider(&config, None, |_| None)).await;
    let variables = [
        ("AWS_ACCESS_KEY_ID", "id"),
        ("AWS_SECRET_ACCESS_KEY", "secret"),
        ("AWS_SESSION_TOKEN", "token"),
    ];
    assert_credentials(create_provider(CredentialSource::Environment, None, &variables)).await;
}

#[tokio::test]
async fn fetches_container_credentials() {
    let address = start_mock(TlsConfig::default(), &[("token-from-file", JSON_CREDENTIALS)]).await;
    let token_file = create_token_file();
    let variables = [
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &*format!("http://{address}/credentials")),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token_file.to_str().unwrap()),
    ];
    assert_credentials(create_provider(CredentialSource::Container, None, &variables)).await;
}

#[tokio::test]
async fn fetches_instance_credentials() {
    let exchanges = &[
        ("PUT /latest/api/token", "metadata-token"),
        ("metadata-token", "role"),
        ("security-credentials/role", JSON_CREDENTIALS),
    ];
    let url = format!("http://{}", start_mock(TlsConfig::default(), exchanges).await);
    let variables = [("AWS_EC2_METADATA_SERVICE_ENDPOINT", &*url)];
    assert_credentials(create_provider(CredentialSource::Instance, None, &variables)).await;
}

#[tokio::test]
async fn exchanges_a_web_identity_token() {
    let certified_key = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (directory, pem) = (tempfile::tempdir().unwrap(), certified_key.cert.pem());
    let [cert_file, key_file] = ["cert", "key"].map(|name| directory.path().join(name));
    fs::write(&cert_file, &pem).unwrap();
    fs::write(&key_file, certified_key.signing_key.serialize_pem()).unwrap();
    let (tls_cert_file, tls_key_file) = (Some(cert_file), Some(key_file));
    let tls = TlsConfig { tls_cert_file, tls_key_file, ..TlsConfig::default() };
    let address = start_mock(tls, &[("WebIdentityToken=token-from-file", XML_CREDENTIALS)]).await;
    let token_file = create_token_file();
    let variables = [
        ("AWS_ENDPOINT_URL_STS", &*format!("https://{address}")),
        ("AWS_ROLE_ARN", "role"),
        ("AWS_WEB_IDENTITY_TOKEN_FILE", token_file.to_str().unwrap()),
    ];
    let source = CredentialSource::WebIdentity;
    assert_credentials(create_provider(source, Some(pem.as_bytes()), &variables)).await;
}

/// No request is sent, whatever the result.
#[test]
fn source_without_its_variables_is_refused() {
    use CredentialSource::{Container, Environment, WebIdentity};

    for source in [Environment, WebIdentity, Container] {
        let result = create_provider(source, None, &[("AWS_ROLE_ARN", "role")]);
        assert!(matches!(result, Err(ConfigError::MissingVariable(_))), "{source:?}");
    }
}

#[tokio::test]
async fn refused_credentials_are_fetched_again_and_outlast_their_service() {
    const NEW_CREDENTIALS: &str = r#"{"AccessKeyId": "new", "SecretAccessKey": "secret",
        "Token": "token", "Expiration": "2999-01-01T00:00:00Z"}"#;
    for (exchanges, expected_id) in [
        (&[("GET", JSON_CREDENTIALS), ("GET", NEW_CREDENTIALS)], "new"),
        (&[("GET", JSON_CREDENTIALS), ("GET", "invalid")], "id"),
    ] {
        let address = start_mock(TlsConfig::default(), exchanges).await;
        let token_file = create_token_file();
        let variables = [
            ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &*format!("http://{address}/credentials")),
            ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token_file.to_str().unwrap()),
        ];
        let provider = create_provider(CredentialSource::Container, None, &variables).unwrap();
        for _ in 0..2 {
            assert_eq!(provider.get_credential().await.unwrap().key_id, "id");
        }
        provider.discard_cache();
        assert_next_key_id(&provider, expected_id).await;
    }
}

#[tokio::test]
async fn each_status_for_expired_credentials_starts_a_fetch() {
    const NEW_CREDENTIALS: &str = r#"{"AccessKeyId": "new", "SecretAccessKey": "secret",
        "Token": "token", "Expiration": "2999-01-01T00:00:00Z"}"#;
    for status in [400, 401, 403] {
        let exchanges = &[("GET", JSON_CREDENTIALS), ("GET", NEW_CREDENTIALS)];
        let address = start_mock(TlsConfig::default(), exchanges).await;
        let token_file = create_token_file();
        let variables = [
            ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &*format!("http://{address}/credentials")),
            ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token_file.to_str().unwrap()),
        ];
        let provider = create_provider(CredentialSource::Container, None, &variables);
        let provider = Arc::new(provider.unwrap());
        provider.get_credential().await.unwrap();

        let store = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = Url::parse(&format!("http://{}", store.local_addr().unwrap())).unwrap();
        let refuse_request = async {
            let mut stream = BufReader::new(store.accept().await.unwrap().0);
            while stream.read_line(&mut String::new()).await.unwrap() > "\r\n".len() {}
            let response = format!("HTTP/1.1 {status} Refused\r\nContent-Length: 0\r\n\r\n");
            stream.write_all(response.as_bytes()).await.unwrap();
        };
        let transport = SharedTransport::new(&url, None, provider.clone(), 1).unwrap();
        let client = transport.connect(&ClientOptions::new()).unwrap();
        let request = http::Request::get(url.as_str()).body(HttpRequestBody::empty()).unwrap();
        tokio::join!(client.execute(request), refuse_request).0.unwrap();
        assert_next_key_id(&provider, "new").await;
    }
}

#[tokio::test]
async fn silent_credential_service_delays_requests_once() {
    let address = start_mock(TlsConfig::default(), &[("GET", JSON_CREDENTIALS)]).await;
    // Only the first connection reaches the service, and the others get no response.
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/credentials", listener.local_addr().unwrap());
    tokio::spawn(async move {
        let mut client = listener.accept().await.unwrap().0;
        let mut service = tokio::net::TcpStream::connect(address).await.unwrap();
        _ = tokio::io::copy_bidirectional(&mut client, &mut service).await;
        std::future::pending::<()>().await;
    });
    let token_file = create_token_file();
    let variables = [
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &*url),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token_file.to_str().unwrap()),
    ];
    let provider = create_provider(CredentialSource::Container, None, &variables).unwrap();
    provider.get_credential().await.unwrap();
    provider.discard_cache();
    tokio::time::pause();
    let requests = async {
        for _ in 0..10 {
            assert_eq!(provider.get_credential().await.unwrap().key_id, "id");
        }
    };
    timeout(Duration::from_secs(2), requests).await.unwrap();
}

#[tokio::test]
async fn unanswered_fetch_does_not_block_the_next_one() {
    const NEW_CREDENTIALS: &str = r#"{"AccessKeyId": "new", "SecretAccessKey": "secret",
        "Token": "token", "Expiration": "2999-01-01T00:00:00Z"}"#;
    let exchanges = &[("GET", JSON_CREDENTIALS), ("GET", NEW_CREDENTIALS)];
    let address = start_mock(TlsConfig::default(), exchanges).await;
    // The second connection gets no response.
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/credentials", listener.local_addr().unwrap());
    tokio::spawn(async move {
        let mut silent_clients = Vec::new();
        for is_answered in [true, false, true] {
            let mut client = listener.accept().await.unwrap().0;
            if is_answered {
                let mut service = tokio::net::TcpStream::connect(&address).await.unwrap();
                _ = tokio::io::copy_bidirectional(&mut client, &mut service).await;
            } else {
                silent_clients.push(client);
            }
        }
        std::future::pending::<()>().await;
    });
    let token_file = create_token_file();
    let variables = [
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &*url),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token_file.to_str().unwrap()),
    ];
    let provider = create_provider(CredentialSource::Container, None, &variables).unwrap();
    let refuse_requests = async {
        while provider.get_credential().await.unwrap().key_id != "new" {
            provider.discard_cache();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    // The library ends the unanswered fetch after 30 s.
    timeout(Duration::from_secs(25), refuse_requests).await.expect("no other fetch has started");
}

#[test]
fn the_name_of_a_service_is_resolved_without_the_blocking_pool() {
    // No thread of that pool can start with such a stack.
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().thread_stack_size(1 << 60).build().unwrap().block_on(async {
        let exchanges =
            &[("/api/token", "token"), ("credentials/ ", "role"), ("/role", JSON_CREDENTIALS)];
        let address = start_mock(TlsConfig::default(), exchanges).await;
        let url = format!("http://{}", address.replace("127.0.0.1", "localhost"));
        let variables = [("AWS_EC2_METADATA_SERVICE_ENDPOINT", url.as_str())];
        assert_credentials(create_provider(CredentialSource::Instance, None, &variables)).await;
    });
}
