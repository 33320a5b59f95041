//! Lets a copy take longer than its client will wait in silence.
//!
//! As in S3, a long copy is answered with 200 before it ends, and spaces keep the connection alive. The body then has
//! the result or the error, and SDKs look there for both.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::HeaderValue;
use http::header::CONTENT_TYPE;
use s3s::dto::StreamingBlob;
use s3s::{Body, HttpResponse};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::api::Underway;

/// How long a copy may be silent. An early answer has no version id and no error's status, so it is put off for a
/// good part of the SDKs' 30 to 60 s.
const SILENCE: Duration = Duration::from_secs(10);
const BETWEEN_SPACES: Duration = Duration::from_secs(1);

/// This must begin the body, so it is sent before the spaces.
const DECLARATION: &str = r#"<?xml version="1.0" encoding="UTF-8"?>"#;

/// Runs a copy, and returns its response, or an early one if its bytes are still `underway` after [`SILENCE`].
///
/// The copy outlasts a client that could not bear that silence, so that the retry finds it done. After that, a client
/// that leaves ends the copy, which might otherwise replace a much later save.
pub(super) async fn answer(
    copy: impl Future<Output = HttpResponse> + Send + 'static,
    underway: Underway,
) -> Option<HttpResponse> {
    let (mut sender, mut receiver) = oneshot::channel();
    tokio::spawn(async move {
        tokio::select! {
            response = copy => drop(sender.send(response)),
            _ = async { tokio::join!(sleep(SILENCE), sender.closed()) } => {}
        }
    });
    tokio::select! {
        biased;
        response = &mut receiver => response.ok(),
        _ = async { tokio::join!(sleep(SILENCE), underway.wait()) } => Some(early(receiver)),
    }
}

fn early(response: oneshot::Receiver<HttpResponse>) -> HttpResponse {
    let rest = stream::unfold(Some(response), async |response| {
        let mut response = response?;
        let Ok(ended) = timeout(BETWEEN_SPACES, &mut response).await else {
            return Some((Bytes::from_static(b" "), Some(response)));
        };
        let xml = ended.ok()?.body().bytes()?;
        Some((xml.slice_ref(xml.strip_prefix(DECLARATION.as_bytes()).unwrap_or(&xml)), None))
    });
    let body = stream::iter([Bytes::from_static(DECLARATION.as_bytes())]).chain(rest);
    let mut early = HttpResponse::new(Body::from(StreamingBlob::wrap(body.map(Ok::<_, Infallible>))));
    early.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    early
}

#[cfg(test)]
mod tests {
    use futures_util::TryStreamExt;
    use http::StatusCode;
    use s3s::s3_error;

    use super::*;

    /// A copy that fails after so many seconds, and a receiver that learns whether it got that far.
    fn copy(seconds: u64) -> (impl Future<Output = HttpResponse>, oneshot::Receiver<()>) {
        let (ends, ended) = oneshot::channel();
        let copy = async move {
            sleep(Duration::from_secs(seconds)).await;
            _ = ends.send(());
            s3_error!(PreconditionFailed).to_http_response().unwrap()
        };
        (copy, ended)
    }

    fn underway() -> Underway {
        let underway = Underway::default();
        underway.begin();
        underway
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_copy_keeps_its_client_waiting_and_ends_in_one_document() {
        let response = answer(copy(400).0, underway()).await.unwrap();
        assert_eq!(response.status(), StatusCode::OK);
        let pieces: Vec<Bytes> = response.into_body().try_collect().await.unwrap();
        let text = String::from_utf8(pieces.concat()).unwrap();
        let document = text.strip_prefix(DECLARATION).unwrap().trim_start();
        assert!(pieces.len() > 380 && document.starts_with("<Error><Code>PreconditionFailed<"), "{text}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_copy_that_is_short_or_moves_no_bytes_keeps_its_status() {
        for (seconds, underway) in [(9, underway()), (400, Underway::default())] {
            let response = answer(copy(seconds).0, underway).await.unwrap();
            assert_eq!(response.status(), StatusCode::PRECONDITION_FAILED);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_copy_outlasts_its_client_only_for_the_first_silence() {
        for (seconds, waits, ends) in [(9, 1, true), (400, 1, false), (400, 20, false)] {
            let (copy, ended) = copy(seconds);
            drop(timeout(Duration::from_secs(waits), answer(copy, underway())).await);
            assert_eq!(ended.await.is_ok(), ends);
        }
    }
}
