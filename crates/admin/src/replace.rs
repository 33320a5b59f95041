//! Moving the seats of servers that are lost, or are to be retired, to other servers.
//!
//! Rings move side by side, each one seat at a time. A move is done when the joiner votes, which it does
//! only once it holds all the ring's data.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_proof::{Command, Committee, Mandate, Member, Seating, Server, ServerId};
use keel_wire::admin::{Activity, Instruction};

use crate::{Authority, Error, Operator, Survey};

/// Copying a large ring takes days.
const MANDATE_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);

const POLL: Duration = Duration::from_millis(300);

#[derive(Clone)]
pub struct Move {
    pub seating: Seating,
    /// What the joiner last said it was doing. `None` before its turn, or if it does not answer.
    pub activity: Option<Activity>,
}

impl Move {
    pub fn is_done(&self) -> bool {
        self.activity == Some(Activity::Voting)
    }
}

impl Operator {
    /// A seat stays at its site if it can, and otherwise goes as near the ring's home as it can.
    pub fn plan_replacement(&self, survey: &Survey, leavers: &[ServerId]) -> Result<Vec<Move>, Error> {
        let mut seats = BTreeMap::<ServerId, usize>::new();
        for server in survey.rings.values().flat_map(|ring| ring.committee().servers()) {
            *seats.entry(server).or_default() += 1;
        }
        let mut moves = Vec::new();
        for (&ring, surveyed) in &survey.rings {
            let mut committee = surveyed.committee().clone();
            while let Some(index) =
                committee.members.iter().position(|member| leavers.contains(&member.server))
            {
                if !surveyed.has_quorum(&[]) {
                    return Err(Error::NoQuorum(ring));
                }
                let home = committee.members[0].site;
                let leaver = committee.members.remove(index);
                let joiner = self
                    .candidates(survey, &committee, leavers)
                    .min_by_key(|server| {
                        (
                            server.site != leaver.site,
                            self.directory.delay(home, server.site),
                            seats.get(&server.id).copied(),
                        )
                    })
                    .ok_or_else(|| Error::NoJoiner { ring, leaver: self.name(leaver.server) })?;
                *seats.entry(joiner.id).or_default() += 1;
                let place = if joiner.site == leaver.site { index } else { committee.members.len() };
                committee.members.insert(place, survey.member(joiner));
                let (site, identity, expires) =
                    (joiner.site, joiner.identity, keel_net::now() + MANDATE_LIFETIME);
                let seating = Seating {
                    ring,
                    leaver: leaver.server,
                    joiner: joiner.id,
                    site,
                    identity,
                    place: place as u8,
                    expires,
                };
                moves.push(Move { seating, activity: None });
            }
        }
        Ok(moves)
    }

    /// The primaries that answered, at sites where `committee` has no member.
    pub(crate) fn candidates<'a>(
        &'a self,
        survey: &'a Survey,
        committee: &Committee,
        barred: &[ServerId],
    ) -> impl Iterator<Item = &'a Server> {
        let answered = survey
            .voting
            .keys()
            .filter(|id| !barred.contains(id))
            .filter_map(|id| self.directory.servers.get(id));
        answered.filter(|server| committee.members.iter().all(|member| member.site != server.site))
    }

    /// Runs until every move is done, and shows them all to `progress` as it goes.
    pub async fn replace(
        &self,
        authority: &dyn Authority,
        mut moves: Vec<Move>,
        mut progress: impl FnMut(&[Move]),
    ) -> Result<(), Error> {
        let sign = |planned: &Move| self.mandate(authority, Command::Seat(planned.seating));
        let mandates: Vec<Mandate> = moves.iter().map(sign).collect::<Result<_, _>>()?;
        while !moves.iter().all(Move::is_done) {
            let survey = self.survey().await;
            let mut moving = None;
            for (planned, mandate) in
                moves.iter_mut().zip(&mandates).filter(|(planned, _)| !planned.is_done())
            {
                let Seating { ring, joiner, .. } = planned.seating;
                if moving.replace(ring) == Some(ring) {
                    continue;
                }
                let surveyed = &survey.rings[&ring];
                planned.activity = surveyed.seats.get(&joiner).map(|seat| seat.activity);
                // The joiner forgets its mandate if it restarts.
                if survey.voting.contains_key(&joiner)
                    && planned.activity.is_none_or(|activity| activity == Activity::Retired)
                {
                    let instruction = Instruction {
                        ring,
                        mandate: mandate.clone(),
                        successions: surveyed.successions(),
                        prepared: None,
                    };
                    self.instruct(&[joiner], &instruction).await?;
                }
            }
            progress(&moves);
            tokio::time::sleep(POLL).await;
        }
        Ok(())
    }
}

impl Survey {
    /// `server` must have answered.
    pub(crate) fn member(&self, server: &Server) -> Member {
        Member {
            server: server.id,
            site: server.site,
            identity: server.identity,
            voting: self.voting[&server.id],
        }
    }
}
