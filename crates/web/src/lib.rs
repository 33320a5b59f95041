//! Keel's web site. It is a Keel client: it verifies everything that it shows, and signs with its users' keys. So
//! it must run on a machine that those users trust.
//!
//! A request passes through these in turn:
//!
//! - `site` listens. `guard` limits what a browser may do with the answer, and on a user's own site checks her token.
//! - `lab` does that on a lab's site, by OpenID Connect.
//! - `visits` serves the holders of links, who have no session.
//! - `routes` has the table of one person's routes, and `bounds` her share of the site.
//! - `pages` renders HTML, `content`, `zip` and `uploads` move bytes, and `folders` and `forms` make the other changes.
//!
//! [`keel_admin::monitor`] watches the cluster for the cluster's page. The browser gets one style sheet and one script, from
//! `assets/`, which are served as they were written.

mod account;
mod bounds;
mod content;
mod credentials;
mod demo_provider;
mod document;
mod failure;
mod fetch;
mod folders;
mod forms;
mod guard;
mod invitations;
mod lab;
mod links;
mod login;
mod pages;
mod remedies;
mod retention;
mod routes;
mod site;
mod uploads;
mod visits;
mod zip;

pub use demo_provider::DemoProvider;
pub use keel_http::{Options, Tls};
pub use lab::LabSettings;
pub use login::{Login, cluster_at};
pub use site::Site;
