//! Filling a tree from sorted rows.
//!
//! This is no second way to make a tree. Rows are appended to the last leaf a batch at a time; the
//! ordinary split packs them into full pages. So the tree is whole after
//! every record, and one whose builder died can be destroyed like any other.

use conclave_pages::{BODY_SIZE, Mode};

use crate::{Forest, Latched, Result, Side, Supplies, TreeId, Want, Write};

/// Appends rows to a tree that nobody else writes, in ascending order after all that it has.
pub struct Builder {
    forest: Forest,
    tree: TreeId,
    bytes: Vec<u8>,
    /// Where each row begins, where its value does, and where it ends.
    rows: Vec<[usize; 3]>,
    last_key: Option<Vec<u8>>,
    unposted_batches: usize,
    is_scratch: bool,
}

/// Parents are brought up to date this often, so that they too fill in order.
const BATCHES_PER_POST: usize = 4;

impl Forest {
    pub fn builder(&self, tree: TreeId) -> Builder {
        let (bytes, rows) = Default::default();
        Builder {
            forest: self.clone(),
            tree,
            bytes,
            rows,
            last_key: None,
            unposted_batches: 0,
            is_scratch: false,
        }
    }
}

impl Builder {
    /// For a tree that will never be kept, so that readers of the log need not be shown its rows.
    #[must_use]
    pub fn for_scratch(self) -> Self {
        Self { is_scratch: true, ..self }
    }

    /// Adds a row, whose key must be above all before it.
    pub async fn push(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        assert!(self.last_key.as_deref().is_none_or(|last| last < key), "keys must ascend");
        key.clone_into(self.last_key.get_or_insert_default());
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
        self.rows.push([start, start + key.len(), self.bytes.len()]);
        if self.bytes.len() >= self.forest.0.settings.batch_pages.div_ceil(4) * BODY_SIZE {
            Box::pin(self.flush()).await?;
        }
        Ok(())
    }

    /// Returns when all rows are durable.
    pub async fn finish(mut self) -> Result<TreeId> {
        self.flush().await?;
        while self.forest.post_splits().await {}
        let pages = self.forest.pages();
        pages.durable(pages.log_end()).await?;
        Ok(self.tree)
    }

    async fn flush(&mut self) -> Result<()> {
        let write = |&[start, value, end]: &[usize; 3]| {
            let (key, value) = (&self.bytes[start..value], Some(&self.bytes[value..end]));
            Write { want: 0, key, value }
        };
        let writes: Vec<Write> = self.rows.iter().map(write).collect();
        let append = |last: Latched, supplies: &mut Supplies| match self.is_scratch {
            true => last.apply_quietly(&writes, supplies),
            false => last.apply(&writes, supplies),
        };
        let mut wants = [Want::new(self.tree, &[], Side::Last, Mode::Exclusive)];
        self.forest.commit(&mut wants, append).await?;
        self.bytes.clear();
        self.rows.clear();
        self.unposted_batches = (self.unposted_batches + 1) % BATCHES_PER_POST;
        if self.unposted_batches == 0 {
            self.forest.post_splits().await;
        }
        // With everything cached none of the above waits, and a load would keep its thread.
        self.forest.0.runtime.yield_now().await;
        Ok(())
    }
}
