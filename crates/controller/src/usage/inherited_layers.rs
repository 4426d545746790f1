//! Assigns each stored layer to exactly one live database: the one that has written it, for as long as that
//! lists it, and otherwise the one with the lowest id that has inherited it.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use pagestore_manifest::{LayerCatalog, LayerId, Manifest};
use pagestore_types::{ApiError, DatabaseId};

use super::{MAX_CONCURRENT_MANIFEST_READS, read_layers};
use crate::term::Term;

/// A live database that lists a layer. The lowest claim gets the layer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Claim {
    is_inherited: bool,
    database_id: DatabaseId,
    byte_count: u64,
}

/// The result of the searches of descendants for the earlier pages of a listing.
#[derive(Default)]
pub(super) struct Families {
    /// It lacks those of the origins, because each page reads the live origins of its layers itself.
    claims: BTreeMap<(DatabaseId, LayerId), Claim>,
    branch_ids: BTreeMap<DatabaseId, BTreeSet<DatabaseId>>,
}

impl Families {
    pub fn count_claims(&self) -> usize {
        self.claims.len()
    }
}

struct Search<'a> {
    term: &'a Term,
    /// The lowest claim so far, by the database in the layer's key and the layer.
    claims: BTreeMap<(DatabaseId, LayerId), Claim>,
    /// The `branch_ids` of each manifest that has been read.
    branch_ids: BTreeMap<DatabaseId, Result<BTreeSet<DatabaseId>, ApiError>>,
}

/// Returns the size of the inherited layers that count for each of `ids`. It omits those that have none.
pub(super) async fn sum_inherited_bytes(
    term: &Term,
    ids: &BTreeSet<DatabaseId>,
    known_families: &mut Families,
) -> BTreeMap<DatabaseId, Result<u64, ApiError>> {
    let mut search = Search { term, claims: BTreeMap::new(), branch_ids: BTreeMap::new() };
    search.read_manifests(ids).await;
    // A parent usually still lists its layers, and then none of its other branches is read.
    let mut origin_ids = search.list_claimed_origins(ids);
    let state = term.catalog.get_state();
    origin_ids.retain(|id| {
        state.databases.contains_key(id) || !known_families.branch_ids.contains_key(id)
    });
    drop(state);
    search.read_manifests(&origin_ids).await;
    let needs_descendants = search.iter_inherited_claims(ids).next().is_some();
    if needs_descendants {
        search.add_families(std::mem::take(known_families));
    }
    let mut errors_by_origin = BTreeMap::new();
    let mut families = BTreeMap::from_iter(
        search.list_claimed_origins(ids).into_iter().map(|id| (id, BTreeSet::from([id]))),
    );
    let mut visited = BTreeSet::new();
    // Each pass reads one generation of the descendants of every origin.
    while !families.is_empty() {
        search.read_manifests(&families.values().flatten().copied().collect()).await;
        for (origin_id, member_ids) in std::mem::take(&mut families) {
            for id in member_ids.into_iter().filter(|&id| visited.insert((origin_id, id))) {
                match &search.branch_ids[&id] {
                    Ok(branch_ids) => families.entry(origin_id).or_default().extend(branch_ids),
                    Err(error) => _ = errors_by_origin.insert(origin_id, error.clone()),
                }
            }
        }
    }

    let get_error =
        |id: &DatabaseId| Some((*id, Err(search.branch_ids[id].as_ref().err()?.clone())));
    let mut sums = BTreeMap::from_iter(ids.iter().filter_map(get_error));
    for (origin_id, claim) in search.iter_inherited_claims(ids) {
        let sum = sums.entry(claim.database_id).or_insert(Ok(0));
        if let Some(error) = errors_by_origin.get(&origin_id) {
            *sum = Err(error.clone());
        } else if let Ok(byte_count) = sum {
            *byte_count += claim.byte_count;
        }
    }
    if needs_descendants {
        *known_families = search.into_families();
    }
    sums
}

impl Search<'_> {
    /// Adds nothing if a layer has been assigned to a database that is no longer live.
    fn add_families(&mut self, Families { claims, branch_ids }: Families) {
        let state = self.term.catalog.get_state();
        if claims.values().all(|claim| state.databases.contains_key(&claim.database_id)) {
            claims.into_iter().for_each(|(key, claim)| self.add_claim(key, claim));
            for (id, ids) in branch_ids {
                self.branch_ids.entry(id).or_insert(Ok(ids));
            }
        }
    }

    fn into_families(mut self) -> Families {
        self.claims.retain(|&(origin_id, _), claim| claim.database_id != origin_id);
        let branch_ids = self.branch_ids.into_iter().filter_map(|(id, ids)| Some((id, ids.ok()?)));
        Families { claims: self.claims, branch_ids: branch_ids.collect() }
    }

    /// Yields the inherited layers that count for one of `ids` so far, each with its origin.
    fn iter_inherited_claims(
        &self,
        ids: &BTreeSet<DatabaseId>,
    ) -> impl Iterator<Item = (DatabaseId, Claim)> {
        (self.claims.iter())
            .filter(|(_, claim)| claim.is_inherited && ids.contains(&claim.database_id))
            .map(|(&(origin_id, _), &claim)| (origin_id, claim))
    }

    fn list_claimed_origins(&self, ids: &BTreeSet<DatabaseId>) -> BTreeSet<DatabaseId> {
        self.iter_inherited_claims(ids).map(|(origin_id, _)| origin_id).collect()
    }

    /// Adds the claims of those of `ids` that have not been read yet.
    async fn read_manifests(&mut self, ids: &BTreeSet<DatabaseId>) {
        let (term, state) = (self.term, self.term.catalog.get_state());
        let unread_ids =
            Vec::from_iter(ids.iter().copied().filter(|id| !self.branch_ids.contains_key(id)));
        let mut reads = stream::iter(unread_ids)
            .map(|id| async move { (id, read_layers(term, id).await) })
            .buffer_unordered(MAX_CONCURRENT_MANIFEST_READS);
        while let Some((id, result)) = reads.next().await {
            let branch_ids = match (state.databases.get(&id), result) {
                (Some(record), _) if !record.is_created() => Ok(BTreeSet::new()),
                (Some(_), Ok((manifest, catalog))) => {
                    self.add_claims(&manifest, &catalog);
                    Ok(manifest.branch_ids)
                }
                (_, result) => result.map(|(manifest, _)| manifest.branch_ids),
            };
            self.branch_ids.insert(id, branch_ids);
        }
    }

    fn add_claims(&mut self, manifest: &Manifest, catalog: &LayerCatalog) {
        let database_id = manifest.database_id;
        for layer in catalog.iter_layers(manifest) {
            let is_inherited = !manifest.is_own_layer(layer);
            let claim = Claim { is_inherited, database_id, byte_count: layer.byte_count };
            self.add_claim((layer.get_database_id(database_id), layer.name.id), claim);
        }
    }

    fn add_claim(&mut self, key: (DatabaseId, LayerId), claim: Claim) {
        let lowest = self.claims.entry(key).or_insert(claim);
        *lowest = claim.min(*lowest);
    }
}
