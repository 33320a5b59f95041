//! `keel admin prepare`, `init`, `add` and `remove`: which servers are in the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use keel_admin::Survey;
use keel_client::{Pick, Recency};
use keel_net::random_key;
use keel_proof::catalog::Record;
use keel_proof::{
    Directory, Document, Hash, Layout, RingId, RingPlan, Role, Server, ServerId, SiteId, VotingKeys,
};
use keel_server::Folder;

use super::admin_ctx::AdminCtx;
use super::cluster_spec::{ClusterSpec, Keys, MOST_PRIMARIES, Numbered};
use super::reconcile::restore_layout;
use super::server_names::{NUMBER_MARK, machine_of, servers};
use super::words;
use crate::commands::files;
use crate::commands::user::exit::{unavailable, usage};

/// On a new server: make its private keys, and print its public keys as a line for the cluster's file.
#[derive(clap::Args)]
pub struct Prepare {
    /// The server's folder, such as /var/lib/keel.
    folder: PathBuf,
    /// Make a secondary, which only serves reads and is a member of no ring.
    #[arg(long)]
    secondary: bool,
    /// How many primaries this machine runs. One uses up to two or three cores.
    #[arg(long, value_name = "COUNT", default_value_t = 1, conflicts_with = "secondary")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=i64::from(MOST_PRIMARIES)))]
    primaries: u8,
}

#[derive(clap::Args)]
pub struct Files {
    /// The cluster's file, which lists the administrators, sites and servers. docs/run/set-up.md has an example.
    file: PathBuf,
    /// Where to write a folder for each new server. Copy its files into that server's own folder.
    #[arg(long, value_name = "FOLDER", default_value = "keel-servers")]
    out: PathBuf,
}

/// How long `remove` waits for the rings to do without a server's copy. A member that has just started takes a moment
/// to count its content.
const REMOVE_PATIENCE: Duration = Duration::from_secs(20);

/// How far the numbers of new rings may leap.
const LONGEST_LEAP: u32 = 1_000_000;

/// Take servers that have no seat left out of the cluster for good.
#[derive(clap::Args)]
pub struct Remove {
    /// Servers, or whole sites.
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
    /// Their disks are gone for good, so do not wait until the rings can do without their copies.
    #[arg(long)]
    lost: bool,
    /// With --lost: they still answer, but are in other hands.
    #[arg(long, requires = "lost")]
    stolen: bool,
}

pub fn prepare(args: &Prepare) -> Result<()> {
    let whole = Folder::new(&args.folder);
    if whole.is_created() || whole.nth(1).is_created() {
        return Err(keel_server::Error::AlreadyCreated(args.folder.clone()).into());
    }
    let mut line = Vec::new();
    for number in 1..=args.primaries {
        let (identity, voting) =
            (random_key(), (!args.secondary).then(|| VotingKeys::make(|_| random_key())));
        let folder = if args.primaries == 1 { whole.clone() } else { whole.nth(number) };
        folder.create(&identity, voting.as_ref())?;
        line.push(
            Keys { identity: identity.public(), voting: voting.as_ref().map(VotingKeys::public) }.to_string(),
        );
    }
    say!("{}", line.join(","));
    Ok(())
}

pub fn init(args: &Files) -> Result<()> {
    let (cluster_spec, directory_file) =
        (ClusterSpec::read_to_found(&args.file)?, args.out.join("founding.keel"));
    ensure!(
        !directory_file.exists(),
        "{} exists; founding again would make another cluster",
        directory_file.display()
    );
    let (mut sites, mut servers) = ((0..).map(SiteId), (0..).map(ServerId));
    let Numbered { sites, servers, voting } =
        cluster_spec.numbered(|_| sites.next().unwrap_or_default(), |_| servers.next().unwrap_or_default());
    let (name, administrators) = (cluster_spec.name.clone(), cluster_spec.administrators()?);
    super::cluster_spec::require_majority(&administrators)?;
    let layout = Layout { name, time: keel_net::now(), administrators, sites, servers, voting };
    let directory = Directory::new(layout.found()?)?;
    directory
        .servers
        .values()
        .try_for_each(|server| write_server_files(&cluster_spec, &directory, server, &args.out))?;
    files::write(&directory_file, &directory.directory_file().to_text())?;

    let faults = directory.rings[&RingId::CATALOG].faults();
    say!("Founded {}, cluster {}.", cluster_spec.name, directory.cluster);
    say!("It has {} rings, of which the largest have f = {faults}.", directory.rings.len());
    if directory.policy.is_some() {
        say!("It balances itself over its groups of primaries; see `keel admin balance show`.");
    }
    say!("Copy the files in {}/NAME into {} on each server.", args.out.display(), cluster_spec.folder);
    Ok(())
}

/// Writes the files that a server needs in addition to its keys.
fn write_server_files(
    cluster_spec: &ClusterSpec,
    directory: &Directory,
    server: &Server,
    out: &Path,
) -> Result<()> {
    let folder = folder_of(server, out);
    let unit = cluster_spec.unit(&server.name)?;
    let unit_file = out.join(machine_of(&server.name)).join("keel.service");
    fs::create_dir_all(folder.path())
        .and_then(|()| fs::write(&unit_file, unit))
        .with_context(|| format!("cannot write {}", unit_file.display()))?;
    folder.keep(&directory.directory_file())?;
    Ok(folder.configure(&cluster_spec.config(&server.name)?)?)
}

fn folder_of(server: &Server, out: &Path) -> Folder {
    Folder::new(out.join(server.name.replace(NUMBER_MARK, "/")))
}

/// Rule W21: a server that the catalog has lost may have the only proof of its rings.
fn say_how_to_start(Server { name, role, .. }: &Server, out: &Path) {
    let name = machine_of(name);
    say!("Copy the files in {} to {name}, and start it.", out.join(name).display());
    if *role == Role::Primary {
        say!("  If it has run before, start it with the files that it has, and run `keel status`.");
    }
}

/// Whether this server's files have all been written. A folder of its name may be that of a server which was removed.
fn has_files(server: &Server, out: &Path) -> bool {
    let folder = folder_of(server, out);
    let lists_it =
        |it: Directory| it.servers.get(&server.id).is_some_and(|it| it.identity == server.identity);
    folder.config().is_ok() && folder.directory().is_ok_and(lists_it)
}

pub async fn add(admin_ctx: &mut AdminCtx, args: &Files) -> Result<()> {
    let (cluster_spec, old) = (ClusterSpec::read(&args.file)?, admin_ctx.directory());
    ensure!(
        cluster_spec.name == old.founding.name,
        "the file is for {}, and your profile is not",
        cluster_spec.name
    );
    if cluster_spec.administrators()? != old.administrators {
        let keys = Vec::from_iter(old.administrators.keys.iter().map(ToString::to_string));
        return usage(format!(
            "the file's administrators are not the cluster's, so nothing was changed. Only `keel admin rotate` changes them. \
             To keep them, put this in the file:\nadministrators = {keys:?}\nthreshold = {}",
            old.administrators.threshold
        ));
    }
    // A server that is new to the catalog may have been added before a loss, and have a ring's last copy.
    let mut unlisted = number_after(old, &cluster_spec).servers;
    unlisted.retain(|server| server.role == Role::Primary && !old.servers.contains_key(&server.id));
    let is_shut_out = admin_ctx.face_a_lost_rotation().await;
    if !is_shut_out {
        restore_layout(admin_ctx, &unlisted).await?;
    }
    let old = admin_ctx.directory();
    let wanted = number_after(old, &cluster_spec);
    let mut records = differences(old, &wanted)?;
    let survey = admin_ctx.operator.survey().await;
    if is_shut_out || admin_ctx.operator.catalog_has_stopped(&survey).await {
        return introduce(admin_ctx, args, &cluster_spec, records).await;
    }
    let rings = missing_rings(old, &wanted, &survey);
    records.extend(rings.iter().cloned().map(Record::Ring));

    let mut new = old.clone();
    records.iter().for_each(|record| new.amend(record.clone()));
    if !records.is_empty() {
        records.iter().for_each(|record| say!("{}", words::record(&new, record)));
        check_addresses(admin_ctx, &new).await?;
        admin_ctx.confirm("Publish this?")?;
        let operator = &admin_ctx.operator;
        let orders = operator.sign_publication(&admin_ctx.keyring, operator.amending(records)).await?;
        // The signatures may have taken hours.
        check_addresses(admin_ctx, &new).await?;
        // Another `add` may have given one of these names to another key, which has another id.
        if admin_ctx
            .user_ctx
            .user
            .fresh_directory()
            .await?
            .servers
            .keys()
            .any(|id| !new.servers.contains_key(id))
        {
            return Err(keel_admin::Error::Changed("layout/servers".into()).into());
        }
        operator.submit_publication(orders).await?;
        admin_ctx.user_ctx.remember()?;
    }
    // A server listens where its own founding.keel says, and no other server would reach it there to tell it more.
    let has_moved = |server: &&Server| {
        let written = folder_of(server, &args.out).directory().ok();
        let mut known = written.iter().chain([old]).filter_map(|it| it.servers.get(&server.id));
        known.any(|it| it.identity == server.identity && it.address != server.address)
    };
    for server in wanted.servers.iter().filter(has_moved) {
        let proven = admin_ctx.user_ctx.user.client().directory().directory_file().open()?;
        require_record(&server.name, proven.servers.get(&server.id) == Some(server))?;
        write_server_files(&cluster_spec, &proven, server, &args.out)?;
        let name = machine_of(&server.name);
        let folder = args.out.join(name);
        say!(
            "Copy the files in {} to {name}, and start it again. Only founding.keel is needed.",
            folder.display()
        );
    }
    // This includes servers that an interrupted run published.
    let lacks_files =
        |server: &&Server| !old.founding.servers.contains(server) && !has_files(server, &args.out);
    for server in wanted.servers.iter().filter(lacks_files) {
        let proven = admin_ctx.user_ctx.user.client().directory().directory_file().open()?;
        require_record(&server.name, proven.servers.get(&server.id) == Some(server))?;
        write_server_files(&cluster_spec, &proven, server, &args.out)?;
        say_how_to_start(server, &args.out);
    }
    // This includes rings that an earlier run founded, since they may have had no quorum then.
    let is_added = |ring: &RingId| !old.founding.rings.iter().any(|plan| plan.ring == *ring);
    let user = &admin_ctx.user_ctx.user;
    let added = new
        .rings
        .values()
        .filter(|it| is_added(&it.ring) && old.passed_over().all(|unread| unread != it.ring));
    for founded in added {
        if !user.has_news_for_a_new_ring().await? {
            break;
        }
        user.import_all_news(&founded.range).await.context(
            "a new ring has not learnt who is revoked and who is in which group; start its servers, and it will, as \
             `keel status` shows",
        )?;
    }
    say!("The cluster lists all that the file does. `keel admin rebalance` gives new primaries their share.");
    if new.policy.is_none() && new.groups().values().all(|primaries| primaries.len() > 1) {
        say!(
            "Each site now has several primaries. After `keel admin balance set`, Keel shares the load out by itself."
        );
    }
    for ring in old.passed_over() {
        say!("The catalog lacks the projects of {}. Run `keel admin recover`.", words::ring(old, ring));
    }
    Ok(())
}

/// Refuses changed addresses that would cut off a running server, or leave the catalog with no quorum. Every server
/// dials a new address at once, and only the catalog's quorum could correct it.
async fn check_addresses(admin_ctx: &AdminCtx, new: &Directory) -> Result<()> {
    let (operator, old) = (&admin_ctx.operator, admin_ctx.directory());
    let changed = old.servers.values().filter(|server| new.servers[&server.id] != **server);
    let check = async |before: &Server| {
        let after = &new.servers[&before.id];
        let (here, there) = tokio::join!(operator.answers_at(before), operator.answers_at(after));
        ensure!(
            there || !here,
            "{} answers at {}, and not at {}, so nothing was changed. Correct the file, or first move or stop the server",
            before.name,
            before.address,
            after.address
        );
        Ok(())
    };
    if try_join_all(changed.map(check)).await?.is_empty() {
        return Ok(());
    }
    // An address may answer this machine and no server. So the catalog must be able to do without the new ones, and
    // without a member that an earlier change has cut off.
    let survey = operator.survey().await;
    let ring = &survey.rings[&RingId::CATALOG];
    let catalog = ring.committee();
    let is_sure = |server: &ServerId| {
        let is_reached =
            ring.seats.get(server).is_some_and(|it| it.unheard.len() + 1 < catalog.members.len());
        is_reached && new.servers.get(server) == old.servers.get(server)
    };
    ensure!(
        catalog.servers().filter(is_sure).count() >= catalog.quorum(),
        "too few of the catalog's members ({}) are in touch and keep their addresses, so nothing was changed. Change \
         one address at a time, and wait until `keel status` shows that all is well",
        old.server_names(catalog.servers())
    );
    Ok(())
}

/// Adds only the new sites, servers and addresses among these records, which a recovery of the catalog may need.
async fn introduce(
    admin_ctx: &AdminCtx,
    args: &Files,
    cluster_spec: &ClusterSpec,
    mut records: Vec<Record>,
) -> Result<()> {
    let old = admin_ctx.directory();
    records.retain(|record| match record {
        // No introduction can change a site, not even one that only an earlier introduction has.
        Record::Site(site) if old.sites.get(&site.id) != Some(site) => !old.sites.contains_key(&site.id),
        Record::Server(_) => true,
        _ => old.is_unpublished(record),
    });
    if records.is_empty() {
        return unavailable(
            "the catalog has no quorum, so only new servers can be added, or addresses changed; see docs/run/runbook.md",
        );
    }
    let mut new = old.clone();
    records.iter().for_each(|record| new.amend(record.clone()));
    records.iter().for_each(|record| say!("{}", words::record(&new, record)));
    admin_ctx
        .confirm("The catalog has no quorum. Tell the primaries of this, so that they can be recovered?")?;
    admin_ctx.operator.introduce(&admin_ctx.keyring, records.clone()).await?;
    admin_ctx.user_ctx.remember()?;
    let directory = admin_ctx.user_ctx.user.client().directory();
    for record in &records {
        let Record::Server(server) = record else { continue };
        write_server_files(cluster_spec, &directory, server, &args.out)?;
        say_how_to_start(server, &args.out);
    }
    say!(
        "Then run `keel admin recover` from this profile, and this command again for whatever else the file changes."
    );
    Ok(())
}

/// Assigns ids to the file's sites and servers. Those that the cluster already has keep their ids.
///
/// ⚠ The catalog may have lost ids that it gave out (rule W21). So a new id is made from the site's name or the server's key.
fn number_after(old: &Directory, cluster_spec: &ClusterSpec) -> Numbered {
    let mut sites = BTreeSet::from_iter(old.sites.keys().copied());
    let mut servers = BTreeSet::from_iter(old.servers.keys().chain(old.departed.keys()).copied());
    let site = |name: &str| {
        let mut new = ids_from(name.as_bytes()).map(|bits| SiteId((bits >> 16) as u16));
        old.site_named(name).or_else(|| new.find(|id| sites.insert(*id))).expect("the ids never end")
    };
    let server = |name: &str| {
        let known = old.servers.values().find(|server| server.name == name).map(|server| server.id);
        let mut new = ids_from(&cluster_spec.identity_of(name).0).map(ServerId);
        known.or_else(|| new.find(|id| servers.insert(*id))).expect("the ids never end")
    };
    let mut numbered = cluster_spec.numbered(site, server);
    // A machine's line keeps the key of a primary that was removed, since the others go by their places in it.
    let is_removed = |server: &Server| {
        let is_on_its_machine = |it: &Server| machine_of(&it.name) == machine_of(&server.name);
        server.name.contains(NUMBER_MARK)
            && !old.servers.contains_key(&server.id)
            && old.departed.values().any(|it| it.identity == server.identity)
            && old.servers.values().any(is_on_its_machine)
    };
    for removed in numbered.servers.extract_if(.., |server| is_removed(server)) {
        numbered.voting.remove(&removed.id);
    }
    for server in &mut numbered.servers {
        if let Some(known) = old.servers.get(&server.id).filter(|it| old.is_one_site(it.site, server.site)) {
            server.site = known.site;
        }
    }
    numbered
}

/// Each has its highest bit set, since the founders' ids count from 0.
fn ids_from(seed: &[u8]) -> impl Iterator<Item = u32> + use<> {
    let hashes = std::iter::successors(Some(Hash::of_bytes(seed)), |last| Some(Hash::of_bytes(&last.0)));
    hashes.map(|Hash([a, b, c, d, ..])| u32::from_be_bytes([a | 0x80, b, c, d]))
}

/// The records to publish, so that the catalog lists the sites and servers that are `wanted`.
fn differences(old: &Directory, wanted: &Numbered) -> Result<Vec<Record>> {
    let is_missing = |record: Record| old.is_unpublished(&record) || old.lost().contains(&record.key());
    let sites = (wanted.sites.iter())
        .filter(|site| old.sites.get(&site.id) != Some(site) || is_missing(Record::Site((*site).clone())));
    let mut records: Vec<_> = sites.cloned().map(Record::Site).collect();
    let differs = |server: &&Server| {
        old.servers.get(&server.id) != Some(server) || is_missing(Record::Server((*server).clone()))
    };
    for server in wanted.servers.iter().filter(differs) {
        let mut known = old.servers.values().chain(old.departed.values());
        if let Some(known) = known.find(|known| known.id == server.id || known.identity == server.identity) {
            ensure!(
                *server == Server { address: server.address.clone(), ..known.clone() },
                "{} has the name or the key of a server that is, or was, in the cluster. Only an address can \
                 change: for anything else, prepare a new server under a new name",
                server.name
            );
        }
        records.push(Record::Server(server.clone()));
    }
    Ok(records)
}

/// The rings that founding the cluster today would create, for each pair of home site and f that has no ring yet.
fn missing_rings(old: &Directory, wanted: &Numbered, survey: &Survey) -> Vec<RingPlan> {
    let newcomers = wanted.voting.iter().filter(|(id, _)| !old.servers.contains_key(id));
    let voting: BTreeMap<_, _> = newcomers.chain(&survey.voting).map(|(id, key)| (*id, *key)).collect();
    let servers = wanted.servers.iter().filter(|server| voting.contains_key(&server.id)).cloned().collect();
    let (name, administrators) = (String::new(), old.administrators.clone());
    let today =
        Layout { name, time: keel_net::now(), administrators, sites: wanted.sites.clone(), servers, voting };
    let rings = today.found().into_iter().flat_map(|founding| founding.rings).skip(1);
    let missing =
        rings.filter(|plan| old.rings_for(plan.members[0].site, (plan.members.len() / 3) as u8).is_empty());
    // Rule W21: the catalog may have lost rings, and nobody need know of that. So the numbers leap by a hash of the plans.
    // A run that is repeated gets the same ones, and so finds its signatures.
    let (missing, era) = (Vec::from_iter(missing), survey.rings[&RingId::CATALOG].committee().era);
    let Hash([a, b, c, d, ..]) = Hash::of("keel/new-rings/1", &(era, &missing));
    let last = old.rings.keys().max().map_or(0, |last| last.0);
    let ids = (last + 1 + u64::from(u32::from_be_bytes([a, b, c, d]) % LONGEST_LEAP)..).map(RingId);
    let (appointment, ruleset) = (old.appointment(), old.level());
    ids.zip(missing).map(|(ring, plan)| RingPlan { ring, appointment, ruleset, ..plan }).collect()
}

pub async fn remove(admin_ctx: &mut AdminCtx, args: &Remove) -> Result<()> {
    restore_layout(admin_ctx, &[]).await?;
    let directory = admin_ctx.directory();
    let mut leavers = admin_ctx.servers(&args.names)?;
    check_removal(admin_ctx, &leavers, args).await?;
    let has_last_copies = !args.stolen && super::seats::warn_of_last_copies(admin_ctx, &leavers).await;
    leavers.retain(|server| directory.servers.contains_key(server));
    if leavers.is_empty() {
        check_removed(admin_ctx, &args.names).await?;
    } else {
        admin_ctx
            .confirm(&format!("Remove {} for good?", directory.server_names(leavers.iter().copied())))?;
        if let Err(error) = publish_removal(admin_ctx, &leavers, args).await {
            // The order of an earlier run, which was killed, may have applied meanwhile.
            let fresh = admin_ctx.user_ctx.user.fresh_directory().await;
            if !fresh.is_ok_and(|fresh| leavers.iter().all(|server| fresh.departed.contains_key(server))) {
                return Err(error);
            }
            // Being removed does not make a disk safe to wipe.
            check_removal(admin_ctx, &leavers, args).await?;
            check_removed(admin_ctx, &args.names).await?;
        }
    }
    let wipe = if args.lost || has_last_copies { "" } else { " wipe their disks," };
    say!("Removed. Stop them,{wipe} and take their lines out of the cluster's file.");
    admin_ctx.user_ctx.remember()
}

async fn publish_removal(admin_ctx: &AdminCtx, leavers: &[ServerId], args: &Remove) -> Result<()> {
    let (operator, directory) = (&admin_ctx.operator, admin_ctx.directory());
    let records = leavers.iter().map(|id| Record::Departure(directory.servers[id].clone())).collect();
    let orders = operator.sign_publication(&admin_ctx.keyring, operator.amending(records)).await?;
    // They may have been given seats while this waited for its answer and its signatures.
    let survey = check_removal(admin_ctx, leavers, args).await?;
    // The catalog checks too, by the members that it has been told of.
    for ring in survey.rings.values().filter(|ring| ring.has_certified()) {
        operator.announce(ring).await?;
    }
    operator.submit_publication(orders).await.context(
        "the servers may not be removed; if one is being given a seat (see `keel status`), drain it first",
    )?;
    Ok(())
}

/// Checks that no listed server has one of these names. The command may have begun with an old layout, and a name
/// that was removed may have been given out again.
async fn check_removed(admin_ctx: &AdminCtx, names: &[String]) -> Result<()> {
    let fresh = admin_ctx.user_ctx.user.fresh_directory().await;
    let directory = fresh.context("cannot tell whether they are removed; run this command again")?;
    let is_listed = servers(&directory, names)?.iter().any(|server| directory.servers.contains_key(server));
    ensure!(!is_listed, "a server has been added under such a name; see `keel status`");
    // A directory keeps a removal that the catalog has lost.
    for server in servers(&directory, names)? {
        let removal = Record::Departure(directory.departed[&server].clone());
        let found = admin_ctx.user_ctx.user.stat(&removal.key(), Pick::Latest, Recency::Fresh).await?.value;
        if found.and_then(|it| Record::from_metadata(&it.metadata)) != Some(removal) {
            return unavailable("the catalog has lost their removal; run this command again");
        }
    }
    Ok(())
}

/// Refuses to remove a server that has a seat, or a copy that a ring still needs, unless that copy is lost. A server
/// that answers has not lost its copy, and once it is removed the members can never fetch from it again.
async fn check_removal(admin_ctx: &AdminCtx, leavers: &[ServerId], args: &Remove) -> Result<Survey> {
    let survey = check_no_seats(admin_ctx, leavers).await?;
    let is_lost = |server: &ServerId| args.stolen || args.lost && !survey.voting.contains_key(server);
    let holders = Vec::from_iter(leavers.iter().copied().filter(|server| !is_lost(server)));
    if holders.is_empty() {
        return Ok(survey);
    }
    let advice = match args.lost {
        true => "That server still answers, so it is not lost. If it is in other hands, add --stolen",
        false => "If the disk is gone for good, add --lost",
    };
    super::seats::await_release(admin_ctx, &holders, REMOVE_PATIENCE)
        .await
        .map_err(|error| anyhow::anyhow!("{error}. `keel admin drain` waits for this. {advice}"))?;
    // They may have been given seats during that wait.
    check_no_seats(admin_ctx, leavers).await
}

async fn check_no_seats(admin_ctx: &AdminCtx, leavers: &[ServerId]) -> Result<Survey> {
    let survey = admin_ctx.operator.survey().await;
    for &server in leavers {
        let (seats, name) = (survey.seats_of(server), admin_ctx.directory().server_name(server));
        ensure!(seats == 0, "{name} still has {seats} seats; run `keel admin replace {name}` first");
    }
    Ok(survey)
}

fn require_record(server: &str, is_shown: bool) -> Result<()> {
    if is_shown {
        return Ok(());
    }
    unavailable(format!("the catalog has not yet shown its record of {server}; run this command again"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commands::user::exit::is_unavailable;

    #[test]
    fn a_catalog_that_has_not_shown_a_record_is_no_fault_of_this_machine() {
        assert!(require_record("oslo-1", true).is_ok());
        assert!(is_unavailable(&require_record("oslo-1", false).unwrap_err()));
    }
}
