//! Tokens, key rotation and the permission of each message.

use pagestore_platform::Environment;
use pagestore_protocol::{control::*, *};
use pagestore_types::*;
use serde_json::{from_value, json};

const OLD_TOKEN: &str = "the-old-admin-token";
const NEW_TOKEN: &str = "the-new-admin-token";
const ID: DatabaseId = DatabaseId(1);

fn create_grant(database_id: DatabaseId, access: Access) -> DatabaseGrant {
    DatabaseGrant::new(database_id, access, Timestamp(u64::MAX))
}

fn authenticate(key_file: &str, token: &str) -> Result<Principal, ErrorCode> {
    let authenticator = Authenticator::parse(key_file).unwrap();
    authenticator.authenticate(token, &Environment::system()).map_err(|error| error.code)
}

#[test]
fn rotation_accepts_both_keys_and_then_only_the_new_one() {
    let grant = create_grant(ID, Access::Read);
    let both_keys = format!("\u{feff}# current\r\n{NEW_TOKEN}\r\n\r\n {OLD_TOKEN} \r\n");
    let old_token = Authenticator::parse(OLD_TOKEN).unwrap().issue_token(grant);
    let new_token = Authenticator::parse(&both_keys).unwrap().issue_token(grant);

    assert!(authenticate(&both_keys, OLD_TOKEN).unwrap().is_admin());
    for (keys, token, is_new) in [(&*both_keys, &old_token, false), (NEW_TOKEN, &new_token, true)] {
        let verified = authenticate(keys, token.expose()).unwrap().get_grant().unwrap();
        assert_eq!(DatabaseGrant { signing_key_id: None, ..verified }, grant);
        let (new_key, key_id) = (Authenticator::parse(NEW_TOKEN).unwrap(), verified.signing_key_id);
        assert_eq!(new_key.find_key_removal(key_id.unwrap()).is_some(), is_new);
    }
    for token in [OLD_TOKEN, old_token.expose(), ""] {
        assert_eq!(authenticate(NEW_TOKEN, token), Err(ErrorCode::Unauthenticated));
    }
}

#[test]
fn changed_or_expired_token_is_refused() {
    let authenticator = Authenticator::parse(NEW_TOKEN).unwrap();
    let grant = create_grant(ID, Access::Read);
    let token = authenticator.issue_token(grant).expose().to_owned();
    let mut tokens = vec![token.replace("read", "write")];
    tokens.push(
        authenticator
            .issue_token(DatabaseGrant { expires_at: Timestamp(1), ..grant })
            .expose()
            .into(),
    );
    for index in 0..token.len() {
        let replacement = if &token[index..=index] == "0" { "1" } else { "0" };
        tokens.push(format!("{}{replacement}{}", &token[..index], &token[index + 1..]));
        tokens.push(token[..index].to_owned());
    }
    for token in tokens {
        assert_eq!(authenticate(NEW_TOKEN, &token), Err(ErrorCode::Unauthenticated), "{token}");
    }
}

#[test]
fn key_file_errors_and_debug_output_contain_no_secret() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("tokens");
    for content in ["", "hunter2", "hunter2 hunter2 hunter2"] {
        std::fs::write(&path, content).unwrap();
        let message = Authenticator::load(&path).unwrap_err().message;
        assert!(message.contains(path.to_str().unwrap()) && !message.contains("hunter2"));
    }
    let authenticator = Authenticator::parse(NEW_TOKEN).unwrap();
    assert!(
        !format!("{authenticator:?} {:?}", authenticator.get_admin_token()).contains(NEW_TOKEN)
    );
}

/// Returns every message about database `ID`, with the access that suffices for it.
fn list_requests() -> Vec<(Request, Option<Access>)> {
    let database_id = ID;
    let (read, write) = (Some(Access::Read), Some(Access::Write));
    let pages = vec![0].into();
    let commit = Commit { previous_lsn: Lsn(0), lsn: Lsn(1), page_count: 0, batches: vec![] };
    let mut requests = vec![
        (
            Request::ReadPages(ReadRequest {
                database_id,
                lsn: Lsn(0),
                not_modified_since: None,
                timeout_ms: 0,
                deadline_ms: None,
                pages,
                target: pagestore_types::ReadTarget::Owner,
            }),
            read,
        ),
        (Request::GetStatus { database_id }, read),
        (Request::OpenWriter { database_id, token: WriterToken(1) }, write),
        (Request::CommitPart { database_id, batch: RecordBatch::default() }, write),
        (
            Request::Commit(CommitRequest {
                database_id,
                epoch: WriterEpoch(1),
                is_pipelined: false,
                part_count: 0,
                commit,
                accepts_receipt: false,
            }),
            write,
        ),
    ];
    let (stream_id, batch) = (pagestore_types::StreamId(1), RecordBatch::default());
    requests.push((Request::StreamPart { database_id, stream_id, part_index: 0, batch }, write));
    for (message_type, access) in
        [("begin_stream", write), ("finish_stream", write), ("list_written_pages", read)]
    {
        let message = json!({
            "type": message_type, "stream_id": stream_id, "epoch": 1, "previous_lsn": 0, "lsn": 1,
            "page_count": 1, "part_count": 1, "first_page": 0,
        });
        requests
            .push((Request::Server { database_id, request: from_value(message).unwrap() }, access));
    }
    // One object has the fields of all messages, because unknown fields are ignored.
    let create_message = |message_type: &str| {
        json!({
            "type": message_type, "hot_set": null, "query": {"lsn": 1}, "after_lsn": 1,
            "hold_id": 1, "lsn": 1, "duration_s": 1, "command": "release", "database_ids": [],
            "timeout_ms": 1, "name": "a", "options": {}, "database": {"id": ID}, "server": "a",
            "update": {}, "access": "read", "ttl_s": 1, "is_paused": true, "log_id": LogId(1),
        })
    };
    let server_types = "attach prefetch prepare_move release delete purge flush compact evict \
                        set_retention describe find_version read_changes hold_version \
                        expire_versions update_limits list_usage failpoint";
    for message_type in server_types.split(' ') {
        let request = from_value(create_message(message_type)).unwrap();
        let access = read
            .filter(|_| matches!(message_type, "find_version" | "read_changes" | "hold_version"));
        requests.push((Request::Server { database_id, request }, access));
    }
    let controller_types = "create_database get_database list_databases move_database \
                            delete_database update_database issue_token list_servers drain_server \
                            activate_server remove_server get_cluster set_rebalance_paused \
                            update_defaults list_usage prepare_shutdown finalize_cluster";
    for message_type in controller_types.split(' ') {
        let request = from_value(create_message(message_type)).unwrap();
        requests
            .push((Request::Controller(request), read.filter(|_| message_type == "get_database")));
    }
    let heartbeat = from_value(json!({
        "server": {"id": "a", "address": "a:1"}, "log_id": LogId(1), "storage_stall_ms": 0, "load": {},
    }));
    requests
        .push((Request::Controller(ControllerRequest::Heartbeat(heartbeat.unwrap()).into()), None));
    requests
}

#[test]
fn every_message_is_checked_against_every_kind_of_token() {
    let environment = Environment::system();
    for (request, sufficient_access) in list_requests() {
        let authorize = |principal: Principal| {
            principal
                .authorize(request.get_required_permission(), &environment)
                .err()
                .map(|error| error.code)
        };
        let denied = Some(ErrorCode::PermissionDenied);
        assert_eq!(authorize(Principal::NODE), None);
        for access in [Access::Read, Access::Write] {
            let grant = create_grant(ID, access);
            let expected =
                denied.filter(|_| sufficient_access.is_none_or(|required| access < required));
            assert_eq!(authorize(Principal::Database(grant)), expected, "{request:?}");
            assert_eq!(authorize(Principal::Database(create_grant(DatabaseId(2), access))), denied);
            let expired = Principal::Database(DatabaseGrant { expires_at: Timestamp(1), ..grant });
            assert_eq!(authorize(expired), Some(ErrorCode::Unauthenticated));
        }
    }
}

#[test]
fn lookup_by_name_does_not_reveal_another_database() {
    let principal = Principal::Database(create_grant(ID, Access::Write));
    assert_eq!(principal.authorize_lookup(ID), Ok(()));
    let error = principal.authorize_lookup(DatabaseId(2)).unwrap_err();
    assert_eq!(error.code, ErrorCode::PermissionDenied);
    assert!(!error.message.contains(&DatabaseId(2).to_string()));
}
