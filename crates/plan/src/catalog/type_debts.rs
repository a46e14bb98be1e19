//! Who is to blame for the types that a process keeps, which are never freed.
//!
//! Up to a limit nobody is. Beyond it each role may add a little of its own, so none can use up what the others need.

use std::collections::BTreeMap;

use conclave_value::UserType;
use parking_lot::Mutex;

const SHARED_BYTES: usize = 512 << 20;
const OWN_BYTES: usize = 16 << 20;

/// By the roles' names.
struct Debts(BTreeMap<String, usize>);

static DEBTS: Mutex<Debts> = Mutex::new(Debts(BTreeMap::new()));

impl Debts {
    fn add(&mut self, role: &str, bytes: usize, bytes_of_all: usize) {
        if bytes_of_all > SHARED_BYTES {
            *self.0.entry(role.to_owned()).or_default() += bytes;
        }
    }

    fn has_room(&self, role: &str) -> bool {
        self.0.get(role).is_none_or(|bytes| *bytes <= OWN_BYTES)
    }
}

/// For a version of a type that `role` has defined or owns.
pub fn charge_for_type(role: &str, bytes: usize) {
    DEBTS.lock().add(role, bytes, UserType::interned_bytes());
}

pub fn has_room_for_types(role: &str) -> bool {
    DEBTS.lock().has_room(role)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_role_that_has_used_up_the_room_for_types_leaves_the_others_their_own() {
        let mut debts = Debts(BTreeMap::new());
        debts.add("greedy", SHARED_BYTES, SHARED_BYTES);
        assert!(debts.has_room("greedy"));
        debts.add("greedy", OWN_BYTES + 1, SHARED_BYTES + OWN_BYTES + 1);
        debts.add("modest", 1000, SHARED_BYTES + OWN_BYTES + 1001);
        assert!(!debts.has_room("greedy") && debts.has_room("modest") && debts.has_room("new"));
    }
}
