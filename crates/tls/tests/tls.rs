//! TLS over the simulated network, with generated certificates.

use std::{fs, io};

use pagestore_platform::{Environment, SimulatedNetwork};
use pagestore_tls::{Certificates, TlsConfig};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// Writes a self-signed certificate for `host` and returns a configuration that also trusts it.
fn generate_config(host: &str) -> (TempDir, TlsConfig) {
    let directory = TempDir::new().unwrap();
    let certified_key = rcgen::generate_simple_self_signed([host.to_owned()]).unwrap();
    let (cert_file, key_file) =
        (directory.path().join("cert.pem"), directory.path().join("key.pem"));
    fs::write(&cert_file, certified_key.cert.pem().replace('\n', "\r\n")).unwrap();
    fs::write(&key_file, certified_key.signing_key.serialize_pem()).unwrap();
    let config = TlsConfig {
        tls_cert_file: Some(cert_file.clone()),
        tls_key_file: Some(key_file),
        tls_ca_file: Some(cert_file),
        trusted_network: false,
    };
    (directory, config)
}

/// Sends 4 bytes from a client to a server, and returns the result of each side.
async fn exchange_bytes(
    server_config: &TlsConfig,
    client_config: &TlsConfig,
) -> (io::Result<u32>, io::Result<()>) {
    let network = SimulatedNetwork::new(1);
    let server = server_config.secure_environment(Environment::simulated(&network, "server"));
    let client = client_config.secure_environment(Environment::simulated(&network, "client"));
    let mut listener = server.unwrap().network.listen("server:1").await.unwrap();
    let receive = async { listener.accept().await?.into_stream().await?.read_u32().await };
    let send = async {
        let mut stream = client.unwrap().network.connect("server:1").await?;
        stream.write_u32(7).await?;
        stream.flush().await?;
        let _ = stream.read_to_end(&mut Vec::new()).await;
        Ok(())
    };
    tokio::join!(receive, send)
}

#[tokio::test]
async fn trusted_certificate_is_accepted() {
    let (_directory, config) = generate_config("server");
    let (received, sent) = exchange_bytes(&config, &config).await;
    sent.unwrap();
    assert_eq!(received.unwrap(), 7);
}

#[tokio::test]
async fn certificate_of_another_authority_or_host_is_refused() {
    let (_directory, config) = generate_config("server");
    let (_other_directory, other_authority) = generate_config("server");
    let (_third_directory, other_host) = generate_config("other-host");
    for (server_config, client_config) in [(&config, &other_authority), (&other_host, &other_host)]
    {
        let (received, sent) = exchange_bytes(server_config, client_config).await;
        assert!(received.is_err());
        assert!(sent.unwrap_err().to_string().contains("invalid peer certificate"));
    }
}

#[tokio::test]
async fn plaintext_client_is_refused() {
    let (_directory, config) = generate_config("server");
    assert!(exchange_bytes(&config, &TlsConfig::default()).await.0.is_err());
}

#[tokio::test]
async fn partial_configuration_never_falls_back_to_plaintext() {
    let (_directory, config) = generate_config("server");
    let environment = Environment::simulated(&SimulatedNetwork::new(1), "server");

    let without_ca = TlsConfig { tls_ca_file: None, ..config.clone() };
    let network = without_ca.secure_environment(environment.clone()).unwrap().network;
    assert!(network.connect("server:1").await.err().unwrap().to_string().contains("tls_ca_file"));

    let only_ca = TlsConfig { tls_ca_file: config.tls_ca_file, ..TlsConfig::default() };
    let network = only_ca.secure_environment(environment).unwrap().network;
    assert!(network.listen("server:1").await.err().unwrap().to_string().contains("tls_cert_file"));
}

#[test]
fn unusable_files_are_named() {
    let (directory, config) = generate_config("server");
    let (_other_directory, other) = generate_config("server");
    let missing_file = Some(directory.path().join("missing.pem"));
    for (option, config) in [
        ("tls_key_file", TlsConfig { tls_key_file: other.tls_key_file, ..config.clone() }),
        ("tls_key_file", TlsConfig { tls_key_file: None, ..config.clone() }),
        ("tls_cert_file", TlsConfig { tls_cert_file: missing_file, ..config.clone() }),
        ("tls_ca_file", TlsConfig { tls_ca_file: config.tls_key_file.clone(), ..config }),
    ] {
        let error = config.secure_environment(Environment::system()).unwrap_err();
        assert!(error.message.contains(option), "{error}");
    }
}

#[test]
fn plaintext_beyond_loopback_requires_a_trusted_network() {
    let plaintext = TlsConfig::default();
    for address in ["127.0.0.1:1", "[::1]:1", "[::ffff:127.0.0.1]:1"] {
        assert_eq!(plaintext.check_listen_address(address.parse().unwrap()), Ok(()));
    }
    let wildcard_address = "0.0.0.0:1".parse().unwrap();
    assert!(plaintext.check_listen_address(wildcard_address).is_err());
    let trusted = TlsConfig { trusted_network: true, ..plaintext };
    assert_eq!(trusted.check_listen_address(wildcard_address), Ok(()));
    assert_eq!(generate_config("server").1.check_listen_address(wildcard_address), Ok(()));
}

#[test]
fn errors_never_quote_a_private_key() {
    let (_directory, config) = generate_config("server");
    let key_file = config.tls_key_file.clone().unwrap();
    let key = fs::read_to_string(&key_file).unwrap();
    let secret = &key.lines().nth(2).unwrap()[..16];
    let secret_bytes = format!("{:?}", secret.as_bytes()).replace(['[', ']'], "");
    for separator in [" ", "\\n", ""] {
        fs::write(&key_file, key.replace('\n', separator)).unwrap();
        // The second is a key in place of its path.
        for path in [Some(key_file.clone()), Some(key.clone().into())] {
            for config in [
                TlsConfig { tls_key_file: path.clone(), ..config.clone() },
                TlsConfig { tls_cert_file: path.clone(), ..config.clone() },
                TlsConfig { tls_ca_file: path, ..TlsConfig::default() },
            ] {
                let message = config.secure_environment(Environment::system()).unwrap_err().message;
                assert!(!message.contains(secret) && !message.contains(&secret_bytes), "{message}");
            }
        }
    }
}

#[test]
fn reload_refuses_a_certificate_outside_its_validity_period() {
    let (_directory, config) = generate_config("server");
    let certificates = Certificates::load(&config).unwrap();
    let key = rcgen::KeyPair::generate().unwrap();
    fs::write(config.tls_key_file.as_ref().unwrap(), key.serialize_pem()).unwrap();
    for (first_year, last_year, is_valid) in
        [(2000, 2001, false), (3000, 3001, false), (2000, 3000, true)]
    {
        let mut parameters = rcgen::CertificateParams::new(["server".to_owned()]).unwrap();
        parameters.not_before = rcgen::date_time_ymd(first_year, 1, 1);
        parameters.not_after = rcgen::date_time_ymd(last_year, 1, 1);
        let certificate = parameters.self_signed(&key).unwrap();
        fs::write(config.tls_cert_file.as_ref().unwrap(), certificate.pem()).unwrap();
        let is_retryable = certificates.reload().map_err(|error| error.is_retryable());
        assert_eq!(is_retryable, if is_valid { Ok(()) } else { Err(true) });
    }
}
