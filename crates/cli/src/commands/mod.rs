pub mod admin;
pub mod demo;
pub mod s3;
pub mod serve;
pub mod user;
