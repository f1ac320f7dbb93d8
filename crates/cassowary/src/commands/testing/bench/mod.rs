//! `cassowary bench`: one module per benchmark.

mod backfill;
mod fork_choice;
mod forward_sync;
mod head;
mod routes;
mod serve;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Times votes and head selection against a naive recount.
    ForkChoice(fork_choice::Arguments),
    /// Times one joiner process that verifies and stores the whole history.
    Backfill(backfill::Arguments),
    /// Times one node process that imports every block since genesis.
    Sync(forward_sync::Arguments),
    /// Times history records over HTTP from a node that backfilled them, and verifies each.
    Serve(serve::Arguments),
    /// Times the head of a live chain beside backfill, history requests and 10,000 light clients.
    Head(head::Arguments),
    /// Times each route and command, with its effect on other routes and on the head.
    Routes(routes::Arguments),
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::ForkChoice(arguments) => fork_choice::run(arguments),
        Command::Backfill(arguments) => backfill::run(arguments),
        Command::Sync(arguments) => forward_sync::run(arguments),
        Command::Serve(arguments) => serve::run(arguments),
        Command::Routes(arguments) => routes::run(arguments),
        Command::Head(arguments) => head::run(arguments),
    }
}
