//! What the components of one attachment are built from.

use std::sync::Arc;

use pagestore_layer_store::LayerStore;

use crate::{
    feed::FollowerFeed, services::AttachmentServices, tasks::TaskSupervisor, view::DatabaseView,
};

pub(crate) struct DatabaseContext {
    pub store: Arc<LayerStore>,
    pub view: Arc<DatabaseView>,
    pub feed: Arc<FollowerFeed>,
    pub tasks: Arc<TaskSupervisor>,
    pub services: Arc<AttachmentServices>,
}
