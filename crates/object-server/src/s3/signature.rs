//! AWS Signature Version 4, in the `Authorization` header.

use std::time::SystemTime;

use aws_lc_rs::{digest, hmac};
use chrono::{DateTime, NaiveDateTime, TimeDelta, Utc};
use hyper::{
    header::{AUTHORIZATION, InvalidHeaderValue},
    http::request::Parts,
};
use pagestore_types::Secret;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};

use super::S3Error;

const ALGORITHM: &str = "AWS4-HMAC-SHA256";
const DATE_HEADER: &str = "x-amz-date";
const DIGEST_HEADER: &str = "x-amz-content-sha256";
const DATE_FORMAT: &str = "%Y%m%dT%H%M%SZ";
const MAX_CLOCK_SKEW: TimeDelta = TimeDelta::minutes(15);

const QUERY_ESCAPES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
const PATH_ESCAPES: &AsciiSet = &QUERY_ESCAPES.remove(b'/');

/// An access key, which signs requests.
#[derive(Clone)]
pub struct Credentials {
    pub access_key_id: String,
    pub secret_access_key: Secret,
}

/// The fields of an `Authorization` header.
struct Authorization<'a> {
    access_key_id: &'a str,
    /// `date/region/s3/aws4_request`. Any region is accepted.
    scope: &'a str,
    signed_headers: &'a str,
    signature: Vec<u8>,
}

impl<'a> Authorization<'a> {
    fn parse(header: &'a str) -> Option<Self> {
        let fields = header.strip_prefix(ALGORITHM)?;
        let find_field = |name| fields.split(',').find_map(|field| field.trim().strip_prefix(name));
        let (access_key_id, scope) = find_field("Credential=")?.split_once('/')?;
        let signed_headers = find_field("SignedHeaders=")?;
        let signature = hex::decode(find_field("Signature=")?).ok()?;
        // Each part of the scope costs an HMAC, and each signed header a copy of its value.
        let is_valid = scope.split('/').count() == 4
            && scope.ends_with("/s3/aws4_request")
            && signed_headers.split(';').is_sorted_by(|left, right| left < right);
        is_valid.then_some(Self { access_key_id, scope, signed_headers, signature })
    }
}

impl Credentials {
    /// Checks the signature. Returns the SHA-256 that the body must have, if it is signed.
    pub(crate) fn verify_request(
        &self,
        request: &Parts,
        now: SystemTime,
    ) -> Result<Option<[u8; 32]>, S3Error> {
        let authorization = Authorization::parse(get_header(request, AUTHORIZATION.as_str()))
            .ok_or(S3Error::AccessDenied("an AWS4-HMAC-SHA256 Authorization header is required"))?;
        if authorization.access_key_id != self.access_key_id {
            return Err(S3Error::InvalidAccessKeyId);
        }
        let time = NaiveDateTime::parse_from_str(get_header(request, DATE_HEADER), DATE_FORMAT)
            .map_err(|_| S3Error::AccessDenied("a valid x-amz-date header is required"))?;
        if (DateTime::<Utc>::from(now) - time.and_utc()).abs() > MAX_CLOCK_SKEW {
            return Err(S3Error::RequestTimeTooSkewed);
        }
        let Authorization { scope, signed_headers, signature, .. } = authorization;
        let message = create_string_to_sign(request, scope, signed_headers);
        hmac::verify(&self.derive_key(scope), message.as_bytes(), &signature)
            .map_err(|_| S3Error::SignatureDoesNotMatch)?;

        match get_header(request, DIGEST_HEADER) {
            "UNSIGNED-PAYLOAD" => Ok(None),
            text => hex::FromHex::from_hex(text)
                .map(Some)
                .map_err(|_| S3Error::NotImplemented(format!("{DIGEST_HEADER} {text:.80?}"))),
        }
    }

    /// Adds the signature to a request that has a `Host` header.
    pub fn sign_request(
        &self,
        request: &mut Parts,
        body: &[u8],
        now: SystemTime,
    ) -> Result<(), InvalidHeaderValue> {
        let time = DateTime::<Utc>::from(now);
        request.headers.insert(DATE_HEADER, time.format(DATE_FORMAT).to_string().try_into()?);
        request.headers.insert(DIGEST_HEADER, compute_hex_digest(body).try_into()?);
        let scope = format!("{}/us-east-1/s3/aws4_request", time.format("%Y%m%d"));
        let signed_headers = format!("host;{DIGEST_HEADER};{DATE_HEADER}");
        let message = create_string_to_sign(request, &scope, &signed_headers);
        let signature = hex::encode(hmac::sign(&self.derive_key(&scope), message.as_bytes()));
        let authorization = format!(
            "{ALGORITHM} Credential={}/{scope},SignedHeaders={signed_headers},Signature={signature}",
            self.access_key_id
        );
        request.headers.insert(AUTHORIZATION, authorization.try_into()?);
        Ok(())
    }

    fn derive_key(&self, scope: &str) -> hmac::Key {
        let secret = format!("AWS4{}", self.secret_access_key.expose());
        let create_key = |bytes: &[u8]| hmac::Key::new(hmac::HMAC_SHA256, bytes);
        scope.split('/').fold(create_key(secret.as_bytes()), |key, part| {
            create_key(hmac::sign(&key, part.as_bytes()).as_ref())
        })
    }
}

fn create_string_to_sign(request: &Parts, scope: &str, signed_headers: &str) -> String {
    let path: Vec<u8> = percent_decode_str(request.uri.path()).collect();
    let path = percent_encode(&path, PATH_ESCAPES);

    let encode_text = |text: &str| percent_encode(text.as_bytes(), QUERY_ESCAPES).to_string();
    let mut parameters: Vec<_> =
        form_urlencoded::parse(request.uri.query().unwrap_or("").as_bytes())
            .map(|(name, value)| [encode_text(&name), encode_text(&value)])
            .collect();
    parameters.sort();
    let query = parameters.iter().map(|pair| pair.join("=")).collect::<Vec<_>>().join("&");

    let mut headers = String::new();
    for name in signed_headers.split(';') {
        let values: Vec<_> = (request.headers.get_all(name).iter())
            .map(|value| String::from_utf8_lossy(value.as_bytes()))
            .map(|value| value.split_ascii_whitespace().collect::<Vec<_>>().join(" "))
            .collect();
        headers.extend([name, ":", &values.join(","), "\n"]);
    }

    let (method, body_digest) = (&request.method, get_header(request, DIGEST_HEADER));
    let canonical =
        format!("{method}\n{path}\n{query}\n{headers}\n{signed_headers}\n{body_digest}");
    let time = get_header(request, DATE_HEADER);
    format!("{ALGORITHM}\n{time}\n{scope}\n{}", compute_hex_digest(canonical.as_bytes()))
}

fn get_header<'a>(request: &'a Parts, name: &str) -> &'a str {
    request.headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

fn compute_hex_digest(data: &[u8]) -> String {
    hex::encode(digest::digest(&digest::SHA256, data))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use hyper::{Method, Request};

    use super::*;

    fn verify_modified_request(modify: fn(&mut Parts), delay: Duration) -> Result<(), S3Error> {
        let credentials =
            Credentials { access_key_id: "key".to_owned(), secret_access_key: "secret".into() };
        let request = Request::get("/bucket/key?a=1").header("host", "first").body(()).unwrap();
        let (mut request, now) = (request.into_parts().0, SystemTime::now());
        credentials.sign_request(&mut request, b"", now).unwrap();
        modify(&mut request);
        credentials.verify_request(&request, now + delay).map(drop)
    }

    #[test]
    fn signature_covers_the_request() {
        verify_modified_request(|_| {}, Duration::ZERO).unwrap();
        let modifications: [fn(&mut Parts); 5] = [
            |request| request.method = Method::DELETE,
            |request| request.uri = "/bucket/other?a=1".parse().unwrap(),
            |request| request.uri = "/bucket/key?a=2".parse().unwrap(),
            |request| drop(request.headers.insert("host", "second".parse().unwrap())),
            |request| {
                drop(request.headers.insert(DIGEST_HEADER, "UNSIGNED-PAYLOAD".parse().unwrap()))
            },
        ];
        for modify in modifications {
            let result = verify_modified_request(modify, Duration::ZERO);
            assert!(matches!(result, Err(S3Error::SignatureDoesNotMatch)));
        }
    }

    #[test]
    fn signature_expires() {
        let result = verify_modified_request(|_| {}, Duration::from_secs(16 * 60));
        assert!(matches!(result, Err(S3Error::RequestTimeTooSkewed)));
    }
}
