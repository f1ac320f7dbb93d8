//! Restores the streams of packed payloads as files.
//!
//! Each payload is written at its offset, so reading a slot again changes nothing.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use cassowary_light_client::PackedHeader;
use cassowary_storage::sync_parent_directory;

/// Adds a verified `payload` of `builder_index` to its file in `directory`, durably, if it is packed.
pub fn unpack_payload(directory: &Path, builder_index: u64, payload: &[u8]) -> io::Result<()> {
    let Some((header, bytes)) = PackedHeader::split_payload(payload) else { return Ok(()) };
    let path = directory.join(format!("{builder_index}-{:016x}", header.stream_id));
    let partial_path = path.with_extension("partial");
    if path.try_exists()? {
        // The last process may have died before its rename was durable.
        return sync_parent_directory(&path);
    }
    let length = match partial_path.metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
        metadata => metadata?.len(),
    };
    if header.offset > length {
        tracing::warn!(
            path = %partial_path.display(),
            length,
            offset = header.offset,
            "skipping a payload whose stream began earlier; read from an earlier --from-slot"
        );
        return Ok(());
    }
    let file = File::options().write(true).create(true).truncate(false).open(&partial_path)?;
    file.write_all_at(bytes, header.offset)?;
    file.sync_all()?;
    if header.is_last {
        std::fs::rename(&partial_path, &path)?;
    }
    sync_parent_directory(&path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn streams_are_restored_although_they_interleave_repeat_or_lack_their_start() {
        let directory = tempfile::tempdir().unwrap();
        let payloads = [
            (0, 1, 0, "ab", false),
            (1, 1, 0, "x", false),
            (0, 2, 9, "late", true),
            (0, 1, 2, "c", false),
            (0, 1, 4, "", true),
        ];
        let last_payload = [(0, 1, 3, "d", true)];
        for (builder_index, stream_id, offset, text, is_last) in
            [&payloads[..], &payloads[..2], &last_payload, &payloads[..2]].concat()
        {
            let header = PackedHeader { stream_id, offset, is_last }.encode();
            let payload = [&header[..], text.as_bytes()].concat();
            unpack_payload(directory.path(), builder_index, &payload).unwrap();
        }
        unpack_payload(directory.path(), 0, b"not packed").unwrap();
        let read_file = |name| std::fs::read_to_string(directory.path().join(name)).unwrap();
        assert_eq!(read_file("0-0000000000000001"), "abcd");
        assert_eq!(read_file("1-0000000000000001.partial"), "x");
        assert_eq!(directory.path().read_dir().unwrap().count(), 2);
    }
}
