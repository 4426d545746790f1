//! Parses and validates an S3 request.
//!
//! A key in an [`Operation`] is qualified: it has the form `bucket/key`. A request that asks for
//! behavior that is not implemented is refused, and never executed with another meaning.

use std::{collections::BTreeMap, ops::Range, slice};

use base64::{Engine, prelude::BASE64_STANDARD};
use hyper::{
    Method,
    header::{HeaderName, IF_MATCH, IF_NONE_MATCH, RANGE},
    http::request::Parts,
};
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};

use super::{S3Error, xml::DeleteRequest};
use crate::{
    body::RequestBody,
    store::{ListQuery, MAX_KEY_LENGTH, Precondition, Version},
};

const MAX_KEYS_PER_REQUEST: usize = 1000;
pub(super) const DIGEST_HEADER: HeaderName = HeaderName::from_static("x-amz-checksum-crc64nvme");

type Query = BTreeMap<String, String>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum OperationKind {
    /// GetObject, HeadObject, HeadBucket, and CreateBucket for a bucket that exists.
    Get,
    Put,
    /// DeleteObject and DeleteObjects.
    Delete,
    List,
}

impl OperationKind {
    pub(crate) const ALL: [Self; 4] = [Self::Get, Self::Put, Self::Delete, Self::List];

    pub(crate) const fn as_str(self) -> &'static str {
        match self {
            Self::Get => "get",
            Self::Put => "put",
            Self::Delete => "delete",
            Self::List => "list",
        }
    }
}

pub(crate) enum Operation {
    CheckBucket {
        name: String,
    },
    /// Also HeadObject: hyper does not poll the body of a response to HEAD.
    Get {
        key: String,
        range: Option<ByteRange>,
        precondition: Precondition,
    },
    Put {
        key: String,
        byte_count: u64,
        /// The CRC-64/NVME that the content must have.
        digest: Option<u64>,
        precondition: Precondition,
    },
    Delete {
        key: String,
    },
    DeleteMany {
        keys: Vec<String>,
        is_quiet: bool,
    },
    List(ListQuery),
}

impl Operation {
    pub async fn parse(
        request: &Parts,
        body: &mut RequestBody<'_>,
        bucket_names: &[String],
    ) -> Result<Self, S3Error> {
        let path = (percent_decode_str(request.uri.path()).decode_utf8())
            .map_err(|_| S3Error::InvalidArgument("the path is not UTF-8".to_owned()))?;
        let path = path.strip_prefix('/').unwrap_or_default();
        let (bucket, key) = path.split_once('/').unwrap_or((path, ""));
        if !bucket_names.iter().any(|name| name == bucket) {
            return Err(S3Error::NoSuchBucket);
        }
        let mut query: Query = form_urlencoded::parse(request.uri.query().unwrap_or("").as_bytes())
            .into_owned()
            .collect();
        // AWS SDKs name the operation in this parameter.
        query.remove("x-id");

        let has_header = |name| request.headers.contains_key(name);
        match (&request.method, key) {
            (&Method::GET, "") if query.get("list-type").is_some_and(|value| value == "2") => {
                parse_list_query(bucket, query).map(Self::List)
            }
            (&Method::POST, "") if query.contains_key("delete") => {
                parse_bulk_delete(bucket, &body.read_document().await?)
            }
            (&Method::HEAD | &Method::PUT, "") if query.is_empty() => {
                Ok(Self::CheckBucket { name: bucket.to_owned() })
            }
            _ if key.is_empty() || !query.is_empty() => Err(create_unsupported_error(request)),
            (&Method::GET | &Method::HEAD, _) => Ok(Self::Get {
                key: qualify_key(bucket, key)?,
                range: get_header(request, RANGE)?.and_then(ByteRange::parse),
                precondition: parse_precondition(request)?,
            }),
            (&Method::PUT, _) if !has_header("x-amz-copy-source") => Ok(Self::Put {
                key: qualify_key(bucket, key)?,
                byte_count: body.get_remaining_length().ok_or(S3Error::MissingContentLength)?,
                digest: get_header(request, DIGEST_HEADER)?.map(parse_digest).transpose()?,
                precondition: parse_precondition(request)?,
            }),
            (&Method::DELETE, _) if !has_header(IF_MATCH.as_str()) => {
                Ok(Self::Delete { key: qualify_key(bucket, key)? })
            }
            _ => Err(create_unsupported_error(request)),
        }
    }

    pub fn get_kind(&self) -> OperationKind {
        match self {
            Self::CheckBucket { .. } | Self::Get { .. } => OperationKind::Get,
            Self::Put { .. } => OperationKind::Put,
            Self::Delete { .. } | Self::DeleteMany { .. } => OperationKind::Delete,
            Self::List(_) => OperationKind::List,
        }
    }

    pub fn get_keys(&self) -> &[String] {
        match self {
            Self::CheckBucket { name: key }
            | Self::Get { key, .. }
            | Self::Put { key, .. }
            | Self::Delete { key }
            | Self::List(ListQuery { prefix: key, .. }) => slice::from_ref(key),
            Self::DeleteMany { keys, .. } => keys,
        }
    }

    /// Returns `None` for a bulk delete without keys.
    pub fn get_bucket_name(&self) -> Option<&str> {
        self.get_keys().first()?.split('/').next()
    }

    pub fn is_conditional_put(&self) -> bool {
        matches!(self, Self::Put { precondition, .. } if *precondition != Precondition::None)
    }
}

/// The value of a `Range` header.
#[derive(Clone, Copy)]
pub(crate) enum ByteRange {
    Inclusive { first: u64, last: u64 },
    Suffix { length: u64 },
}

impl ByteRange {
    /// As on S3, a header that is invalid or has several ranges is ignored.
    fn parse(header: &str) -> Option<Self> {
        match header.strip_prefix("bytes=")?.split_once('-')? {
            ("", length) => Some(Self::Suffix { length: length.parse().ok()? }),
            (first, "") => Some(Self::Inclusive { first: first.parse().ok()?, last: u64::MAX }),
            (first, last) => {
                let (first, last) = (first.parse().ok()?, last.parse().ok()?);
                (first <= last).then_some(Self::Inclusive { first, last })
            }
        }
    }

    pub fn resolve_offsets(self, object_size: u64) -> Result<Range<u64>, S3Error> {
        let range = match self {
            Self::Inclusive { first, last } => first..last.saturating_add(1).min(object_size),
            Self::Suffix { length } => object_size.saturating_sub(length)..object_size,
        };
        if range.is_empty() { Err(S3Error::InvalidRange) } else { Ok(range) }
    }
}

pub(super) fn format_etag(version: Version) -> String {
    format!("\"{:016x}\"", version.0)
}

pub(super) fn format_digest(digest: u64) -> String {
    BASE64_STANDARD.encode(digest.to_be_bytes())
}

fn parse_digest(text: &str) -> Result<u64, S3Error> {
    let bytes = BASE64_STANDARD.decode(text).ok().and_then(|bytes| bytes.try_into().ok());
    bytes.map(u64::from_be_bytes).ok_or_else(|| {
        S3Error::InvalidArgument(format!("header {DIGEST_HEADER} must be 8 bytes in base64"))
    })
}

fn parse_precondition(request: &Parts) -> Result<Precondition, S3Error> {
    match (get_header(request, IF_MATCH)?, get_header(request, IF_NONE_MATCH)?) {
        (None, None) => Ok(Precondition::None),
        (None, Some("*")) if request.method == Method::PUT => Ok(Precondition::Absent),
        (Some(etag), None) if etag != "*" => {
            let version = u64::from_str_radix(etag.trim_matches('"'), 16).map(Version);
            Ok(Precondition::Version(version.unwrap_or(Version::UNUSED)))
        }
        _ => Err(S3Error::NotImplemented(
            "a condition other than If-Match with an ETag, or If-None-Match: * on a PUT".to_owned(),
        )),
    }
}

fn parse_list_query(bucket: &str, mut query: Query) -> Result<ListQuery, S3Error> {
    let create_error = |name| S3Error::InvalidArgument(format!("{name} has an invalid value"));
    let max_entry_count = (query.get("max-keys").map(|text| text.parse::<usize>()).transpose())
        .map_err(|_| create_error("max-keys"))?
        .map_or(MAX_KEYS_PER_REQUEST, |count| count.min(MAX_KEYS_PER_REQUEST));
    let start_key = match (query.get("continuation-token"), query.get("start-after")) {
        (Some(token), _) => (hex::decode(token).ok().and_then(|key| String::from_utf8(key).ok()))
            .ok_or_else(|| create_error("continuation-token"))?,
        (None, Some(key)) => format!("{bucket}/{key}\0"),
        (None, None) => String::new(),
    };
    Ok(ListQuery {
        prefix: format!("{bucket}/{}", query.remove("prefix").unwrap_or_default()),
        delimiter: query.remove("delimiter").filter(|delimiter| !delimiter.is_empty()),
        start_key,
        max_entry_count,
    })
}

fn parse_bulk_delete(bucket: &str, document: &[u8]) -> Result<Operation, S3Error> {
    let request: DeleteRequest = quick_xml::de::from_reader(document)
        .map_err(|error| S3Error::MalformedXML(error.to_string()))?;
    if request.object.len() > MAX_KEYS_PER_REQUEST {
        return Err(S3Error::MalformedXML(format!(
            "at most {MAX_KEYS_PER_REQUEST} keys are allowed"
        )));
    }
    let keys = request.object.iter().map(|object| qualify_key(bucket, &object.key));
    Ok(Operation::DeleteMany { keys: keys.collect::<Result<_, _>>()?, is_quiet: request.quiet })
}

fn qualify_key(bucket: &str, key: &str) -> Result<String, S3Error> {
    // XML 1.0 cannot represent these characters in a listing.
    if key.chars().any(|it| it.is_control() || matches!(it, '\u{fffe}' | '\u{ffff}')) {
        return Err(S3Error::InvalidArgument("the key contains a control character".to_owned()));
    }
    let key = format!("{bucket}/{key}");
    if key.len() > MAX_KEY_LENGTH { Err(S3Error::KeyTooLong) } else { Ok(key) }
}

fn get_header(request: &Parts, name: HeaderName) -> Result<Option<&str>, S3Error> {
    (request.headers.get(&name).map(|value| value.to_str()).transpose())
        .map_err(|_| S3Error::InvalidArgument(format!("header {name} is not ASCII")))
}

fn create_unsupported_error(request: &Parts) -> S3Error {
    S3Error::NotImplemented(format!(
        "this form of {} {:.200}",
        request.method,
        request.uri.to_string()
    ))
}
