//! The front end, over real sockets and a service in memory.

mod access;
mod admission;
mod buckets;
mod caches;
mod client;
mod connections;
mod copies;
mod documents;
mod fuzz;
mod guards;
mod log;
mod memory;
mod objects;
mod queries;
mod waiting;
