//! Steps that are being written, with their labels and registers.

use std::collections::BTreeSet;
use std::ops::Range;

use conclave_plan::lowered::{Label, Lowered, Origin, Register, Step};
use conclave_plan::routine::Instruction;
use conclave_value::Value;

pub(super) struct Code {
    /// Until it is finished, its labels are positions in `labels`.
    pub lowered: Lowered,
    /// That of the next step.
    pub origin: Origin,
    /// How many steps, registers and parts of expressions have been made, even in vain.
    pub parts: usize,
    /// How many jumps lead to labels that are yet to be placed.
    pub open_jumps: usize,
    /// The registers of variables that steps have been made to write, in that order.
    pub written: Vec<Register>,
    labels: Vec<LabelState>,
    /// The steps that are to be left out.
    dropped: Vec<Range<usize>>,
    /// Registers are a stack, but for the constants, which are never reused.
    top: Register,
    /// The highest `top` since the last [`Self::mark`].
    peak: Register,
}

#[derive(Clone, Copy)]
enum LabelState {
    Ahead { jumps: usize },
    At(usize),
}

/// Where an instruction begins.
pub(super) struct Mark {
    steps: usize,
    calls: usize,
    dropped: usize,
    open_jumps: usize,
    top: Register,
    peak: Register,
}

impl Code {
    pub fn new(argument_count: usize) -> Self {
        Self {
            lowered: Lowered { register_count: argument_count, ..Lowered::default() },
            origin: Origin::default(),
            parts: argument_count,
            open_jumps: 0,
            written: Vec::new(),
            labels: Vec::new(),
            dropped: Vec::new(),
            top: argument_count,
            peak: argument_count,
        }
    }

    pub fn position(&self) -> usize {
        self.lowered.steps.len()
    }

    pub fn push(&mut self, mut step: Step) {
        if let Some(LabelState::Ahead { jumps }) = step.target_mut().map(|it| &mut self.labels[*it])
        {
            *jumps += 1;
            self.open_jumps += 1;
        }
        if let Step::Copy { to, .. } | Step::Evaluate { to, .. } | Step::Perform { to, .. } = step {
            assert!(self.value_of(to).is_none(), "a constant is assigned to");
            self.written.push(to);
        }
        self.parts += 1;
        self.lowered.steps.push(step);
        self.lowered.origins.push(self.origin);
    }

    pub fn leave_out(&mut self, steps: Range<usize>) {
        self.dropped.push(steps);
    }

    /// What follows has a limit of its own on its effort.
    pub fn begin_turn(&mut self) {
        self.origin.turn = self.parts as u32;
    }

    pub fn copy(&mut self, to: Register, from: Register) {
        if to != from {
            self.push(Step::Copy { to, from, counts: false });
        }
    }

    /// For a value that [`Self::constant`] takes.
    pub fn set(&mut self, to: Register, value: Value) {
        let from = self.constant(value);
        self.copy(to, from);
    }

    pub fn jump_unless(&mut self, flag: Register, target: Label) {
        if !self.is_always_true(flag) {
            self.push(Step::JumpUnless(flag, target));
        }
    }

    pub fn label(&mut self) -> Label {
        self.labels.push(LabelState::Ahead { jumps: 0 });
        self.labels.len() - 1
    }

    /// Has the label lead to the next step.
    pub fn place(&mut self, label: Label) {
        let LabelState::Ahead { jumps } = self.labels[label] else {
            unreachable!("a label is placed once")
        };
        self.open_jumps -= jumps;
        self.labels[label] = LabelState::At(self.position());
    }

    /// The first of so many registers in a row. They may hold anything.
    pub fn allocate(&mut self, count: usize) -> Register {
        for &(constant, _) in &self.lowered.constants {
            if (self.top..self.top + count).contains(&constant) {
                self.top = constant + 1;
            }
        }
        self.top += count;
        self.peak = self.peak.max(self.top);
        self.parts += self.top.saturating_sub(self.lowered.register_count);
        self.lowered.register_count = self.lowered.register_count.max(self.top);
        self.top - count
    }

    /// Each run copies it, so the value must own no memory: all threads would count its references.
    pub fn constant(&mut self, value: Value) -> Register {
        let Lowered { constants, register_count, .. } = &mut self.lowered;
        let known = constants.iter().find(|(_, it)| it.is_identical(&value)).map(|it| it.0);
        known.unwrap_or_else(|| {
            constants.push((*register_count, value));
            *register_count += 1;
            *register_count - 1
        })
    }

    fn value_of(&self, register: Register) -> Option<&Value> {
        self.lowered.constants.iter().find(|it| it.0 == register).map(|it| &it.1)
    }

    pub fn is_always_true(&self, flag: Register) -> bool {
        self.value_of(flag).is_some_and(Value::is_true)
    }

    /// The instruction's later registers will be none that it has used before. Its flags are cleared at its start,
    /// and so must not be among those of an earlier call.
    pub fn keep_used_registers(&mut self) {
        self.top = self.peak;
    }

    pub fn mark(&mut self) -> Mark {
        Mark {
            steps: self.position(),
            calls: self.lowered.calls.len(),
            dropped: self.dropped.len(),
            open_jumps: self.open_jumps,
            top: self.top,
            peak: std::mem::replace(&mut self.peak, self.top),
        }
    }

    /// Takes back the steps since the mark, none of which may jump to an older label.
    pub fn undo(&mut self, mark: &Mark) {
        self.lowered.steps.truncate(mark.steps);
        self.lowered.origins.truncate(mark.steps);
        self.lowered.calls.truncate(mark.calls);
        self.dropped.truncate(mark.dropped);
        self.open_jumps = mark.open_jumps;
    }

    /// Frees the registers since the mark.
    pub fn release(&mut self, mark: Mark) {
        (self.top, self.peak) = (mark.top, self.peak.max(mark.peak));
    }

    pub fn finish(self) -> Lowered {
        let Self { mut lowered, labels, dropped, .. } = self;
        let position_of = |label: Label| match labels[label] {
            LabelState::At(position) => position,
            LabelState::Ahead { .. } => unreachable!("each label that is used has been placed"),
        };
        let mut is_kept = vec![true; lowered.steps.len()];
        dropped.into_iter().for_each(|steps| is_kept[steps].fill(false));
        for (position, step) in lowered.steps.iter().enumerate().rev() {
            if let Step::Jump(target) = *step {
                is_kept[position] = is_kept[position + 1..position_of(target)].contains(&true);
            }
        }
        let mut is_entry = vec![false; lowered.steps.len() + 1];
        for label in entries(&mut lowered) {
            is_entry[position_of(label)] = true;
        }
        join_copies(&mut lowered.steps, &is_entry, &mut is_kept);
        let mut moved = vec![0];
        is_kept.iter().for_each(|&it| moved.push(moved[moved.len() - 1] + usize::from(it)));
        let starts = lowered.calls.iter_mut().flat_map(|call| &mut call.starts);
        for label in lowered.steps.iter_mut().filter_map(Step::target_mut).chain(starts) {
            *label = moved[position_of(*label)];
        }
        let all = lowered.steps.into_iter().zip(lowered.origins).zip(is_kept);
        (lowered.steps, lowered.origins) =
            all.filter_map(|(it, is_kept)| is_kept.then_some(it)).unzip();
        lowered
    }
}

/// The labels that a step, the interpreter or an error may lead to.
fn entries(lowered: &mut Lowered) -> Vec<Label> {
    let mut labels =
        Vec::from_iter(lowered.steps.iter_mut().filter_map(|it| it.target_mut().copied()));
    let mut open_calls = BTreeSet::new();
    for (step, origin) in lowered.steps.iter().zip(&lowered.origins) {
        if let (Step::Interpret(_) | Step::ExpectShape(..) | Step::Protect, Some(call)) =
            (step, origin.call)
        {
            let (call, position) = (&lowered.calls[usize::from(call)], origin.position as usize);
            labels.push(call.starts[position + 1]);
            match &call.program.instructions[position] {
                Instruction::Assign(..) | Instruction::Run { .. } | Instruction::Open { .. } => {}
                Instruction::Raise(_) | Instruction::Fail(_) => {}
                &Instruction::JumpUnless(_, target) => labels.push(call.starts[target]),
                _ if open_calls.insert(origin.call) => labels.extend(&call.starts),
                _ => {}
            }
        }
    }
    labels
}

/// Makes one step of each run of copies that can be entered only at its start.
fn join_copies(steps: &mut [Step], is_entry: &[bool], is_kept: &mut [bool]) {
    let mut runs = Vec::<(usize, Vec<_>)>::new();
    let mut is_in_run = false;
    for (position, step) in steps.iter().enumerate() {
        is_in_run &= !is_entry[position];
        match (step, runs.last_mut().filter(|_| is_in_run)) {
            _ if !is_kept[position] => {}
            (&Step::Copy { to, from, counts: false }, Some((_, pairs))) => {
                pairs.push((to, from));
                is_kept[position] = false;
            }
            (&Step::Copy { to, from, counts: false }, None) => {
                runs.push((position, vec![(to, from)]));
                is_in_run = true;
            }
            _ => is_in_run = false,
        }
    }
    runs.into_iter().for_each(|(position, pairs)| steps[position] = Step::Copies(pairs.into()));
}
