//! What a client must accept, and all that it must not.

mod certificates;
mod fixture;
mod formats;
mod freshness;
mod lineage;
mod lookups;
mod seals;
mod vectors;
