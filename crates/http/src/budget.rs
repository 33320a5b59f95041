//! The memory that all of a gateway's requests may hold together.
//!
//! The budget has three parts, so that no request waits for one of its own kind that waits in turn. A request takes its
//! shares in the order of [`Budget`]'s fields. Each user may hold or wait for only half of a part, so one user's slow
//! requests do not stop another's.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const MIB: usize = 1 << 20;

const UPLOAD_BYTES: usize = 384 * MIB;
const BODY_BYTES: usize = 192 * MIB;
const ANSWER_BYTES: usize = 128 * MIB;

/// An upload of several chunks holds the one that arrives, the one that is cut, and the one in flight. The client's
/// windows bound any further ones.
const LARGE_UPLOAD: u64 = 4 * MIB as u64;

/// A connection may hold this much with no share, so that small requests never wait for large ones.
pub const FREE_BYTES: usize = 128 * 1024;

/// One user's access to the budget.
#[derive(Clone)]
pub struct Budget {
    uploads: Part,
    /// For XML, and for the large chunks of an `aws-chunked` body, which are held whole.
    pub bodies: Part,
    /// For the objects and ranges that are read whole before they are sent.
    pub answers: Part,
}

#[derive(Clone)]
pub struct Part {
    of_user: Arc<Semaphore>,
    all: Arc<Semaphore>,
    bytes: usize,
}

/// It is given back when it is dropped.
#[derive(Default)]
pub struct Share(Vec<OwnedSemaphorePermit>);

impl Default for Budget {
    fn default() -> Self {
        let [uploads, bodies, answers] = [UPLOAD_BYTES, BODY_BYTES, ANSWER_BYTES]
            .map(|bytes| Part::of(Arc::new(Semaphore::new(bytes)), bytes));
        Self { uploads, bodies, answers }
    }
}

impl Budget {
    /// The same budget, for another user.
    pub fn for_another(&self) -> Self {
        let [uploads, bodies, answers] = [&self.uploads, &self.bodies, &self.answers]
            .map(|part| Part::of(Arc::clone(&part.all), part.bytes));
        Self { uploads, bodies, answers }
    }

    /// Waits for the share of an upload or a copy of this length, which may not be known.
    pub async fn for_upload(&self, length: Option<u64>) -> Share {
        self.uploads.reserve(length.unwrap_or(u64::MAX).saturating_mul(2).min(LARGE_UPLOAD) as usize).await
    }
}

impl Part {
    fn of(all: Arc<Semaphore>, bytes: usize) -> Self {
        Self { of_user: Arc::new(Semaphore::new(bytes / 2)), all, bytes }
    }

    /// Waits for a share, which must be no more than half of the part.
    pub async fn reserve(&self, bytes: usize) -> Share {
        let mut share = Share::default();
        for budget in self.charged_for(bytes) {
            share.0.extend(budget.acquire_many_owned(bytes as u32).await);
        }
        share
    }

    pub fn try_reserve(&self, bytes: usize) -> Option<Share> {
        let permits =
            self.charged_for(bytes).into_iter().map(|it| it.try_acquire_many_owned(bytes as u32).ok());
        permits.collect::<Option<_>>().map(Share)
    }

    fn charged_for(&self, bytes: usize) -> Vec<Arc<Semaphore>> {
        if bytes > FREE_BYTES { vec![Arc::clone(&self.of_user), Arc::clone(&self.all)] } else { Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn large_bodies_share_one_budget_of_which_no_user_takes_all() {
        let a = Budget::default();
        let (b, c) = (a.for_another(), a.for_another());
        let mut asked = [&a, &a, &a, &a, &b, &b, &c].map(|user| Box::pin(user.bodies.reserve(48 * MIB)));
        let shares = asked.each_mut().map(FutureExt::now_or_never);
        assert_eq!(shares.each_ref().map(Option::is_some), [true, true, false, false, true, true, false]);
        assert!(c.bodies.reserve(FREE_BYTES).now_or_never().is_some());
    }
}
