//! `keel login` and `keel back-up-key`: getting a profile, and taking its key to another machine.

use std::path::PathBuf;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use keel::DeviceInvite;
use keel_admin::Invite;
use keel_client::{Error, Profile, Recency, tidy_name};
use keel_proof::device::{Device, LABEL_BYTES, MOST_EVER, MOST_LIVE};
use keel_proof::{DirectoryFile, Document, EpochChange, Refusal, RingId, SecretKey, SiteId, Unreadable};
use keel_web::Login;

use crate::commands::files;
use crate::commands::user::Options;
use crate::commands::user::consent::{Consent, Script};
use crate::commands::user::exit::{note, usage};
use crate::commands::user::show::printable;
use crate::commands::user::user_ctx::site_named;

const FORGED: &str = "the file lists servers and rings that its cluster has not certified; get another, and tell the administrators";

/// Make your key, pin the cluster, and enrol. Or use your own key again, from its backup.
#[derive(clap::Args)]
pub struct Args {
    /// The invitation that you were sent, or the address of your lab's site. Given a cluster's founding.keel, this only
    /// pins the cluster, and enrols nobody.
    #[arg(value_name = "FILE|URL")]
    file: PathBuf,
    /// The file is one that you wrote yourself, with `keel back-up-key`. Never use this for a file that someone sent
    /// you, since they could then act as you.
    #[arg(long)]
    backup: bool,
    /// The file is one that you wrote yourself, with `keel device invite`. This machine becomes a device of yours, under
    /// this name. With a site's address, the name is this machine's unless you give one.
    #[arg(long, value_name = "NAME", conflicts_with = "backup", value_parser = device_name)]
    device: Option<String>,
}

/// Write your key to a file, with which `keel login --backup` sets up another machine, or this one again.
#[derive(clap::Args)]
#[command(
    after_help = "Whoever has the file is you, so keep it as you would a password. It is not encrypted.

Example:
  keel back-up-key /media/stick/me.key"
)]
pub struct BackUp {
    /// It must not exist yet.
    file: PathBuf,
}

/// All that a new profile needs in order to be the same user.
#[derive(BorshSerialize, BorshDeserialize)]
struct KeyBackup {
    directory_file: DirectoryFile,
    /// The catalog's epoch changes, so that the new profile never trusts members who had already been replaced.
    catalog: Vec<EpochChange>,
    site: SiteId,
    seed: [u8; 32],
    #[borsh(deserialize_with = "unless_absent")]
    device: Option<Device>,
}

/// Reads the field that format 4 lacks.
fn unless_absent(reader: &mut impl io::Read) -> io::Result<Option<Device>> {
    let mut rest = Vec::new();
    if reader.read_to_end(&mut rest)? == 0 { Ok(None) } else { borsh::from_slice(&rest) }
}

fn device_name(text: &str) -> Result<String, String> {
    let name = tidy_name(text);
    if (1..=LABEL_BYTES).contains(&name.len()) {
        Ok(name)
    } else {
        Err(format!("a device's name has 1 to {LABEL_BYTES} bytes"))
    }
}

impl Document for KeyBackup {
    const KIND: &'static str = "key-backup";
    const FORMAT: u32 = 5;
    const OLDEST_FORMAT: u32 = 3;
}

/// The key in a backup, or in a profile's own file. `None` if the file is neither.
pub fn users_key_in(file: &std::path::Path) -> Result<Option<SecretKey>> {
    let text =
        files::document_in(&std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))?);
    if text.starts_with(format!("keel {} ", KeyBackup::KIND).as_bytes()) {
        return Ok(Some(SecretKey::from_seed(files::read::<KeyBackup>(file)?.seed)));
    }
    let seed = String::from_utf8_lossy(&text).trim().parse::<keel_proof::Hash>().ok();
    Ok(seed.map(|seed| SecretKey::from_seed(seed.0)))
}

pub async fn back_up(BackUp { file }: &BackUp, options: &Options) -> Result<()> {
    // An existing file may be the only copy of some other key.
    if file.symlink_metadata().is_ok() {
        return usage(format!("{} exists already; choose another name", file.display()));
    }
    files::require_folder_of(file)?;
    let profile = options.profile()?;
    let client = profile.connect()?.client().clone();
    let (directory_file, catalog) = (client.directory().directory_file(), client.catalog_epoch_changes());
    let device = profile.device().cloned();
    let backup =
        KeyBackup { directory_file, catalog, site: profile.site(), seed: profile.key().seed(), device };
    files::write(file, &backup.to_text())?;
    let [disk, profiles] = [file, profile.folder()].map(|path| rustix::fs::stat(path).map(|it| it.st_dev));
    let remark = if disk == profiles { ", which is on the same disk as your profile" } else { "" };
    say!(
        "Wrote your key to {0}{remark}. Keep it secret, and off this machine. `keel login --backup {0}` takes it.",
        file.display()
    );
    Ok(())
}

/// Makes a profile from a backup, without the network. `keel whoami` says whether the key is still enrolled.
fn restore(backup: &KeyBackup, options: &Options) -> Result<()> {
    let mut profile =
        pin(&backup.directory_file, Some(backup.site), Some(SecretKey::from_seed(backup.seed)), options)?;
    if let Some(device) = &backup.device {
        profile = profile.become_device(device.clone())?;
    }
    let user = profile.connect()?;
    user.client().follow(RingId::CATALOG, &backup.catalog).context("the backup is damaged")?;
    profile.remember(&user)?;
    say!("This profile now has the key {}. Try `keel whoami`.", user.key());
    Ok(())
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    OwnFile,
    Site,
}

/// Waits until the user has pasted this machine's code into her lab's site, which then invites it.
async fn join_through(site: &str, label: Option<String>, options: &Options) -> Result<()> {
    let cannot = || format!("cannot log in at {}", printable(site));
    let login = Login::begin(site).await.with_context(cannot)?;
    note!(
        "Open {}, sign in, and paste this code under \"Add a machine\":\n\n  {}\n",
        login.page(),
        login.code()
    );
    let invite = login.wait().await.with_context(cannot)?;
    let label = label.unwrap_or_else(|| rustix::system::uname().nodename().to_string_lossy().into());
    join(&invite, &label, Source::Site, options).await
}

/// Adds the profile's key to the person who wrote the invitation. It is safe to do again.
async fn join(
    DeviceInvite { welcome: invite, ticket }: &DeviceInvite,
    label: &str,
    from: Source,
    options: &Options,
) -> Result<()> {
    let profile = pin(&invite.directory_file, Some(invite.site), None, options)?;
    let user = profile.connect()?;
    user.client().follow(RingId::CATALOG, &invite.catalog).context("the invitation is damaged")?;
    if from == Source::Site {
        // Whoever has seen the code could have pasted it as himself.
        let person = invite.invitation.person;
        let what = format!("this machine is to act as {}", user.identities([person]).await[&person]);
        Consent { yes: false }.ask_plainly(options.json, &what, Script::IsTold)?;
    }
    let device = match user.device(user.key(), Recency::Fresh).await? {
        Some(added) if added.invitation == invite.invitation => added,
        _ => Device::new(invite.invitation, &SecretKey::from_seed(*ticket), profile.key(), label.into()),
    };
    let added = user.add_device(&device).await;
    let folder = profile.folder().display();
    let failure = match &added {
        Err(Error::Refused(Refusal::Outdated)) => {
            "the invitation is used or has expired, or the device that made it has ended; make another".into()
        }
        Err(Error::Refused(Refusal::Denied)) => {
            format!(
                "the key in {folder} is or was someone's already; use another KEEL_HOME, or move that folder away"
            )
        }
        Err(Error::Refused(Refusal::Quota)) => {
            format!(
                "a person has at most {MOST_LIVE} devices, and {MOST_EVER} in all time; see `keel device rm`"
            )
        }
        _ => "cannot add this device; run this again".into(),
    };
    let missed = added.context(failure)?;
    let user = user.of_person(device.person());
    let profile = profile.become_device(device)?;
    let who = &user.identities([user.person()]).await[&user.person()];
    profile.remember(&user)?;
    say!(
        "This machine now acts as {who}. A private project opens here once an owner shares it with key {}.",
        user.key()
    );
    Ok(keel::raw::require_all_rings(missed)?)
}

pub async fn run(args: &Args, options: &Options) -> Result<()> {
    if let Some(site) = args.file.to_str().filter(|it| it.contains("://") && !args.backup) {
        return join_through(site, args.device.clone(), options).await;
    }
    if let Some(label) = &args.device {
        return join(&files::read(&args.file)?, label, Source::OwnFile, options).await;
    }
    if args.backup {
        return restore(&files::read(&args.file)?, options);
    }
    let text = files::document_in(&fs::read(&args.file).unwrap_or_default());
    if !matches!(DirectoryFile::from_text(&text), Err(Unreadable::Kind(_))) {
        return pin(&files::read(&args.file)?, None, None, options).map(drop);
    }
    // An invitation comes from someone else, and a key must not. So the file's content never decides which it is.
    if !matches!(KeyBackup::from_text(&text), Err(Unreadable::Kind(_))) {
        return usage(format!(
            "{} is no invitation. It holds a key, with which whoever made the file could act as you and read your \
             private projects. If someone sent it to you, delete it and tell the administrators. Only if you wrote it \
             yourself, with `keel back-up-key`, add --backup",
            args.file.display()
        ));
    }
    if !matches!(DeviceInvite::from_text(&text), Err(Unreadable::Kind(_))) {
        return usage(format!(
            "{} would make this machine a device of whoever wrote it, and all that you save would be theirs. Only if you \
             wrote it yourself, with `keel device invite`, add --device NAME",
            args.file.display()
        ));
    }
    let invite: Invite = files::read(&args.file)?;
    let profile = pin(&invite.directory_file, Some(invite.site), None, options)?;
    let user = profile.connect()?;
    let redeemed = invite.redeem(&user).await;
    let spent = matches!(redeemed, Err(Error::Refused(Refusal::Outdated)));
    let missed = redeemed.context(if spent {
        "the invitation is used or has expired, or it was withdrawn or replaced; ask for another"
    } else {
        "cannot enrol"
    })?;
    let enrolled =
        user.enrolment(Recency::Fresh).await?.context("the catalog does not show the enrolment")?;
    profile.remember(&user)?;
    if enrolled.revoked {
        return Err(Error::Refused(Refusal::Denied)).with_context(|| {
            format!(
                "the key in {} is revoked; move that folder away, and log in again",
                profile.folder().display()
            )
        });
    }
    ensure!(
        !invite.is_unused(&user).await?,
        "the key in {} is enrolled already, as {}, so this invitation is still unused. Use it with another KEEL_HOME, or \
         ask its sender to withdraw it",
        profile.folder().display(),
        printable(&enrolled.name)
    );
    say!(
        "You are enrolled as {}. Try `keel project ls`, and keep your key safe with `keel back-up-key FILE`.",
        printable(&enrolled.name)
    );
    if let Some(group) = user.devices_of(user.person(), Recency::NEVER_BACKWARD).await?.sponsor {
        let group = &user.identities([group]).await[&group];
        say!(
            "You were invited by {group}. Its managers can end all your devices, and with them all your rights."
        );
    }
    Ok(keel::raw::require_all_rings(missed)?)
}

/// Writes a profile for this cluster. With no `key`, the profile keeps its existing key, or gets a new one.
fn pin(
    directory_file: &DirectoryFile,
    suggested: Option<SiteId>,
    key: Option<SecretKey>,
    options: &Options,
) -> Result<Profile> {
    let directory = directory_file.clone().open().context(FORGED)?;
    let folder = Profile::usual_place()?;
    let chosen = options.site.as_deref().map(|name| site_named(&directory, name)).transpose()?;
    let held = Profile::open(&folder).ok().map(|profile| profile.site());
    let suggested = suggested.filter(|site| directory.sites.contains_key(site));
    let Some(site) = chosen.or(held).or(suggested) else { return usage("say where you work, with --site") };
    let key = key.map_or_else(|| Profile::key_in(&folder), Ok)?;
    let profile = Profile::join(&folder, &directory, &key, site)?;
    let (name, site) = (printable(&directory.founding.name), printable(&directory.site_name(site)));
    say!(
        "Pinned {name}, cluster {}.\nYou work from {site}, and your key is in {}.",
        directory.cluster,
        folder.display()
    );
    Ok(profile)
}
