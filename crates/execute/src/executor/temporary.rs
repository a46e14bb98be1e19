//! Which sessions still want their temporary schemas.

use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_plan::catalog::{Schema, TEMPORARY_PREFIX};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{Engine, Identity};

/// The names of the temporary schemas that this incarnation's sessions have, or may have.
#[derive(Default)]
pub struct Tenancies {
    names: Mutex<BTreeSet<Arc<str>>>,
    pub has_ended: Notify,
}

/// One session's entry among them. Once it is dropped, so is the schema.
pub struct Tenancy {
    all: Arc<Tenancies>,
    name: Arc<str>,
}

impl Drop for Tenancy {
    fn drop(&mut self) {
        self.all.names.lock().remove(&self.name);
        self.all.has_ended.notify_one();
    }
}

/// Whether it is a temporary one whose session is known to be over.
pub fn is_abandoned(schema: &Schema, engine: &Engine) -> bool {
    schema.host.is_some_and(|host| match host == engine.database().me() {
        true => !engine.tenancies().names.lock().contains(&*schema.name),
        false => engine.database().has_evicted(host),
    })
}

/// The name is the session's before any schema can have it, and is never given to another.
pub(crate) fn temporary_schema_name(engine: &Engine, identity: &Identity) -> Arc<str> {
    let mut own = identity.tenancy.lock();
    let tenancy = own.get_or_insert_with(|| {
        let all = engine.tenancies().clone();
        let name = Arc::from(format!("{TEMPORARY_PREFIX}{}", engine.runtime().random()));
        all.names.lock().insert(Arc::clone(&name));
        Tenancy { all, name }
    });
    tenancy.name.clone()
}
