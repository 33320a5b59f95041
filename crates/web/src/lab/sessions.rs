//! Who is signed in. Sessions are only in memory, so they end when the site stops.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use keel_http::new_secret;
use keel_proof::Hash;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::members::Member;
use super::provider::Visitor;

/// After this the provider is asked again, so an account that it has closed is shut out.
const LIFETIME: Duration = Duration::from_secs(12 * 3600);
const NEWCOMERS_LIFETIME: Duration = Duration::from_secs(900);

/// A further session of one person ends her oldest.
const MOST_EACH: usize = 16;

#[derive(Clone)]
pub enum Signed {
    /// The site holds no key for her yet.
    Newcomer(Visitor),
    Member(Arc<Member>),
}

/// By a hash of the cookie, so that the time of a lookup tells nothing of it.
#[derive(Default)]
pub struct Sessions(Mutex<HashMap<Hash, Session>>);

struct Session {
    who: Signed,
    ends: Instant,
}

impl Signed {
    pub fn account(&self) -> Hash {
        match self {
            Self::Newcomer(visitor) => visitor.account,
            Self::Member(member) => member.account,
        }
    }
}

impl Sessions {
    /// Returns the cookie's value.
    pub fn begin(&self, who: Signed) -> String {
        let mut sessions = self.0.lock();
        sessions.retain(|_, session| session.ends > Instant::now());
        let hers = sessions.iter().filter(|(_, session)| session.who.account() == who.account());
        let hers = Vec::from_iter(hers.map(|(id, session)| (session.ends, *id)));
        if hers.len() >= MOST_EACH {
            sessions.remove(&hers.iter().min().expect("she has some").1);
        }
        let lifetime = if matches!(who, Signed::Member(_)) { LIFETIME } else { NEWCOMERS_LIFETIME };
        let cookie = new_secret();
        sessions.insert(id_of(&cookie), Session { who, ends: Instant::now() + lifetime });
        cookie
    }

    pub fn find(&self, cookie: &str) -> Option<Signed> {
        self.0.lock().get(&id_of(cookie)).filter(|it| it.ends > Instant::now()).map(|it| it.who.clone())
    }

    pub fn end_all_of(&self, account: Hash) {
        self.0.lock().retain(|_, session| session.who.account() != account);
    }
}

fn id_of(cookie: &str) -> Hash {
    Hash::of("keel web session", &cookie)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn sessions_end_in_time_and_one_person_has_few() {
        let sessions = Sessions::default();
        let begin = |byte| {
            sessions.begin(Signed::Newcomer(Visitor { account: Hash([byte; 32]), nickname: "".into() }))
        };
        let other = begin(0);
        let hers = Vec::from_iter((0..2 * MOST_EACH).map(|_| begin(1)));
        assert_eq!(hers.iter().filter_map(|it| sessions.find(it)).count(), MOST_EACH);
        assert!(sessions.find(&other).is_some());
        tokio::time::advance(NEWCOMERS_LIFETIME).await;
        assert!(sessions.find(&other).is_none());
    }
}
