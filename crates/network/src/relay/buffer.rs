//! A resident buffer for assembling payloads. On a virtual machine, faulting in fresh pages takes
//! longer than verifying them, and all nodes of a host do it at the same moment.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

/// Holds the buffer while no payload uses it.
#[derive(Clone)]
pub(super) struct BufferPool(Arc<Mutex<Vec<u8>>>);

impl BufferPool {
    pub fn new(byte_count: usize) -> Self {
        // Zeros would leave the pages untouched.
        Self(Arc::new(Mutex::new(vec![u8::MAX; byte_count])))
    }

    /// Returns `length` bytes of unspecified contents. They are allocated if the resident buffer is
    /// in use or too short.
    pub fn take_buffer(&self, length: usize) -> Buffer {
        let mut resident = self.0.lock();
        match resident.len() >= length {
            true => {
                Buffer { bytes: std::mem::take(&mut resident), length, pool: Some(self.clone()) }
            }
            false => Buffer { bytes: vec![0; length], length, pool: None },
        }
    }
}

pub(super) struct Buffer {
    bytes: Vec<u8>,
    length: usize,
    pool: Option<BufferPool>,
}

impl Buffer {
    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

impl AsMut<[u8]> for Buffer {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[..self.length]
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Some(pool) = &self.pool {
            *pool.0.lock() = std::mem::take(&mut self.bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resident_buffer_is_reused_only_after_its_last_reference_is_dropped() {
        let pool = BufferPool::new(8);
        assert_eq!(pool.take_buffer(9).as_ref(), [0; 9]);
        let mut buffer = pool.take_buffer(4);
        buffer.as_mut().fill(7);
        let bytes = buffer.freeze().slice(1..);
        assert_eq!(pool.take_buffer(4).as_ref(), [0; 4]);
        drop(bytes);
        assert_eq!(pool.take_buffer(5).as_ref(), [7, 7, 7, 7, u8::MAX]);
    }
}
