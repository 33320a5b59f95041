//! A check whose result holds for a while, and that concurrent callers share.
//!
//! It is repeated in the background for as long as it is in use. So a busy client does not wait for it, even if each
//! check runs until its timeout.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::BoxFuture;
use keel_proof::Time;

use super::turns::Turns;
use crate::driver::lock;

/// The pause between two checks in the background.
const RENEWAL: Duration = Duration::from_secs(1);

/// The longest wait for another caller's check. No check takes this long.
const LONGEST_TURN: Duration = Duration::from_secs(3);

#[derive(Clone, Default)]
pub(super) struct Lease {
    last: Arc<Mutex<Checked>>,
    turns: Turns,
}

#[derive(Clone, Copy, Default)]
struct Checked {
    /// The time of which the result speaks.
    as_of: Time,
    ended: Time,
}

impl Lease {
    /// Returns once a check speaks of a time that is at most `age` before this call. `check` is told the age that it
    /// must reach, and gives the time of which it speaks.
    pub async fn hold(&self, age: Duration, check: impl FnOnce(Duration) -> BoxFuture<'static, Time>) {
        let (began, last) = (keel_net::now(), *lock(&self.last));
        let holds = move |last: Checked| (began - age..=keel_net::now()).contains(&last.as_of);
        if !holds(last) {
            self.turns.take(LONGEST_TURN, self.check_unless(holds, check(age))).await;
        } else if last.ended < began - RENEWAL {
            self.turns.take_if_free(self.check_unless(|_| false, check(Duration::ZERO)));
        }
    }

    fn check_unless(
        &self,
        is_needless: impl FnOnce(Checked) -> bool + Send + 'static,
        check: BoxFuture<'static, Time>,
    ) -> BoxFuture<'static, ()> {
        let last = Arc::clone(&self.last);
        Box::pin(async move {
            if !is_needless(*lock(&last)) {
                let (as_of, ended) = (check.await, keel_net::now());
                *lock(&last) = Checked { as_of: as_of.min(ended), ended };
            }
        })
    }
}
