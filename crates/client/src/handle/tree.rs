//! Keeping a project a tree, in which no file has a folder's name (rules X8 and X9).

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::future::try_join_all;
use keel_proof::limits::{PAIRS, PATH_BYTES};
use keel_proof::provided::{Clash, Names, folder_names};
use keel_proof::{Key, KeyRange, Op, Outcome, ProjectId, Refusal, Request, Ruleset};
use tokio::time::{Instant, sleep};

use super::{Client, User};
use crate::{Certified, Error, SignedUpdate};

/// How often an update's names are cleared, if other clearings keep changing its ring's stamp.
const CLEARINGS: usize = 8;

/// See [`User::keeping_a_tree`].
#[derive(Default)]
pub(super) struct Tree {
    /// See [`User::keeping_pairs`].
    pairs: BTreeSet<String>,
}

impl Tree {
    /// Where these paths have the names of pairs.
    fn pairs_in<'a>(&self, paths: impl Iterator<Item = &'a str>) -> Vec<Clash> {
        let mut found = BTreeSet::new();
        for (index, path) in paths.enumerate().take_while(|_| !self.pairs.is_empty()) {
            for name in folder_names(path).chain([path]).filter(|name| self.pairs.contains(*name)) {
                found.insert(Clash { path: index as u16, name_bytes: name.len() as u16 });
            }
        }
        Vec::from_iter(found.into_iter().take(PAIRS))
    }
}

impl Client {
    /// The earliest rules among the rings that have paths with this prefix, as far as this client knows.
    pub fn least_rules_below(&self, prefix: &Key) -> Result<Ruleset, Error> {
        let mut least = Ruleset::NEWEST;
        let mut next = Some(prefix.clone());
        while let Some(key) = next {
            let ring = self.ring_of(&key)?;
            least =
                least.min(self.driver().cluster_view(|cluster_view| cluster_view.committee(ring).ruleset));
            next = self.next_ring(&key)?.filter(|next| next.path.starts_with(&prefix.path));
        }
        Ok(least)
    }
}

impl User {
    /// The same user, whose saves, moves and publications fail with [`Error::InTheWay`] where they would give a file and a
    /// folder one name. S3's calls still may.
    pub fn keeping_a_tree(self) -> Self {
        Self { tree: Some(Arc::default()), ..self }
    }

    /// Undoes [`Self::keeping_a_tree`].
    pub fn with_any_names(self) -> Self {
        Self { tree: None, ..self }
    }

    /// The same user, who may give a file and a folder each name that both kinds have among these paths. So a copy keeps a
    /// pair that S3 has made, and a file can arrive before the folder that it replaces is deleted.
    pub fn keeping_pairs<Path: AsRef<str>>(mut self, paths: impl Iterator<Item = Path> + Clone) -> Self {
        let mut folders = BTreeSet::<String>::new();
        for path in paths.clone() {
            let new = folder_names(path.as_ref()).take_while(|name| !folders.contains(*name));
            let new = Vec::from_iter(new.map(String::from));
            folders.extend(new);
        }
        let pairs = paths.filter_map(|path| folders.take(path.as_ref())).collect();
        if let Some(tree) = &mut self.tree {
            *tree = Arc::new(Tree { pairs });
        }
        self
    }

    pub(super) fn keeps_pairs(&self) -> bool {
        self.tree.as_ref().is_some_and(|tree| !tree.pairs.is_empty())
    }

    pub(super) fn with_own_names(&self, key: &Key, op: Op) -> Op {
        let Some(tree) = self.tree.as_ref().filter(|_| op.makes_paths() && key.project != ProjectId::CATALOG)
        else {
            return op;
        };
        let pairs = tree.pairs_in(op.made_paths(key));
        op.with_names(Names::Tree).keeping_pairs(pairs)
    }

    /// Submits a signed update. It may be called again for the same request, which then gets its first outcome.
    ///
    /// If the project is frozen for a removal, the removal is cancelled. If the ring's share of a quota is full, room
    /// is brought from the project's other rings. If another ring holds part of a new name, that is cleared there. The refused
    /// request's successor is then submitted. A request has only one successor, so the update still applies at most once.
    pub async fn submit(&self, signed_update: &SignedUpdate) -> Result<Certified<Outcome>, Error> {
        self.submit_making(signed_update, &[]).await
    }

    /// As [`Self::submit`], for a request that also makes `staged` paths which it does not name.
    pub(super) async fn submit_making(
        &self,
        signed_update: &SignedUpdate,
        staged: &[String],
    ) -> Result<Certified<Outcome>, Error> {
        let is_repeat = signed_update.was_sent();
        let mut update = signed_update.clone();
        let mut began = Instant::now();
        for clearings in 0..CLEARINGS {
            let outcome = self.submit_with_room(&update).await?;
            let stamp = match outcome.value {
                Outcome::Refused(Refusal::Uncleared(stamp)) => stamp,
                _ => return self.unless_in_the_way(update.request(), outcome),
            };
            // Two rivals that keep in step would change each other's stamp every time.
            if clearings > 0 && keel_net::entropy().0[0].is_multiple_of(2) {
                sleep(2 * began.elapsed()).await;
            }
            began = Instant::now();
            update = self
                .session
                .successor_as(&update, update.request().op.clone().with_names(Names::Cleared(stamp)));
            match Box::pin(self.clear_names(update.request(), staged, &outcome.certificate.header.range))
                .await
            {
                Ok(()) => {}
                // An earlier call may have cleared them, and sent the successor.
                Err(_) if is_repeat => return self.recall(&update.request().key, update.ticket()).await,
                Err(error) => return Err(error),
            }
        }
        Err(Error::Refused(Refusal::Overtaken))
    }

    /// Clears those parts of the request's names that are outside its ring's range.
    async fn clear_names(&self, request: &Request, staged: &[String], own: &KeyRange) -> Result<(), Error> {
        let project = request.key.project;
        let mut names = BTreeSet::new();
        let Op::Provided(provided) = &request.op else { return Ok(()) };
        for (index, path) in request.made_paths().chain(staged.iter().map(String::as_str)).enumerate() {
            for name in folder_names(path) {
                if !own.contains(&Key::new(project, name)) && !provided.keeps_pair(index, name.len()) {
                    names.insert(&path[..=name.len()]);
                }
            }
            let is_cut = !path.ends_with('/') && !own.has_all_below(&Key::new(project, format!("{path}/")));
            if is_cut && !provided.keeps_pair(index, path.len()) {
                names.insert(path);
            }
        }
        try_join_all(names.into_iter().map(|name| self.clear_name(project, name, own))).await.map(drop)
    }

    /// A folder is cleared where a file of its name would be, and a file wherever that folder's files would.
    async fn clear_name(&self, project: ProjectId, name: &str, own: &KeyRange) -> Result<(), Error> {
        let rivals = match name.strip_suffix('/') {
            Some(file) => {
                KeyRange { start: Key::new(project, file), end: Key::new(project, format!("{file}\0")) }
            }
            None => KeyRange {
                start: Key::new(project, format!("{name}/")).max(own.end.clone()),
                end: Key::new(project, format!("{name}0")),
            },
        };
        // No path is so long.
        if rivals.start.path.len() > PATH_BYTES {
            return Ok(());
        }
        let outcome = self.submit_across(&rivals, Op::ClearName(name.into())).await;
        match outcome.map_err(Error::without_ticket)?.saved() {
            Err(Error::Refused(Refusal::Clash(clash))) => {
                Err(self.in_the_way(project, clash.obstacle_of(name)))
            }
            cleared => cleared.map(drop),
        }
    }

    fn unless_in_the_way(
        &self,
        request: &Request,
        outcome: Certified<Outcome>,
    ) -> Result<Certified<Outcome>, Error> {
        if let Outcome::Refused(Refusal::Clash(clash)) = outcome.value
            && let Some(path) = request.made_paths().nth(clash.path.into())
        {
            return Err(self.in_the_way(request.key.project, clash.obstacle_of(path)));
        }
        Ok(outcome)
    }

    fn in_the_way(&self, project: ProjectId, obstacle: String) -> Error {
        let project = self.client.name_of(project).unwrap_or_else(|| project.to_string());
        Error::InTheWay { project, obstacle }
    }
}
