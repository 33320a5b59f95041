//! What an error asks the user to do to her profile, as buttons on that error's page.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::response::{Redirect, Response};
use keel::printable;
use maud::{Markup, html};
use parking_lot::Mutex;

use crate::account::Account;
use crate::document::document;
use crate::failure::{Failure, Remedy, Result};

/// Adds its remedy to an error's page, if it has one.
pub async fn offer(State(account): State<Arc<Account>>, response: Response) -> Response {
    let Some(failure @ Failure { remedy: Some(remedy), .. }) = response.extensions().get() else {
        return response;
    };
    failure.page(match remedy {
        Remedy::AcceptLoss => html! {
            form method="post" action=(account.links().accept_loss()) {
                button.primary { "Accept the loss, and go on" }
            }
        },
        Remedy::Forget(name) => html! {
            form method="post" action=(account.links().forget(name)) {
                p.warn {
                    "Go on only if you know why. The project that has this name now may be someone else's, and not private."
                }
                button { "Forget the old project" }
            }
        },
    })
}

/// Its page is the only place that says where she has lost something.
pub async fn accept_loss(State(account): State<Arc<Account>>) -> Markup {
    let (losses, accepted) = account.keel.accept_loss().await;
    let done = Mutex::new(Vec::new());
    let repeated = account.keel.repeat_lost_changes(&|line| done.lock().push(line)).await;
    let failure = repeated.and(accepted).err();
    let main = html! {
        div.card.alone {
            h1 { "After the recovery" }
            @if losses.is_empty() && failure.is_none() { p { "Nothing more that you have seen is lost." } }
            @for loss in &losses { p.notice.warn role="alert" { "Accepted: " (loss) "." } }
            @for line in done.into_inner() { p.notice { (printable(&line)) } }
            @if let Some(failure) = failure {
                p #failure.notice.bad role="alert" { (printable(&failure.to_string())) }
                form method="post" action=(account.links().accept_loss()) { button { "Try again" } }
            }
            a.button.primary href=(account.links().projects()) { "Your projects" }
        }
    };
    document("After the recovery", html! {}, main)
}

pub async fn forget(State(account): State<Arc<Account>>, Path(project): Path<String>) -> Result<Redirect> {
    account.keel.forget(&project).await?;
    Ok(Redirect::to(&account.links().project(&project).folder("")))
}
