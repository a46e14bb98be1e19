//! Bounds the compiled routines that an instance keeps for each role that owns some.
//!
//! Keeping one only saves time. So when one does not fit, the role's others are forgotten, and nothing fails.
//! Those that are running cannot be, and one that still does not fit lasts only while it is in use. Its calls share it, and the first pays.

use std::sync::Arc;

use conclave_types::HashMap;
use parking_lot::Mutex;

const BYTES_MAX: usize = 64 << 20;

/// The bytes that are taken, by the owners' names.
#[derive(Default)]
pub(crate) struct Allowances(Mutex<HashMap<String, usize>>);

/// How a large program of a role's is paid for.
pub(crate) enum Keep {
    Allowed { _part: Part },
    ByCaller(Mutex<crate::memory::Charge>),
}

/// It is given back when it is dropped.
pub(crate) struct Part {
    of: Arc<Allowances>,
    owner: String,
    bytes: usize,
}

impl Allowances {
    pub fn take(self: &Arc<Self>, owner: &str, bytes: usize) -> Option<Part> {
        let mut taken = self.0.lock();
        let total = taken.get(owner).unwrap_or(&0) + bytes;
        (total <= BYTES_MAX).then(|| {
            taken.insert(owner.to_owned(), total);
            Part { of: self.clone(), owner: owner.to_owned(), bytes }
        })
    }
}

impl Drop for Part {
    fn drop(&mut self) {
        let mut taken = self.of.0.lock();
        let left = taken.remove(&self.owner).expect("a part is counted") - self.bytes;
        taken.extend((left > 0).then(|| (std::mem::take(&mut self.owner), left)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_owner_has_an_allowance_of_its_own_which_comes_back() {
        let all = Arc::<Allowances>::default();
        let (most, rest) = (all.take("a", BYTES_MAX - 1), all.take("a", 1));
        assert!(most.is_some() && rest.is_some() && all.take("a", 1).is_none());
        assert!(all.take("b", BYTES_MAX).is_some());
        drop((most, rest));
        assert!(all.0.lock().is_empty());
    }
}
