//! The XML documents of the S3 protocol.

use serde::{Deserialize, Serialize};

use crate::body::{Response, create_text_response};

pub(super) fn create_xml_response(document: &impl Serialize) -> Response {
    let mut text = r#"<?xml version="1.0" encoding="UTF-8"?>"#.to_owned();
    quick_xml::se::to_writer(&mut text, document).expect("the element names are valid");
    create_text_response("application/xml", text)
}

#[derive(Serialize)]
#[serde(rename = "Error", rename_all = "PascalCase")]
pub(super) struct ErrorDocument {
    pub code: &'static str,
    pub message: String,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct ListBucketResult<'a> {
    pub name: &'a str,
    pub prefix: &'a str,
    pub max_keys: usize,
    pub key_count: usize,
    pub is_truncated: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_continuation_token: Option<String>,
    pub contents: Vec<ListedObject<'a>>,
    pub common_prefixes: Vec<CommonPrefix<'a>>,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct ListedObject<'a> {
    pub key: &'a str,
    pub last_modified: String,
    pub e_tag: String,
    pub size: u64,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct CommonPrefix<'a> {
    pub prefix: &'a str,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct DeleteRequest {
    pub object: Vec<ObjectIdentifier>,
    #[serde(default)]
    pub quiet: bool,
}

/// Unknown fields are refused because they are conditions or version ids.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
pub(super) struct ObjectIdentifier {
    pub key: String,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct DeleteResult {
    pub deleted: Vec<ObjectIdentifier>,
}
