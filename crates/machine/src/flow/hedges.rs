//! Hedging: when a late request may be sent to a second server as well.
//!
//! A hedge gets a read past one slow server. When all servers are slow, a hedge only adds to their work, which
//! makes more reads late. So a request may hedge in only two ways:
//!
//! - At once, by spending a token. Sixteen answers earn one token, so these hedges stop when the answers stop.
//! - Without a token, after a wait that doubles with each such hedge. As with TCP's retransmission timer, the
//!   doubled wait carries over to later requests, until an answer shows that a shorter wait will do.
//!
//! A server that keeps answering other requests is probably busy rather than down, and the other servers may be
//! busy too. So the requests that wait for such a server hedge one at a time, unless they have been late for a
//! second.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_proof::ServerId;

use crate::Instant;

/// How many answers earn one token.
pub(crate) const TOKEN_PRICE: u32 = 16;
/// The most that can be saved up: 64 tokens.
const RESERVE: u32 = 64 * TOKEN_PRICE;

/// The bounds of a request's first wait. The expected network delay comes on top.
const SHORTEST_WAIT: Duration = Duration::from_millis(150);
const LONGEST_FIRST_WAIT: Duration = Duration::from_secs(2);
/// The bounds of a request's later waits.
const SHORTEST_LATER_WAIT: Duration = Duration::from_millis(600);
const LONGEST_WAIT: Duration = Duration::from_secs(8);

/// The longest that a late request waits for a busy server. Without this limit, a faulty server could hold one
/// request for ever by answering the others.
const LONGEST_HOLD: Duration = Duration::from_secs(1);

/// How many tokens one request may use.
const TOKENS_EACH: u32 = 2;

/// The hedging state that all the requests of one client or server share.
#[derive(Default)]
pub struct Hedges {
    /// The tokens that are saved up, counted in answers.
    earned: u32,
    first_wait: Duration,
    /// When each server that owes an answer begins to count as silent.
    silent_at: BTreeMap<ServerId, Instant>,
    /// When the next request may leave a busy server without a token.
    next_turn: Instant,
}

/// The hedging state of one request.
#[derive(Clone, Copy, Default)]
pub struct HedgeTimer {
    wait: Duration,
    /// How many tokens the request has taken.
    tokens: u32,
    /// Whether the last token that it took is only set aside, and not yet used.
    holds_token: bool,
    /// How many times it has hedged without a token.
    waits: u32,
    /// The server that was asked last.
    server: ServerId,
    /// From this time on, the request may hedge with a token.
    late_at: Instant,
    /// From this time on, the request may hedge without a token, unless the server is busy.
    overdue_at: Instant,
}

impl Hedges {
    /// Starts with a full reserve of tokens. A client starts with none, since there may be any number of clients.
    pub fn for_server() -> Self {
        Self { earned: RESERVE, ..Self::default() }
    }

    pub fn begin(&self) -> HedgeTimer {
        HedgeTimer { wait: self.first_wait.max(SHORTEST_WAIT), ..HedgeTimer::default() }
    }

    /// Records that a server was asked. Its answer is due at `expected`, and counts as late after a further
    /// `slack`. Returns when to [try a hedge](Self::hedge).
    pub fn asked(
        &mut self,
        timer: &mut HedgeTimer,
        server: ServerId,
        expected: Instant,
        slack: Duration,
    ) -> Instant {
        timer.server = server;
        (timer.late_at, timer.overdue_at) = (expected + slack, expected + slack.max(timer.wait));
        let silent_at = self.silent_at.entry(server).or_insert(timer.overdue_at);
        *silent_at = timer.overdue_at.min(*silent_at);
        if timer.holds_token || self.can_pay(timer) { timer.late_at } else { timer.overdue_at }
    }

    /// Reserves a token for a request whose server is likely to be late, so that other requests cannot spend the
    /// token first. Returns false if no token is available.
    pub fn set_token_aside(&mut self, timer: &mut HedgeTimer) -> bool {
        if !timer.holds_token && self.can_pay(timer) {
            (self.earned, timer.tokens, timer.holds_token) =
                (self.earned - TOKEN_PRICE, timer.tokens + 1, true);
        }
        timer.holds_token
    }

    /// Allows a hedge now, or says when one will be allowed.
    pub fn hedge(&mut self, now: Instant, timer: &mut HedgeTimer) -> Result<(), Instant> {
        let wait_ends = self.wait_ends(timer);
        if now >= wait_ends {
            timer.wait = (2 * timer.wait).clamp(SHORTEST_LATER_WAIT, LONGEST_WAIT);
            (timer.waits, self.next_turn) = (timer.waits + 1, now + SHORTEST_WAIT);
            // One slow server may be a liar. Two in a row are a sign that all are slow.
            if timer.waits > 1 {
                self.first_wait = self.first_wait.max(timer.wait).min(LONGEST_FIRST_WAIT);
            }
        } else if timer.is_late(now) && self.set_token_aside(timer) {
            timer.holds_token = false;
        } else {
            return Err(wait_ends);
        }
        Ok(())
    }

    /// When the request may hedge without a token. It must be overdue, and one of three things must be true: its
    /// server is silent, its turn has come, or it has been late for [`LONGEST_HOLD`].
    fn wait_ends(&self, timer: &HedgeTimer) -> Instant {
        let released = self.next_turn.min(timer.late_at + LONGEST_HOLD);
        let silent_at = self.silent_at.get(&timer.server).copied().unwrap_or(released);
        timer.overdue_at.max(released.min(silent_at))
    }

    /// Records a good answer to a request, which took `excess` longer than expected.
    pub fn answered(&mut self, timer: &HedgeTimer, excess: Duration) {
        let unused = if timer.holds_token { TOKEN_PRICE } else { 0 };
        self.earned = (self.earned + unused + 1).min(RESERVE);
        self.first_wait = self.first_wait.min(excess);
    }

    /// Records that the server sent some reply, to any request.
    pub fn heard(&mut self, server: ServerId) {
        self.silent_at.remove(&server);
    }

    /// Whether an answer of this server is overdue, and it has said nothing since it was asked.
    pub fn is_silent(&self, now: Instant, server: ServerId) -> bool {
        self.silent_at.get(&server).is_some_and(|at| *at <= now)
    }

    pub fn has_token(&self) -> bool {
        self.earned >= TOKEN_PRICE
    }

    fn can_pay(&self, timer: &HedgeTimer) -> bool {
        self.has_token() && timer.tokens < TOKENS_EACH
    }
}

impl HedgeTimer {
    /// Whether the server that was asked last is late.
    pub fn is_late(&self, now: Instant) -> bool {
        now >= self.late_at
    }
}
