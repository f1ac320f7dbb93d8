//! The progress of a run: bars on a terminal, and plain lines otherwise.

use std::collections::{BTreeMap, HashSet};
use std::io::IsTerminal;
use std::time::{Duration, Instant};

use cassowary_types::Slot;
use indicatif::{MultiProgress, ProgressBar, ProgressDrawTarget, ProgressFinish, ProgressStyle};

use super::plan::Plan;
use super::scenario::Role;
use crate::checker::record::{Observation, Record, StatusSample};

/// Lines are about this far apart, in whole slots.
const LINE_INTERVAL_MS: u64 = 4000;
const REDRAW_INTERVAL: Duration = Duration::from_millis(250);
const GENERATION_LINE_PERCENT: u64 = 10;

struct Bars {
    slots: ProgressBar,
    /// Hidden in a run without joiners.
    backfill: ProgressBar,
    next_draw_time: Instant,
}

#[derive(Default)]
pub struct Progress {
    statuses: BTreeMap<usize, StatusSample>,
    banned_peer_count: usize,
    /// The activated and the exited validators of the first and the latest finalized state.
    validator_counts: Option<[[u64; 2]; 2]>,
    next_line_slot: u64,
    bars: Option<Bars>,
}

/// `counter` is a template that follows the bar. The last state stays on the terminal.
fn create_bar(name: &'static str, length: u64, counter: &str) -> ProgressBar {
    let template = format!("{{prefix:>10.bold}} {{bar:20.cyan/blue}} {counter} {{wide_msg}}");
    let style = ProgressStyle::with_template(&template);
    ProgressBar::new(length)
        .with_style(style.unwrap_or_else(|_| ProgressStyle::default_bar()).progress_chars("━╸─"))
        .with_prefix(name)
        .with_finish(ProgressFinish::Abandon)
}

/// Returns a callback that shows on standard error how many of `slot_count` slots are generated.
pub fn track_generation(slot_count: u64) -> impl FnMut(Slot) {
    let (mut bar, mut next_percent) = (None, 0);
    move |slot| {
        let create_bar = || create_bar("generating", slot_count, "{pos}/{len} slots, {eta} left");
        let (bar, percent) = (bar.get_or_insert_with(create_bar), 100 * slot / slot_count.max(1));
        bar.set_position(slot + 1);
        if bar.is_hidden() && percent >= next_percent {
            eprintln!("generating {slot_count} slots of history: {percent}%");
            next_percent = percent + GENERATION_LINE_PERCENT;
        }
    }
}

impl Bars {
    fn new(plan: &Plan) -> Self {
        let group = MultiProgress::with_draw_target(ProgressDrawTarget::stdout());
        let slots = group.add(create_bar("slots", plan.scenario.slots, "{pos}/{len}"));
        let backfill = match plan.processes.iter().any(|process| process.role == Role::Joiner) {
            true => group.add(create_bar("backfill", 100, "{pos}%")),
            false => ProgressBar::hidden(),
        };
        Self { slots, backfill, next_draw_time: Instant::now() }
    }
}

impl Progress {
    pub fn observe(&mut self, record: &Record) {
        match &record.observation {
            Observation::Status(status) => drop(self.statuses.insert(record.process, **status)),
            Observation::Exited(_) | Observation::Unreachable => {
                _ = self.statuses.remove(&record.process)
            }
            Observation::Ledger(sample) => {
                let counts = [sample.activated_count, sample.exited_count];
                self.validator_counts.get_or_insert([counts; 2])[1] = counts;
            }
            Observation::Ban { .. } => self.banned_peer_count += 1,
            _ => {}
        }
    }

    fn describe_heads(&self) -> String {
        let heads: Vec<_> = self.statuses.values().filter_map(|status| status.head).collect();
        let finalized = self.statuses.values().filter_map(|status| status.finalized).min();
        let mut text = format!("{} nodes synced", heads.len());
        if let Some((head, finalized)) = heads.iter().max_by_key(|head| head.slot).zip(finalized) {
            text += &format!(
                ", head {} {:?} ({} distinct), finalized epoch {}",
                head.slot,
                head.payload_status,
                heads.iter().collect::<HashSet<_>>().len(),
                finalized.epoch
            );
        }
        if let Some([first, latest]) = self.validator_counts {
            let [joined, left] = [0, 1].map(|index| latest[index].saturating_sub(first[index]));
            text += &format!("; validators: {joined} joined, {left} left");
        }
        text
    }

    /// Returns the verified percentage of the running joiners' history, and a description.
    fn describe_backfill(&self, plan: &Plan) -> Option<(u64, String)> {
        let history_slots = plan.scenario.history_slots;
        let statuses = self.statuses.iter();
        let joiners = statuses.filter(|(index, _)| plan.processes[**index].role == Role::Joiner);
        let joiner_count = joiners.clone().count() as u64;
        let count_slots = |status: &StatusSample| {
            if status.is_history_complete { history_slots } else { status.verified_slot_count }
        };
        let slot_count: u64 = joiners.map(|(_, status)| count_slots(status)).sum();
        let percent = (100 * slot_count).checked_div(joiner_count * history_slots);
        let text = format!("{joiner_count} joiners, {} bans", self.banned_peer_count);
        (joiner_count > 0).then(|| (percent.map_or(100, |percent| percent.min(100)), text))
    }

    pub fn show(&mut self, plan: &Plan, run_slot: u64) {
        if std::io::stdout().is_terminal() {
            self.draw_bars(plan, run_slot);
        } else if run_slot >= self.next_line_slot.max(1) {
            self.next_line_slot = run_slot + (LINE_INTERVAL_MS / plan.scenario.slot_ms).max(1);
            let backfill = self.describe_backfill(plan);
            let backfill = backfill.map(|(percent, text)| format!("; {percent}% verified, {text}"));
            let (heads, backfill) = (self.describe_heads(), backfill.unwrap_or_default());
            println!("slot {run_slot}/{}: {heads}{backfill}", plan.scenario.slots);
        }
    }

    fn draw_bars(&mut self, plan: &Plan, run_slot: u64) {
        let mut bars = self.bars.take().unwrap_or_else(|| Bars::new(plan));
        bars.slots.set_position(run_slot + 1);
        if Instant::now() >= bars.next_draw_time {
            bars.next_draw_time = Instant::now() + REDRAW_INTERVAL;
            bars.slots.set_message(self.describe_heads());
            let (percent, text) = self.describe_backfill(plan).unwrap_or_default();
            bars.backfill.set_position(percent);
            bars.backfill.set_message(text);
        }
        self.bars = Some(bars);
    }
}
