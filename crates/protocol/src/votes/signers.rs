//! The signers of an aggregate, by committee position or seat.

pub use cassowary_types::PositionSet as SignerSet;
