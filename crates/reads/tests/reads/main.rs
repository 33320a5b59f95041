//! Real holders on a simulated network, fed by a ring that is scripted but signs and executes for real.

mod copying;
mod crowds;
mod disk;
mod following;
mod ring;
mod serving;
mod world;
