//! Timeouts and sizes.

use std::time::Duration;

use crate::Priority;

/// The timeouts and sizes of disk servers and their clients. None of them affects safety.
#[derive(Clone, Debug)]
pub struct Settings {
    /// How many requests of each [`Priority`] the server lets go to the device at once. A large
    /// request counts once for every 128 KiB. Their sum bounds what a fence has to wait for.
    pub redo_depth: u32,
    pub read_depth: u32,
    pub background_depth: u32,
    pub eviction_depth: u32,
    /// How often a busy server tells a waiting client that its device is still getting work done,
    /// and how often a waiting control client tests its connection.
    pub keepalive: Duration,
    /// How often a server looks whether its device's contents have been replaced, and marks
    /// them so that older ones can be told apart.
    pub contents_check: Duration,
    /// Between two attempts to connect. Control requests fail after this long without a connection.
    pub connect_timeout: Duration,
    /// The longest pause between a data client's attempts to connect.
    pub reconnect_pause: Duration,
    /// A data connection is replaced when requests have waited this long with no sign of life,
    /// as soon as a new one can be made.
    pub data_silence: Duration,
    /// Control requests fail when they have waited this long with no sign of life.
    pub control_silence: Duration,
    /// A client's limits on unanswered requests, for each connection.
    pub backlog_requests: usize,
    pub backlog_bytes: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            redo_depth: 32,
            read_depth: 32,
            background_depth: 8,
            eviction_depth: 32,
            keepalive: Duration::from_millis(200),
            contents_check: Duration::from_millis(100),
            connect_timeout: Duration::from_secs(3),
            reconnect_pause: Duration::from_millis(100),
            data_silence: Duration::from_secs(3),
            control_silence: Duration::from_secs(10),
            backlog_requests: 1 << 16,
            backlog_bytes: 256 << 20,
        }
    }
}

impl Settings {
    /// For one of `servers` that share a device. Together they must leave room in its queue: a
    /// full one gives no more throughput, and makes log writes and fences wait behind everything.
    pub fn sharing_a_device(servers: u32) -> Self {
        let alone = Self::default();
        let share = |depth: u32, least| (depth * 4 / servers.max(1)).clamp(least, depth);
        Self {
            redo_depth: share(alone.redo_depth, 16),
            read_depth: share(alone.read_depth, 6),
            background_depth: share(alone.background_depth, 2),
            eviction_depth: share(alone.eviction_depth, 4),
            ..alone
        }
    }

    pub(crate) fn depth(&self, priority: Priority) -> u32 {
        match priority {
            Priority::Redo => self.redo_depth,
            Priority::Read => self.read_depth,
            Priority::Background => self.background_depth,
            Priority::Eviction => self.eviction_depth,
        }
    }
}
