//! Moving many files.

use std::collections::BTreeMap;

use keel_client::{Error, moves_that_fit};
use keel_proof::{Key, Move, ProjectId};

use super::Handle;

impl Handle {
    /// Divides a project's moves into the fewest steps, each of which is one request to one ring.
    pub(crate) fn steps<T>(
        &self,
        project: ProjectId,
        files: impl IntoIterator<Item = T>,
        as_move: impl Fn(&T) -> Move,
    ) -> Result<Vec<Vec<T>>, Error> {
        let (mut by_ring, mut steps) = (BTreeMap::<_, Vec<T>>::new(), Vec::new());
        for file in files {
            let ring = self.user.client().ring_of(&Key::new(project, as_move(&file).from))?;
            by_ring.entry(ring).or_default().push(file);
        }
        for mut rest in by_ring.into_values().map(Vec::into_iter) {
            while rest.len() > 0 {
                let count = moves_that_fit(rest.as_slice().iter().map(&as_move)).max(1);
                steps.push(rest.by_ref().take(count).collect());
            }
        }
        Ok(steps)
    }

    /// Whether one ring of one project holds both keys, as far as is known here. Only then is a move one request.
    pub(crate) fn share_a_ring(&self, one: &Key, other: &Key) -> bool {
        let ring = |key| self.user.client().ring_of(key).ok();
        one.project == other.project && ring(one) == ring(other)
    }
}
