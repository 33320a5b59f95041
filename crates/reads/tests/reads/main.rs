//! Real read servers on a simulated network, fed by a ring that is scripted but really signs and executes.

mod caching;
mod copying;
mod crowds;
mod disk;
mod following;
mod gathering;
mod purging;
mod ring;
mod serving;
mod slow_work;
mod unlisted;
mod watching;
mod world;
