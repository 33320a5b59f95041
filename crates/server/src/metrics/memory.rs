//! The metrics of the process's memory.

use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use super::Labelled;
use crate::governor::Governor;

pub(super) fn register(governor: &Governor, page: &mut Registry) {
    let (held, resident) = (governor.store.memory(), governor.resident().unwrap_or(0));
    let uses = [
        ("map_cache", held.map_cache),
        ("content_cache", held.content_cache),
        ("unstored_nodes", held.unstored_nodes),
        ("node_places", held.node_places),
        ("cache_entries", held.cache_entries),
        ("index", held.index),
        ("unwritten_content", held.unwritten_content),
    ];
    let other = resident.saturating_sub(uses.iter().map(|(_, bytes)| bytes).sum());
    let by_use = Labelled::<Gauge>::default();
    for (name, bytes) in uses.into_iter().chain([("other", other)]) {
        by_use.get_or_create(&[("use", name.into())]).set(bytes.cast_signed());
    }
    page.register("memory_limit_bytes", "The setting memory_bytes", ConstGauge::new(governor.budget));
    page.register("memory_resident_bytes", "The process's resident memory", ConstGauge::new(resident));
    page.register("memory_bytes", "Resident memory, by its use", by_use);
}
