//! The connections between owners and followers. The owner opens one *link* to each server that has
//! followers of its databases. `pagestore_storage` decides what is sent.
//!
//! Both ends run on a reactor, where a commit is sent sooner than its log write ends.

mod encoding;

use std::{sync::Arc, time::Duration};

use pagestore_platform::Stream;
use pagestore_protocol::{
    FrameReader, FrameWriter, control::ControllerRequest, open_follower_link,
};
use pagestore_storage::{FollowerLink, FollowerSession};
use pagestore_types::ApiError;
use tokio::{
    task::{JoinSet, yield_now},
    time::{Instant, sleep, timeout},
};

use self::encoding::{decode_message, decode_report, push_message, push_report};
use crate::{membership::Membership, state::ServerState};

/// The largest message lists every layer of a database.
const MAX_FRAME_BYTES: usize = 128 << 20;
/// A link lets the reads of its reactor run after this much.
const SLICE_BYTES: usize = 256 << 10;
/// An owner closes a link that brings no report for this long. Its leases have expired by then.
const REPORT_TIMEOUT: Duration = Duration::from_secs(4);
/// A follower's server closes one that brings no frame for this long. In an outage of the store, an owner
/// grants no lease.
const FEED_TIMEOUT: Duration = Duration::from_secs(30);
const CANDIDATE_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

fn create_link_error(cause: &str) -> ApiError {
    ApiError::unavailable(format!("the link has ended: {cause}"))
}

/// Fetches the candidates for followers whenever a heartbeat's reply has another checksum of them.
pub(crate) async fn follow_candidates(server: Arc<ServerState>, membership: Arc<Membership>) {
    let controller = membership.get_controller_link();
    let mut checksums = membership.follower_candidate_checksum.subscribe();
    _ = checksums.wait_for(Option::is_some).await;
    checksums.mark_changed();
    while checksums.changed().await.is_ok() {
        let request = ControllerRequest::ListFollowerCandidates;
        match controller.call(request, CANDIDATE_REQUEST_TIMEOUT).await {
            Ok(servers) => {
                server.engine.set_follower_candidates(server.settings.zone.clone(), servers)
            }
            Err(_) => {
                sleep(CANDIDATE_REQUEST_TIMEOUT).await;
                checksums.mark_changed();
            }
        }
    }
}

/// Runs the connection of each link that the engine needs. It never returns.
pub(crate) async fn run_links(server: Arc<ServerState>) {
    let mut tasks = JoinSet::new();
    for reactor in server.reactors.iter().cycle() {
        let link = OpenLink(server.engine.wait_for_new_link().await);
        while tasks.try_join_next().is_some() {}
        let (load, run_link) = (reactor.load.clone(), link.run(server.clone()));
        tasks.spawn_on(async move { load.measure_future(run_link).await }, &reactor.runtime);
    }
}

/// Closes the link when it is dropped.
struct OpenLink(Arc<FollowerLink>);

impl Drop for OpenLink {
    fn drop(&mut self) {
        self.0.close_link();
    }
}

impl OpenLink {
    async fn run(self, server: Arc<ServerState>) {
        if let Err(error) = self.exchange_frames(&server).await {
            tracing::debug!(server = %self.0.peer.server.id, %error, "a link to followers has failed");
        }
    }

    async fn exchange_frames(&self, server: &ServerState) -> Result<(), ApiError> {
        let (link, peer) = (&self.0, &self.0.peer);
        let (address, process_id) = (&peer.server.address, peer.log_id.into());
        let stream =
            open_follower_link(&server.environment, &server.authenticator, address, process_id);
        let (mut reader, mut writer) = tokio::io::split(stream.await?);
        let receive_reports = async {
            let mut input = FrameReader::new(MAX_FRAME_BYTES);
            while let Ok(frame) = timeout(REPORT_TIMEOUT, input.read_frame(&mut reader)).await {
                let frame = frame?.ok_or_else(|| create_link_error("closed by the peer"))?;
                link.handle_report(decode_report(&frame)?);
            }
            Err(create_link_error("no report has arrived"))
        };
        let send_messages = async {
            let mut output = FrameWriter::new();
            while let Some(messages) = link.take_batch().await {
                for message in messages {
                    push_message(&mut output, &message);
                    if output.get_queued_bytes() >= SLICE_BYTES {
                        output.flush(&mut writer).await?;
                        yield_now().await;
                    }
                }
                output.flush(&mut writer).await?;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            result = send_messages => result,
            result = receive_reports => result,
        }
    }
}

/// Serves a link that an owner has opened, until it fails.
pub(crate) async fn serve_link(mut session: FollowerSession, stream: Box<dyn Stream>) {
    if let Err(error) = exchange_session_frames(&mut session, stream).await {
        tracing::debug!(%error, "a link from an owner has failed");
    }
}

async fn exchange_session_frames(
    session: &mut FollowerSession,
    mut stream: Box<dyn Stream>,
) -> Result<(), ApiError> {
    let (mut input, mut output) = (FrameReader::new(MAX_FRAME_BYTES), FrameWriter::new());
    let (mut progress_time, mut slice_bytes) = (Instant::now(), 0);
    while progress_time.elapsed() < FEED_TIMEOUT {
        push_report(&mut output, &session.create_report());
        let flush = timeout(REPORT_TIMEOUT, output.flush(&mut stream)).await;
        flush.map_err(|_| create_link_error("the owner reads no report"))??;
        let (next_report, mut has_frame) = (session.wait_for_next_report(), false);
        let receive_messages = async {
            while let Some(frame) = input.read_frame(&mut stream).await? {
                session.handle_message(decode_message(&frame)?);
                // Handling a frame takes as long as copying several kilobytes.
                (has_frame, slice_bytes) = (true, slice_bytes + frame.payload.len() + (4 << 10));
                if slice_bytes >= SLICE_BYTES {
                    slice_bytes = 0;
                    yield_now().await;
                }
            }
            Ok(())
        };
        tokio::select! {
            biased;
            () = next_report => {}
            result = receive_messages => return result,
        }
        if has_frame {
            progress_time = Instant::now();
        }
    }
    Err(create_link_error("no message has arrived"))
}
