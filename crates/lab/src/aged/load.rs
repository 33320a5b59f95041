//! `keel-lab aged load`: saves and reads of an aged project's files, through the library.

use std::sync::Arc;
use std::time::Duration;

use anstream::{eprintln, println};
use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use keel::{Condition, ErrorKind, Freshness, Keel, Options, Project, VersionNumber};
use parking_lot::Mutex;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep_until};

use super::files::{Edition, File, Past, scramble};

/// The most calls that are under way.
const WIDTH: usize = 2000;

/// A prime above any number of files. Multiplying by it spreads the popular files over the whole map.
const SPREAD: u128 = 2_654_435_761;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    operation: Operation,
    project: String,
    /// How many files the project was given.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..SPREAD as u64))]
    files: u64,
    /// Calls a second. A wait counts from when its call was due.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// When to stop. SIGTERM stops it sooner.
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// Draw the n-th most popular file in proportion to 1/n, and not all alike.
    #[arg(long)]
    skewed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Operation {
    /// Make with real requests what `forge` builds, in random order and as fast as the ring takes them.
    Fill,
    /// Save new versions.
    Save,
    /// Read the latest versions.
    Read,
    /// Read the latest versions, and also the old ones and the deleted names.
    ReadPast,
}

#[derive(Default)]
struct Tally {
    waits: Vec<Duration>,
    failed: u64,
}

pub fn command(args: &Args) -> Result<()> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build()?.block_on(async {
        let mut options = Options::default();
        options.freshness = Freshness::SinceOpen;
        let project = Keel::open_with(options).await?.project(&args.project).await?;
        if args.operation == Operation::Fill {
            return fill(&project, args.files).await;
        }
        let (began, tally) = (Instant::now(), Arc::default());
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            outcome = offer(args, &project, &tally) => outcome?,
            _ = terminate.recv() => {}
        }
        tally.lock().print(began.elapsed());
        Ok(())
    })
}

async fn fill(project: &Project, files: u64) -> Result<()> {
    let mut files = Vec::from_iter((0..files).map(File));
    files.sort_by_cached_key(|file| scramble(!file.0));
    let first = files.iter().map(|file| tokio::spawn(create(project.clone(), *file)));
    stream::iter(first).buffer_unordered(WIDTH).map(|done| done?).try_collect::<()>().await?;
    let second = files.iter().map(|file| tokio::spawn(age(project.clone(), *file)));
    stream::iter(second).buffer_unordered(WIDTH).map(|done| done?).try_collect().await
}

async fn create(project: Project, file: File) -> Result<()> {
    save(&project, file, &file.path(), Edition::FIRST).await?;
    if file.past() == Past::HadScratch {
        save(&project, file, &file.scratch_path(), Edition::SCRATCH).await?;
    }
    Ok(())
}

async fn age(project: Project, file: File) -> Result<()> {
    match file.past() {
        Past::SavedOnce => {}
        Past::SavedTwice => _ = save(&project, file, &file.path(), Edition::SECOND).await?,
        Past::HadScratch => _ = project.remove(&file.scratch_path(), Condition::Always).await?,
    }
    Ok(())
}

async fn save(project: &Project, file: File, path: &str, edition: Edition) -> keel::Result<VersionNumber> {
    Ok(project.write(path, file.content(edition).to_vec(), Condition::Always).await?.version)
}

/// Counts the calls that found the ring unavailable. Any other failure, and any wrong answer, ends the load.
async fn offer(args: &Args, project: &Project, tally: &Arc<Mutex<Tally>>) -> Result<()> {
    let (began, seed) = (Instant::now(), crate::clock::unix_us().cast_unsigned());
    let calls = stream::iter(0..u64::from(args.rate) * u64::from(args.seconds)).then(async |nth| {
        let due = began + Duration::from_secs_f64(nth as f64 / f64::from(args.rate));
        sleep_until(due).await;
        (due, scramble(scramble(seed) ^ nth))
    });
    let is_in_time = |_: &_| std::future::ready(began.elapsed().as_secs() <= args.seconds.into());
    let start = |(due, random)| {
        let (operation, file) = (args.operation, args.draw(random));
        let (project, tally) = (project.clone(), Arc::clone(tally));
        tokio::spawn(async move {
            let outcome = call(operation, &project, file, random).await;
            tally.lock().count(due, outcome)
        })
    };
    calls.take_while(is_in_time).map(start).buffer_unordered(WIDTH).map(|done| done?).try_collect().await
}

impl Args {
    fn draw(&self, random: u64) -> File {
        if !self.skewed {
            return File(random % self.files);
        }
        let rank = (self.files as f64).powf(random as f64 / u64::MAX as f64) as u128 - 1;
        File((rank * SPREAD % u128::from(self.files)) as u64)
    }
}

async fn call(operation: Operation, project: &Project, file: File, random: u64) -> Result<()> {
    let path = file.path();
    if operation == Operation::Save {
        let number = save(project, file, &path, Edition::later(random)).await?;
        ensure!(number > file.latest(), "wrong answer: {path} was saved as version {number}");
        return Ok(());
    }
    let reader = project.open(&path).await?;
    let (number, bytes) = (reader.version(), reader.read_at(0, 100).await?);
    let is_right = Edition::of(&bytes).is_some_and(|edition| {
        let is_due = if edition.is_later() { number > file.latest() } else { edition.0 == number.0 };
        is_due && number >= file.latest() && *bytes == *file.content(edition)
    });
    ensure!(is_right, "wrong answer: version {number} of {path}");
    if operation == Operation::ReadPast { read_past(project, file).await } else { Ok(()) }
}

async fn read_past(project: &Project, file: File) -> Result<()> {
    let (path, edition) = match file.past() {
        Past::SavedOnce | Past::SavedTwice => (file.path(), Edition::FIRST),
        Past::HadScratch => (file.scratch_path(), Edition::SCRATCH),
    };
    let bytes = project.open_version(&path, VersionNumber(1)).await?.read_at(0, 100).await?;
    ensure!(*bytes == *file.content(edition), "wrong answer: version 1 of {path}");
    match project.stat(&file.scratch_path()).await {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error.into()),
        Ok(_) => bail!("wrong answer: {} exists", file.scratch_path()),
    }
}

impl Tally {
    fn count(&mut self, due: Instant, outcome: Result<()>) -> Result<()> {
        let Err(error) = outcome else {
            self.waits.push(due.elapsed());
            return Ok(());
        };
        let kind = error.downcast_ref().map(keel::Error::kind);
        if !matches!(kind, Some(ErrorKind::Unavailable | ErrorKind::OutcomeUnknown)) {
            return Err(error);
        }
        if self.failed == 0 {
            eprintln!("{error:#}");
        }
        self.failed += 1;
        Ok(())
    }

    fn print(&mut self, took: Duration) {
        self.waits.sort_unstable();
        let (done, failed) = (self.waits.len(), self.failed);
        let [median, p99] = [50, 99].map(|percent| {
            self.waits.get(done * percent / 100).map_or(f64::NAN, |it| it.as_secs_f64() * 1e3)
        });
        let rate = done as f64 / took.as_secs_f64();
        println!("done={done} failed={failed} per_s={rate:.0} p50_ms={median:.1} p99_ms={p99:.1}");
    }
}
