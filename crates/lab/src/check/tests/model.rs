//! Random histories of a store that is correct by construction, with lost answers and skewed clocks.

use std::collections::BTreeSet;

use proptest::prelude::*;

use super::broken;
use crate::check::tolerance::Tolerance;
use crate::formats::history::{Op, Outcome, Record, ShortHash};

const STEP_US: i64 = 10;
const USERS: u32 = 3;

/// One operation. The steps take effect in the order of the list.
#[derive(Clone, Debug)]
struct Step {
    op: Op,
    user: u32,
    before_us: i64,
    after_us: i64,
    /// How many versions a plain read or a condition lags behind the latest.
    behind: usize,
    /// There are so few contents that different updates often send the same bytes.
    content: u64,
    answer_lost: bool,
    request_lost: bool,
}

fn step() -> impl Strategy<Value = Step> {
    let op = prop::sample::select(vec![Op::Save, Op::SaveIf, Op::Delete, Op::Read, Op::FreshRead, Op::List]);
    let lost = (prop::bool::weighted(0.5), prop::bool::weighted(0.2));
    (op, 0..USERS, 0..60_i64, 0..60_i64, 0..3_usize, 0..6_u64, lost).prop_map(
        |(op, user, before_us, after_us, behind, content, (answer_lost, request_lost))| Step {
            op,
            user,
            before_us,
            after_us,
            behind,
            content,
            answer_lost,
            request_lost,
        },
    )
}

struct Store {
    /// The content of each version, from 0. `None` is a delete.
    versions: Vec<Option<u64>>,
    floors: [usize; USERS as usize],
}

impl Store {
    fn update(&mut self, step: &Step, record: &mut Record) {
        let latest = self.versions.len() - 1;
        let content = (step.op != Op::Delete).then_some(step.content);
        record.hash = content.map(ShortHash);
        record.if_version = (step.op == Op::SaveIf).then_some(latest.saturating_sub(step.behind / 2) as u64);
        if record.if_version.is_some_and(|named| named != latest as u64) {
            record.outcome = Outcome::Conflict;
        } else if content.is_none() && self.versions[latest].is_none() {
            record.outcome = Outcome::Absent;
        } else if !step.request_lost {
            self.versions.push(content);
        }
        if step.answer_lost || step.request_lost {
            // The client gave up before the update applied.
            (record.outcome, record.end_us) = (Outcome::Unknown, record.start_us);
        } else {
            self.floors[step.user as usize] = self.versions.len() - 1;
            record.version = Some(self.versions.len() as u64 - 1);
        }
    }

    fn read(&mut self, step: &Step, record: &mut Record) {
        let behind = if step.op == Op::FreshRead { 0 } else { step.behind };
        let floor = &mut self.floors[step.user as usize];
        *floor = (self.versions.len() - 1).saturating_sub(behind).max(*floor);
        let (version, content) = (*floor as u64, self.versions[*floor]);
        if step.op == Op::List {
            record.listed = Some(content.map(|_| ("a".into(), version)).into_iter().collect());
            record.last_page = Some(true);
        } else {
            (record.version, record.hash) = (Some(version), content.map(ShortHash));
            record.outcome = if content.is_some() { Outcome::Ok } else { Outcome::Absent };
        }
    }
}

fn history(steps: &[Step], skew_us: i64) -> String {
    let mut store = Store { versions: vec![None], floors: [0; USERS as usize] };
    let mut lines = Vec::new();
    for (index, step) in (0..).zip(steps) {
        let at_us = i64::from(index) * STEP_US + skew_us * i64::from(step.user % 2);
        let mut record = Record {
            op: step.op,
            user: step.user.into(),
            path: "a".into(),
            start_us: at_us - step.before_us,
            end_us: at_us + step.after_us,
            request: Some(u32::into(index)),
            ..Record::default()
        };
        if step.op.is_update() {
            store.update(step, &mut record)
        } else {
            store.read(step, &mut record)
        }
        record.write_line(&mut lines).unwrap();
    }
    String::from_utf8(lines).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn a_correct_store_is_never_accused(steps in prop::collection::vec(step(), 1..40), skew_us in 0..50_i64) {
        let lines = history(&steps, skew_us);
        prop_assert_eq!(broken(&lines, Tolerance { slack_us: skew_us, lag_us: None }), BTreeSet::new(), "{}", lines);
    }
}
