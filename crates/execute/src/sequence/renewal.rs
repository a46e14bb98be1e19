//! Gives a sequence that was set by its row alone (`place`) a new tree, with the commit of the transaction that set it.
//!
//! Others know their draws by the sequence's tree, and repeat them in a replay or keep them in a load. **Whoever comes
//! after that transaction must not keep a value from before its `setval`,** which the sequence may give again.

use std::sync::Arc;

use conclave_plan::catalog::{Catalog, Edit, Object, Sequence, write_change};
use conclave_plan::stop::Flow;
use conclave_transaction::{Allowance, FreshTree, Intent, Transaction, TreeId};

use super::ROW_KEY;
use crate::executor::Executor;
use crate::work::Work;

/// The trees are made first, since a draw between the reading of a row and the commit is a conflict.
pub struct Renewals(Vec<(Arc<Sequence>, FreshTree)>);

impl Work {
    pub(crate) fn has_set_by_row(&self) -> bool {
        !self.tape.set_by_row.is_empty()
    }

    /// Those that the run has not dropped or placed anew.
    fn sequences_to_renew(&self) -> Vec<Arc<Sequence>> {
        let current = self.tape.set_by_row.iter().filter_map(|&(id, tree)| {
            self.catalog.sequence_by_id(id).filter(|it| it.tree == tree).cloned()
        });
        current.filter(|it| !self.drawn.own.contains_key(&it.tree)).collect()
    }
}

impl Renewals {
    pub async fn prepare(executor: &mut Executor<'_>) -> Flow<Self> {
        let (database, mut renewals) = (executor.engine.database(), Vec::new());
        for sequence in executor.work.sequences_to_renew() {
            renewals.push((sequence, database.create_tree_within(Allowance::Reserve).await?));
        }
        Ok(Self(renewals))
    }

    /// For a transaction that is no draft.
    pub(crate) async fn apply(self, work: &mut Work) -> Flow<()> {
        for (old, fresh) in self.0 {
            let tree = work.attach(fresh)?;
            let new = move_to(&mut work.transaction, &old, tree).await?;
            work.put_object(new).await?;
        }
        Ok(())
    }

    /// For the transaction that commits a draft, and can try again. All that the draft has looked up stands.
    pub async fn write(
        &self,
        transaction: &mut Transaction,
        mut catalog: Arc<Catalog>,
    ) -> Flow<Arc<Catalog>> {
        for (old, fresh) in &self.0 {
            transaction.attach_tree(fresh)?;
            let new = move_to(transaction, old, fresh.id()).await?;
            catalog = write_change(transaction, &catalog, Edit::Put(new)).await?.into();
        }
        Ok(catalog)
    }
}

async fn move_to(transaction: &mut Transaction, old: &Sequence, tree: TreeId) -> Flow<Object> {
    let row = transaction.get(old.tree, ROW_KEY, Intent::Write).await?.map(<[u8]>::to_vec);
    transaction.drop_tree(old.tree)?;
    row.map(|row| transaction.put(tree, ROW_KEY, &row)).transpose()?;
    Ok(Object::Sequence(Arc::new(Sequence { tree, ..old.clone() })))
}
