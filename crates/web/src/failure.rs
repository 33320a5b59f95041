//! Why a request failed, as an HTTP status and a page.

use std::fmt::Display;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use keel::raw::Cause;
use keel::{Error, ErrorKind};

use crate::document;

pub type Result<T, E = Failure> = std::result::Result<T, E>;

pub struct Failure {
    pub status: StatusCode,
    heading: &'static str,
    pub detail: String,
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
        Self { status, heading, detail: detail.to_string() }
    }

    pub fn malformed(detail: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, detail)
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
        (self.status, document::failure(self.heading, &self.detail)).into_response()
    }
}
