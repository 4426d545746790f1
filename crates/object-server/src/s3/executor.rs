//! Executes S3 operations on the store and builds their responses.

use futures::{StreamExt, TryStreamExt};
use hyper::{
    HeaderMap, StatusCode,
    header::{ACCEPT_RANGES, CONTENT_LENGTH, CONTENT_RANGE, ETAG, HeaderName, LAST_MODIFIED},
};
use pagestore_bucket::WRITE_SEQUENCE_HEADER;

use super::{
    Operation, S3Error,
    operation::{ByteRange, DIGEST_HEADER, format_digest, format_etag},
    xml::{
        CommonPrefix, DeleteResult, ListBucketResult, ListedObject, ObjectIdentifier,
        create_xml_response,
    },
};
use crate::{
    body::{RequestBody, Response, create_empty_response, create_text_response},
    continuity::ContinuityCheck,
    store::{ListQuery, Precondition, Store},
};

pub(crate) struct Executor {
    pub store: Store,
    pub continuity: ContinuityCheck,
    pub max_object_size: u64,
}

impl Executor {
    pub async fn execute_operation(
        &self,
        operation: Operation,
        headers: &HeaderMap,
        body: &mut RequestBody<'_>,
    ) -> Result<Response, S3Error> {
        if let Some(bucket) = operation.get_bucket_name() {
            self.continuity.check_request(&self.store, bucket, headers).await?;
        }
        let result = match operation {
            Operation::CheckBucket { .. } => Ok(create_empty_response(StatusCode::OK)),
            Operation::Get { key, range, precondition } => {
                self.get_object(&key, range, precondition)
            }
            Operation::Put { key, byte_count, digest, precondition } => {
                self.put_object(key, byte_count, digest, precondition, body).await
            }
            Operation::Delete { key } => {
                self.store.delete_objects(&[key])?;
                Ok(create_empty_response(StatusCode::NO_CONTENT))
            }
            Operation::DeleteMany { keys, is_quiet } => self.delete_objects(&keys, is_quiet),
            Operation::List(query) => Ok(self.list_objects(&query)),
        };
        // The probes of an idle node get these errors, and must keep its write sequence current.
        let mut response = match result {
            Err(error @ (S3Error::NoSuchKey | S3Error::PreconditionFailed)) => {
                error.into_response()
            }
            result => result?,
        };
        let sequence = self.continuity.report_sequence(&self.store, headers);
        response.headers_mut().insert(WRITE_SEQUENCE_HEADER, sequence.into());
        Ok(response)
    }

    fn get_object(
        &self,
        key: &str,
        range: Option<ByteRange>,
        precondition: Precondition,
    ) -> Result<Response, S3Error> {
        if let Some(answer) = self.continuity.answer_query(&self.store, key) {
            let mut response = create_text_response("text/plain", answer.to_string());
            set_header(&mut response, ETAG, format!("\"{answer}\""));
            return Ok(response);
        }
        let object = self.store.find_object(key).ok_or(S3Error::NoSuchKey)?;
        let metadata = object.metadata;
        precondition.check_version(Some(metadata.version))?;
        let size = metadata.byte_count;
        let offsets = range.map_or(Ok(0..size), |range| range.resolve_offsets(size))?;

        let key = key.to_owned();
        let content = (self.store.read_object(object, offsets.clone()))
            .inspect_err(move |error| tracing::error!(%error, key, "cannot read an object's file"));
        let mut response = Response::new(content.boxed_local());
        response.headers_mut().insert(CONTENT_LENGTH, (offsets.end - offsets.start).into());
        set_header(&mut response, ACCEPT_RANGES, "bytes".to_owned());
        set_header(&mut response, ETAG, format_etag(metadata.version));
        set_header(&mut response, LAST_MODIFIED, httpdate::fmt_http_date(metadata.write_time));
        if range.is_some() {
            *response.status_mut() = StatusCode::PARTIAL_CONTENT;
            let content_range = format!("bytes {}-{}/{size}", offsets.start, offsets.end - 1);
            set_header(&mut response, CONTENT_RANGE, content_range);
        }
        Ok(response)
    }

    async fn put_object(
        &self,
        key: String,
        byte_count: u64,
        expected_digest: Option<u64>,
        precondition: Precondition,
        body: &mut RequestBody<'_>,
    ) -> Result<Response, S3Error> {
        if byte_count > self.max_object_size {
            return Err(S3Error::EntityTooLarge(self.max_object_size));
        }
        let mut upload = self.store.start_upload(byte_count)?;
        while let Some(chunk) = body.read_chunk().await? {
            upload.append_chunk(&chunk).await?;
        }
        let upload = upload.finish_content().await?;
        let digest = upload.get_content_digest();
        if expected_digest.is_some_and(|expected| expected != digest) {
            return Err(S3Error::BadDigest);
        }
        let version = self.store.commit_upload(key, upload, precondition)?;
        let mut response = create_empty_response(StatusCode::OK);
        set_header(&mut response, DIGEST_HEADER, format_digest(digest));
        set_header(&mut response, ETAG, format_etag(version));
        Ok(response)
    }

    fn delete_objects(&self, keys: &[String], is_quiet: bool) -> Result<Response, S3Error> {
        self.store.delete_objects(keys)?;
        let deleted = (keys.iter().filter(|_| !is_quiet))
            .map(|key| ObjectIdentifier { key: split_key(key).1.to_owned() })
            .collect();
        Ok(create_xml_response(&DeleteResult { deleted }))
    }

    fn list_objects(&self, query: &ListQuery) -> Response {
        let page = self.store.list_objects(query);
        let (name, prefix) = split_key(&query.prefix);
        create_xml_response(&ListBucketResult {
            name,
            prefix,
            max_keys: query.max_entry_count,
            key_count: page.objects.len() + page.common_prefixes.len(),
            is_truncated: page.next_start_key.is_some(),
            next_continuation_token: page.next_start_key.as_ref().map(hex::encode),
            contents: (page.objects.iter())
                .map(|(key, metadata)| ListedObject {
                    key: split_key(key).1,
                    last_modified: humantime::format_rfc3339_millis(metadata.write_time)
                        .to_string(),
                    e_tag: format_etag(metadata.version),
                    size: metadata.byte_count,
                })
                .collect(),
            common_prefixes: (page.common_prefixes.iter())
                .map(|prefix| CommonPrefix { prefix: split_key(prefix).1 })
                .collect(),
        })
    }
}

/// Splits a qualified key into the bucket name and the key.
fn split_key(qualified_key: &str) -> (&str, &str) {
    qualified_key.split_once('/').expect("a qualified key contains a slash")
}

fn set_header(response: &mut Response, name: HeaderName, value: String) {
    response.headers_mut().insert(name, value.try_into().expect("the value is printable ASCII"));
}
