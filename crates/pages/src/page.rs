//! What a page is.

use conclave_types::{BLOCK_SIZE, number_type};
use serde::{Deserialize, Serialize};

number_type! {
    /// A page's place in the database, counting from 0.
    PageId(u64)
}

number_type! {
    /// Counts the changes that a page has ever had. A page that was never written is at 0.
    Version(u64)
}

/// Bytes of each block that hold its checksum, format, identity and version.
const HEADER_SIZE: usize = 24;

/// Bytes of each page that belong to the layer above.
pub const BODY_SIZE: usize = BLOCK_SIZE - HEADER_SIZE;

/// The contents of a page. Runs of zeros cost nothing to move between caches.
pub type Body = [u8; BODY_SIZE];

/// Makes a logged change to a page. It must depend on nothing but its arguments, because recovery
/// calls it again.
pub type Apply = fn(body: &mut Body, change: &[u8]);

/// How strongly a page is locked. Exclusive includes shared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Mode {
    Shared,
    Exclusive,
}

/// A page as it was at one instant, held under no lock.
#[derive(Clone, Debug)]
pub struct PageCopy {
    pub(crate) page: PageId,
    pub(crate) version: Version,
    pub(crate) body: Box<Body>,
}

impl PageCopy {
    pub fn page(&self) -> PageId {
        self.page
    }

    pub fn version(&self) -> Version {
        self.version
    }

    pub fn body(&self) -> &Body {
        &self.body
    }

    pub fn into_body(self) -> Box<Body> {
        self.body
    }
}
