//! Executes the requests of one client of a [`MemoryStore`] and applies the faults to them.

use std::{ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::{FutureExt, StreamExt, future, stream};
use rand::Rng;

use super::{Interception, LoggedRequest, MAX_LOGGED_REQUESTS, MemoryStore, objects::ObjectMap};
use crate::{
    ObjectVersion, Payload, RequestKind,
    backend::{
        Backend, Download, FailedDeletion, ListPage, ListRequest, Precondition, RequestError,
    },
    request_context::REQUEST_TARGET,
    upload_timeout::UploadProgress,
};

pub(super) struct MemoryClient {
    pub store: MemoryStore,
    pub name: Arc<str>,
}

#[derive(PartialEq)]
enum Fault {
    Error,
    Throttling,
    Disconnection,
    LostResponse,
    LateWrite(Duration),
}

struct RequestPlan {
    fault: Option<Fault>,
    request_delay: Duration,
    response_delay: Duration,
}

impl MemoryClient {
    /// Logs a request and draws its random faults.
    fn plan_request(&self, kind: RequestKind, keys: &[&str]) -> RequestPlan {
        let state = &mut *self.store.state.lock();
        for key in keys {
            if state.request_log.len() == MAX_LOGGED_REQUESTS {
                state.request_log.pop_front();
            }
            let (client_name, key) = (self.name.clone(), (*key).to_owned());
            state.request_log.push_back(LoggedRequest { client_name, kind, key });
        }
        let (faults, random) = (&state.faults, &mut state.random);
        let is_write = matches!(kind, RequestKind::Put | RequestKind::Delete);
        let queueing_delay = match &mut state.capacity {
            // The condition keeps the random choices of a store that never throttles.
            _ if faults.throttling_probability > 0.0
                && random.random_bool(faults.throttling_probability) =>
            {
                None
            }
            Some(capacity) => capacity.charge_request(kind, keys),
            None => Some(Duration::ZERO),
        };
        let fault = if state.disconnected_clients.contains(&*self.name) {
            Some(Fault::Disconnection)
        } else if queueing_delay.is_none() {
            state.throttled_request_count += 1;
            Some(Fault::Throttling)
        } else if state.has_outage || random.random_bool(faults.error_probability) {
            Some(Fault::Error)
        } else if random.random_bool(faults.lost_response_probability) {
            Some(Fault::LostResponse)
        } else if is_write && random.random_bool(faults.late_write_probability) {
            Some(Fault::LateWrite(random.random_range(faults.late_write_delay.clone())))
        } else {
            None
        };
        let extra_latencies = (state.extra_latencies.iter())
            .filter_map(|(prefix, latency)| self.name.starts_with(prefix).then_some(latency));
        let latency =
            random.random_range(faults.latency.clone()) + extra_latencies.sum::<Duration>();
        // Tokio rounds each sleep up to a millisecond, so only one of the two has a fraction.
        let request_delay =
            Duration::from_millis(random.random_range(0..=latency.as_millis() as u64));
        let response_delay = latency - request_delay + queueing_delay.unwrap_or_default();
        RequestPlan { fault, request_delay, response_delay }
    }

    async fn execute_request<T: Send + 'static>(
        &self,
        kind: RequestKind,
        keys: &[&str],
        upload_bytes: u64,
        operation: impl FnOnce(&mut ObjectMap) -> Result<T, RequestError> + Send + 'static,
    ) -> Result<T, RequestError> {
        let plan = self.plan_request(kind, keys);
        let store = self.store.clone();
        let apply_operation = move || operation(&mut store.state.lock().objects);
        let create_error = |reason| Err(RequestError::Transient(format!("injected {reason}")));

        delay_task(plan.request_delay).await;
        match plan.fault {
            Some(Fault::Error) => return create_error("error"),
            Some(Fault::Throttling) => {
                return Err(RequestError::Throttled("injected SlowDown".into()));
            }
            Some(Fault::Disconnection) => return future::pending().await,
            Some(Fault::LateWrite(delay)) => {
                tokio::spawn(tokio::time::sleep(delay).map(|()| drop(apply_operation())));
                return create_error("late write");
            }
            Some(Fault::LostResponse) | None => {}
        }

        let rule = (self.store.state.lock().rules.iter())
            .find(|rule| rule.try_match(&self.name, kind, keys))
            .cloned();
        let result = match rule.map(|rule| (rule.interception, rule)) {
            Some((Interception::RefuseAbove(max_bytes), _)) if upload_bytes > max_bytes => {
                Err(RequestError::Full("injected full disk".to_owned()))
            }
            Some((
                Interception::RejectAbove(max_bytes) | Interception::StallAbove(max_bytes),
                _,
            )) if upload_bytes <= max_bytes => apply_operation(),
            None | Some((Interception::RefuseAbove(_), _)) => apply_operation(),
            Some((Interception::Fail, _)) => create_error("error"),
            Some((Interception::Reject | Interception::RejectAbove(_), _)) => {
                Err(RequestError::Permanent("injected rejection".to_owned()))
            }
            Some((Interception::LoseResponse, _)) => {
                drop(apply_operation());
                create_error("lost response")
            }
            Some((Interception::CorruptWrite(fault), _)) => {
                let previous = self.store.get_object(keys[0]);
                let result = apply_operation();
                if kind == RequestKind::Put && result.is_ok() {
                    self.store.state.lock().apply_write_fault(fault, keys[0], previous);
                }
                result
            }
            Some((Interception::Stall | Interception::StallAbove(_), rule)) => {
                rule.wait_until_released().await;
                apply_operation()
            }
            Some((Interception::StallThenApply, rule)) => {
                let task = tokio::spawn(async move {
                    rule.wait_until_released().await;
                    apply_operation()
                });
                task.await.unwrap_or_else(|error| Err(RequestError::Transient(error.to_string())))
            }
            Some((Interception::StallResponse, rule)) => {
                let result = apply_operation();
                rule.wait_until_released().await;
                result
            }
        };
        delay_task(plan.response_delay).await;
        if plan.fault == Some(Fault::LostResponse) { create_error("lost response") } else { result }
    }

    fn draw_conflict(&self) -> bool {
        let state = &mut *self.store.state.lock();
        state.random.random_bool(state.faults.conflict_probability)
    }
}

/// Yields even if `delay` is zero, because a real request always lets other tasks run.
async fn delay_task(delay: Duration) {
    if delay.is_zero() { tokio::task::yield_now().await } else { tokio::time::sleep(delay).await }
}

#[async_trait]
impl Backend for MemoryClient {
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Download>, RequestError> {
        let owned_key = key.to_owned();
        let operation = move |objects: &mut ObjectMap| Ok(objects.get(&owned_key).cloned());
        let object = self.execute_request(RequestKind::Get, &[key], 0, operation).await?;
        Ok(object.map(|object| {
            let Range { start, end } = range.unwrap_or(0..u64::MAX);
            let clamp_offset = |offset: u64| offset.min(object.content.len() as u64) as usize;
            let content = object.content.slice(clamp_offset(start)..clamp_offset(end));
            let byte_count = content.len() as u64;
            Download {
                version: object.version,
                store_time: None,
                byte_count,
                body: stream::iter([Ok(content)]).boxed(),
            }
        }))
    }

    async fn put(
        &self,
        key: &str,
        content: &Payload,
        precondition: &Precondition,
    ) -> Result<ObjectVersion, RequestError> {
        let precondition = match (precondition, self.store.state.lock().ignored_header) {
            (Precondition::Absent, Some("If-None-Match"))
            | (Precondition::Version(_), Some("If-Match")) => &Precondition::None,
            _ => precondition,
        };
        if let Some(progress) = UploadProgress::get_current() {
            progress.record_bytes(content.get_byte_count());
        }
        if self.store.state.lock().has_versioning {
            _ = REQUEST_TARGET.try_with(|(_, state)| state.record_versioning());
        }
        let has_conflict = !matches!(precondition, Precondition::None) && self.draw_conflict();
        let (owned_key, content) = (key.to_owned(), content.concatenate_chunks());
        let precondition = precondition.clone();
        self.execute_request(RequestKind::Put, &[key], content.len() as u64, move |objects| {
            let version = objects.get(&owned_key).map(|object| &object.version);
            if has_conflict || !precondition.is_satisfied_by(version) {
                return Err(RequestError::PreconditionFailed);
            }
            Ok(objects.insert(&owned_key, content))
        })
        .await
    }

    async fn delete(&self, keys: &[&str]) -> Result<Vec<FailedDeletion>, RequestError> {
        let owned_keys: Vec<String> = keys.iter().map(|key| (*key).to_owned()).collect();
        self.execute_request(RequestKind::Delete, keys, 0, move |objects| {
            owned_keys.iter().for_each(|key| objects.remove(key));
            Ok(Vec::new())
        })
        .await
    }

    async fn list(&self, request: ListRequest<'_>) -> Result<ListPage, RequestError> {
        let ListRequest { is_delimited, page_size, .. } = request;
        let (prefix, cursor) = (request.prefix.to_owned(), request.cursor.cloned());
        self.execute_request(RequestKind::List, &[request.prefix], 0, move |objects| {
            let (prefix, cursor) = (prefix.as_str(), cursor.as_ref());
            Ok(objects.list_page(ListRequest { prefix, is_delimited, page_size, cursor }))
        })
        .await
    }
}
