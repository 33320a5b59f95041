//! Why a request failed, as an HTTP status and a page.

use std::fmt::Display;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use keel::raw::{Cause, PrivacyError};
use keel::{Error, ErrorKind};
use maud::Markup;

use crate::document;

pub type Result<T, E = Failure> = std::result::Result<T, E>;

#[derive(Clone)]
pub struct Failure {
    pub status: StatusCode,
    heading: &'static str,
    pub detail: String,
    pub remedy: Option<Remedy>,
}

/// A change to the user's profile that ends a failure. She has no terminal there, so the page offers it.
#[derive(Clone, PartialEq)]
pub enum Remedy {
    AcceptLoss,
    /// The name of a project.
    Forget(String),
}

impl Remedy {
    /// With the failure in words that name no command.
    fn of(cause: &Cause) -> Option<(Self, String)> {
        Some(match cause {
            Cause::Rewound { .. } => {
                let why = "the servers no longer have all that you have seen here, so saved work may be lost: a recovery \
                           or a restore has dropped it; keep your own copies, and tell the administrators";
                (Self::AcceptLoss, why.into())
            }
            Cause::ChangedHands { name, creator } => {
                let why = format!(
                    "the project {name:?} that you knew was removed, and the name now belongs to another, which user \
                     {creator:.8} created"
                );
                (Self::Forget(name.clone()), why)
            }
            Cause::Privacy(PrivacyError::NameChanged(name) | PrivacyError::NoSuchFingerprint(name)) => {
                let why = format!(
                    "you know {name:?} as a private project, or gave a fingerprint for it, and the servers show no such \
                     project under that name"
                );
                (Self::Forget(name.clone()), why)
            }
            _ => return None,
        })
    }
}

impl Failure {
    pub fn new(status: StatusCode, detail: impl Display) -> Self {
        let heading = match status {
            StatusCode::NOT_FOUND => "Not found",
            StatusCode::FORBIDDEN => "Not allowed",
            StatusCode::CONFLICT => "Something else got there first",
            StatusCode::SERVICE_UNAVAILABLE => "The cluster did not answer in time",
            StatusCode::BAD_GATEWAY => "No answer could be verified",
            StatusCode::TOO_MANY_REQUESTS => "Too much at once",
            _ => "That did not work",
        };
        Self { status, heading, detail: detail.to_string(), remedy: None }
    }

    /// The error's page, with something more that the user can do.
    pub fn page(&self, offer: Markup) -> Response {
        (self.status, document::failure(self.heading, &self.detail, offer)).into_response()
    }

    pub fn malformed(detail: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, detail)
    }

    /// For a change that a sign-out has stopped, whose outcome is unknown.
    pub fn cut_off() -> Self {
        let why = "you have been signed out, and the change may yet be made; sign in, and look before you try again";
        Self { heading: "Signed out", ..Self::new(StatusCode::SERVICE_UNAVAILABLE, why) }
    }

    /// For a change to several paths, whose conflict must say which is meant.
    pub fn of_a_plan(error: Error) -> Self {
        if error.latest().is_some() { Self::new(StatusCode::CONFLICT, error) } else { error.into() }
    }

    pub fn status_of(error: &Error) -> StatusCode {
        match error.kind() {
            ErrorKind::Invalid | ErrorKind::ReadOnly => StatusCode::BAD_REQUEST,
            ErrorKind::NotFound | ErrorKind::NoLongerKept => StatusCode::NOT_FOUND,
            ErrorKind::Conflict | ErrorKind::CrossesRings => StatusCode::CONFLICT,
            ErrorKind::Unavailable | ErrorKind::OutcomeUnknown => StatusCode::SERVICE_UNAVAILABLE,
            ErrorKind::Denied | ErrorKind::Quota => StatusCode::FORBIDDEN,
            ErrorKind::Unverified => StatusCode::BAD_GATEWAY,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        if let Some((remedy, detail)) = Remedy::of(error.as_raw()) {
            return Self { remedy: Some(remedy), ..Self::new(Self::status_of(&error), detail) };
        }
        let detail = if let Some(latest) = error.latest() {
            format!("the file is now at version {latest}, so nothing was changed; look at it, and try again")
        } else if let Some(obstacle) = error.obstacle() {
            let (name, kind) = obstacle.strip_suffix('/').map_or((obstacle, "file"), |name| (name, "folder"));
            format!("{name} is a {kind} here, and a file and a folder cannot share a name")
        } else if let Cause::Unavailable(_) = error.as_raw() {
            "too few of the project's servers have answered; try again soon. The page Cluster shows which are down".into()
        } else if error.ticket().is_some() {
            "too few of the project's servers have answered, and the change may yet be made; look before you try again".into()
        } else {
            error.to_string()
        };
        Self::new(Self::status_of(&error), detail)
    }
}

impl From<Cause> for Failure {
    fn from(cause: Cause) -> Self {
        Error::from(cause).into()
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let mut response = self.page(Markup::default());
        // Only the routes of her account know where its forms go.
        response.extensions_mut().insert(self);
        response
    }
}
