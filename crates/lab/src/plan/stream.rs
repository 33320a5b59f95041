//! One `[[traffic]]` table: draws when its next operation is due, on which project, and by which user.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_distr::weighted::WeightedIndex;
use rand_distr::{Distribution, Exp1};

use super::population::site_weight;
use super::{Plan, Rng};
use crate::clock::micros;
use crate::formats::workload::Traffic;

/// How often a stream with few users draws a project and a user, to find a pair that agrees with `at_home`.
const DRAWS: usize = 64;

/// How many operations of a stream are drawn, to learn each user's share of it.
const SAMPLES: usize = 1 << 15;

pub(super) struct Stream {
    pub traffic: &'static Traffic,
    pub rng: Rng,
    /// The stream's only project, if it has `project_at`.
    pub only: Option<u32>,
    plan: &'static Plan,
    from: f64,
    /// How long after `from` the next operation would be due, if the stream had no ramp.
    due_at_full_rate: f64,
    until: i64,
    projects: WeightedIndex<f64>,
    users: Option<&'static [u32]>,
    /// For each home site, the weights of the sites that its projects' other operations come from.
    visitors: Vec<Option<WeightedIndex<f64>>>,
}

impl Plan {
    /// About how many operations a second each user has in the open-loop streams, at the user's busiest.
    pub fn open_rates(&'static self) -> BTreeMap<u32, f64> {
        let streams = (0..self.setup.workload.traffic.len()).map(|index| Stream::new(self, index));
        let mut streams = Vec::from_iter(streams.filter(|stream| stream.traffic.in_flight.is_none()));
        let (mut by_user, count) = (BTreeMap::<u32, Vec<f64>>::new(), streams.len());
        for (index, stream) in streams.iter_mut().enumerate() {
            for _ in 0..SAMPLES {
                let rates = by_user.entry(stream.draw(None).1).or_insert_with(|| vec![0.0; count]);
                rates[index] += stream.traffic.per_s / SAMPLES as f64;
            }
        }
        let busiest = |rates: Vec<f64>| {
            let runs_at = |stream: &Stream, time| (stream.from..stream.until as f64).contains(&time);
            let at = |time| {
                streams.iter().zip(&rates).filter(|(it, _)| runs_at(it, time)).map(|(_, rate)| rate).sum()
            };
            streams.iter().map(|stream| at(stream.from)).fold(0.0, f64::max)
        };
        by_user.into_iter().map(|(user, rates)| (user, busiest(rates))).collect()
    }
}

impl Stream {
    pub fn new(plan: &'static Plan, index: usize) -> Self {
        let (setup, audience) = (&plan.setup, &plan.population.streams[index]);
        let traffic = &setup.workload.traffic[index];
        let visitors = |home| {
            let comes =
                |site| site < setup.workload.users as usize && (site != home || traffic.at_home.is_none());
            let weight = |site| if comes(site) { site_weight(setup, site) } else { 0.0 };
            WeightedIndex::new((0..setup.sites()).map(weight)).ok()
        };
        let busiest = audience.projects.iter().position(|share| *share > 0.0);
        let mut stream = Self {
            traffic,
            rng: setup.rng("stream", index),
            only: busiest.filter(|_| traffic.project_at.is_some()).map(|project| project as u32),
            plan,
            from: traffic.from_s.map_or(-plan.warmup_us(), micros) as f64,
            due_at_full_rate: 0.0,
            until: traffic.until_s.map_or(i64::MAX, micros).min(plan.duration_us()),
            projects: WeightedIndex::new(&audience.projects).expect("the shares add up to 1"),
            users: audience.users.as_deref(),
            visitors: (0..setup.sites()).map(visitors).collect(),
        };
        stream.step();
        stream
    }

    /// When the next operation is due. `None` once the stream has ended.
    pub fn due(&self) -> Option<i64> {
        // While the rate rises in a straight line, the number of operations grows with the square of the time.
        let (elapsed, ramp) = (self.due_at_full_rate, self.traffic.ramp_s * 1e6);
        let due = self.from
            + if elapsed < ramp / 2.0 { (2.0 * ramp * elapsed).sqrt() } else { elapsed + ramp / 2.0 };
        (due < self.until as f64).then_some(due.floor() as i64)
    }

    pub fn step(&mut self) {
        let gap: f64 = Exp1.sample(&mut self.rng);
        self.due_at_full_rate += gap * 1e6 / self.traffic.per_s;
    }

    /// Draws a project, unless one is given, and a user who may use it.
    pub fn draw(&mut self, given: Option<u32>) -> (u32, u32) {
        let at_home = self.traffic.at_home.map(|share| self.rng.random_bool(share));
        let mut project = given.unwrap_or_else(|| self.project());
        let Some(users) = self.users else { return (project, self.team_member(project, at_home)) };
        let population = &self.plan.population;
        for _ in 0..DRAWS {
            let home = population.projects[project as usize].home;
            let fits =
                |user: &&u32| at_home.is_none_or(|at_home| at_home == (population.site_of(**user) == home));
            if let Some(user) = users.choose(&mut self.rng).filter(fits) {
                return (project, *user);
            }
            project = given.unwrap_or_else(|| self.project());
        }
        (project, users[self.rng.random_range(0..users.len())])
    }

    fn project(&mut self) -> u32 {
        self.projects.sample(&mut self.rng) as u32
    }

    fn team_member(&mut self, project: u32, at_home: Option<bool>) -> u32 {
        let project = &self.plan.population.projects[project as usize];
        let stays = at_home == Some(true) && !project.team[project.home].is_empty();
        let visitors = self.visitors[project.home].as_ref().filter(|_| !stays);
        let site = visitors.map_or(project.home, |sites| sites.sample(&mut self.rng));
        // Site 0 is the only site that is sure to have a user.
        *project.team[site].choose(&mut self.rng).unwrap_or(&project.team[0][0])
    }

    /// Whether the stream may touch this project.
    pub fn covers(&self, project: u32) -> bool {
        self.projects.weight(project as usize).is_some_and(|share| share > 0.0)
    }
}
