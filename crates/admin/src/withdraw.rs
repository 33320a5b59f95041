//! Rule F8: withdrawing the unfinished moves of the rings that a recovery leaves alone.
//!
//! A joiner chooses when to use its order, and no survey shows which orders are open. So a server that is named as lost
//! could take an honest member's seat after the recovery, and stop the ring. Every order to move names the ring's
//! seating, so a move that keeps all the members voids the others.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use keel_proof::limits::ORDER_LIFETIME;
use keel_proof::{Command, Committee, MemberChange, ServerId};
use keel_wire::admin::Instruction;

use crate::moves::POLL;
use crate::{Authority, Error, Operator, RingSurvey, Survey, Transport};

/// How long to wait for the handovers, which take one block each.
const PATIENCE: Duration = Duration::from_secs(30);

/// How a withdrawal ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Withdrawal {
    /// No earlier order can move a seat of these rings.
    Done,
    /// A move came first, and has left a ring no quorum without the lost. That ring needs a recovery. The others are
    /// done.
    TooLate,
}

impl<T: Transport> Operator<T> {
    /// Plans a move that keeps the members, for each ring to which another move could give over f lost members.
    pub fn plan_withdrawal(&self, survey: &Survey, lost: &[ServerId]) -> Vec<MemberChange> {
        // A ring without a lost member can spare the f that leave in one move (rule M5). And it has one seat at a site.
        let is_exposed = |committee: &&Committee| {
            let primaries = self.directory.primaries().filter(|server| lost.contains(&server.id));
            let mut sites = BTreeSet::from_iter(primaries.map(|server| server.site));
            let members = committee.members.iter().filter(|member| self.is_lost(member.server, lost));
            sites.extend(members.clone().map(|member| member.site));
            members.count() > 0 && sites.len() > committee.faults()
        };
        let keeping_members = |committee: &Committee| MemberChange {
            ring: committee.ring,
            seating: committee.seating(),
            from: committee.servers().collect(),
            to: committee.next_members(),
            expires: self.transport.now() + ORDER_LIFETIME,
        };
        survey.rings.values().map(RingSurvey::committee).filter(is_exposed).map(keeping_members).collect()
    }

    /// Sends these moves to the members, until each ring has certified a header under another seating.
    pub async fn withdraw(
        &self,
        authority: &dyn Authority,
        planned: &[MemberChange],
        lost: &[ServerId],
    ) -> Result<Withdrawal, Error> {
        let proven_orders =
            self.proven_orders(authority, planned.iter().cloned().map(Command::ChangeMembers))?;
        let (mut open, began) = (Vec::from_iter(planned.iter().zip(proven_orders)), self.transport.now());
        let (mut done, mut withdrawal) = (Vec::new(), Withdrawal::Done);
        while !open.is_empty() {
            let (survey, mut orders) = (self.survey().await, Vec::new());
            for (change, proven_order) in std::mem::take(&mut open) {
                let Some(ring) = survey.rings.get(&change.ring) else {
                    open.push((change, proven_order));
                    continue;
                };
                let committee = ring.committee();
                if committee.servers().filter(|it| self.is_lost(*it, lost)).count() > committee.faults() {
                    withdrawal = Withdrawal::TooLate;
                } else if !change.is_for(committee) && ring.has_certified() {
                    done.push(ring.clone());
                } else {
                    let (ring, epoch_changes) = (change.ring, ring.epoch_changes());
                    let instruction = Instruction {
                        ring,
                        proven_order: proven_order.clone(),
                        epoch_changes,
                        prepared: None,
                    };
                    // A liar may be the only one whose answer arrives, so a refusal does not end the job.
                    orders.push(async move { _ = self.instruct(&change.from, &instruction).await });
                    open.push((change, proven_order));
                }
            }
            if let Some((first, _)) = open.first().filter(|_| self.transport.now().since(began) > PATIENCE) {
                let what = "it to withdraw its unfinished moves".into();
                return Err(Error::Stuck { ring: first.ring, what });
            }
            // All are sent at once, since each waits some seconds for a lost member.
            join_all(orders).await;
            self.transport.pause(POLL).await;
        }
        // Otherwise the catalog may be the ring that has stopped, and the recovery announces every ring.
        if withdrawal == Withdrawal::Done {
            for ring in &done {
                self.announce_patiently(ring).await?;
            }
        }
        Ok(withdrawal)
    }

    fn is_lost(&self, server: ServerId, lost: &[ServerId]) -> bool {
        lost.contains(&server) || self.directory.departed.contains_key(&server)
    }
}
