//! Changing many files of a folder at once (rules U1 to U3).

use std::pin::pin;
use std::sync::Arc;

use keel_proof::publication::{Publish, Stage};
use keel_proof::{Condition, Era, Invalid, Key, Metadata, Op, Outcome, Refusal, RequestId};
use tokio::sync::watch::Sender;

use super::{Mode, User};
use crate::{Certified, Error, SignedUpdate};

/// An open publication. ⚠ List its folder only once it has begun: it is published only if nothing there has changed since.
pub struct Publication {
    author: User,
    folder: Key,
    id: RequestId,
    era: Era,
    sent: Sender<u32>,
}

impl User {
    /// Begins a publication of the paths that start with `folder.path`. One ring must hold them all.
    pub async fn begin_publication(&self, folder: &Key) -> Result<Publication, Error> {
        let begin = async || {
            let update = self.prepare(folder.clone(), Op::BeginPublication)?;
            let outcome = self.submit_once(&update).await.map_err(Error::without_ticket)?;
            let (id, era) = (update.request().id(), outcome.certificate.header.era);
            outcome.saved().map(|_| Publication {
                author: self.clone(),
                folder: folder.clone(),
                id,
                era,
                sent: Sender::new(0),
            })
        };
        match begin().await {
            Err(Error::Refused(Refusal::Frozen)) => {
                Box::pin(self.thaw(folder)).await.map_err(Error::without_ticket)?
            }
            begun => return begun,
        }
        begin().await
    }
}

impl Publication {
    /// The same user, whose saves and deletes are only staged. They take no condition, and each path takes one.
    pub fn stager(&self) -> User {
        User { mode: Some(Arc::new(Mode::Staging(self.id, self.sent.clone()))), ..self.author.clone() }
    }

    /// Makes all the staged changes, if there are this many. [`Refusal::Overtaken`] means that the publication has ended,
    /// as it does when anyone changes the folder.
    pub async fn publish(&self, changes: u32) -> Result<Certified<Outcome>, Error> {
        let outcome = self.author.submit(&self.prepare(changes)?).await?;
        outcome.saved().map(|_| outcome)
    }

    /// Runs `stage`, which must stage this many changes, and publishes them. It asks for that once all have been sent, which
    /// saves a round trip: the ring agrees only if it has staged every one.
    pub async fn stage_and_publish<E>(
        &self,
        changes: u32,
        stage: impl Future<Output = Result<(), E>>,
    ) -> Result<Result<Certified<Outcome>, Error>, E> {
        let (mut stage, mut sent) = (pin!(stage), self.sent.subscribe());
        let all_sent = async { drop(sent.wait_for(|sent| *sent >= changes).await) };
        let (staged, early) = tokio::select! {
            biased;
            staged = &mut stage => (staged, None),
            () = all_sent => {
                let (staged, early) = tokio::join!(stage, self.publish(changes));
                (staged, Some(early))
            }
        };
        match early {
            Some(published @ (Ok(_) | Err(Error::Unknown { .. }))) => Ok(published),
            _ => {
                staged?;
                Ok(self.publish(changes).await)
            }
        }
    }

    /// The request that [`Self::publish`] sends. Each new version has its id.
    pub fn prepare(&self, changes: u32) -> Result<SignedUpdate, Error> {
        let publish = Publish { publication: self.id, changes, era: self.era };
        self.author.prepare(self.folder.clone(), Op::Publish(publish))
    }

    /// Drops what was staged. Otherwise that counts towards the quota for a day.
    pub async fn abandon(&self) -> Result<(), Error> {
        self.submit(Op::AbandonPublication(self.id)).await?.saved().map(drop)
    }

    async fn submit(&self, op: Op) -> Result<Certified<Outcome>, Error> {
        self.author.submit(&self.author.prepare(self.folder.clone(), op)?).await
    }
}

/// What a stager sends in place of `op`.
pub(super) fn staged(publication: RequestId, op: Op) -> Result<Op, Error> {
    let (content, metadata) = match op {
        Op::Save { condition: Condition::Always, content, metadata } => (Some(content), metadata),
        Op::Delete { condition: Condition::Always } => (None, Metadata::new()),
        Op::Save { .. }
        | Op::Delete { .. }
        | Op::Move(_)
        | Op::DeleteFiles(_)
        | Op::Call(_)
        | Op::After(_)
        | Op::Provided(_) => {
            return Err(Error::Invalid(Invalid::Malformed(
                "only a save or a delete with no condition can be staged",
            )));
        }
        other => return Ok(other),
    };
    Ok(Op::Stage(Box::new(Stage { publication, content, metadata })))
}
