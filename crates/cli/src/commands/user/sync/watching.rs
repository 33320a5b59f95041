//! `keel sync --watch`: runs the rounds of a [`Watch`], and says what they do.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use keel_sync::{Crowded, Excludes, Round, Watch};
use serde_json::json;

use crate::commands::stop::Stop;
use crate::commands::user::batch::Batch;
use crate::commands::user::exit::{is_unavailable, is_unverified, unavailable, warn};
use crate::commands::user::folder::{line, tell, tell_findings};
use crate::commands::user::show::Line;
use crate::commands::user::user_ctx::UserCtx;

/// A lag of this much is told in words, and told again this often. JSON has the lag after every round.
const TOLD_LAG: Duration = Duration::from_secs(30);

/// The pause between two tries at a profile that cannot be written.
const PROFILE_PAUSE: Duration = Duration::from_secs(1);

/// Says each thing once, however many rounds meet it.
struct Teller<'a> {
    user_ctx: &'a UserCtx,
    /// The errors that were met in the last scan, or since.
    told: HashSet<String>,
    kept_files: u64,
    cut_off_since: Option<Instant>,
    /// When a lag was last told in words, unless the watch has caught up since.
    lag_told: Option<Instant>,
}

pub async fn run(
    user_ctx: &UserCtx,
    mut watch: Watch<'_>,
    excludes: &Excludes,
    is_upload: bool,
) -> Result<()> {
    let (mut first, mut second) = (Stop::listen()?, Stop::listen()?);
    let mut teller =
        Teller { user_ctx, told: HashSet::new(), kept_files: 0, cut_off_since: None, lag_told: None };
    let work = async {
        let (mut has_begun, mut batch) = (false, Batch::new(user_ctx));
        // A watch that can no longer tell what it does stops, as for a signal.
        while !batch.has_errors()
            && let Some(waited) = tokio::select! { biased; _ = first.signalled() => None, waited = watch.wait() => Some(waited) }
        {
            if let Err(error) = waited {
                if !is_unavailable(&error) {
                    return Err(error);
                }
                teller.tell_error(error);
                teller.await_profile(&mut first).await.unwrap_or_else(|error| batch.add_error(error));
                teller.tell_lag(&watch, Duration::ZERO).unwrap_or_else(|error| batch.add_error(error));
                continue;
            }
            let mut round = watch.round().await;
            if round.is_scan && !std::mem::replace(&mut has_begun, true) {
                tell_findings(user_ctx, excludes, &round.excluded, &round.outward_links, is_upload);
                tell(user_ctx, "watching for changes", json!({ "watching": true }));
            }
            if let Some(error) = round.report.errors.pop_if(|error| round.has_failed && is_unverified(error))
            {
                return Err(error);
            }
            teller.await_profile(&mut first).await.unwrap_or_else(|error| batch.add_error(error));
            teller.tell_round(&watch, round).unwrap_or_else(|error| batch.add_error(error));
        }
        watch.hurry().await?;
        let mut last = watch.round().await;
        if let Err(error) = teller.tell_done(&mut last)
            && !batch.has_errors()
        {
            batch.add_error(error);
        }
        last.report.errors.into_iter().for_each(|error| batch.add_error(error));
        batch.finish()
    };
    let twice = async {
        second.signalled().await;
        second.signalled().await;
        unavailable("stopped before every change was synced; the next sync goes on from here")
    };
    tokio::select! { result = work => result, result = twice => result }
}

fn is_outage(error: &anyhow::Error) -> bool {
    is_unavailable(error) && !error.is::<Crowded>()
}

impl Teller<'_> {
    /// ⚠ Nothing is shown until it is in the profile. So a full disk is waited for, as an outage is, until a signal comes.
    async fn await_profile(&mut self, stop: &mut Stop) -> Result<()> {
        while let Err(error) = self.user_ctx.session().remember() {
            if tokio::time::timeout(PROFILE_PAUSE, stop.signalled()).await.is_ok() {
                return Err(error);
            }
            self.tell_error(error);
        }
        Ok(())
    }

    fn tell_round(&mut self, watch: &Watch, mut round: Round) -> Result<()> {
        self.tell_done(&mut round)?;
        let errors = round.report.errors;
        if !errors.iter().any(is_outage) && self.cut_off_since.take().is_some() {
            tell(self.user_ctx, "the servers answer again", json!({ "cut_off": false }));
        }
        if round.is_scan {
            let lasting = HashSet::<_>::from_iter(errors.iter().map(|error| format!("{error:#}")));
            self.told.retain(|text| lasting.contains(text));
        }
        errors.into_iter().for_each(|error| self.tell_error(error));
        self.tell_lag(watch, round.lag)
    }

    fn tell_done(&mut self, Round { report, .. }: &mut Round) -> Result<()> {
        let files = report.kept.as_ref().map_or(0, |kept| kept.files);
        if std::mem::replace(&mut self.kept_files, files) < files {
            report.kept.iter().for_each(|kept| super::tell_kept(self.user_ctx, kept));
        }
        let done = report.copied.done.drain(..).chain(report.deleted.done.drain(..));
        let lines = done.map(|done| line(self.user_ctx, done));
        self.user_ctx.show(lines.filter(|line| self.user_ctx.json || !line.is_of_folder()))
    }

    fn tell_error(&mut self, error: anyhow::Error) {
        if !is_outage(&error) {
            if self.told.insert(format!("{error:#}")) {
                warn(&error, self.user_ctx.json);
            }
        } else if self.cut_off_since.is_none() {
            self.cut_off_since = Some(Instant::now());
            warn(&error.context("still trying"), self.user_ctx.json);
        }
    }

    fn tell_lag(&mut self, watch: &Watch, of_round: Duration) -> Result<()> {
        let (waiting, waited) = watch.backlog();
        let behind = waited.max(self.cut_off_since.map(|since| since.elapsed()).unwrap_or_default());
        if self.user_ctx.json {
            let seconds = behind.max(of_round).as_millis() as f64 / 1000.0;
            let json = json!({ "lag_seconds": seconds, "waiting": waiting, "cut_off": self.cut_off_since.is_some() });
            return self.user_ctx.show([Line { text: String::new(), json }]);
        }
        if behind >= TOLD_LAG && self.lag_told.is_none_or(|told| told.elapsed() >= TOLD_LAG) {
            self.lag_told = Some(Instant::now());
            tell(
                self.user_ctx,
                &format!("{} s behind; changes known to wait: {waiting}", behind.as_secs()),
                json!({}),
            );
        } else if behind < TOLD_LAG && self.lag_told.take().is_some() {
            tell(self.user_ctx, "caught up", json!({}));
        }
        Ok(())
    }
}
