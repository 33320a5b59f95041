//! `keel-lab aged forge`: gives a stopped test cluster the disks that it would have after saving an aged project.
//!
//! One member's store gets the files. The new header is signed with the voting keys in all the members' logs, and each
//! log then says that its member voted for it. The others get copies of that store, so the servers start as after any stop.

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, io};

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use keel_chunks::Mark;
use keel_machine::{Part, Recovered, Snapshot, Ticket, Write};
use keel_proof::state::{Bookmark, State};
use keel_proof::{BatchSignature, Certificate, Claim, Header, Member, Phase, ProjectId, QuorumCert, RingId};
use keel_proof::{Role, SecretKey, Verifier};
use keel_server::Folder;
use keel_store::{Completion, Config, Store};

use super::map::Project;

/// What two members' data folders may have in common.
const COPIED: [&str; 5] = ["nodes", "packs", "tables", "index", "checkpoints"];

/// A store needs about this much memory for each file to keep all its nodes' places there, and uses a part of it.
const MEMORY_PER_FILE: u64 = 120;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How many live files to add.
    #[arg(long)]
    files: u64,
    /// The folders of all the cluster's servers. Its users must have saved one file, twice, and nothing else.
    #[arg(required = true, value_name = "SERVER")]
    servers: Vec<PathBuf>,
}

struct Disk {
    data: PathBuf,
    store: Store,
    found: Recovered,
    completions: mpsc::Receiver<Completion>,
}

pub fn command(args: &Args) -> Result<()> {
    let began = Instant::now();
    keel_server::raise_file_limit();
    let config =
        Config { memory_bytes: (args.files * MEMORY_PER_FILE).max(1 << 30), ..Config::new(Role::Primary) };
    let open = |path: &PathBuf| Disk::open(path, &config).with_context(|| path.display().to_string());
    let mut disks = args.servers.iter().map(open).collect::<Result<Vec<_>>>()?;
    // Every log goes on from the newest checkpoints, which all are about to get.
    disks.sort_by_key(|disk| {
        let snapshots = &disk.found.snapshots;
        (snapshots.len(), snapshots.iter().map(|it| it.certificate.header.height.0).sum::<u64>())
    });
    let source = disks.last().context("no server was given")?;
    let (base, id) = source.only_project()?;
    let records = disks.iter().flat_map(|disk| &disk.found.records);
    let keys = Vec::from_iter(records.flat_map(|record| keel_consensus::keys_in(record)));
    sign(base, &base.certificate.header, Phase::Commit, &keys)?;

    let project = Project {
        id,
        author: base.state.founder(id)?.context("the project has no founder")?,
        versioning: base.state.ledger(id)?.settings.versioning,
        files: args.files,
        base: base.certificate.header.clone(),
    };
    let state = project.write(&source.store, &base.state)?;
    let header = Header { root: state.root(), height: project.height(), ..project.base };
    let lock = sign(base, &header, Phase::Prepare, &keys)?;
    // Every file has a version, and the first audit is as far off as after a copy.
    let mark = Mark::note_for(&header, args.files, 64 * args.files, header.time + Duration::from_secs(3600));
    source.keep(base, state, Certificate(sign(base, &header, Phase::Commit, &keys)?))?;
    source.store.write(Part::Chunks, Write::Whole(header.ring, mark, 0));
    disks.iter().try_for_each(|disk| disk.log_vote(&lock))?;

    let mut folders = Vec::from_iter(disks.into_iter().map(|disk| disk.data));
    let source = folders.pop().context("no server was given")?;
    for (folder, name) in folders.iter().flat_map(|folder| COPIED.map(|name| (folder, name))) {
        let target = folder.join(name);
        replace(&source.join(name), &target).with_context(|| format!("cannot write {}", target.display()))?;
    }
    println!("ring={} files={} seconds={:.1}", header.ring, args.files, began.elapsed().as_secs_f64());
    Ok(())
}

impl Disk {
    fn open(path: &Path, config: &Config) -> Result<Self> {
        let folder = Folder::new(path);
        let (identity, directory, data) = (folder.identity()?.public(), folder.directory()?, folder.data());
        let is_primary =
            directory.servers.values().any(|it| it.identity == identity && it.role == Role::Primary);
        ensure!(is_primary, "it is not a primary");
        let (sender, completions) = mpsc::channel();
        let report = move |completion| drop(sender.send(completion));
        let (store, found) = Store::open(&data, identity, config, &directory, &Verifier::default(), report)?;
        Ok(Self { data, store, found, completions })
    }

    /// Refuses any cluster but one that was set up for this, since the others' disks are overwritten. The file's old
    /// version has had the ring queue the project's sweep.
    fn only_project(&self) -> Result<(&Snapshot, ProjectId)> {
        let mut versions = Vec::new();
        for snapshot in self.found.snapshots.iter().filter(|it| it.ring() != RingId::CATALOG) {
            let range = &snapshot.certificate.header.range;
            let (contents, _) = snapshot.state.contents(range, &Bookmark::default(), 100)?;
            versions.extend(contents.into_iter().map(|(project, _)| (snapshot, project)));
        }
        match versions[..] {
            [(snapshot, project), (_, other)] if project == other => Ok((snapshot, project)),
            _ => bail!("the cluster must have one file with two versions, and a checkpoint since"),
        }
    }

    /// Makes the state durable, as its ring's checkpoint.
    fn keep(&self, base: &Snapshot, state: State, certificate: Certificate) -> Result<()> {
        for part in [Part::Reads, Part::Chunks] {
            self.store.sync(part, Ticket(1));
            self.wait()?;
        }
        let certificate = Verifier::default().certificate(base.epoch_chain.committee(), certificate)?;
        let snapshot = Snapshot { epoch_chain: base.epoch_chain.clone(), certificate, state };
        self.store.checkpoint(Part::Consensus, Ticket(1), vec![snapshot]);
        self.wait()
    }

    fn log_vote(&self, lock: &Arc<QuorumCert>) -> Result<()> {
        let records =
            keel_consensus::log_after_voting(&self.found.records, lock).into_iter().map(Write::Record);
        [Write::Mark].into_iter().chain(records).for_each(|write| self.store.write(Part::Consensus, write));
        self.store.sync(Part::Consensus, Ticket(2));
        self.wait()?;
        self.store.write(Part::Consensus, Write::Forget);
        self.store.sync(Part::Consensus, Ticket(3));
        self.wait()
    }

    fn wait(&self) -> Result<()> {
        match self.completions.recv()? {
            Completion::Failed(error) => Err(error.into()),
            _ => Ok(()),
        }
    }
}

/// A quorum's votes for the header, in the view of `base`.
fn sign(base: &Snapshot, header: &Header, phase: Phase, keys: &[SecretKey]) -> Result<Arc<QuorumCert>> {
    let (committee, view) = (base.epoch_chain.committee(), base.certificate.view);
    let statement = committee.statement(Claim::Vote(phase, header.vote_target(view)));
    let vote = |member: &Member| {
        let key = keys.iter().find(|key| key.public() == member.voting);
        let key = key.context("give the folder of every member of the ring")?;
        Ok((member.server, BatchSignature::alone(key, &statement)))
    };
    let mut votes = committee.members.iter().map(vote).collect::<Result<Vec<_>>>()?;
    votes.truncate(committee.quorum());
    Ok(Arc::new(QuorumCert { phase, view, header: header.clone(), votes }))
}

/// XFS and Btrfs copy a file at once and in no space. Unlike a hard link, the copy has a page cache of its own.
fn replace(source: &Path, target: &Path) -> io::Result<()> {
    if source.is_file() {
        return fs::copy(source, target).map(drop);
    }
    if target.exists() {
        fs::remove_dir_all(target)?;
    }
    fs::create_dir(target)?;
    for entry in source.read_dir()? {
        let name = entry?.file_name();
        replace(&source.join(&name), &target.join(&name))?;
    }
    Ok(())
}
