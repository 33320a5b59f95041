//! A progress bar on standard error, if that is a terminal and the work lasts long enough to need one.

use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressDrawTarget, ProgressFinish, ProgressStyle};
use keel_proof::content::CHUNK_BYTES;
use tokio::task::JoinSet;

use super::user_ctx::UserCtx;

const AFTER: Duration = Duration::from_millis(400);
const EVERY: Duration = Duration::from_millis(100);

const BY_BYTES: &str = "{wide_bar} {msg}  {bytes} of {total_bytes}  {bytes_per_sec}  {eta} left";
const BY_FILES: &str = "{wide_bar} {msg}  {eta} left";
const ENDLESS: &str = "{spinner} {bytes}  {bytes_per_sec}";

/// Says once that saves wait for an overloaded ring, if they come to, for as long as the result is kept.
pub fn say_if_held_back(user_ctx: &UserCtx) -> JoinSet<()> {
    let client = user_ctx.user.client().clone();
    let mut notice = JoinSet::new();
    if !user_ctx.json {
        notice.spawn(async move {
            while !client.has_waited_for_a_rate() {
                tokio::time::sleep(AFTER).await;
            }
            eprintln!("keel: the project's ring is overloaded, so saves wait here for their turns");
        });
    }
    notice
}

pub struct Progress {
    files: u64,
    /// `u64::MAX` if a source has no size.
    bytes: u64,
    done: Cell<u64>,
}

impl Progress {
    pub fn of(sizes: impl ExactSizeIterator<Item = u64>) -> Self {
        Self::of_all(sizes.len() as u64, sizes.fold(0, u64::saturating_add))
    }

    pub fn of_all(files: u64, bytes: u64) -> Self {
        Self { files, bytes, done: Cell::new(0) }
    }

    pub fn count_one(&self) {
        self.done.set(self.done.get() + 1);
    }

    pub async fn shown_during<T>(&self, user_ctx: &UserCtx, work: impl Future<Output = T>) -> T {
        tokio::select! { result = work => result, never = Box::pin(self.draw(user_ctx)) => match never {} }
    }

    /// Draws until it is dropped. Progress is measured in bytes on the wire if the files are large, and otherwise
    /// in files.
    async fn draw(&self, user_ctx: &UserCtx) -> Infallible {
        tokio::time::sleep(AFTER).await;
        let is_large = self.bytes > self.files * CHUNK_BYTES;
        let (length, template) = match self.bytes {
            u64::MAX => (u64::MAX, ENDLESS),
            bytes if is_large => (bytes, BY_BYTES),
            _ => (self.files, BY_FILES),
        };
        let target = if user_ctx.json { ProgressDrawTarget::hidden() } else { ProgressDrawTarget::stderr() };
        let bar = ProgressBar::with_draw_target(Some(length), target).with_finish(ProgressFinish::AndClear);
        bar.set_style(ProgressStyle::with_template(template).expect("the templates are well formed"));
        loop {
            let (sent, received) = user_ctx.keel.traffic();
            let position = if is_large { sent.max(received) } else { self.done.get() };
            bar.set_message(format!("{} of {} files", self.done.get(), self.files));
            bar.set_position(position.min(length));
            tokio::time::sleep(EVERY).await;
        }
    }
}
