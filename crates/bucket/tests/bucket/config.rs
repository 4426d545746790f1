//! Validation of `BucketConfig`. No test sends a request.

use pagestore_bucket::{Bucket, BucketConfig, ConfigError};

fn create_config() -> BucketConfig {
    BucketConfig::new("http://127.0.0.1:9000", "key", "hidden-text")
}

fn get_error(modify: impl FnOnce(&mut BucketConfig)) -> ConfigError {
    let mut config = create_config();
    modify(&mut config);
    Bucket::connect(&config).unwrap_err()
}

#[test]
fn missing_credentials_do_not_select_instance_credentials() {
    let error =
        get_error(|config| (config.s3_access_key_id, config.s3_secret_access_key) = (None, None));
    assert!(matches!(error, ConfigError::InvalidCredentials));
    let error = get_error(|config| config.s3_secret_access_key = None);
    assert!(matches!(error, ConfigError::InvalidCredentials));
}

#[test]
fn refuses_invalid_values() {
    assert!(matches!(get_error(|config| config.s3_endpoints.clear()), ConfigError::NoEndpoints));
    let error = get_error(|config| config.s3_endpoints.push("localhost:9000".to_owned()));
    assert!(matches!(error, ConfigError::InvalidEndpoint(_)));
    let error = get_error(|config| config.s3_access_key_id = Some("key\r".to_owned()));
    assert!(matches!(error, ConfigError::InvalidCharacter));
    let error = get_error(|config| config.s3_ca_file = Some("missing.pem".into()));
    assert!(matches!(error, ConfigError::CaFile { .. }));
}

#[test]
fn debug_output_omits_the_secret() {
    assert!(!format!("{:?}", create_config()).contains("hidden-text"));
}
