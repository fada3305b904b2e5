//! Checks that each sector behaves as an atomic register.
//!
//! The checker of `qvol check` decides that for distinct values. Zero is written many times, so it
//! gets each zeroing as a value that nobody reads, and the reads of zeroes are checked here.

use std::collections::BTreeMap;

use qvol_check::history::{self, Action, INITIAL_VALUE, Operation};

use crate::{Outcome, Request, fencing::BoundedWrite, history::Tick};

/// Stands for a zeroing, with its start added.
const FIRST_ZEROING_VALUE: u64 = 1 << 32;

/// Returns a read of zeroes that comes after data, with no zeroing that can lie between them.
fn find_stale_zero_read(operations: &[Operation]) -> Option<Operation> {
    let (mut zeroings, mut zero_reads) = (Vec::new(), Vec::new());
    // For each other value: the first end and the last start of an operation that proves it present.
    let mut spans: BTreeMap<u64, (Tick, Tick)> = BTreeMap::new();
    for operation in operations {
        match operation.action {
            Action::Read(INITIAL_VALUE) => zero_reads.push(operation),
            Action::Write(FIRST_ZEROING_VALUE..)
            | Action::IndeterminateWrite(FIRST_ZEROING_VALUE..) => {
                zeroings.push(operation);
            }
            Action::Write(value) | Action::Read(value) => {
                let span = spans.entry(value).or_insert((Tick::MAX, 0));
                *span = (span.0.min(operation.end), span.1.max(operation.start));
            }
            Action::IndeterminateWrite(_) | Action::TornRead => {}
        }
    }
    let data = MaximumByTime::new(spans.into_values());
    let zeroings = MaximumByTime::new(zeroings.iter().map(|write| (write.start, write.end)));
    let is_stale = |read: &&Operation| {
        data.get_before(read.start) > zeroings.get_before(read.end).min(read.end)
    };
    zero_reads.into_iter().find(is_stale).copied()
}

/// The running maximum of (time, value) pairs.
struct MaximumByTime(Vec<(Tick, Tick)>);

impl MaximumByTime {
    fn new(pairs: impl Iterator<Item = (Tick, Tick)>) -> Self {
        let mut pairs: Vec<_> = pairs.collect();
        pairs.sort_unstable();
        (1..pairs.len()).for_each(|index| pairs[index].1 = pairs[index].1.max(pairs[index - 1].1));
        Self(pairs)
    }

    fn get_before(&self, time: Tick) -> Tick {
        self.0[..self.0.partition_point(|pair| pair.0 < time)].last().map_or(0, |pair| pair.1)
    }
}

fn check_sector(mut operations: Vec<Operation>) -> Result<(), String> {
    if let Some(read) = find_stale_zero_read(&operations) {
        return Err(format!("{read:?} returned zeroes that were overwritten"));
    }
    operations.retain(|operation| operation.action != Action::Read(INITIAL_VALUE));
    let verdict = history::History { operations }.check();
    if verdict.violations.is_empty() { Ok(()) } else { Err(verdict.to_string()) }
}

fn build_operation(request: &Request, sector: u64, action: Action, end: Tick) -> Operation {
    let client = request.client as u32;
    Operation { client, volume: 0, block: sector, action, start: request.ticks.start, end }
}

/// Checks the successful reads among `requests` against `writes`.
pub(crate) fn check_requests<'a>(
    requests: impl IntoIterator<Item = &'a Request>,
    writes: &[BoundedWrite],
) -> Result<(), String> {
    let mut sectors: BTreeMap<_, Vec<Operation>> = BTreeMap::new();
    for read in requests {
        let Some(Outcome::Read(values)) = &read.outcome else { continue };
        for (value, sector) in values.iter().zip(read.sectors.start..) {
            let action = value.map(|value| Action::Read(value.into()));
            let operation =
                action.map(|action| build_operation(read, sector, action, read.ticks.end));
            sectors.entry(sector).or_default().extend(operation);
        }
    }
    for &BoundedWrite { request: write, deadline, is_certain } in writes {
        let value = if write.value == 0 {
            FIRST_ZEROING_VALUE + write.ticks.start
        } else {
            write.value.into()
        };
        let action = match (is_certain, write.ticks.start < deadline) {
            (true, true) => Action::Write(value),
            (false, true) => Action::IndeterminateWrite(value),
            (true, false) => {
                return Err(format!("{write:?} succeeded after its writer was displaced"));
            }
            (false, false) => continue,
        };
        for (sector, operations) in sectors.range_mut(write.sectors.clone()) {
            operations.push(build_operation(write, *sector, action, deadline));
        }
    }
    sectors.into_values().try_for_each(check_sector)
}

#[cfg(test)]
mod tests;
