//! Gathering a threshold of the administrators' signatures.
//!
//! A job's orders are written to a file in the profile. If the available keys are too few, the job waits while that
//! file goes to the other administrators. The file's name is the hash of its commands, so a job that is run again
//! finds the signatures that it already has.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use keel_admin::{Authority, Error, Grounds, Objection, Operator};
use keel_client::{Profile, User};
use keel_proof::catalog::Record;
use keel_proof::{
    Administrators, Command, Directory, Document, Hash, LayoutProof, Order, Rotations, SecretKey, Verifier,
};

use super::signer_files::{SignerFiles, is_recovery};
use super::signing::Signing;
use super::words;
use crate::commands::files;
use crate::commands::user::exit::note;

const FOLDER: &str = "orders";
const POLL: Duration = Duration::from_millis(200);

/// An order of an earlier run is used again only if it is valid for this much longer.
const LEAST_LIFE: Duration = Duration::from_secs(60);

/// Make an administrator's key, or show it if it exists. Prints the public half.
#[derive(clap::Args)]
pub struct Keygen {
    /// Keep it in this file, for --key, and not in your profile.
    file: Option<PathBuf>,
}

/// Show the orders in a file, and add your signature to them. It needs no network.
#[derive(clap::Args)]
pub struct Sign {
    file: PathBuf,
    /// Sign even if the file cannot prove a voting key or a header. Whoever holds a false key takes the ring over, so
    /// first have the server's own operator confirm it.
    #[arg(long)]
    unproven: bool,
    /// For a recovery that no quorum confirms: the servers or sites that you yourself know to be gone for good.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    lost: Vec<String>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Orders {
    orders: Vec<Order>,
    grounds: Grounds,
}

impl Document for Orders {
    const KIND: &'static str = "orders";
    const FORMAT: u32 = 3;
    const OLDEST_FORMAT: u32 = 2;
}

/// The administrators' keys that this command has, and the folder in which orders wait for other signatures.
pub struct Keyring {
    keys: Vec<SecretKey>,
    directory: Arc<Directory>,
    folder: PathBuf,
    signer_files: SignerFiles,
    /// The user as whom the grounds for other administrators are gathered.
    user: User,
}

pub fn keygen(args: &Keygen) -> Result<()> {
    let key = match &args.file {
        None => Profile::key_in(&Profile::usual_place()?)?,
        Some(file) => {
            if !file.exists() {
                files::write(file, &format!("{}\n", Hash(keel_net::random_key().seed())))?;
            }
            read_key(file)?
        }
    };
    say!("{}", key.public());
    Ok(())
}

pub fn sign(args: &Sign, signing: &Signing) -> Result<()> {
    let profile = Profile::open(Profile::usual_place()?)?;
    let (directory, keys) = (profile.directory(), keys_of(&profile, &signing.keys)?);
    let Orders { mut orders, mut grounds } = files::read(&args.file)?;
    let lost = super::server_names::servers(directory, &args.lost)?;
    let signer_files = SignerFiles::new(&profile, &signing.keys);
    for order in &orders {
        ensure!(order.cluster == directory.cluster, "these orders are for another cluster than yours");
        say!("{}", words::order(directory, order));
        if let Some(why) = signer_files.objection(directory, order)? {
            args.overrule(why)?;
        }
        grounds.check(directory, keel_net::now(), order).or_else(|why| args.overrule(why))?;
        match grounds.check_testimonies(directory, order, &lost) {
            Ok(missing) if missing.is_empty() => {}
            Ok(missing) => say!(
                "  This goes on without the word of {}. Sign only if you know that they are lost.",
                directory.server_names(missing)
            ),
            Err(why) => args.overrule(why)?,
        }
    }
    signing.confirm("Sign?")?;
    // This machine may not know of the latest administrators, so it signs with every key that it is given.
    orders.iter_mut().for_each(|order| add_signatures(order, &keys));
    signer_files.keep(&[grounds.rotations(), &orders].concat())?;
    if orders.iter().any(is_recovery) {
        let kept = signer_files.read()?.into_iter();
        grounds.add_revocations(kept.filter(|it| it.cluster == directory.cluster).collect());
    }
    files::write(&args.file, &Orders { orders, grounds }.to_text())?;
    say!("Signed. Pass {} to the next administrator, or back to whoever is waiting.", args.file.display());
    Ok(())
}

impl Sign {
    /// Only warns of an objection that `--unproven` lifts.
    fn overrule(&self, why: Objection) -> Result<()> {
        match why {
            Objection::Unproven(_) | Objection::Unconfirmed(_) | Objection::PerhapsRetired(_)
                if self.unproven =>
            {
                say!("WARNING: {why}")
            }
            Objection::Unproven(_) => bail!(
                "nothing was signed, since {why}. The file may be forged. If your profile is only out of date, run \
                 `keel admin users` and try again; see docs/run/orders.md"
            ),
            _ => bail!("nothing was signed, since {why}"),
        }
        Ok(())
    }
}

fn keys_of(profile: &Profile, files: &[PathBuf]) -> Result<Vec<SecretKey>> {
    files.iter().map(|file| read_key(file)).chain([Ok(profile.key().clone())]).collect()
}

fn read_key(file: &Path) -> Result<SecretKey> {
    let read = || anyhow::Ok(fs::read_to_string(file)?.trim().parse::<Hash>()?);
    Ok(SecretKey::from_seed(read().with_context(|| format!("cannot read a key from {}", file.display()))?.0))
}

fn add_signatures<'a>(order: &mut Order, keys: impl IntoIterator<Item = &'a SecretKey>) {
    for key in keys {
        order.signatures.retain(|(signer, _)| *signer != key.public());
        *order = order.clone().signed_by(key);
    }
}

/// What a job asks for again when it is run again.
fn undated(orders: &[Order]) -> Vec<(Option<Hash>, &Command)> {
    orders.iter().map(|order| (order.appointment, &order.command)).collect()
}

fn wait_for<T>(job: impl Future<Output = T>) -> T {
    tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(job))
}

impl Keyring {
    pub fn open(profile: &Profile, user: User, files: &[PathBuf]) -> Result<Self> {
        let (directory, folder) = (user.client().directory(), profile.folder().join(FOLDER));
        let signer_files = SignerFiles::new(profile, files);
        let mut keyring = Self { keys: keys_of(profile, files)?, directory, folder, signer_files, user };
        keyring.refresh();
        Ok(keyring)
    }

    /// The command reads the catalog as an administrator if it can, since the profile's key need not be enrolled.
    pub fn refresh(&mut self) {
        self.directory = self.user.client().directory();
        if let Some(administrator) = self.administrator() {
            self.user.read_catalog_as(administrator);
        }
    }

    /// One of the available keys that belongs to an administrator.
    pub fn administrator(&self) -> Option<&SecretKey> {
        self.keys.iter().find(|key| self.directory.administrators.keys.contains(&key.public()))
    }

    /// The orders that were given from this profile, and those that are kept beside its keys, oldest first. Those that never
    /// had enough signatures are left out.
    pub fn given(&self) -> Result<Vec<Order>> {
        let mut given = self.signer_files.read()?;
        let listing = self.folder.try_exists()?.then(|| fs::read_dir(&self.folder)).transpose()?;
        for file in listing.into_iter().flatten() {
            given.extend(files::read(&file?.path()).into_iter().flat_map(|Orders { orders, .. }| orders));
        }
        let rotations = Rotations::new(&self.directory, &given);
        given.retain(|order| rotations.is_signed(order));
        given.sort_by_key(|order| order.planned);
        Ok(given)
    }

    /// The kept revocations that lack signatures. A signer cannot know whether those were added after hers.
    pub fn unfinished_revocations(&self) -> Result<Vec<Order>> {
        let mut kept = self.signer_files.read()?;
        let rotations = Rotations::new(&self.directory, &kept);
        kept.retain(|it| it.revoked().next().is_some() && rotations.is_begun(it) && !rotations.is_signed(it));
        Ok(kept)
    }

    /// Signs the orders, and waits until their file has enough signatures.
    fn gather(&self, orders: Vec<Order>, layouts: Vec<LayoutProof>) -> Result<Vec<Order>> {
        let file = self.folder.join(format!("{:.12}.keel", Hash::of("keel/orders/2", &undated(&orders))));
        // A recovery order ends the wait only of members that started before its date (rule R1), so one that was used is signed anew.
        // One whose signatures came while no job was running is still good.
        let (used, name) = (file.with_extension("used"), |orders: &[Order]| {
            String::from_iter(orders.iter().map(|order| format!("{}\n", order.digest())))
        });
        let is_spent = |kept: &[Order]| fs::read_to_string(&used).is_ok_and(|it| it == name(kept));
        let is_reusable = |kept: &[Order]| {
            let is_current = |(kept, new): (&Order, &Order)| {
                kept.planned <= new.planned && !kept.has_expired(new.planned + LEAST_LIFE)
            };
            undated(kept) == undated(&orders)
                && kept.iter().zip(&orders).all(is_current)
                && !kept.iter().any(|order| self.is_overtaken(order))
                && !self.are_outlived(kept)
                && !is_spent(kept)
        };
        self.keep_revocations_in(&file)?;
        let read = || files::read(&file).ok().map(|Orders { orders, .. }| orders);
        let mut orders = read().filter(|kept| is_reusable(kept)).unwrap_or(orders);
        let digests: Vec<_> = orders.iter().map(Order::digest).collect();
        // The file is ignored while it is half copied, or holds other orders.
        let signed = || read().filter(|it| it.iter().map(Order::digest).eq(digests.clone()));
        for order in &mut orders {
            match self.signer_files.objection(&self.directory, order)? {
                Some(why @ Objection::PerhapsRetired(_)) => {
                    note!("keel: your keys have not signed this, since {why}");
                    continue;
                }
                Some(why) => bail!("nothing was signed, since {why}"),
                None => {}
            }
            let signers = self.signers(order);
            let entitled = |key: &&SecretKey| {
                signers.iter().any(|administrators| administrators.keys.contains(&key.public()))
            };
            add_signatures(order, self.keys.iter().filter(entitled));
        }
        let shortfall = self.shortfall(&orders);
        let mut grounds = if shortfall.is_some() { self.grounds(&orders) } else { Grounds::default() };
        grounds.add_layouts(layouts);
        fs::create_dir_all(&self.folder).with_context(|| format!("cannot write {}", file.display()))?;
        files::write(&file, &Orders { orders: orders.clone(), grounds }.to_text())?;
        if let Some(short) = shortfall {
            note!(
                "This needs more administrators' signatures: {short}.\n\
                 Have them run `keel admin sign` on a copy of this file, one after another, and put it back:\n  {}\n\
                 Waiting for that.",
                file.display()
            );
        }
        while self.shortfall(&orders).is_some() {
            let has_expired = orders.iter().any(|order| order.has_expired(keel_net::now()));
            ensure!(
                !has_expired,
                "it expired before enough administrators signed it; run this command again"
            );
            std::thread::sleep(POLL);
            orders = signed().unwrap_or(orders);
        }
        self.signer_files.keep(&orders)?;
        self.keep_revocations_in(&file)?;
        if orders.iter().any(|order| matches!(order.command, Command::Recover { .. })) {
            files::write(&used, &name(&orders))?;
        }
        Ok(orders)
    }

    /// Rule O5: keeps the revocations that other signers have passed back in this file, even with too few signatures.
    fn keep_revocations_in(&self, file: &Path) -> Result<()> {
        let Ok(Orders { grounds, .. }) = files::read(file) else { return Ok(()) };
        let rotations = Rotations::new(&self.directory, grounds.rotations());
        let signed =
            grounds.revocations().iter().filter(|it| it.appointed().is_none() && rotations.is_begun(it));
        self.signer_files.keep(&Vec::from_iter(signed.cloned()))
    }

    /// Whether the order changes an address, and a server's record has been written since its date. The catalog may
    /// refuse it for that.
    fn is_overtaken(&self, order: &Order) -> bool {
        let Command::Publish(records) = &order.command else { return false };
        let is_listed = |record: &Record| matches!(record, Record::Server(server) if self.directory.servers.contains_key(&server.id));
        let versions = self.directory.layouts().iter().flat_map(|layout| layout.versions());
        let mut since = versions.filter(|version| version.time >= order.planned);
        records.iter().any(|(_, record)| is_listed(record))
            && since.any(|version| Record::from_metadata(&version.metadata).as_ref().is_some_and(is_listed))
    }

    /// Whether a ring takes one of these orders for expired, because its clocks have been ahead since (rule H5).
    fn are_outlived(&self, orders: &[Order]) -> bool {
        let operator = Operator::remote(self.user.clone());
        let survey = std::cell::LazyCell::new(|| wait_for(operator.survey()));
        // No ring executes a recovery's orders, so no ring's time matters to them.
        orders.iter().filter(|it| !is_recovery(it)).any(|order| survey.has_outlived(order, keel_net::now()))
    }

    /// Asks the servers for what the other administrators need in order to check these orders.
    fn grounds(&self, orders: &[Order]) -> Grounds {
        wait_for(Operator::remote(self.user.clone()).grounds(orders))
    }

    /// The sets of administrators that must each sign an order. A change of administrators needs the new set too.
    fn signers(&self, order: &Order) -> Vec<Administrators> {
        let mut signers = vec![self.directory.administrators.clone()];
        if let Command::Publish(records) = &order.command {
            signers.extend(records.iter().filter_map(|(_, record)| match record {
                Record::Administrators(successors) => Some(successors.clone()),
                _ => None,
            }));
        }
        signers
    }

    fn shortfall(&self, orders: &[Order]) -> Option<keel_proof::Invalid> {
        let verifier = Verifier::default();
        let check = |order| {
            self.signers(order).iter().find_map(|administrators| {
                verifier.order(self.directory.cluster, administrators, order).err()
            })
        };
        orders.iter().find_map(check)
    }
}

impl Authority for Keyring {
    fn sign(&self, orders: Vec<Order>) -> Result<Vec<Order>, Error> {
        self.sign_on(orders, Vec::new())
    }

    fn sign_on(&self, orders: Vec<Order>, layouts: Vec<LayoutProof>) -> Result<Vec<Order>, Error> {
        self.gather(orders, layouts).map_err(|error| Error::Signing(format!("{error:#}")))
    }
}
