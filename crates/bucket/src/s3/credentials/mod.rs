//! Selects the one source of credentials that the configuration names. No source is a fallback.

mod renewal;

use std::sync::Arc;

use object_store::{
    Certificate, ClientOptions, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey as Key},
};
use url::Url;

pub(super) use self::renewal::RenewableCredentials;
use super::{inspection::is_loopback, resolver::ShufflingResolver};
use crate::{BucketConfig, ConfigError, CredentialSource};

type Settings = Vec<(Key, String)>;

/// `get_variable` returns the value of an environment variable.
pub(super) fn create_credential_provider(
    config: &BucketConfig,
    authorities_pem: Option<&[u8]>,
    get_variable: impl Fn(&str) -> Option<String>,
) -> Result<RenewableCredentials, ConfigError> {
    let source = match (config.s3_credentials, config.s3_instance_credentials) {
        (source, false) => source,
        (None | Some(CredentialSource::Instance), true) => Some(CredentialSource::Instance),
        (Some(_), true) => return Err(ConfigError::InvalidCredentials),
    };
    let token = config.s3_session_token.as_ref().map(|token| token.expose().to_owned());
    let settings = match (source, &config.s3_access_key_id, &config.s3_secret_access_key) {
        (None, Some(id), Some(secret)) => {
            [(Key::AccessKeyId, id.clone()), (Key::SecretAccessKey, secret.expose().to_owned())]
                .into_iter()
                .chain(token.map(|token| (Key::Token, token)))
                .collect()
        }
        (Some(source), None, None) if token.is_none() => read_settings(source, get_variable)?,
        _ => return Err(ConfigError::InvalidCredentials),
    };
    // `object_store` panics if it cannot put these values into a header.
    let header_values = (settings.iter())
        .filter_map(|(key, value)| matches!(key, Key::AccessKeyId | Key::Token).then_some(value))
        .chain([&config.s3_region]);
    if !header_values.flat_map(|value| value.bytes()).all(|byte| byte.is_ascii_graphic()) {
        return Err(ConfigError::InvalidCharacter);
    }
    let builder = AmazonS3Builder::new()
        .with_bucket_name("unused")
        .with_region(&config.s3_region)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_client_options(create_client_options(source, &settings, authorities_pem)?);
    let builder =
        settings.into_iter().fold(builder, |builder, (key, value)| builder.with_config(key, value));
    let is_static = matches!(source, None | Some(CredentialSource::Environment));
    Ok(RenewableCredentials::new(builder, is_static)?)
}

/// Reads the variables that the platform sets for `source`. Each required one must be present,
/// because the library would otherwise select the instance metadata service.
fn read_settings(
    source: CredentialSource,
    get_variable: impl Fn(&str) -> Option<String>,
) -> Result<Settings, ConfigError> {
    let read_setting = |key, name| match get_variable(name) {
        Some(value) if !value.is_empty() => Ok((key, value)),
        _ => Err(ConfigError::MissingVariable(name)),
    };
    let mut settings = Vec::new();
    match source {
        CredentialSource::Environment => {
            settings.push(read_setting(Key::AccessKeyId, "AWS_ACCESS_KEY_ID")?);
            settings.push(read_setting(Key::SecretAccessKey, "AWS_SECRET_ACCESS_KEY")?);
            settings.extend(read_setting(Key::Token, "AWS_SESSION_TOKEN"));
        }
        CredentialSource::WebIdentity => {
            settings.push(read_setting(Key::WebIdentityTokenFile, "AWS_WEB_IDENTITY_TOKEN_FILE")?);
            settings.push(read_setting(Key::RoleArn, "AWS_ROLE_ARN")?);
            settings.extend(read_setting(Key::RoleSessionName, "AWS_ROLE_SESSION_NAME"));
            settings.extend(read_setting(Key::StsEndpoint, "AWS_ENDPOINT_URL_STS"));
        }
        CredentialSource::Container => {
            let key = Key::ContainerCredentialsFullUri;
            if let Ok(setting) = read_setting(key, "AWS_CONTAINER_CREDENTIALS_FULL_URI") {
                let key = Key::ContainerAuthorizationTokenFile;
                settings.push(setting);
                settings.push(read_setting(key, "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE")?);
            } else {
                let key = Key::ContainerCredentialsRelativeUri;
                settings.push(read_setting(key, "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI")?);
            }
        }
        CredentialSource::Instance => {
            let key = Key::MetadataEndpoint;
            settings.extend(read_setting(key, "AWS_EC2_METADATA_SERVICE_ENDPOINT"));
        }
    }
    Ok(settings)
}

fn create_client_options(
    source: Option<CredentialSource>,
    settings: &Settings,
    authorities_pem: Option<&[u8]>,
) -> Result<ClientOptions, ConfigError> {
    let is_local_sts = |(key, value): &(Key, String)| {
        *key == Key::StsEndpoint && Url::parse(value).is_ok_and(|url| is_loopback(&url))
    };
    let uses_sts = source == Some(CredentialSource::WebIdentity);
    let mut options = ClientOptions::new()
        .with_dns_resolver(Arc::new(ShufflingResolver::default()))
        .with_no_system_certificates(!uses_sts || authorities_pem.is_some());
    if !uses_sts || settings.iter().any(is_local_sts) {
        // The service is local to this machine. Only an explicit proxy turns `HTTP_PROXY` off, so
        // this names one and excludes every host from it.
        options = options.with_proxy_url("http://unused.invalid");
        options = options.with_proxy_excludes("*,0.0.0.0/0,::/0");
    }
    let certificates = Certificate::from_pem_bundle(authorities_pem.unwrap_or_default())?;
    Ok(certificates.into_iter().fold(options, ClientOptions::with_root_certificate))
}

#[cfg(test)]
mod tests;
