//! What a gateway shows, and under which names.

use keel_proof::Time;

#[derive(Clone, Default)]
pub struct Serving {
    /// With a time, every bucket is served as it was then, and nothing can be changed.
    pub at: Option<Time>,
    /// The gateway's own host names, beside those in its certificate.
    pub hosts: Vec<String>,
    /// Whether a link is an object that holds its target's path, as s3fs-fuse wants it.
    pub keeps_links: bool,
}
