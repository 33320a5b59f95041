//! Imports: how the catalog's records reach another ring. An entry carries a *fact*, which is a record with the
//! catalog's certificate and a Merkle proof.
//!
//! Revocations, memberships and decisions on removals are also in the catalog's log, of which a ring imports every
//! page (see [`keel_proof::propagation`]). A fact only gets one of them there sooner.
//!
//! A ring tracks the catalog's epochs in its own state, from the founding document on. Execution never reads what
//! this server has heard of the catalog, since that differs between servers.
//!
//! Replaying an old fact undoes nothing. An import's effect is permanent, except that a later version of a
//! membership replaces an earlier one.

use keel_proof::catalog::{Fact, Record};
use keel_proof::map::MissingNode;
use keel_proof::propagation::{News, Watermark};
use keel_proof::state::Note;
use keel_proof::{
    Answer, Committee, Epoch, EpochChange, Found, Hash, Key, ProjectId, Query, Refusal, Request, RingId,
    Ruleset, Version,
};

use crate::execution::{Execution, Step, Stop, require};

impl Execution {
    pub(crate) fn import(&mut self, request: &Request, fact: &Fact) -> Step {
        let (catalog, version) = self.version_in(fact)?;
        match Record::from_metadata(&version.metadata) {
            Some(Record::Project(project)) if project.id == request.key.project => {
                self.take_claim(&catalog, &version, project)?;
            }
            Some(Record::Removal(removal)) if removal.project == request.key.project => {
                self.take_removal(&catalog, &removal)?;
            }
            Some(Record::User(user)) if user.revoked => self.state.revoke(&user.key)?,
            Some(Record::Membership(membership)) => {
                self.state.learn_membership(membership, version.number, None, catalog.epoch)?
            }
            _ => return Err(Refusal::Invalid.into()),
        }
        Ok(self.state.set_note(Note::Catalog, &catalog)?)
    }

    /// Applies a page of the catalog's log. The page may begin before the watermark, but must leave no gap after it
    /// (rule W2). It needs the catalog's certificate, so anyone may submit it (rule W3).
    ///
    /// After a recovery of the catalog, the ring reads the log again from its start, and then ends the memberships that
    /// it did not find there (rule W11).
    pub(crate) fn import_news(&mut self, after: u64, answer: &Answer) -> Step {
        let reached = self.state.watermark(ProjectId::CATALOG)?.number;
        require(after <= reached, Refusal::Outdated)?;
        let (catalog, Found::News(page)) = self.catalogs_answer(&Query::News { after }, answer)? else {
            return Err(Refusal::Invalid.into());
        };
        let mut must_reread = false;
        for (number, news) in page.into_iter().filter(|(number, _)| *number > reached) {
            match news {
                News::Revoked(user) => self.state.revoke(&user)?,
                News::Device(device) => {
                    if self.rules.verifier.device(self.rules.committee.cluster, &device).is_ok() {
                        self.state.learn_device(&device, catalog.epoch)?;
                    }
                }
                News::DeviceEnded { person, key } => self.state.end_device(person, &key)?,
                News::Membership(membership, version) => {
                    let decided_in = Some(Watermark::epoch_of(number));
                    self.state.learn_membership(membership, version, decided_in, catalog.epoch)?
                }
                // A removal that the ring refuses must not hold up the rest of the log.
                News::Removal(removal) if self.rules.committee.range.meets(removal.project) => {
                    if let Err(Stop::Missing(node)) = self.take_removal(&catalog, &removal) {
                        return Err(node.into());
                    }
                }
                News::Restored(project, closed_in) if self.rules.committee.range.meets(project) => {
                    self.take_restoration(&catalog, project, closed_in)?
                }
                News::Removal(_) | News::Restored(..) => {}
                News::Reopens(ring, era) if !must_reread => self.reopen_if(ring, era),
                News::Reopens(..) => {}
                News::Recovered(epoch) if reached == 0 || self.state.note(Note::Reread)? == Some(epoch) => {
                    self.state.end_memberships_before(epoch)?
                }
                News::Recovered(epoch) => {
                    self.state.set_note(Note::Reread, &epoch)?;
                    must_reread = true;
                }
            }
            self.state.set_watermark(ProjectId::CATALOG, Watermark { number, differs: false })?;
        }
        if must_reread {
            self.state.set_watermark(ProjectId::CATALOG, Watermark::default())?;
        }
        Ok(self.state.set_note(Note::Catalog, &catalog)?)
    }

    /// In the catalog's first block after a recovery, tells the other rings of that. Even a catalog with no group does,
    /// since it may have lost them all.
    pub(crate) fn log_recovery(&mut self) -> Result<(), MissingNode> {
        let Committee { ring, epoch, recovered_from, .. } = *self.rules.committee;
        if ring == RingId::CATALOG && recovered_from.is_some() && self.parent.epoch != epoch {
            self.state.add_news(epoch, "recovery", &News::Recovered(epoch))?;
        }
        Ok(())
    }

    pub(crate) fn follow_catalog(&mut self, epoch_changes: &[EpochChange]) -> Step {
        let catalog = self.catalog_after(epoch_changes, Epoch(u64::MAX))?;
        Ok(self.state.set_note(Note::Catalog, &catalog)?)
    }

    /// Counts a member's word that this is the catalog's first committee under other administrators than the ring
    /// knows it to have, or that its own have recovered the catalog into this one (rules W7 and O5). The ring cannot check
    /// a recovery by earlier ones than its own.
    pub(crate) fn vouch_for_catalog(&mut self, request: &Request, catalog: &Committee) -> Step {
        let (server, known) = (self.member_who_signed(request)?, self.catalog_after(&[], Epoch(0))?);
        let is_recovered =
            self.follows(Ruleset::V2) && catalog.recovered_from.is_some() && catalog.era > known.era;
        require(catalog.appointment != known.appointment || is_recovered, Refusal::Outdated)?;
        require(known.epoch < catalog.epoch, Refusal::Outdated)?;
        let mut vouchers = self.state.note(Note::CatalogVouchers)?.unwrap_or_default();
        if self.count_word(&mut vouchers, server, Hash::of("keel/catalog-committee/1", catalog)) {
            self.state.set_note(Note::Catalog, catalog)?;
        }
        Ok(self.state.set_note(Note::CatalogVouchers, &vouchers)?)
    }

    /// The catalog's committee after these epoch changes, starting from the newest committee that this ring knows
    /// and stopping at epoch `until`.
    fn catalog_after(&self, epoch_changes: &[EpochChange], until: Epoch) -> Step<Committee> {
        require(self.rules.committee.ring != RingId::CATALOG, Refusal::Invalid)?;
        let mut catalog = self.state.note(Note::Catalog)?.unwrap_or_else(|| self.catalog_as_founded());
        for epoch_change in epoch_changes {
            if catalog.epoch < until {
                let next =
                    self.rules.verifier.epoch_change(&catalog, epoch_change).map_err(|_| Refusal::Invalid)?;
                // Retired administrators could sign a recovery of any epoch in which they ruled the catalog. A ring
                // that knows them to be retired gets past a true one on its members' word instead.
                if let (Some(_), EpochChange::Recovery(order)) = (&next, epoch_change) {
                    let Committee { cluster, appointment, .. } = *self.rules.committee;
                    self.rules
                        .verifier
                        .proven_order(cluster, appointment, order)
                        .map_err(|_| Refusal::Invalid)?;
                    self.first_rules_on_recovery(&catalog, order)?;
                }
                catalog = next.map_or(catalog, |next| next.into_inner());
            }
        }
        Ok(catalog)
    }

    #[expect(clippy::expect_used, reason = "no request can change the founding, which was checked")]
    pub(crate) fn catalog_as_founded(&self) -> Committee {
        let plan = self.rules.directory.founding.rings.iter().find(|plan| plan.ring == RingId::CATALOG);
        plan.expect("a directory has a catalog").committee(self.rules.committee.cluster)
    }

    /// Verifies a fact. Also returns the catalog's committee that certified it.
    pub(crate) fn version_in(&self, fact: &Fact) -> Step<(Committee, Version)> {
        let query = Query::Latest(Key::new(ProjectId::CATALOG, &fact.path));
        let (catalog, Found::Version(Some(version))) = self.catalogs_answer(&query, &fact.answer)? else {
            return Err(Refusal::Invalid.into());
        };
        Ok((catalog, version))
    }

    /// Verifies the catalog's answer to a query. Also returns the catalog's committee that certified it.
    fn catalogs_answer(&self, query: &Query, answer: &Answer) -> Step<(Committee, Found)> {
        let epoch = answer.certificate.header.epoch;
        let catalog = self.catalog_after(&answer.epoch_changes, epoch)?;
        // Refuse a fact from an epoch that we know to have ended, since that epoch's keys may have been stolen
        // since.
        require(epoch >= catalog.epoch, Refusal::Outdated)?;
        let certificate = self.rules.verifier.certificate(&catalog, answer.certificate.clone());
        let found = certificate.and_then(|certificate| certificate.lookup(query, &answer.proof));
        Ok((catalog, found.map_err(|_| Refusal::Invalid)?.into_inner()))
    }
}
