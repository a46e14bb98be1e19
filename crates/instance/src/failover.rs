//! The last failover, put together from the members' own accounts.

use std::collections::BTreeMap;
use std::time::Duration;

use conclave_cluster::{Rule, Stage, Takeover};
use conclave_runtime::Runtime;
use conclave_types::{Epoch, Incarnation, Level, NodeId};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::Deployment;
use crate::admin::ask_for_takeover;
use crate::status::{InstanceStatus, Status, milliseconds};

/// For an instance that has only just answered another question.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failover {
    pub epoch: Epoch,
    pub evicted: Vec<EvictedInstance>,
    /// Those that took part, are still members, and answered.
    pub instances: Vec<InstanceStages>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EvictedInstance {
    pub id: NodeId,
    pub incarnation: Incarnation,
    /// Absent unless the instance that proposed the eviction answered.
    pub rule: Option<Rule>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InstanceStages {
    pub id: NodeId,
    /// When it reached each stage, counted from its own first.
    pub stages_ms: BTreeMap<Stage, f64>,
}

impl Failover {
    /// Asks the members of `status` about the last failover in its history. Below level 6 nobody is asked,
    /// since an instance of release 0.5 does not know the question.
    pub async fn collect(
        runtime: &Runtime,
        deployment: &Deployment,
        status: &Status,
    ) -> Option<Self> {
        status.level.filter(|&level| level >= Level::V0_6)?;
        let ask = async |instance: &InstanceStatus| {
            let config = deployment.config.instance(instance.id)?;
            let asking = runtime.timeout(PATIENCE, ask_for_takeover(runtime, deployment, config));
            Some((instance.id, asking.await.ok()?.ok()??))
        };
        let members = status.instances.iter().filter(|it| it.member && it.progress.is_some());
        let accounts = join_all(members.map(ask)).await.into_iter().flatten();
        // An earlier failover must not pass for one that nobody can tell of.
        let last = status.history.iter().rfind(|it| it.evicts).map(|it| it.epoch);
        Self::of(accounts.filter(|(_, takeover)| Some(takeover.epoch) >= last).collect())
    }

    fn of(mut accounts: Vec<(NodeId, Takeover)>) -> Option<Self> {
        let epoch = accounts.iter().map(|(_, takeover)| takeover.epoch).max()?;
        accounts.retain(|(_, takeover)| takeover.epoch == epoch);
        let evicted = accounts[0].1.evicted.keys().map(|member| EvictedInstance {
            id: member.node,
            incarnation: member.incarnation,
            rule: accounts.iter().find_map(|(_, takeover)| *takeover.evicted.get(member)?),
        });
        let instances = accounts.iter().map(|(id, takeover)| InstanceStages {
            id: *id,
            stages_ms: takeover.stages.iter().map(|(&it, &at)| (it, milliseconds(at))).collect(),
        });
        Some(Self { epoch, evicted: evicted.collect(), instances: instances.collect() })
    }
}
