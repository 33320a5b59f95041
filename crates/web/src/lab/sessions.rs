//! Who is signed in. Sessions are only in memory, so they end when the site stops. Her last sign-in and sign-out are on disk.

use std::collections::HashMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use keel_http::new_secret;
use keel_proof::Hash;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::members::Member;
use super::provider::Visitor;

/// After this the provider is asked again, so an account that it has closed is shut out.
const LIFETIME: Duration = Duration::from_secs(12 * 3600);

/// The time for each step of signing in: at the provider, and for a newcomer at the welcome page.
pub const STEP_LIFETIME: Duration = Duration::from_secs(900);

/// A further session of one person ends her oldest.
const MOST_EACH: usize = 16;

/// The profile's folders that have a file for each account in [`State::signed_in`] and [`State::signed_out`].
const SIGNED_IN: &str = "signed-in";
const SIGNED_OUT: &str = "signed-out";

const WRITES_AT_ONCE: usize = 32;

/// For each account, a second since 1970.
type Seconds = HashMap<Hash, i64>;

#[derive(Clone)]
pub struct Session {
    pub visitor: Visitor,
    /// `None` while the site holds no live key for her.
    pub member: Option<Arc<Member>>,
}

pub struct Sessions {
    profile: PathBuf,
    state: Mutex<State>,
    /// An account always takes the same, so an earlier second never replaces a later one.
    writing: [Arc<tokio::sync::Mutex<()>>; WRITES_AT_ONCE],
}

#[derive(Default)]
struct State {
    /// By a hash of the cookie, so that the time of a lookup tells nothing of it.
    sessions: HashMap<Hash, Session>,
    /// When each attempt that could still be finished was. Only an account can add one.
    finished: HashMap<Hash, Instant>,
    /// The latest authentication with which she has used a key.
    signed_in: Seconds,
    /// The last second in which an authentication no longer counts.
    signed_out: Seconds,
}

impl Session {
    fn ends(&self) -> Instant {
        self.visitor.arrived + if self.member.is_some() { LIFETIME } else { STEP_LIFETIME }
    }
}

impl State {
    /// Whoever sits at her browser can keep the provider from dating a token, so one with no date does not count either.
    fn counts(&self, account: Hash, authenticated: Option<i64>) -> bool {
        self.signed_out.get(&account).is_none_or(|until| authenticated > Some(*until))
    }
}

impl Sessions {
    pub fn open(profile: &Path) -> io::Result<Self> {
        let state = State {
            signed_in: read_seconds(&profile.join(SIGNED_IN))?,
            signed_out: read_seconds(&profile.join(SIGNED_OUT))?,
            ..State::default()
        };
        Ok(Self { profile: profile.into(), state: state.into(), writing: Default::default() })
    }

    /// Returns whether this is the first time that the attempt is finished.
    pub fn finish_attempt(&self, cookie: &str) -> bool {
        let finished = &mut self.state.lock().finished;
        finished.retain(|_, when| when.elapsed() <= STEP_LIFETIME);
        finished.insert(id_of(cookie), Instant::now()).is_none()
    }

    /// Whether she has proved who she is since she last signed out.
    pub fn counts(&self, account: Hash, authenticated: Option<i64>) -> bool {
        self.state.lock().counts(account, authenticated)
    }

    /// Returns the cookie's value, unless she has signed out since she was authenticated.
    pub async fn begin(&self, session: Session) -> Option<String> {
        let account = session.visitor.account;
        let is_noted = session.member.is_some() && session.visitor.authenticated.is_some();
        let cookie = self.insert(session)?;
        if is_noted && let Err(error) = self.write(SIGNED_IN, account, |state| &state.signed_in).await {
            tracing::warn!("cannot write in {}: {error}", self.profile.display());
        }
        Some(cookie)
    }

    fn insert(&self, session: Session) -> Option<String> {
        let Visitor { account, authenticated, .. } = session.visitor;
        let mut state = self.state.lock();
        if !state.counts(account, authenticated) {
            return None;
        }
        if let (Some(_), Some(second)) = (&session.member, authenticated) {
            let latest = state.signed_in.entry(account).or_insert(second);
            *latest = second.max(*latest);
        }
        let sessions = &mut state.sessions;
        sessions.retain(|_, session| session.ends() > Instant::now());
        let hers = sessions.iter().filter(|(_, it)| it.visitor.account == account);
        let hers = Vec::from_iter(hers.map(|(id, session)| (session.ends(), *id)));
        if hers.len() >= MOST_EACH {
            sessions.remove(&hers.iter().min().expect("she has some").1);
        }
        let cookie = new_secret();
        sessions.insert(id_of(&cookie), session);
        Some(cookie)
    }

    pub fn find(&self, cookie: &str) -> Option<Session> {
        self.state.lock().sessions.get(&id_of(cookie)).filter(|it| it.ends() > Instant::now()).cloned()
    }

    /// Ends all her sessions. From now on only a later authentication counts, in any browser.
    pub async fn sign_out(&self, account: Hash, authenticated: Option<i64>) -> io::Result<()> {
        let is_hers = |session: &Session| session.visitor.account == account;
        self.end(account, is_hers, authenticated, this_second()).await?;
        // Providers count whole seconds, and her next authentication must be in a later one.
        let rest = 1000 - chrono::Utc::now().timestamp_subsec_millis().min(999);
        tokio::time::sleep(Duration::from_millis(rest.into())).await;
        Ok(())
    }

    /// Ends the sessions of a key that has ended. A stolen browser must not get her next key on the provider's memory.
    pub async fn end_with(&self, account: Hash, member: &Arc<Member>) {
        let is_its = |session: &Session| session.member.as_ref().is_some_and(|it| Arc::ptr_eq(it, member));
        if let Err(error) = self.end(account, is_its, None, i64::MIN).await {
            tracing::warn!("cannot write in {}: {error}", self.profile.display());
        }
    }

    /// No authentication counts any more that is behind these sessions or has ever got her a key, nor any until `second`.
    /// If the provider has dated none, not even the caller's, it would date no later one either, so nothing is noted.
    async fn end(
        &self,
        account: Hash,
        is_ended: impl Fn(&Session) -> bool,
        callers: Option<i64>,
        second: i64,
    ) -> io::Result<()> {
        {
            let mut state = self.state.lock();
            let ended = state.sessions.extract_if(|_, session| is_ended(session));
            let latest = ended.filter_map(|(_, it)| it.visitor.authenticated).max();
            let Some(latest) = latest.max(callers).max(state.signed_in.get(&account).copied()) else {
                return Ok(());
            };
            let until = state.signed_out.entry(account).or_insert(latest);
            *until = latest.max(second).max(*until);
        }
        self.write(SIGNED_OUT, account, |state| &state.signed_out).await
    }

    async fn write(&self, folder: &str, account: Hash, seconds: fn(&State) -> &Seconds) -> io::Result<()> {
        let turn = Arc::clone(&self.writing[usize::from(account.0[0]) % WRITES_AT_ONCE]).lock_owned().await;
        let (folder, second) = (self.profile.join(folder), seconds(&self.state.lock())[&account]);
        let write = move || {
            let _turn = turn;
            let mut file = fs::File::create(folder.join(account.to_string()))?;
            writeln!(file, "{second}")?;
            file.sync_all()?;
            fs::File::open(folder)?.sync_all()
        };
        tokio::task::spawn_blocking(write).await?
    }
}

fn read_seconds(folder: &Path) -> io::Result<Seconds> {
    fs::create_dir_all(folder)?;
    let mut seconds = Seconds::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let Some(account) = entry.file_name().to_str().and_then(|name| name.parse().ok()) else { continue };
        // A crash may have cut the file short, and the second was before that.
        let text = String::from_utf8_lossy(&fs::read(entry.path())?).into_owned();
        let second = text.strip_suffix('\n').and_then(|second| second.parse().ok());
        seconds.insert(account, second.unwrap_or_else(this_second));
    }
    Ok(seconds)
}

pub fn this_second() -> i64 {
    chrono::Utc::now().timestamp()
}

fn id_of(cookie: &str) -> Hash {
    Hash::of("keel web session", &cookie)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn newcomer(byte: u8, authenticated: Option<i64>) -> Session {
        let visitor =
            Visitor { account: Hash([byte; 32]), name: None, authenticated, arrived: Instant::now() };
        Session { visitor, member: None }
    }

    #[tokio::test(start_paused = true)]
    async fn sessions_end_in_time_and_one_person_has_few() {
        let folder = tempfile::tempdir().unwrap();
        let sessions = Sessions::open(folder.path()).unwrap();
        let begin = |byte| sessions.insert(newcomer(byte, None)).unwrap();
        let other = begin(0);
        let hers = Vec::from_iter((0..2 * MOST_EACH).map(|_| begin(1)));
        assert_eq!(hers.iter().filter_map(|it| sessions.find(it)).count(), MOST_EACH);
        assert!(sessions.find(&other).is_some());
        tokio::time::advance(STEP_LIFETIME).await;
        assert!(sessions.find(&other).is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_sign_out_shuts_nobody_out_whose_provider_gives_no_dates() {
        let folder = tempfile::tempdir().unwrap();
        let sessions = Sessions::open(folder.path()).unwrap();
        let cookie = sessions.begin(newcomer(1, None)).await.unwrap();
        sessions.sign_out(Hash([1; 32]), None).await.unwrap();
        assert!(sessions.find(&cookie).is_none());
        assert!(sessions.begin(newcomer(1, None)).await.is_some());
    }
}
