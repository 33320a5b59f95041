//! `keel doctor`: whether this machine, and its network path to every server, are fit for Keel.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::join_all;
use keel_admin::status::FULL_PERCENT;
use keel_admin::{Operator, Remote};
use keel_client::{Client, User};
use keel_proof::limits::CLOCK_TOLERANCE;
use keel_proof::{RingId, Server, Verifier};
use keel_server::{Folder, space_under};
use keel_wire::admin::Space;
use serde_json::json;

use super::status::NEEDS_ATTENTION;
use super::{link, words};
use crate::commands::serve::primaries_in;
use crate::commands::user::Options;
use crate::commands::user::user_ctx::UserCtx;

/// How often each server is pinged. The quickest ping counts, since the first includes connecting.
const PINGS: usize = 4;
const SYNCS: usize = 9;

/// The delays that count as a problem. A leader has about 100 ms of slack for a save, which takes three one-way
/// trips and two syncs.
const SLOW_NETWORK: Duration = Duration::from_millis(30);
const SLOW_SYNC: Duration = Duration::from_millis(20);

/// Check clocks, disks, ports and round trips from this machine, or measure its link to another site.
#[derive(clap::Args)]
pub struct Args {
    /// On a server: its folder, whose config and disk are checked too. No profile is needed then.
    #[arg(group = "subject")]
    folder: Option<PathBuf>,
    /// Be the far end for --link, for ten minutes. Open the port for TCP and UDP.
    #[arg(long, value_name = "ADDRESS:PORT", group = "subject")]
    listen: Option<String>,
    /// Measure loss and bandwidth to a machine that runs --listen. It fills the link while it lasts.
    #[arg(long, value_name = "HOST:PORT", group = "subject")]
    link: Option<String>,
    /// How long each of the four measurements of --link lasts.
    #[arg(long, value_name = "TIME", default_value = "5s", requires = "link")]
    each: humantime::Duration,
}

struct Check {
    subject: String,
    measured: String,
    problems: Vec<String>,
}

pub async fn run(args: &Args, options: &Options) -> Result<ExitCode> {
    if let Some(address) = &args.listen {
        return link::listen(address).await;
    }
    if let Some(address) = &args.link {
        return link::measure(address, args.each.into(), options.json).await;
    }
    let (user, mut checks) = match &args.folder {
        Some(folder) => at_machine(Folder::new(folder))?,
        None => {
            let user = UserCtx::open(options)?.user.clone();
            // If no server answers, the checks below say so.
            _ = user.client().refresh_layout().await;
            (user, Vec::new())
        }
    };
    let operator = Operator::remote(user);
    checks
        .extend(join_all(operator.directory().servers.values().map(|server| call(&operator, server))).await);
    checks.extend(restarts(&operator).await);
    let sound = checks.iter().all(|check| check.problems.is_empty());
    if options.json {
        for Check { subject, measured, problems } in checks {
            say!("{}", json!({ "subject": subject, "measured": measured, "problems": problems }));
        }
    } else {
        let row = |Check { subject, measured, problems }| {
            vec![subject, measured, if problems.is_empty() { "ok".into() } else { problems.join("; ") }]
        };
        say!("{}", words::columns(&["CHECKED", "MEASURED", "VERDICT"], checks.into_iter().map(row)));
    }
    Ok(ExitCode::from(if sound { 0 } else { NEEDS_ATTENTION }))
}

fn at_machine(folder: Folder) -> Result<(User, Vec<Check>)> {
    let primaries = primaries_in(&folder);
    let (first, others) = primaries.split_first().unwrap_or((&folder, &[]));
    let (user, mut checks) = at_server(first)?;
    for other in others {
        checks.extend(at_server(other)?.1);
    }
    Ok((user, checks))
}

fn at_server(folder: &Folder) -> Result<(User, Vec<Check>)> {
    folder.check_config()?;
    let (config, directory, identity) = (folder.config()?, folder.directory()?, folder.identity()?.public());
    let me = directory.servers.values().find(|server| server.identity == identity);
    let me = me.ok_or(keel_server::Error::NotListed(identity))?.clone();
    let sync =
        sync_time(folder.path()).with_context(|| format!("cannot write in {}", folder.path().display()))?;
    let mut disk =
        Check { subject: "this disk".into(), measured: format!("sync {sync:.1?}"), problems: Vec::new() };
    if sync > SLOW_SYNC {
        disk.problems
            .push("every save waits for two syncs, and leaders here may be deposed: use an SSD".into());
    }
    disk.add_disk_usage(space_under(folder.path()));
    let own = (config.listen.clone().unwrap_or(me.address.clone()), config.open_port(&me));
    let metrics = config.metrics.iter().map(|address| (address.clone(), keel_net::listen(address)));
    let ports = [own].into_iter().chain(metrics).map(|(address, listener)| {
        let (measured, problems) = match listener {
            Ok(_) => ("free".into(), Vec::new()),
            // If some other program has the port, calling this server will fail below.
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => ("in use".into(), Vec::new()),
            Err(error) => ("-".into(), vec![format!("cannot listen there: {error}; see server.toml")]),
        };
        Check { subject: format!("port {address}"), measured, problems }
    });
    let client = Client::new(Arc::new(directory), me.site, Verifier::default());
    Ok((client.user(keel_net::random_key()), [disk].into_iter().chain(ports).collect()))
}

/// Whether the rings can resume by themselves after a restart, and why any has not (rule R1).
async fn restarts(operator: &Operator<Remote>) -> Vec<Check> {
    let directory = operator.directory();
    let measured = match directory.vouchers(RingId::CATALOG).count() {
        0 => "no secondaries: if members reboot together while one is down, their ring waits for you".into(),
        sites => format!("secondaries at {sites} sites can show that the members' disks are not old"),
    };
    let rings = operator.survey().await.rings;
    let waiting = rings.iter().filter_map(|(id, ring)| {
        let problems = vec![ring.why_it_waits(directory)?];
        Some(Check { subject: words::ring(directory, *id), measured: "waits".into(), problems })
    });
    [Check { subject: "restarts".into(), measured, problems: Vec::new() }]
        .into_iter()
        .chain(waiting)
        .collect()
}

/// The median time to write and sync one page.
fn sync_time(folder: &Path) -> Result<Duration> {
    let (mut file, mut times) = (tempfile::tempfile_in(folder)?, Vec::new());
    for _ in 0..SYNCS {
        let began = Instant::now();
        file.write_all(&[1; 4096]).and_then(|()| file.sync_data())?;
        times.push(began.elapsed());
    }
    times.sort_unstable();
    Ok(times[SYNCS / 2])
}

/// Pings a server, and checks its round trip, its clock and its disk.
async fn call(operator: &Operator<Remote>, server: &Server) -> Check {
    let mut check = Check { subject: server.name.clone(), measured: "-".into(), problems: Vec::new() };
    let mut answers = Vec::new();
    while answers.len() < PINGS
        && let Some((holdings, took)) = operator.holdings(&[server.id]).await.remove(&server.id)
    {
        answers.push((took, keel_net::now() - took / 2, holdings));
    }
    let Some((took, ours, holdings)) = answers.into_iter().min_by_key(|(took, ..)| *took) else {
        let why = operator.trouble_with(server.id).map_or("does not answer".into(), |why| why.to_string());
        check.problems.push(format!("{} {why}", server.address));
        return check;
    };
    let (ahead, behind) = (holdings.clock.since(ours), ours.since(holdings.clock));
    let listed = 2 * operator.directory().delay(operator.user().client().site(), server.site);
    let sign = if behind > ahead { '-' } else { '+' };
    let skew = ahead.max(behind);
    check.measured = format!("round trip {} ms, clock {sign}{} ms", took.as_millis(), skew.as_millis());
    if took > listed + SLOW_NETWORK {
        check.problems.push(format!(
            "the cluster's file says {} ms, and leaders are timed by that",
            listed.as_millis()
        ));
    }
    if skew > CLOCK_TOLERANCE / 3 + took / 2 {
        check
            .problems
            .push(format!("set its clock or this one: members {CLOCK_TOLERANCE:?} apart stop voting"));
    }
    check.add_disk_usage(holdings.fullest_disk);
    check
}

impl Check {
    fn add_disk_usage(&mut self, space: Option<Space>) {
        let Some(used) = space.map(words::used_percent) else { return };
        self.measured += &format!(", disk {used}% used");
        self.problems.extend((used > FULL_PERCENT).then(|| "its disk is nearly full".into()));
    }
}
