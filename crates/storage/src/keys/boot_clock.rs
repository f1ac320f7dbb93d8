//! The time since the machine's boot, which measures an outage whatever the system clock says.

use std::fmt::Debug;
use std::time::Duration;

use cassowary_types::Root;

/// Only times with the same `boot_id` can be compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BootTime {
    pub boot_id: Root,
    pub elapsed: Duration,
}

pub trait BootClock: Debug + Send + Sync {
    fn read_time(&self) -> BootTime;
}

/// A clock that its owner sets, for a store on a simulated machine.
#[derive(Debug, Default)]
pub struct ManualBootClock(parking_lot::Mutex<BootTime>);

impl ManualBootClock {
    pub fn set_time(&self, time: BootTime) {
        *self.0.lock() = time;
    }
}

impl BootClock for ManualBootClock {
    fn read_time(&self) -> BootTime {
        *self.0.lock()
    }
}

#[derive(Debug)]
pub struct OsBootClock {
    boot_id: Root,
}

impl OsBootClock {
    /// If the system does not name its boot, each process counts as a boot of its own.
    pub fn new() -> Self {
        let name = std::fs::read("/proc/sys/kernel/random/boot_id");
        let name = name.unwrap_or_else(|_| rand::random::<[u8; 16]>().into());
        Self { boot_id: cassowary_types::hash::hash_parts(&[&name]) }
    }
}

impl BootClock for OsBootClock {
    fn read_time(&self) -> BootTime {
        #[cfg(target_os = "linux")]
        let clock_id = rustix::time::ClockId::Boottime;
        #[cfg(not(target_os = "linux"))]
        let clock_id = rustix::time::ClockId::Monotonic;
        let elapsed = rustix::time::clock_gettime(clock_id).try_into().unwrap_or_default();
        BootTime { boot_id: self.boot_id, elapsed }
    }
}
