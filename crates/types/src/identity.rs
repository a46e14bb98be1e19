//! The names of things in a cluster.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Declares a number that cannot be mixed up with a number of another kind.
#[macro_export]
macro_rules! number_type {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(serde::Serialize, serde::Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl $name {
            /// The number after this one.
            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

number_type! {
    /// Drawn at random when a cluster is made, so that a stranger's disk or node is recognised.
    ClusterId(u64)
}

number_type! {
    /// An instance's place in the configuration, counting from 1.
    NodeId(u16)
}

number_type! {
    /// A disk's place in the configuration, counting from 1.
    DiskId(u16)
}

number_type! {
    /// Counts a node's lives. It rises each time the node joins.
    Incarnation(u64)
}

number_type! {
    /// Numbers the cluster's decisions about who and what belongs to it.
    Epoch(u64)
}

/// One life of one node: the key that disks admit, and the address that peers write to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member {
    pub node: NodeId,
    pub incarnation: Incarnation,
}

impl fmt::Display for Member {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.node, self.incarnation)
    }
}
