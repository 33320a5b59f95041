//! Why a request failed, as an HTTP status and a page.

use std::fmt::Display;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use keel_client::{Class, Error};

use crate::document;

pub type Result<T, E = Failure> = std::result::Result<T, E>;

pub struct Failure {
    status: StatusCode,
    heading: &'static str,
    detail: String,
}

impl Failure {
    pub fn new(status: StatusCode, detail: impl Display) -> Self {
        let heading = match status {
            StatusCode::NOT_FOUND => "Not found",
            StatusCode::FORBIDDEN => "Not allowed",
            StatusCode::CONFLICT => "Something else got there first",
            StatusCode::SERVICE_UNAVAILABLE => "The cluster did not answer in time",
            StatusCode::BAD_GATEWAY => "No answer could be verified",
            _ => "That did not work",
        };
        Self { status, heading, detail: detail.to_string() }
    }

    pub fn malformed(detail: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, detail)
    }

    pub fn status_of(error: &Error) -> StatusCode {
        match error.class() {
            Class::Usage => StatusCode::BAD_REQUEST,
            Class::NotFound => StatusCode::NOT_FOUND,
            Class::Conflict => StatusCode::CONFLICT,
            Class::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            Class::Denied => StatusCode::FORBIDDEN,
            Class::Unverified => StatusCode::BAD_GATEWAY,
            Class::Local => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let status = Self::status_of(&error);
        match error {
            Error::Conflict { latest, .. } => Self::new(
                status,
                format!(
                    "the file is now at version {latest}, so nothing was changed; look at it, and try again"
                ),
            ),
            error => Self::new(status, error),
        }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.status, document::failure(self.heading, &self.detail)).into_response()
    }
}
