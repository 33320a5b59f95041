//! What a client must accept, and all that it must not.

mod batch_signatures;
mod certificates;
mod epoch_chain;
mod fixture;
mod formats;
mod freshness;
mod lookups;
mod vectors;
