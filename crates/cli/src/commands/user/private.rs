//! What only private projects have: `keel project accept`, `forget`, `recovery-key` and `recover`, and their part
//! in `create`, `show`, `share` and `unshare`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keel::{Access, Fingerprint, KeyHolders, Project, RecoveryKey, Role};
use keel_proof::{Document, PublicKey, Right, SecretKey};
use serde_json::json;

use super::address::project_name;
use super::exit::usage;
use super::show::{self, Line, printable};
use super::user_ctx::UserCtx;
use crate::commands::admin::login;
use crate::commands::files;

/// Check that a private project is the one that its owner shared with you. You do this once on each machine.
#[derive(clap::Args)]
pub struct Accept {
    #[arg(value_parser = project_name)]
    name: String,
    /// The fingerprint, which a member sends you by some way other than Keel. `keel share` and `keel project show`
    /// print it.
    #[arg(required_unless_present = "unchecked")]
    fingerprint: Option<Fingerprint>,
    /// Believe the servers instead. If more than f of them lie now, they may be able to read what you save.
    #[arg(long, conflicts_with = "fingerprint")]
    unchecked: bool,
}

/// Make a recovery key for a private project that you own. Any enrolled user who has the file can become an owner.
#[derive(clap::Args)]
#[command(after_help = "Example:
  keel project recovery-key trial /media/usb/trial.recovery")]
pub struct NewRecoveryKey {
    #[arg(value_parser = project_name)]
    name: String,
    file: PathBuf,
}

pub async fn accept(user_ctx: &UserCtx, Accept { name, fingerprint, .. }: &Accept) -> Result<()> {
    user_ctx.keel.accept(name, fingerprint.as_ref()).await?;
    let text = format!("accepted keel://{name}; what you save there is encrypted for its members alone");
    user_ctx.show([Line { text, json: json!({ "name": name, "outcome": "accepted" }) }])
}

pub async fn forget(user_ctx: &UserCtx, name: &str) -> Result<()> {
    user_ctx.keel.forget(name).await?;
    let text = format!("keel://{name} may now mean another project, even one that is not private");
    user_ctx.show([Line { text, json: json!({ "name": name, "outcome": "forgotten" }) }])
}

pub async fn new_recovery_key(
    user_ctx: &UserCtx,
    NewRecoveryKey { name, file }: &NewRecoveryKey,
) -> Result<()> {
    require_unused(file)?;
    let text = write_recovery_key(&user_ctx.named(name).await?, file).await?;
    user_ctx.show([Line { text, json: json!({ "name": name, "recovery_key": file.display().to_string() }) }])
}

/// Makes this profile's user an owner, by the authority of a recovery key, or of her own former key.
pub async fn recover(user_ctx: &UserCtx, file: &Path) -> Result<()> {
    if let Some(former) = login::users_key_in(file)? {
        return inherit(user_ctx, &former).await;
    }
    let key: RecoveryKey = files::read(file)?;
    ensure!(key.cluster() == user_ctx.keel.directory().cluster, "{} is for another cluster", file.display());
    let (name, shared) = user_ctx.keel.recover(&key).await?;
    let text = format!(
        "keel://{name} is yours. If one of the keys that hold it was lost, run `keel unshare {name} KEY`:\n{}",
        holder_lines(user_ctx, &shared)
    );
    user_ctx.show([Line { text, json: json!({ "name": name, "outcome": "recovered" }) }])
}

async fn inherit(user_ctx: &UserCtx, former: &SecretKey) -> Result<()> {
    let mut lines = Vec::new();
    let mut failure = Ok(());
    for (name, inherited) in user_ctx.keel.inherit(former).await? {
        match inherited {
            Ok(KeyHolders { fingerprint, .. }) => {
                let text = match fingerprint {
                    Some(_) => format!(
                        "keel://{name} is yours. Once the old key is revoked, your next command there shuts it out."
                    ),
                    None => format!(
                        "keel://{name} is yours. To shut the revoked key out, run `keel project accept {name}`, and then any command there."
                    ),
                };
                lines.push(Line { text, json: json!({ "name": name, "outcome": "recovered" }) });
            }
            Err(error) => failure = Err(error).context(format!("cannot try keel://{name}; run this again")),
        }
    }
    user_ctx.show(lines).and(failure)
}

/// Refuses an existing file, which may be the only copy of some other key.
pub fn require_unused(file: &Path) -> Result<()> {
    if file.symlink_metadata().is_ok() {
        return usage(format!("{} exists already; choose another name", file.display()));
    }
    files::require_folder_of(file)
}

/// Makes the recovery key if one was asked for, and returns the advice for the project's creator.
pub async fn after_creation(project: &Project, recovery_key: Option<&Path>) -> Result<String> {
    let advice = match recovery_key {
        Some(file) => write_recovery_key(project, file).await?,
        None if recovery_keys(&project.fresh().key_holders().await?) > 0 => "It has a recovery key.".into(),
        None => no_recovery_key(project.name()),
    };
    Ok(format!(
        "It is private: only those you share it with can read its files. Servers see their names and sizes.\n{advice}"
    ))
}

/// The error for a change of rights that would rely on the catalog to say whose key `key` is.
pub fn ask_for_the_key<T>(project: &Project, typed: &str, key: PublicKey, right: Option<Right>) -> Result<T> {
    let typed = printable(typed);
    usage(match right {
        Some(_) => format!(
            "a private project is shared by key, since servers could lie about a name. They say that the key of {typed} is\n  \
             {key}\nAsk {typed} whether `keel whoami` shows the same, and then give that key in place of the name"
        ),
        None => format!(
            "a member of a private project is removed by key, since servers could lie about a name. They say that the key of \
             {typed} is\n  {key}\nIf that is the key with which {} was shared, give it in place of the name",
            project.name()
        ),
    })
}

/// Adds what an owner must know, or pass on, after a change of rights.
pub async fn after_grant(
    user_ctx: &UserCtx,
    project: &Project,
    right: Option<Right>,
    line: &mut Line,
) -> Result<()> {
    let now = project.fresh().key_holders().await?;
    let name = project.name();
    let fingerprint =
        now.fingerprint.context("the change is made, but this profile has not accepted the project")?;
    line.json["fingerprint"] = fingerprint.to_string().into();
    line.text += &match right {
        Some(_) => format!(
            "\nSend them this command, by some way other than Keel:\n  keel project accept {name} {fingerprint}"
        ),
        None => format!("\nThe project has a new key. These hold it:\n{}", holder_lines(user_ctx, &now)),
    };
    if right != Some(Right::Own) && recovery_keys(&now) == 0 {
        line.text += &format!("\n{}", no_recovery_key(name));
    }
    Ok(())
}

/// What `keel project members` says of a private project's member, beside their right.
pub fn remark(Access { right, role, .. }: &Access) -> &'static str {
    match (right, role) {
        // With a dishonest server's help, such a user can still read everything.
        (None, _) => "  (holds the key until `keel unshare` changes it)",
        (_, None) => "  (does not hold the key)",
        (_, Some(Role::Recovery)) => "  (a recovery key)",
        _ => "",
    }
}

/// Adds the keyring to `keel project show`.
pub async fn describe(user_ctx: &UserCtx, project: &Project, line: &mut Line) -> Result<()> {
    let name = project.name();
    let (now, with_rights) = tokio::try_join!(project.key_holders(), project.keys_with_rights())?;
    let fingerprint = now.fingerprint.map(|fingerprint| fingerprint.to_string());
    let mut rows = vec![
        ("private", format!("{} hold its key, listed below", now.holders.len())),
        (
            "fingerprint",
            fingerprint.clone().unwrap_or("not checked; see `keel project accept --help`".into()),
        ),
    ];
    for user in now.holders.keys().filter(|user| !with_rights.contains(user)) {
        rows.push((
            "warning",
            format!("{user:.8} has no right, but holds the key; `keel unshare` changes the key"),
        ));
    }
    for user in with_rights.iter().filter(|user| !now.holders.contains_key(user)) {
        rows.push((
            "warning",
            format!("{user:.8} has a right, but not the key; share only with a key that you have checked"),
        ));
    }
    if recovery_keys(&now) == 0 {
        rows.push(("warning", format!("no recovery key; `keel project recovery-key {name} FILE` makes one")));
    }
    line.text = format!("{}\n{}\n{}", line.text, show::table(&rows), holder_lines(user_ctx, &now));
    line.json["fingerprint"] = fingerprint.into();
    line.json["key_holders"] = now.holders.iter().map(|(user, holder)| {
        json!({ "user": user.to_string(), "role": role_name(holder.role), "added_by": holder.added_by.to_string() })
    }).collect();
    Ok(())
}

/// Makes a recovery key. The key is on disk before it is added to the project, and gets the name `file` only
/// afterwards. So a crash leaves neither a recovery key that nobody has, nor a `file` that recovers nothing.
async fn write_recovery_key(project: &Project, file: &Path) -> Result<String> {
    let key = project.new_recovery_key().await?;
    let text = key.to_text();
    let draft = file.with_added_extension(format!("{:.8}.unfinished", key.public()));
    files::write(&draft, &text)?;
    let added = project.add_recovery_key(&key).await;
    added.with_context(|| format!("do not rely on {}; run this command again", draft.display()))?;
    files::write(file, &text)?;
    fs::remove_file(&draft).with_context(|| format!("cannot remove {}", draft.display()))?;
    let file = file.display();
    Ok(format!(
        "Wrote a recovery key to {file}. Keep it secret, and off this machine. `keel project recover {file}` takes it."
    ))
}

fn recovery_keys(now: &KeyHolders) -> usize {
    now.holders.values().filter(|holder| holder.role == Role::Recovery).count()
}

fn no_recovery_key(name: &str) -> String {
    format!(
        "It has no recovery key. If its members lose their keys, its files are lost for good: not even the \
         administrators can read them. To make one:\n  keel project recovery-key {name} FILE"
    )
}

/// Lists the key's holders. It shows only their public keys, since the catalog could lie about names.
fn holder_lines(user_ctx: &UserCtx, now: &KeyHolders) -> String {
    let who = |key: &PublicKey| if *key == user_ctx.keel.key() { "you".into() } else { format!("{key:.8}") };
    let lines = now.holders.iter().map(|(user, holder)| {
        let remark = if *user == user_ctx.keel.key() {
            "you".into()
        } else {
            format!("added by {}", who(&holder.added_by))
        };
        format!("  {user}  {:<12}  {remark}", role_name(holder.role))
    });
    Vec::from_iter(lines).join("\n")
}

fn role_name(role: Role) -> &'static str {
    match role {
        Role::Member => "member",
        Role::Owner => "owner",
        Role::Recovery => "recovery key",
    }
}
