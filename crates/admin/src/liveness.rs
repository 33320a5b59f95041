//! Whether a ring is saving. A liar can say that it votes, so the only proof is a new certificate.

use std::collections::BTreeSet;
use std::time::Duration;

use keel_proof::{Epoch, Position, RingId, Time};

use crate::{Line, Operator, RingSurvey, Survey};

/// An idle ring certifies a head every second, and replacing a leader takes a few seconds more.
pub const STOPPED_AFTER: Duration = Duration::from_secs(10);

const POLL: Duration = Duration::from_millis(250);

/// What came of watching some rings.
pub struct Watched {
    /// The last survey that was taken, and when it began.
    pub survey: Survey,
    pub asked: Time,
    /// The rings that certified no new head.
    pub stopped: BTreeSet<RingId>,
}

impl<L: Line> Operator<L> {
    /// Surveys until each of these rings has certified a head that is new since `first`, for at most [`STOPPED_AFTER`].
    pub async fn watch(&self, first: &Survey, rings: impl IntoIterator<Item = RingId>) -> Watched {
        let (mut stopped, until) = (BTreeSet::from_iter(rings), self.line.now() + STOPPED_AFTER);
        loop {
            let (asked, survey) = (self.line.now(), self.survey().await);
            stopped.retain(|id| {
                let (before, now) = (first.rings.get(id), survey.rings.get(id));
                now.and_then(RingSurvey::newest_certified) <= before.and_then(RingSurvey::newest_prepared)
            });
            if stopped.is_empty() || asked >= until {
                return Watched { survey, asked, stopped };
            }
            self.line.pause(POLL).await;
        }
    }
}

impl RingSurvey {
    fn newest_certified(&self) -> Option<(Epoch, Position)> {
        let certificates = self.seats.values().filter_map(|seat| seat.certificate.as_ref());
        certificates.map(|certificate| (certificate.head.epoch, certificate.position())).max()
    }

    /// A liar can hold back a certificate and show it later, but its honest signers had already prepared that head.
    fn newest_prepared(&self) -> Option<(Epoch, Position)> {
        let kept = self.seats.values().filter_map(|seat| seat.kept.as_ref());
        kept.map(|kept| (kept.head.epoch, kept.position())).max().max(self.newest_certified())
    }
}
