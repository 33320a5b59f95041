//! Gives each lab enough threads for its share of the load, so that the lab is not what a run measures.
//!
//! A client checks every reply under one lock, so more threads on one client would only wait for each other. A busy
//! lab's users are therefore divided between *desks*. A desk has a thread and a client, and a lab's desks share their
//! checked certificates. A user stays at one desk, and so has one session.
//!
//! The division follows from the workload alone, so it is the same on every machine and for every build.

use std::collections::BTreeMap;

use crate::plan::{Job, Plan};

/// The operations a second at which a lab gets a further desk. Mixed ones then take about half a core.
const DESK_PER_S: f64 = 2500.0;

/// A desk with more than this gets a second thread, for its connections. It has too few users to be divided.
const THREAD_PER_S: f64 = 5000.0;

const MOST_DESKS: usize = 8;

/// Closed-loop streams get a desk of their own, as a bulk copy would, so that they slow the lab's other users only
/// through the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Loop {
    Open,
    Closed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Desk {
    pub lab: usize,
    pub kind: Loop,
    number: usize,
}

pub(super) struct Desks {
    plan: &'static Plan,
    /// How many desks each lab has for its open-loop streams.
    counts: Vec<usize>,
    /// The operations a second of each such desk.
    rates: BTreeMap<Desk, f64>,
}

impl Loop {
    fn of(plan: &Plan, stream: usize) -> Self {
        if plan.setup.workload.traffic[stream].in_flight.is_some() { Self::Closed } else { Self::Open }
    }
}

impl Desk {
    pub fn first_of(lab: usize) -> Self {
        Self { lab, kind: Loop::Open, number: 0 }
    }
}

impl Desks {
    pub fn of(plan: &'static Plan) -> Self {
        let by_user = plan.open_rates();
        let mut by_lab = vec![(0.0, 0); plan.population.labs.len()];
        for (user, rate) in &by_user {
            let (total, users) = &mut by_lab[plan.population.lab_of(*user)];
            (*total, *users) = (*total + rate, *users + 1);
        }
        let count =
            |(rate, users): (f64, usize)| users.min((rate / DESK_PER_S).ceil() as usize).clamp(1, MOST_DESKS);
        let mut desks =
            Self { plan, counts: by_lab.into_iter().map(count).collect(), rates: BTreeMap::new() };
        for (user, rate) in by_user {
            *desks.rates.entry(desks.of_user(user, Loop::Open)).or_default() += rate;
        }
        desks
    }

    /// The desks of this machine's labs.
    pub fn local(&self) -> impl Iterator<Item = Desk> {
        let plan = self.plan;
        let has_closed_stream = move |lab: &usize| {
            let mut streams = 0..plan.setup.workload.traffic.len();
            streams.any(|stream| {
                Loop::of(plan, stream) == Loop::Closed && plan.population.may_issue(stream, *lab)
            })
        };
        let closed = plan.local_labs().filter(has_closed_stream).map(|lab| Desk {
            lab,
            kind: Loop::Closed,
            number: 0,
        });
        let open = |lab| (0..self.counts[lab]).map(move |number| Desk { lab, kind: Loop::Open, number });
        plan.local_labs().flat_map(open).chain(closed)
    }

    pub fn of_job(&self, job: &Job) -> Desk {
        self.of_user(job.user, Loop::of(self.plan, job.stream))
    }

    pub fn users_at(&self, desk: Desk) -> Vec<u32> {
        self.plan
            .population
            .users_of(desk.lab)
            .filter(|user| self.of_user(*user, desk.kind) == desk)
            .collect()
    }

    pub fn needs_second_thread(&self, desk: Desk) -> bool {
        self.rates.get(&desk).is_some_and(|rate| *rate > THREAD_PER_S)
    }

    fn of_user(&self, user: u32, kind: Loop) -> Desk {
        let lab = self.plan.population.lab_of(user);
        let count = if kind == Loop::Open { self.counts[lab] } else { 1 };
        Desk { lab, kind, number: user as usize / self.counts.len() % count }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::Schedule;
    use crate::plan::tests::shipped;

    /// The most jobs that a thread gets in the first second of the schedule, and the number of desks.
    fn busiest(workload: &str, load: f64) -> (f64, usize) {
        let plan = shipped(workload, load);
        let desks = Desks::of(plan);
        let mut jobs = BTreeMap::from_iter(desks.local().map(|desk| (desk, 0.0)));
        for job in Schedule::new(plan).take_while(|job| job.due < 1_000_000 - plan.warmup_us()) {
            let desk = desks.of_job(&job);
            *jobs.get_mut(&desk).unwrap() += if desks.needs_second_thread(desk) { 0.5 } else { 1.0 };
        }
        let seated: usize = desks.local().map(|desk| desks.users_at(desk).len()).sum();
        assert_eq!(seated, plan.setup.workload.users as usize);
        (jobs.values().copied().fold(0.0, f64::max), jobs.len())
    }

    #[test]
    fn the_peak_has_one_desk_for_each_lab_and_heavier_loads_fill_no_thread() {
        assert_eq!(busiest("peak", 1.0).1, 40);
        assert!(busiest("peak", 2.0).0 < 3000.0);
        assert!(busiest("one-ring", 12.0).0 < 4000.0);
    }
}
