//! What [`Ruleset::MADE_UP`] changes: one thing of each kind that a later level may, so that tests can rehearse an upgrade.

use keel_proof::catalog::LAYOUT;
use keel_proof::content::Content;
use keel_proof::map::MissingNode;
use keel_proof::{Key, Metadata, ProjectId, Refusal, Request, RequestId, RingId, Ruleset, Tail, Version};

use crate::execution::{Execution, Step, require};

const NAME: &str = "made-up";

impl Execution {
    /// A new operation. In the catalog it writes a new kind of record.
    pub(crate) fn made_up(&mut self, id: RequestId, request: &Request) -> Step {
        self.member_who_signed(request)?;
        let key = Key::new(ProjectId::CATALOG, format!("{LAYOUT}{NAME}"));
        if self.rules.committee.ring != RingId::CATALOG || self.state.latest(&key)?.is_some() {
            return Ok(());
        }
        let version = Version {
            number: self.number_after(None)?,
            author: request.author,
            request: id,
            time: self.time,
            content: Some(Content::of_chunk(&[])),
            born: Default::default(),
            metadata: Metadata::from([("record".to_owned(), vec![u8::MAX].into())]),
            stack: Default::default(),
        };
        Ok(self.state.add_version(&key, None, &version)?)
    }

    /// A new refusal.
    pub(crate) fn check_made_up_rule(&self, request: &Request) -> Step {
        require(!self.follows(Ruleset::MADE_UP) || request.key.path != NAME, Refusal::Later(0))
    }

    /// A new field in each version.
    pub(crate) fn add_made_up_field(&mut self, key: &Key) -> Result<(), MissingNode> {
        if self.follows(Ruleset::MADE_UP) { self.state.add_field(key, self.time.0) } else { Ok(()) }
    }

    /// A new field in a ring's next committee, and one for its header, which this returns.
    pub(crate) fn add_made_up_tails(&mut self) -> Tail {
        if !self.follows(Ruleset::MADE_UP) {
            return Tail::default();
        }
        let tail = Tail::new(self.time.0.to_le_bytes());
        // ⚠ The halves of a split must have their parent's tail, or the level before could not verify the split.
        if let [next] = &mut self.successors[..] {
            next.tail = tail.clone();
        }
        tail
    }
}
