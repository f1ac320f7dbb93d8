//! The HTTP API, the builder and the light-client command, against a real listener.

#![allow(clippy::unwrap_used)]

mod absence;
mod builder;
mod damage;
mod downloads;
mod duties;
mod events;
mod export;
mod fixture;
mod indistinguishable_runs;
mod ledger;
mod light_client;
mod light_client_faults;
mod light_client_records;
mod load;
mod on_demand;
mod publishing;
mod reorganization;
mod rewards;
mod routes;
mod specification;
mod state_archive;
mod status;
mod trust;
mod wallet;
