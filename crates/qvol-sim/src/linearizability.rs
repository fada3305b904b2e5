//! Checks that each sector behaves as an atomic register.
//!
//! A write and the reads of its value must be adjacent in the linearization. Two such groups cannot
//! be ordered if each has an operation that ended before one of the other started (Gibbons and
//! Korach). That test is exact for unique values. Zero is not unique, so each read of zeroes is
//! paired with the zeroing write that suits it best.

use std::collections::BTreeMap;

use crate::{
    Outcome, Value,
    history::{History, Tick},
};

/// A write, a read, or a write with its reads.
#[derive(Clone, Copy, Debug)]
struct Group {
    value: Value,
    last_start: Tick,
    first_end: Tick,
}

impl Group {
    fn join(self, other: Self) -> Self {
        let last_start = self.last_start.max(other.last_start);
        Self { last_start, first_end: self.first_end.min(other.first_end), ..self }
    }
}

#[derive(Default)]
struct Register {
    /// With whether the write was acknowledged.
    writes: Vec<(Group, bool)>,
    reads: Vec<Group>,
}

/// Groups by their first end, each with the latest start among it and those before it.
struct Timeline(Vec<(Tick, Group)>);

impl Timeline {
    fn find_conflict(&self, group: Group) -> Option<Group> {
        let count = self.0.partition_point(|(first_end, _)| *first_end < group.last_start);
        self.0[..count]
            .last()
            .map(|(_, other)| *other)
            .filter(|other| other.last_start > group.first_end)
    }

    /// `group` ends no earlier than any before it.
    fn push(&mut self, group: Group) {
        let latest = self
            .0
            .last()
            .map(|(_, other)| *other)
            .filter(|other| other.last_start > group.last_start);
        self.0.push((group.first_end, latest.unwrap_or(group)));
    }
}

impl Register {
    fn check(mut self) -> Result<(), String> {
        self.reads.sort_by_key(|read| (read.value, read.first_end));
        let get_reads = |value| {
            let reads = &self.reads[self.reads.partition_point(|read| read.value < value)..];
            &reads[..reads.partition_point(|read| read.value == value)]
        };
        let (mut groups, mut zeroings, mut explained_count) =
            (Vec::new(), Vec::new(), get_reads(0).len());
        for &(write, is_acknowledged) in &self.writes {
            let reads = if write.value == 0 { &[] } else { get_reads(write.value) };
            explained_count += reads.len();
            let group = reads.iter().copied().fold(write, Group::join);
            let is_possible = write.last_start < group.first_end;
            if is_acknowledged || !reads.is_empty() {
                if !is_possible {
                    return Err(format!("{write:?} was read before it started, or passed a fence"));
                }
                groups.push(group);
            }
            zeroings.extend(Some(write).filter(|write| write.value == 0 && is_possible));
        }
        if explained_count < self.reads.len() {
            return Err("a read returned a value that no client wrote".to_owned());
        }

        groups.sort_by_key(|group| group.first_end);
        let (mut timeline, mut data_timeline) = (Timeline(Vec::new()), Timeline(Vec::new()));
        for group in groups {
            if let Some(other) = timeline.find_conflict(group) {
                return Err(format!("{group:?} is both before and after {other:?}"));
            }
            timeline.push(group);
            if group.value != 0 {
                data_timeline.push(group);
            }
        }

        zeroings.sort_by_key(|write| std::cmp::Reverse(write.last_start));
        let mut last_zeroing_end = 0;
        for read in get_reads(0) {
            while let Some(write) = zeroings.pop_if(|write| write.last_start < read.first_end) {
                last_zeroing_end = last_zeroing_end.max(write.first_end);
            }
            let group = Group { first_end: read.first_end.min(last_zeroing_end), ..*read };
            if let Some(other) = data_timeline.find_conflict(group) {
                return Err(format!("{read:?} returned zeroes after {other:?}"));
            }
        }
        Ok(())
    }
}

impl History {
    pub fn check_linearizability(&self) {
        let mut registers: BTreeMap<_, Register> = BTreeMap::new();
        for request in &self.requests {
            let Some(Outcome::Read(values)) = &request.outcome else { continue };
            for (value, sector) in values.iter().zip(request.sectors.start..) {
                let (last_start, first_end) = (request.ticks.start, request.ticks.end);
                let read = value.map(|value| Group { value, last_start, first_end });
                registers.entry((request.volume, sector)).or_default().reads.extend(read);
            }
        }
        for (request, first_end) in self.list_write_deadlines() {
            let write = Group { value: request.value, last_start: request.ticks.start, first_end };
            let sectors =
                (request.volume, request.sectors.start)..(request.volume, request.sectors.end);
            for (_, register) in registers.range_mut(sectors) {
                register.writes.push((write, request.outcome == Some(Outcome::Written)));
            }
        }
        for ((volume, sector), register) in registers {
            if let Err(reason) = register.check() {
                panic!("not linearizable: sector {sector} of volume {volume}: {reason}");
            }
        }
    }
}
