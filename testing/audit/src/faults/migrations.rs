//! Instances that fail in the middle of a change of schema.

use super::sleep_up_to;
use crate::Trade;
use crate::stage::Stage;

pub const MIGRATING: [Trade; 2] = [Trade::Migrations, Trade::Renumbering];

/// For each trade, twice the instance that its migration is on, and then the hub.
pub fn strike_in_each(stage: &mut Stage, strike: fn(&mut Stage, &[u16])) {
    for (index, trade) in MIGRATING.repeat(3).into_iter().enumerate() {
        if index > 0 {
            stage.repeat();
        }
        let hub = stage.hub();
        let migrator =
            stage.cluster.await_until("a migration runs", || stage.crowd.migrator(trade));
        sleep_up_to(300);
        strike(stage, &[if index < 2 * MIGRATING.len() { migrator } else { hub }]);
    }
}
