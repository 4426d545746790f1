//! Collects the usage of one page of the catalog, with one request per server. The usage of a database
//! that is not attached comes from its manifest, so a listing attaches nothing.

mod inherited_layers;
mod unfinished_listings;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream};
use inherited_layers::sum_inherited_bytes;
use pagestore_manifest::{LayerCatalog, Manifest, read_existing_manifest};
use pagestore_protocol::control::{DatabaseList, ServerRequest, UsageEntry, UsageList};
use pagestore_types::{ApiError, DatabaseId, DatabaseName, DatabaseUsage, OwnUsage, ServerId};
use tokio::time::timeout;

pub(crate) use self::unfinished_listings::UnfinishedListings;
use crate::{fleet::Fleet, leader::Leader, term::Term};

/// A server that takes longer than this is reported as unavailable, so that it does not hold up the rest.
const SERVER_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_MANIFEST_READS: usize = 64;

/// `Ok(None)` means that the server has no attachment of the database.
type OwnerReport = Result<Option<OwnUsage>, ApiError>;

/// `page` is the page of the catalog that follows `cursor`.
pub(crate) async fn collect_usage(
    leader: &Leader,
    cursor: Option<&DatabaseName>,
    page: DatabaseList,
) -> UsageList {
    let (term, fleet) = (&leader.term, &*leader.fleet);
    let mut ids_by_server = BTreeMap::<ServerId, Vec<DatabaseId>>::new();
    for database in &page.databases {
        ids_by_server.entry(database.server.id.clone()).or_default().push(database.id);
    }
    let requests =
        ids_by_server.into_iter().map(|(server, ids)| ask_owner(term, fleet, server, ids));
    let mut reports: BTreeMap<_, _> = join_all(requests).await.into_iter().flatten().collect();
    let entries = stream::iter(page.databases).map(move |database| {
        let (id, name, report) = (database.id, database.name, reports.remove(&database.id));
        async move {
            let (usage, error) = match report.unwrap_or(Ok(None)) {
                Ok(Some(usage)) => (Some(usage), None),
                report => match read_stored_usage(term, id).await {
                    Ok(usage) => (Some(usage), report.err()),
                    Err(error) => (None, Some(error)),
                },
            };
            (id, name, usage, error)
        }
    });
    let entries: Vec<_> = entries.buffered(MAX_CONCURRENT_MANIFEST_READS).collect().await;
    let branch_ids: BTreeSet<_> = (entries.iter())
        .filter_map(|(id, _, own, _)| own.filter(|own| !own.has_only_own_layers).and(Some(*id)))
        .collect();
    let mut listing = leader.usage_listings.take_listing(cursor);
    let mut inherited_bytes = sum_inherited_bytes(term, &branch_ids, &mut listing.families).await;
    if let Some(next_cursor) = page.next_cursor.clone() {
        leader.usage_listings.store_listing(next_cursor, listing);
    }
    let databases = Vec::from_iter(entries.into_iter().map(|(id, name, own, error)| {
        let inherited = inherited_bytes.remove(&id).unwrap_or(Ok(0));
        let usage = own.map(|OwnUsage { usage, .. }| DatabaseUsage {
            stored_bytes: usage.stored_bytes + inherited.as_ref().unwrap_or(&0),
            ..usage
        });
        UsageEntry { id, name, usage, error: error.or(inherited.err()).map(|it| it.to_string()) }
    }));
    UsageList { databases, next_cursor: page.next_cursor }
}

async fn ask_owner(
    term: &Term,
    fleet: &Fleet,
    server_id: ServerId,
    database_ids: Vec<DatabaseId>,
) -> Vec<(DatabaseId, OwnerReport)> {
    let call = async {
        let server = term.catalog.get_state().get_server(&server_id)?.clone();
        let request = ServerRequest::ListUsage { database_ids: database_ids.clone() };
        fleet.call_server::<Vec<Option<OwnUsage>>>(&server, database_ids[0], request).await
    };
    let result = timeout(SERVER_TIMEOUT, call).await.unwrap_or_else(|_| {
        let message = format!("server {server_id} did not answer within {SERVER_TIMEOUT:?}");
        Err(ApiError::unavailable(message))
    });
    match result {
        Ok(usages) => database_ids.into_iter().zip(usages.into_iter().map(Ok)).collect(),
        Err(error) => database_ids.into_iter().map(|id| (id, Err(error.clone()))).collect(),
    }
}

async fn read_layers(term: &Term, id: DatabaseId) -> Result<(Manifest, LayerCatalog), ApiError> {
    let manifest = read_existing_manifest(&term.bucket, id).await?.manifest;
    let catalog = LayerCatalog::load(&term.bucket, &manifest).await?;
    Ok((manifest, catalog))
}

async fn read_stored_usage(term: &Term, id: DatabaseId) -> Result<OwnUsage, ApiError> {
    let (manifest, catalog) = read_layers(term, id).await?;
    let own_layers = catalog.iter_layers(&manifest).filter(|layer| manifest.is_own_layer(layer));
    let usage = DatabaseUsage::new(own_layers.map(|layer| layer.byte_count).sum(), manifest.usage);
    Ok(OwnUsage { usage, has_only_own_layers: manifest.branch_point.is_none() })
}
