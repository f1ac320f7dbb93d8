//! Size limits of history responses.

use cassowary_types::constants::MAX_PAYLOAD_BYTES;

/// Upper bound of a chunk of valid blocks. A typical chunk has about 350 KB. Beyond 2^21 validator keys, each
/// doubling adds 2 MiB to a chunk whose blocks all have a slashing of the maximum size.
pub const MAX_CHUNK_BYTES: usize = 42 * 1024 * 1024;
pub const MAX_PERIOD_RECORD_BYTES: usize = 52 * 1024;
/// Upper bound of a payload response.
pub const MAX_PAYLOAD_RESPONSE_BYTES: usize = MAX_PAYLOAD_BYTES + 1024;
/// Only a response with one payload exceeds this size.
pub const TARGET_PAYLOAD_RESPONSE_BYTES: usize = 1024 * 1024;
/// Upper bound of the records of a chunk. Typical ones have 77 KB.
pub const MAX_RECORDS_RESPONSE_BYTES: usize = 128 * 1024;
/// A request for blocks with this `max_bytes` gets at least one. A row has at most 170 KB, and 8 KiB more for each
/// doubling of the validator keys beyond 2^21.
pub const MIN_BLOCKS_RESPONSE_LIMIT: usize = 256 * 1024;
