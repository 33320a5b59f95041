//! Rule E11: finding out who is behind, and raising the cluster's level.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use keel_proof::{Command, Op, PublicKey, Refusal, RingId, Ruleset, ServerId};

use crate::moves::POLL;
use crate::{Authority, Error, Operator, RingSurvey, Survey, Transport};

/// The members need a few seconds, and a ring that takes this long has other trouble.
const RINGS_FOLLOW: Duration = Duration::from_secs(30);

/// What the servers say of their own builds, and of their clients'. None of it is verified.
pub struct Builds {
    /// `None` for a server that does not answer.
    pub servers: BTreeMap<ServerId, Option<Ruleset>>,
    pub old_clients: BTreeSet<PublicKey>,
}

impl Builds {
    /// The servers that know a later level.
    pub fn ahead(&self, level: Ruleset) -> Vec<ServerId> {
        self.servers.iter().filter(|(_, build)| **build > Some(level)).map(|(server, _)| *server).collect()
    }

    /// The servers that may not know this level.
    pub fn behind(&self, level: Ruleset) -> Vec<ServerId> {
        self.servers.iter().filter(|(_, build)| **build < Some(level)).map(|(server, _)| *server).collect()
    }
}

impl Survey {
    /// The rings that have certified no header at this level.
    pub fn rings_below(&self, level: Ruleset) -> impl Iterator<Item = &RingSurvey> {
        let is_below =
            move |ring: &&RingSurvey| ring.certificate().is_none_or(|it| it.header.ruleset < level);
        self.rings.values().filter(is_below)
    }
}

impl<T: Transport> Operator<T> {
    pub async fn builds(&self) -> Builds {
        let all = Vec::from_iter(self.directory.servers.keys().copied());
        let heard = self.holdings(&all).await;
        Builds {
            servers: all.iter().map(|server| (*server, heard.get(server).map(|(it, _)| it.level))).collect(),
            old_clients: heard.into_values().flat_map(|(it, _)| it.old_clients).collect(),
        }
    }

    pub async fn raise_level(&self, authority: &dyn Authority, level: Ruleset) -> Result<(), Error> {
        self.submit_level(self.sign_level(authority, level)?, level).await
    }

    pub fn sign_level(&self, authority: &dyn Authority, level: Ruleset) -> Result<Op, Error> {
        Ok(Op::RaiseLevel(self.proven_orders(authority, [Command::RaiseLevel(level)])?.remove(0).into()))
    }

    /// Has the catalog go on to this level, and then every other ring. Their members would see to that themselves, unless the
    /// administrators have changed since the catalog's order, or a recovery has taken its place.
    pub async fn submit_level(&self, op: Op, level: Ruleset) -> Result<(), Error> {
        if self.survey().await.rings[&RingId::CATALOG].committee().ruleset < level {
            match self.transport.submit(op.clone()).await {
                // An earlier run's request may have come first.
                Ok(()) | Err(keel_client::Error::Refused(Refusal::Outdated)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        let patience = self.transport.now() + RINGS_FOLLOW;
        loop {
            self.transport.pause(POLL).await;
            let survey = self.survey().await;
            let below = Vec::from_iter(survey.rings_below(level));
            if below.is_empty() {
                for ring in survey.rings.values() {
                    self.announce_patiently(ring).await?;
                }
                return Ok(());
            }
            if self.transport.now() > patience {
                let rings = Vec::from_iter(below.iter().map(|ring| ring.committee().ring.to_string()));
                return Err(Error::BelowLevel { level, rings: rings.join(", ") });
            }
            let waiting = below.iter().filter(|ring| ring.committee().ruleset < level && ring.has_quorum());
            join_all(
                waiting
                    .map(|ring| self.transport.is_decided(ring.committee().range.start.clone(), op.clone())),
            )
            .await;
        }
    }
}
