//! Which groups are divided into ranges, and how busy each part is.
//!
//! The homes send the hub the rows of a few transactions. A group that is too much for one home is surveyed now
//! and then. Its division is kept for as long as new transactions bear it out, since each new one moves pages.

use std::collections::VecDeque;
use std::sync::Arc;

use conclave_runtime::Runtime;
use conclave_transaction::{Intent, RowSample, SampledRow, TreeId};
use conclave_types::Member;
use serde::{Deserialize, Serialize};

use super::groups::Group;
use super::map::{Map, Ranges};
use super::planner::{Restraint, Scene};
use super::survey::{Census, Division, Trial};
use crate::Settings;

/// The hub keeps enough samples for so many parts.
const PARTS_MAX: usize = 192;
/// A survey needs enough for so many, and a verdict on a division in use for half as many.
const PARTS_OF_A_SURVEY: usize = 8;
/// Bounds the size of the map.
const DIVIDED_TREES_MAX: usize = 64;
const ANCHORS_MAX: usize = 4;

/// The share of transactions that may cross. Each moves about four pages, and waits for two writes of logs.
const CROSSING_MAX: f64 = 0.125;
/// The same for those that ask a table's one keeper of locks, and for calls of pipelines that follow one of another part.
const HINDERED_MAX: f64 = 0.05;
/// A division in use is allowed so many times as much.
const LEEWAY: f64 = 1.6;
/// After any lock, all at the other homes ask for passes for a second or so. So in use that is judged by this much of a long average.
/// The keeper of the locks asks for none, and may have a third of the work. Constant locking then shows as little more than this.
const LOCKING_MAX: f64 = 0.35;
const LOCKING_FADING: f64 = 0.95;

/// A group is surveyed from so many times a member's even share of all work.
const OVERSIZE: f64 = 1.2;
/// Above this one part has nearly all.
const CONCENTRATION_MAX: f64 = 0.8;
/// A division replaces one in use if it has less than this share of its concentration, or so much less crossing.
const FINER: f64 = 0.75;
const LESS_CROSSING: f64 = 0.01;

/// The longest between two surveys of a group, which begin an interval apart.
const INTERVALS_BETWEEN_SURVEYS: u64 = 64;
/// How much of a part's running average is left after an interval. Tenants change faster than ledgers.
const FADING: f64 = 0.8;
const INTERVALS_OF_PIPELINES: usize = 8;

/// What one member has seen of rows in one interval.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Samples {
    pub transactions: Vec<RowSample>,
    /// How many those stand for.
    pub transaction_count: u64,
    pub sequels: Vec<Sequel>,
    /// About how many of its connections have had long pipelines.
    pub pipelines: u32,
}

/// The first rows of two calls that followed each other in a long pipeline, and how many calls that stands for.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Sequel(pub [SampledRow; 2], pub u64);

/// What the planner is told of a group's keys.
#[derive(Clone, Debug, Default)]
pub(super) enum Grain {
    #[default]
    Whole,
    /// With the tree that is to blame, if one is.
    Restrained(Restraint, Option<TreeId>),
    /// With each part's share of the load.
    Divided(Arc<Division>, Vec<f64>),
}

#[derive(Default)]
pub(super) struct Divider {
    intervals: u64,
    /// From the oldest on.
    samples: VecDeque<Arc<RowSample>>,
    /// Those of this interval, and how many transactions each stands for.
    fresh: Vec<(RowSample, f64)>,
    /// Each with its interval.
    sequels: VecDeque<(u64, Sequel)>,
    cases: Vec<Case>,
    is_surveying: bool,
}

/// What is known of one group.
struct Case {
    /// Any of its trees.
    tree: TreeId,
    grain: Grain,
    /// Of its division, since the last verdict.
    trial: Trial,
    /// The share of its transactions that ask for locks, as a running average.
    locking: f64,
    survey_due: u64,
    /// The intervals from the next survey to the one after.
    pause: u64,
    /// How often it has had to be gathered.
    failures: u32,
}

/// All that it takes to survey a group, which is done without the hub's lock.
pub(super) struct Survey {
    tree: TreeId,
    group: Group,
    samples: Vec<Arc<RowSample>>,
    sequels: Vec<Sequel>,
    settings: Settings,
}

impl Divider {
    pub fn hear(&mut self, samples: Samples) {
        let weight = samples.transaction_count as f64 / samples.transactions.len().max(1) as f64;
        self.fresh.extend(samples.transactions.into_iter().map(|sample| (sample, weight)));
        self.sequels.extend(samples.sequels.into_iter().map(|sequel| (self.intervals, sequel)));
    }

    /// Gives each group its grain. Returns the survey that is due, whose result must be [adopted](Self::adopt).
    pub fn close_interval(
        &mut self,
        groups: &mut [Group],
        map: &Map,
        scene: &Scene,
    ) -> Option<Survey> {
        self.intervals += 1;
        self.sequels.retain(|it| it.0 + INTERVALS_OF_PIPELINES as u64 >= self.intervals);
        let even = groups.iter().map(|it| it.load).sum::<f64>() / scene.loads.len().max(1) as f64;
        let least_load = scene.split_load().max(even * OVERSIZE);
        let (mut earlier, mut survey, mut trees) = (std::mem::take(&mut self.cases), None, 0);
        for group in groups {
            trees += group.trees.len();
            let is_oversized = group.load >= least_load && trees <= DIVIDED_TREES_MAX;
            let known =
                earlier.extract_if(.., |it| group.trees().any(|tree| tree == it.tree)).next();
            let is_divided = group.trees().any(|tree| map.divided.contains_key(&tree));
            let new = || (is_oversized || is_divided).then(|| Case::new(group));
            let Some(mut case) = known.or_else(new) else { continue };
            if is_divided && !matches!(case.grain, Grain::Divided(..)) {
                scene.runtime.probe("placement: a division was inherited");
                case.grain = inherited(group, map);
            }
            self.review(&mut case, group, is_divided, scene);
            group.grain = case.grain.clone();
            if is_oversized && self.intervals >= case.survey_due && !self.is_surveying {
                survey = self.prepare(&case, group, scene.settings);
                self.is_surveying = survey.is_some();
            }
            self.cases.push(case);
        }
        self.samples.extend(self.fresh.drain(..).map(|it| Arc::new(it.0)));
        let most = PARTS_MAX * scene.settings.part_samples;
        self.samples.drain(..self.samples.len().saturating_sub(most));
        survey
    }

    /// Weighs the parts of a group's division by the new samples, and gives it up if those speak against it.
    fn review(&self, case: &mut Case, group: &Group, is_divided: bool, scene: &Scene) {
        let Grain::Divided(division, shares) = &mut case.grain else { return };
        shares.iter_mut().for_each(|share| *share *= FADING * group.load);
        for (sample, weight) in &self.fresh {
            if let Some(part) = group.rows_of(sample).and_then(|it| case.trial.add(division, &it)) {
                shares[part] += (1.0 - FADING) * weight;
            }
        }
        let sum = shares.iter().sum::<f64>().max(f64::MIN_POSITIVE);
        shares.iter_mut().for_each(|share| *share /= sum);
        case.locking += (1.0 - LOCKING_FADING) * (case.trial.locking() - case.locking);
        if case.trial.count < PARTS_OF_A_SURVEY / 2 * scene.settings.part_samples {
            return;
        }
        let (trial, sequels) =
            (std::mem::take(&mut case.trial), self.sequels.iter().map(|it| &it.1));
        let is_locking = case.locking > LOCKING_MAX;
        let objection = objection(division, &trial, (sequels, group.load), (LEEWAY, is_locking));
        let Some(restrained) = objection.filter(|_| !scene.settings.always_divide) else { return };
        (case.grain, case.locking) = (restrained, 0.0);
        if is_divided {
            scene.runtime.probe("placement: a division was given up");
            tracing::info!(tree = %case.tree, reason = ?case.grain, "gathering the ranges of a group");
            // At one home the cause may not show.
            case.survey_due = self.intervals + super::planner::rest_after(&mut case.failures);
        }
    }

    fn prepare(&self, case: &Case, group: &Group, settings: &Settings) -> Option<Survey> {
        (self.samples.len() >= PARTS_OF_A_SURVEY * settings.part_samples).then(|| Survey {
            tree: case.tree,
            group: group.clone(),
            samples: self.samples.iter().cloned().collect(),
            sequels: self.sequels.iter().map(|it| it.1.clone()).collect(),
            settings: settings.clone(),
        })
    }

    /// Without a grain, all stays as it is.
    pub fn adopt(&mut self, survey: &Survey, grain: Option<Grain>) {
        self.is_surveying = false;
        let Some(case) = self.cases.iter_mut().find(|it| it.tree == survey.tree) else { return };
        if case.survey_due <= self.intervals {
            case.survey_due = self.intervals + case.pause;
            case.pause = INTERVALS_BETWEEN_SURVEYS.min(2 * case.pause);
            grain
                .into_iter()
                .for_each(|grain| (case.grain, case.trial) = (grain, Trial::default()));
        }
    }

    /// No answer rests on the map, so in tests any row may become a border.
    pub fn divide_on_a_whim(&self, map: &mut Map, scene: &Scene) {
        let any = |count: usize| scene.runtime.random_in(0..count.max(1) as u64) as usize;
        let any_home =
            || scene.loads.keys().nth(any(scene.loads.len())).copied().unwrap_or(scene.hub);
        if !self.cases.is_empty()
            && scene.runtime.buggify("placement: divide trees for no reason")
            && let Some(sample) = self.samples.get(any(self.samples.len()))
        {
            let (below, above): (Member, Member) = (any_home(), any_home());
            for row in sample.rows.iter().filter(|row| row.tree != TreeId::ROOT) {
                let mut homes = Ranges::whole(below);
                homes.push(&row.key, above);
                map.assign_ranges(row.tree, homes);
            }
        }
    }
}

impl Case {
    fn new(group: &Group) -> Self {
        let (tree, grain, trial) = (group.trees[0].0, Grain::Whole, Trial::default());
        Self { tree, grain, trial, locking: 0.0, survey_due: 0, pause: 1, failures: 0 }
    }
}

/// A new hub knows only the last one's map. All that a home has there is one part.
fn inherited(group: &Group, map: &Map) -> Grain {
    let (mut division, mut homes) = (Division::default(), Vec::new());
    for (tree, ranges) in group.trees().filter_map(|tree| map.divided.get_key_value(&tree)) {
        for (keys, home) in ranges.iter() {
            if !homes.contains(&home) {
                homes.push(home);
                division.landmarks.push(SampledRow::new(*tree, &keys.low, Intent::Write));
            }
        }
        let part = |home| homes.iter().position(|&it| it == home).expect("each has been added");
        division.trees.insert(*tree, ranges.map(part));
    }
    Grain::Divided(division.into(), vec![1.0 / homes.len() as f64; homes.len()])
}

/// What speaks against a division of a group with this `load`, if anything does.
fn objection<'a>(
    division: &Division,
    trial: &Trial,
    (sequels, load): (impl Iterator<Item = &'a Sequel>, f64),
    (leeway, is_locking): (f64, bool),
) -> Option<Grain> {
    // The first row of a call that crosses need not be in its part.
    let broken = sequels.filter_map(|Sequel([one, next], calls)| {
        let is_broken = division.part_of(one)? != division.part_of(next)?;
        Some(*calls as f64 * (f64::from(is_broken) - 2.0 * trial.crossing()))
    });
    let broken = broken.sum::<f64>() / INTERVALS_OF_PIPELINES as f64;
    let (restraint, tree) = if trial.crossing() > CROSSING_MAX * leeway {
        let tree = trial.scattered_tree();
        (if tree.is_some() { Restraint::Scattered } else { Restraint::Crossing }, tree)
    } else if is_locking {
        (Restraint::RowLocks, None)
    } else {
        (broken > load * HINDERED_MAX * leeway).then_some((Restraint::Pipelines, None))?
    };
    Some(Grain::Restrained(restraint, tree))
}

impl Survey {
    /// The group's new grain, unless it had better keep the one that it has. It takes some tens of milliseconds.
    pub fn run(&self, runtime: &Runtime) -> Option<Grain> {
        let samples = Vec::from_iter(self.samples.iter().filter_map(|it| self.group.rows_of(it)));
        (samples.len() >= PARTS_OF_A_SURVEY * self.settings.part_samples).then_some(())?;
        let (older, newer) = samples.split_at(samples.len() / 4 * 3);
        let (census, mut verdict) = (Census::take(older), Grain::Whole);
        let in_use = match &self.group.grain {
            Grain::Divided(division, _) => Some(division.try_on(newer)),
            _ => None,
        };
        for index in 0..self.group.trees.len().min(ANCHORS_MAX) {
            let anchor = self.group.trees[index].0;
            let Some(division) = census.divide(anchor, self.settings.part_samples) else {
                continue;
            };
            let trial = division.try_on(newer);
            if trial.count == 0 || trial.concentration() > CONCENTRATION_MAX {
                continue;
            }
            let sequels = (self.sequels.iter(), self.group.load);
            if let Some(restrained) =
                objection(&division, &trial, sequels, (1.0, trial.locking() > HINDERED_MAX))
                && !self.settings.always_divide
            {
                // Any other reason says more.
                if matches!(verdict, Grain::Whole | Grain::Restrained(Restraint::Crossing, _)) {
                    verdict = restrained;
                }
                continue;
            }
            let is_better = in_use.is_none_or(|old| {
                trial.concentration() < old.concentration() * FINER
                    || trial.crossing() < old.crossing() - LESS_CROSSING
            });
            let shares = Vec::from_iter((0..division.landmarks.len()).map(|it| trial.share_of(it)));
            return is_better.then(|| {
                runtime.probe("placement: a group's keys were divided");
                tracing::info!(%anchor, parts = shares.len(), crossing = trial.crossing(), "found ranges");
                Grain::Divided(division.into(), shares)
            });
        }
        in_use.is_none().then_some(verdict)
    }
}
