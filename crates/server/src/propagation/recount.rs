//! The task by which the members of a project's later ring take it through a recount (rules W14 and W15). The first ring's
//! members do nothing, and nor does anyone while the ring is open.

use std::sync::Arc;
use std::time::Duration;

use keel_proof::RingId;
use tokio::time::{Instant, sleep};

use super::{PERIOD, Propagation, Seat};

/// How often a member looks whether its ring is closed, and its first pause while it waits for another ring.
const LOOK: Duration = Duration::from_millis(100);

impl Propagation {
    /// One member's steps are enough, so each waits one period more than the member before it.
    pub(super) async fn settle_share(self: Arc<Self>, ring: RingId) {
        loop {
            let began = Instant::now();
            let mut pause = LOOK;
            while let Some(seat) = self.closed_share(ring) {
                let is_my_turn = began.elapsed() >= PERIOD * seat.place as u32;
                if is_my_turn {
                    let has_acted =
                        self.note(ring, self.user().settle_share(&seat.first_key).await) == Some(true);
                    pause = if has_acted { LOOK } else { (pause * 2).min(PERIOD) };
                }
                sleep(pause).await;
            }
            sleep(if self.seat(ring).is_some_and(|seat| seat.continues_a_project) { LOOK } else { PERIOD })
                .await;
        }
    }

    /// `None` unless the ring has a later part of a project, and has yet to finish a recount.
    fn closed_share(&self, ring: RingId) -> Option<Seat> {
        let seat = self.seat(ring).filter(|seat| seat.continues_a_project)?;
        let state = self.snapshots.lock().get(&ring)?.state.clone();
        state.ledger(seat.first_key.project).ok()?.is_being_counted().then_some(seat)
    }
}
