//! Sending many changes at once, to apply in one order (rule X6).
//!
//! Each names the request before it, by [`Staged::after`](crate::Staged::after) or [`Op::after`](keel_proof::Op::after).
//! One that reaches the ring first, or whose predecessor has failed, gets [`Refusal::Early`](keel_proof::Refusal::Early).

use std::pin::pin;

use futures_util::FutureExt;
use keel_proof::{Key, Outcome};

use super::{Client, User};
use crate::{Certified, Error, SignedUpdate};

impl Client {
    /// Whether a change of `later` can name one of `earlier`, as far as this client knows. If not, it must wait for that.
    pub fn can_follow(&self, earlier: &Key, later: &Key) -> bool {
        self.driver().cluster_view(|cluster_view| {
            cluster_view.ring_of(later).is_ok_and(|ring| cluster_view.committee(ring).range.contains(earlier))
        })
    }
}

impl User {
    /// As [`Self::submit`]. It calls `next` once an update that is submitted then would leave after this one.
    pub async fn submit_ahead(
        &self,
        signed_update: &SignedUpdate,
        next: impl FnOnce(),
    ) -> Result<Certified<Outcome>, Error> {
        self.await_rules_for(signed_update).await?;
        self.require_name_for(signed_update).await?;
        let mut outcome = pin!(self.submit(signed_update));
        if let Some(failure) = outcome.as_mut().now_or_never() {
            return failure;
        }
        next();
        outcome.await
    }
}
