//! Changes a database and its logs in Keel, all in one block. That is a publication of the paths that begin with the
//! database's (rules U1 to U3). Whoever may only add has a bundle for that, and empties a log that others would delete.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use keel::Saved;
use keel_client::{Certified, Error, Pick, Publication, Recency, User};
use keel_proof::provided::Guard;
use keel_proof::{Condition, Key, Op, Outcome, Refusal, RequestId, Version, VersionNumber};

use crate::listing::split;
use crate::turns::{Need, Staging, Turn};
use crate::upload::{Latest, Ready};
use crate::{Conflict, Crowded, Remote, keel_cause};

/// A save of any other path with that beginning ends the publication.
const TRIES: usize = 8;

pub struct Part {
    pub to: Remote,
    pub condition: Condition,
    /// `None` deletes it.
    pub save: Option<Ready>,
}

/// Saves or deletes all of `parts` or none, and returns the version of each. They have been read in
/// [one state](super::Reading). `note` is called before each request that changes them.
pub async fn save_together<Noted: Future<Output = Result<(), Error>>>(
    user: &User,
    database: &Remote,
    parts: &[Part],
    turn: &Turn,
    note: impl Fn(RequestId) -> Noted,
) -> Result<Vec<Saved>> {
    if let [Part { condition, save: Some(only), .. }] = parts {
        return Ok(Vec::from_iter(only.save(user, *condition, turn, note).await?));
    }
    if let Some(stager) = turn.stager() {
        if turn.need == Need::UnlessThere {
            return add_unless_there(user, stager, parts, turn).await;
        }
        return try_join_all(parts.iter().map(|part| part.add_to_bundle(user, stager, turn))).await;
    }
    turn.come().await?;
    for _ in 0..TRIES {
        let publication = match user.begin_publication(&database.key()).await {
            Err(Error::Refused(Refusal::SpansRings)) => return save_apart(user, database, parts, note).await,
            Err(Error::Refused(Refusal::Denied)) => {
                return bundle_alone(user, database, parts, turn, note).await;
            }
            publication => publication?,
        };
        let error = match publish(user, &publication, parts, turn, &note).await {
            Ok(saved) => return Ok(saved),
            Err(error) => error,
        };
        match keel_cause(&error) {
            Some(Error::Refused(Refusal::Overtaken)) => continue,
            // The next try takes its place, or it ends by itself.
            Some(cause) if cause.class() == keel_client::Class::Unavailable => {}
            _ => _ = publication.abandon().await,
        }
        return Err(error);
    }
    Err(Crowded.into())
}

/// Whether this name has a file, for a user who may not read it.
pub async fn is_taken_for_adder(user: &User, log: &Remote) -> Result<bool> {
    let probed = async { Ready::empty(user, log).await?.probe(user).await }.await;
    match probed.as_ref().err().and_then(keel_cause) {
        // She cannot have saved such a name.
        Some(Error::Invalid(_) | Error::Refused(Refusal::LeadsOut | Refusal::Denied)) => Ok(false),
        _ => Ok(probed?.is_live),
    }
}

/// The bundle goes on without a database that is there already, so no log may be staged until that is known.
async fn add_unless_there(user: &User, stager: &User, parts: &[Part], turn: &Turn) -> Result<Vec<Saved>> {
    let mut saved = Vec::new();
    for part in parts {
        match part.add_to_bundle(user, stager, turn).await {
            Err(error) if !saved.is_empty() && matches!(keel_cause(&error), Some(Error::Conflict { .. })) => {
                return Err(Conflict::OldLog(part.to.address.to_string()).into());
            }
            staged => saved.push(staged?),
        }
    }
    Ok(saved)
}

/// For whoever may begin no publication.
async fn bundle_alone<Noted: Future<Output = Result<(), Error>>>(
    user: &User,
    database: &Remote,
    parts: &[Part],
    turn: &Turn,
    note: impl Fn(RequestId) -> Noted,
) -> Result<Vec<Saved>> {
    let folder = Key::new(database.project, split(&database.address.path).0);
    for _ in 0..TRIES {
        let paths = || parts.iter().map(|part| part.to.address.path.clone()).collect();
        let bundle = user.bundle(&folder).or_else(|| user.bundle_without_folder(folder.project, paths()));
        let Some(bundle) = bundle else { return add_apart(user, database, parts, note).await };
        let staging = Staging::of(&bundle);
        let published = async {
            let turn = turn.in_bundle(&staging);
            let stagings = parts.iter().map(|part| part.add_to_bundle(user, &staging.stager, &turn));
            let mut saved = try_join_all(stagings).await?;
            let update = bundle.prepare(parts.len() as u32, guards_of(parts).cloned().collect())?;
            note(update.request_key().id).await?;
            let certificate = Saved::of(bundle.publish(&update).await?)?.certificate;
            saved.iter_mut().for_each(|saved| saved.certificate = certificate.clone());
            anyhow::Ok(saved)
        };
        let error = match published.await {
            Ok(saved) => return Ok(saved),
            Err(error) => error,
        };
        let cause = keel_cause(&error);
        if cause.is_none_or(|cause| cause.class() != keel_client::Class::Unavailable) {
            // It ends by itself otherwise.
            _ = bundle.abandon().await;
        }
        if !matches!(cause, Some(Error::Refused(Refusal::Overtaken | Refusal::Outdated | Refusal::Guard))) {
            return Err(error);
        }
    }
    Err(Crowded.into())
}

/// She has no bundle where a split parts the database from its logs. So the logs are empty while the database changes.
async fn add_apart<Noted: Future<Output = Result<(), Error>>>(
    user: &User,
    database: &Remote,
    parts: &[Part],
    note: impl Fn(RequestId) -> Noted,
) -> Result<Vec<Saved>> {
    let save = async |ready: &Ready, condition| {
        let saved = ready.save(user, condition, &Turn::at_once(), &note).await?;
        anyhow::Ok(saved.expect("only a folder may need no version"))
    };
    for part in parts {
        let Latest { number, is_live } = Ready::empty(user, &part.to).await?.probe(user).await?;
        part.require_holds(number, is_live)?;
    }
    let is_database = |part: &Part| part.to.address == database.address;
    let mut all = BTreeMap::new();
    if parts.iter().any(is_database) {
        for (index, log) in parts.iter().enumerate().filter(|(_, part)| !is_database(part)) {
            all.insert(index, save(&Ready::empty(user, &log.to).await?, log.condition).await?);
        }
    }
    let mut order = Vec::from_iter(parts.iter().enumerate());
    order.sort_by_key(|(_, part)| !is_database(part));
    for (index, part) in order {
        let ready = part.save.as_ref().ok_or(Error::Refused(Refusal::Denied))?;
        let condition = all.get(&index).map_or(part.condition, |emptied| Condition::Version(emptied.version));
        all.insert(index, save(ready, condition).await?);
    }
    Ok(all.into_values().collect())
}

/// No block spans two rings. So the database is deleted while its logs change, and is never beside one of another state.
async fn save_apart<Noted: Future<Output = Result<(), Error>>>(
    user: &User,
    database: &Remote,
    parts: &[Part],
    note: impl Fn(RequestId) -> Noted,
) -> Result<Vec<Saved>> {
    let is_database = |part: &Part| part.to.address == database.address;
    let mut order = Vec::from_iter(parts.iter().enumerate());
    order.sort_by_key(|(_, part)| (is_database(part), part.save.is_some()));
    try_join_all(parts.iter().map(|part| part.require_condition(user))).await?;
    if let Some(part) = parts.iter().find(|part| is_database(part)) {
        let outcome = part.delete(user, &note).await?;
        if !matches!(outcome.value, Outcome::Absent(_)) {
            outcome.saved()?;
        }
    }
    let mut all = BTreeMap::new();
    for (index, part) in order {
        let condition = if is_database(part) { Condition::Absent } else { part.condition };
        let saved = match &part.save {
            Some(ready) => ready.save(user, condition, &Turn::at_once(), &note).await?,
            None => Some(Saved::of(part.delete(user, &note).await?)?),
        };
        all.extend(saved.map(|saved| (index, saved)));
    }
    Ok(all.into_values().collect())
}

async fn publish<Noted: Future<Output = Result<(), Error>>>(
    user: &User,
    publication: &Publication,
    parts: &[Part],
    turn: &Turn,
    note: impl Fn(RequestId) -> Noted,
) -> Result<Vec<Saved>> {
    // Any later write to one of these ends the publication.
    for guard in guards_of(parts) {
        let Guard::Path(path, condition) = guard else { continue };
        let to = Remote { address: parts[0].to.address.with_path(path), ..parts[0].to };
        match (Part { to, condition: *condition, save: None }).require_condition(user).await {
            Err(error) if matches!(keel_cause(&error), Some(Error::Conflict { .. })) => {
                return Err(Conflict::DatabaseChanged.into());
            }
            held => held?,
        };
    }
    let stager = publication.stager();
    let replaced = try_join_all(parts.iter().map(|part| part.stage(user, &stager, turn))).await?;
    let update = publication.prepare(parts.len() as u32)?;
    note(update.request_key().id).await?;
    let outcome = user.submit(&update).await?;
    outcome.saved()?;
    let era = outcome.certificate.header.era;
    let mut saved = Vec::new();
    for number in replaced {
        let mut next = Saved::of(outcome.clone())?;
        next.version = number.next_in(era).ok_or(Error::Refused(Refusal::TooManyVersions))?;
        saved.push(next);
    }
    Ok(saved)
}

fn guards_of(parts: &[Part]) -> impl Iterator<Item = &Guard> {
    parts.iter().flat_map(|part| &part.save).flat_map(|ready| &ready.guards)
}

impl Part {
    async fn add_to_bundle(&self, user: &User, stager: &User, turn: &Turn) -> Result<Saved> {
        let Some(ready) = &self.save else {
            let deleted = stager.delete(&self.to.key(), self.condition).await;
            return Ok(Saved::of(deleted.map_err(Error::without_ticket)?)?);
        };
        let saved = ready.save(user, self.condition, turn, |_| async { Ok(()) }).await?;
        Ok(saved.expect("only a folder may need no version"))
    }

    /// Returns the number of the version that it will replace.
    async fn stage(&self, user: &User, stager: &User, turn: &Turn) -> Result<VersionNumber> {
        let number = self.require_condition(user).await?;
        match &self.save {
            Some(ready) => ready.stage(user, stager, number, turn).await?,
            None => _ = stager.delete(&self.to.key(), Condition::Always).await?.saved()?,
        }
        Ok(number)
    }

    /// Returns the number of the latest version.
    async fn require_condition(&self, user: &User) -> Result<VersionNumber> {
        let latest = user.before_update().stat(&self.to.key(), Pick::Latest, Recency::Fresh).await?.value;
        let number = latest.as_ref().map(|it| it.number).unwrap_or_default();
        let live = matches!(latest, Some(Version { content: Some(_), .. }));
        self.require_holds(number, live)?;
        Ok(number)
    }

    fn require_holds(&self, number: VersionNumber, live: bool) -> Result<()> {
        let holds = match self.condition {
            Condition::Always => true,
            Condition::Absent => !live,
            Condition::Version(wanted) => wanted == number,
        };
        ensure!(holds, Error::Conflict { latest: number, live });
        Ok(())
    }

    async fn delete<Noted: Future<Output = Result<(), Error>>>(
        &self,
        user: &User,
        note: impl Fn(RequestId) -> Noted,
    ) -> Result<Certified<Outcome>> {
        let update = user.prepare(self.to.key(), Op::Delete { condition: self.condition })?;
        note(update.request_key().id).await?;
        Ok(user.submit(&update).await?)
    }
}
