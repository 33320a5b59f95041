//! `keel admin balance`.

use anyhow::{Context, Result};
use keel_admin::balance::{decisions, new_policy};
use keel_admin::{Operator, Remote};
use keel_client::Recency;
use keel_proof::ServerId;
use keel_proof::balance::{Limits, Policy};
use keel_proof::catalog::Record;

use super::admin_ctx::AdminCtx;
use crate::commands::typed;
use crate::commands::user::exit::{note, usage};
use crate::commands::user::show::date;

/// Have Keel split busy rings, even out its primaries and replace dead ones by itself.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Sign the policy. A limit that you do not name keeps its value, which at first is the default.
    Set(Changes),
    /// Order no more splits or moves. A server that is already copying a ring still takes its seat.
    Pause,
    /// Go on after a pause.
    Resume,
    /// Show the policy, and the latest decision about each ring.
    Show,
}

#[derive(clap::Args)]
pub struct Changes {
    /// Split a ring that takes more updates a second than this. [default: 2000]
    #[arg(long, value_name = "RATE")]
    busier_than: Option<u32>,
    /// Split a ring whose versions take more than this. [default: 1TB]
    #[arg(long, value_name = "SIZE", value_parser = typed::size)]
    larger_than: Option<u64>,
    /// Split inside any project, whatever its owners have set. That shows everyone the start of one file's name, with
    /// its folders. [default: no]
    #[arg(long, value_name = "yes|no", value_parser = clap::builder::BoolishValueParser::new(), hide_possible_values = true)]
    split_by_name: Option<bool>,
    /// Split nothing once there are this many rings. [default: 1024]
    #[arg(long, value_name = "COUNT")]
    most_rings: Option<u32>,
    /// How many rings may be moving at one time. [default: 8]
    #[arg(long, value_name = "COUNT")]
    at_once: Option<u32>,
    /// How long a seat that has moved must stay before it moves again. [default: 10m]
    #[arg(long, value_name = "TIME", value_parser = seconds)]
    rest: Option<u32>,
    /// Replace a primary that has been silent for this long. [default: 1h]
    #[arg(long, value_name = "TIME", value_parser = seconds)]
    replace_after: Option<u32>,
    /// Leave dead primaries to the administrators.
    #[arg(long, conflicts_with = "replace_after")]
    never_replace: bool,
    /// How often the load is measured. [default: 3s]
    #[arg(long, value_name = "TIME", value_parser = seconds)]
    period: Option<u32>,
    /// Servers or sites that must get no new seats. This replaces the previous list; give no names to empty it.
    #[arg(long, value_name = "NAMES", value_delimiter = ',', num_args = 0..)]
    except: Option<Vec<String>>,
}

pub async fn run(admin_ctx: &AdminCtx, command: &Command) -> Result<()> {
    let current = admin_ctx.directory().policy.clone();
    let mut policy = match (command, current) {
        (Command::Set(changes), current) => changes.applied_to(admin_ctx, current)?,
        (_, None) => {
            return usage("there is no policy for balancing; sign one with `keel admin balance set`");
        }
        (Command::Show, Some(policy)) => return show(admin_ctx, &policy).await,
        (Command::Pause, Some(policy)) => Policy { paused: true, ..policy },
        (Command::Resume, Some(policy)) => Policy { paused: false, ..policy },
    };
    // A drain adds its servers only to a policy that is in force.
    let has_own_list = matches!(command, Command::Set(Changes { except: Some(_), .. }));
    if admin_ctx.directory().policy_in_force().is_none() && !has_own_list {
        let drained = admin_ctx.operator.survey().await.all_drained(admin_ctx.directory());
        for (site, primaries) in admin_ctx.directory().groups() {
            if primaries.iter().all(|server| drained.contains(&server.id)) {
                policy.except.insert(Policy::whole_site(site));
            }
        }
        policy.except.extend(drained);
    }
    say!("{}", keel_admin::words::policy(admin_ctx.directory(), &policy));
    if matches!(command, Command::Set(_)) {
        admin_ctx.confirm("Sign this policy? Splits cannot be undone.")?;
    }
    publish(admin_ctx, &admin_ctx.operator, policy).await?;
    say!("The catalog has the policy.");
    Ok(())
}

/// What stands for these primaries and sites in a policy's list.
pub fn excepted(admin_ctx: &AdminCtx, names: &[String]) -> Result<Vec<ServerId>> {
    let (directory, mut ids) = (admin_ctx.directory(), admin_ctx.servers(names)?);
    ids.retain(|id| directory.primaries().any(|server| server.id == *id));
    ids.extend(names.iter().filter_map(|name| directory.site_named(name)).map(Policy::whole_site));
    Ok(ids)
}

/// How a command changes the policy's list of the servers and sites that get no seats.
#[derive(Clone, Copy)]
pub enum Exceptions<'a> {
    Add(&'a [ServerId]),
    Remove(&'a [ServerId]),
}

/// Has balancing go by what a command does to some servers' seats. The command goes on even if this fails.
pub async fn amend(admin_ctx: &AdminCtx, exceptions: Exceptions<'_>) {
    // The plan may have waited for its answer, and someone may have changed the policy meanwhile.
    _ = admin_ctx.user_ctx.user.client().refresh_layout().await;
    let operator = Operator::remote(admin_ctx.user_ctx.user.clone());
    if let Some(mut policy) = operator.directory().policy_in_force().cloned() {
        let changed: Vec<_> = match exceptions {
            Exceptions::Add(ids) => ids.iter().copied().filter(|id| policy.except.insert(*id)).collect(),
            Exceptions::Remove(ids) => ids.iter().copied().filter(|id| policy.except.remove(id)).collect(),
        };
        if !changed.is_empty() {
            let names = keel_admin::words::excepted(admin_ctx.directory(), changed);
            match (publish(admin_ctx, &operator, policy).await, exceptions) {
                (Ok(()), Exceptions::Add(_)) => {
                    say!(
                        "Balancing now gives no seat to {names}; `keel admin balance set --except` changes that."
                    )
                }
                (Err(error), Exceptions::Add(_)) => {
                    note!(
                        "keel: balancing may give seats to {names} again; run this once more later: {error}"
                    )
                }
                (Ok(()), Exceptions::Remove(_)) => say!("Balancing no longer excepts {names}."),
                (Err(error), Exceptions::Remove(_)) => note!("keel: the policy is not changed: {error}"),
            }
        }
    }
    if let Exceptions::Remove(ids @ [_, ..]) = exceptions {
        warn_of_exceptions(admin_ctx, ids).await;
    }
}

/// Names those of these primaries that the policy still excepts, as it does if it names their whole site.
async fn warn_of_exceptions(admin_ctx: &AdminCtx, ids: &[ServerId]) {
    let client = admin_ctx.user_ctx.user.client();
    _ = client.refresh_layout().await;
    let directory = client.directory();
    let Some(policy) = &directory.policy else { return };
    for server in directory.primaries().filter(|it| ids.contains(&it.id) && policy.excepts(it)) {
        let name = &server.name;
        note!(
            "keel: balancing still gives no seat to {name}; `keel admin balance set --except` changes that"
        );
    }
}

/// Publishes a policy that names the catalog's current committee, which keeps the proofs of its decisions short.
async fn publish(admin_ctx: &AdminCtx, operator: &Operator<Remote>, policy: Policy) -> Result<()> {
    let catalog = new_policy(admin_ctx.user_ctx.user.client(), policy.limits).catalog;
    Ok(operator
        .publish(&admin_ctx.keyring, vec![Record::Policy(Box::new(Policy { catalog, ..policy }))])
        .await?)
}

async fn show(admin_ctx: &AdminCtx, policy: &Policy) -> Result<()> {
    say!("{}", keel_admin::words::policy(admin_ctx.directory(), policy));
    for decision in decisions(&admin_ctx.user_ctx.user, Recency::Fresh).await? {
        let (ring, text) =
            (decision.change.ring(), keel_admin::words::decision(admin_ctx.directory(), &decision));
        say!("{}  ring {ring}: {text}", date(decision.time));
    }
    Ok(())
}

impl Changes {
    fn applied_to(&self, admin_ctx: &AdminCtx, current: Option<Policy>) -> Result<Policy> {
        let mut policy =
            current.unwrap_or_else(|| new_policy(admin_ctx.user_ctx.user.client(), Limits::default()));
        let old = policy.limits;
        policy.limits = Limits {
            period_s: self.period.unwrap_or(old.period_s),
            ring_updates_per_s: self.busier_than.unwrap_or(old.ring_updates_per_s),
            ring_bytes: self.larger_than.unwrap_or(old.ring_bytes),
            most_rings: self.most_rings.unwrap_or(old.most_rings),
            at_once: self.at_once.unwrap_or(old.at_once),
            rest_s: self.rest.unwrap_or(old.rest_s),
            replace_after_s: self.replace_after.or(old.replace_after_s).filter(|_| !self.never_replace),
            split_by_name: self.split_by_name.unwrap_or(old.split_by_name),
        };
        if let Some(names) = &self.except {
            policy.except = excepted(admin_ctx, names)?.into_iter().collect();
        }
        policy.limits.check().map_or_else(|why| usage(why.to_string()), |()| Ok(policy))
    }
}

fn seconds(text: &str) -> Result<u32> {
    let time = typed::duration(text).map_err(anyhow::Error::msg)?;
    time.as_secs().try_into().context("that is too long")
}
