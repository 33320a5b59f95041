//! The large file, and the `keel` processes that move it. The file is generated and checked a megabyte at a time,
//! so it is never held whole.

use std::io::{Read, Write, pipe};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::process::Command;
use tokio::task::spawn_blocking;

use crate::cluster::peak_memory;
use crate::load::content::ContentGenerator;
use crate::plan::FileId;

pub const MEGABYTE: u64 = 1_000_000;
pub const ADDRESS: &str = "keel://demo/large";

const LOOK_EVERY: Duration = Duration::from_millis(20);

pub struct Copied {
    pub took: Duration,
    pub peak_memory: u64,
}

/// The file's megabyte with this number. No two are alike.
pub fn megabyte(number: u64) -> ContentGenerator {
    ContentGenerator::new(0, FileId { project: 0, number: 0 }, number, MEGABYTE)
}

/// Pipes the file into a command.
pub async fn feed(mut keel: Command, megabytes: u64) -> Result<Copied> {
    let (input, mut writer) = pipe()?;
    keel.stdin(input).stdout(Stdio::null());
    let fed =
        spawn_blocking(move || (0..megabytes).try_for_each(|at| writer.write_all(&megabyte(at).bytes())));
    let copied = time(keel).await?;
    Ok(fed.await?.map(|()| copied)?)
}

/// Checks that a command prints the file.
pub async fn check(mut keel: Command, megabytes: u64) -> Result<Copied> {
    let (mut reader, output) = pipe()?;
    keel.stdout(output);
    let checked = spawn_blocking(move || {
        let mut bytes = vec![0; MEGABYTE as usize];
        for at in 0..megabytes {
            reader.read_exact(&mut bytes)?;
            ensure!(megabyte(at).matches(0, MEGABYTE, &bytes), "megabyte {at} is not what was saved");
        }
        ensure!(reader.read(&mut bytes)? == 0, "more was read than was saved");
        Ok(())
    });
    let copied = time(keel).await;
    checked.await?.and(copied)
}

/// Runs the command, and measures its time and its peak memory.
pub async fn time(mut keel: Command) -> Result<Copied> {
    let (began, mut most) = (Instant::now(), 0);
    let mut child = keel.spawn().context("cannot run `keel`; build it with `-p keel-cli`")?;
    // The command holds the other end of a pipe, which must close when the child exits.
    drop(keel);
    loop {
        most = most.max(child.id().map_or(0, peak_memory));
        if let Ok(status) = tokio::time::timeout(LOOK_EVERY, child.wait()).await {
            ensure!(status?.success(), "`keel` failed");
            return Ok(Copied { took: began.elapsed(), peak_memory: most });
        }
    }
}
