//! The table of one person's routes. No GET changes a file or a right.

use std::sync::Arc;

use axum::Router;
use axum::middleware::{from_fn_with_state, map_response_with_state};
use axum::routing::{get, post};

use crate::account::Account;
use crate::{bounds, content, folders, forms, pages, remedies, uploads};

/// The caller lets only that person's requests through.
pub fn routes_of(account: Arc<Account>) -> Router {
    Router::new()
        .route("/projects", get(pages::projects).post(forms::create_project))
        .route("/projects/{project}", get(pages::folder).post(folders::create))
        .route("/projects/{project}/file", get(pages::file))
        .route("/projects/{project}/author", get(pages::author))
        .route("/projects/{project}/certificate", get(content::certificate))
        .route("/projects/{project}/deleted", get(pages::deleted))
        .route("/projects/{project}/delete", post(forms::delete))
        .route("/projects/{project}/delete-folder", get(pages::delete_folder).post(folders::delete))
        .route("/projects/{project}/restore", post(forms::restore))
        .route("/projects/{project}/restore-folder", get(pages::restore_folder).post(folders::restore))
        .route("/projects/{project}/move", get(pages::rename).post(folders::rename))
        .route("/projects/{project}/activity", get(pages::activity))
        .route("/projects/{project}/accept", post(forms::accept))
        .route("/projects/{project}/snapshots", get(pages::snapshots))
        .route("/projects/{project}/people", get(pages::people).post(forms::share))
        .route("/projects/{project}/share", get(pages::sharing).post(forms::create_link))
        .route("/projects/{project}/end-link", post(forms::end_link))
        .route("/projects/{project}/forget", post(remedies::forget))
        .route("/accept-loss", post(remedies::accept_loss))
        .route("/devices", get(pages::devices).post(forms::add_device))
        .route("/devices/end", post(forms::end_device))
        .route("/cluster", get(pages::cluster))
        .route("/cluster/evidence", get(content::evidence))
        .route_layer(from_fn_with_state(Arc::clone(&account.turns), bounds::as_a_page))
        .route("/projects/{project}/content", get(content::download).put(uploads::upload))
        .route("/projects/{project}/latest", post(uploads::latest))
        .route("/projects/{project}/files", post(uploads::upload_many))
        .route("/projects/{project}/zip", get(folders::download))
        .route_layer(map_response_with_state(Arc::clone(&account), remedies::offer))
        .route_layer(from_fn_with_state(Arc::clone(&account.turns), bounds::count_as_open))
        .with_state(account)
}
