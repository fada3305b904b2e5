//! Linearizability of one register whose writes have distinct values.
//!
//! In any linearization a write and the reads of its value are adjacent. Call them a cluster. One
//! cluster must precede another if any of its operations precedes any of the other's. The history is
//! linearizable exactly if no read precedes its own write and no two clusters must each precede the
//! other: a longer cycle implies such a pair (Gibbons and Korach's zones).

use rustc_hash::FxHashMap;

use crate::history::{
    Action, History, INITIAL_VALUE, Operation, Verdict, Violation, ViolationKind,
};

impl History {
    /// Checks each block as an atomic register, in O(n log n). Linearizability is compositional, so
    /// this decides it for whole volumes whose requests are atomic per block.
    pub fn check(&self) -> Verdict {
        let mut operations: Vec<&Operation> = self.operations.iter().collect();
        operations.sort_unstable_by_key(|operation| (operation.volume, operation.block));
        let mut verdict = Verdict::default();
        for block in operations.chunk_by(|a, b| (a.volume, a.block) == (b.volume, b.block)) {
            verdict.block_count += 1;
            verdict.violations.extend(check_block(block).err());
        }
        for operation in operations {
            match operation.action {
                Action::Read(_) | Action::TornRead => verdict.read_count += 1,
                Action::Write(_) => verdict.write_count += 1,
                Action::IndeterminateWrite(_) => verdict.indeterminate_write_count += 1,
            }
        }
        verdict
    }
}

struct Cluster<'a> {
    /// `None` for the initial value.
    write: Option<&'a Operation>,
    /// The operation that ends first. `None` for the initial value, which precedes everything.
    earliest: Option<&'a Operation>,
    /// The operation that starts last.
    latest: &'a Operation,
    /// False for an indeterminate write that nobody read.
    has_taken_effect: bool,
}

impl Cluster<'_> {
    fn must_precede(&self, other: &Self) -> bool {
        self.earliest.is_none_or(|operation| operation.end < other.latest.start)
    }

    /// Whether `newer` was acknowledged after this value was in place and before it was last read.
    fn was_read_after(&self, newer: &Self) -> bool {
        newer.write.is_some_and(|write| {
            matches!(write.action, Action::Write(_))
                && write.end < self.latest.start
                && self.earliest.is_none_or(|operation| operation.end < write.start)
        })
    }
}

pub(crate) fn check_block(operations: &[&Operation]) -> Result<(), Violation> {
    let mut clusters = build_clusters(operations)?;
    clusters.sort_by_key(|cluster| cluster.earliest.map(|operation| operation.end));
    // Element i is the cluster of `clusters[..=i]` with the latest start.
    let mut prefix_maxima: Vec<&Cluster> = Vec::with_capacity(clusters.len());
    for (index, cluster) in clusters.iter().enumerate() {
        let count = clusters[..index].partition_point(|earlier| earlier.must_precede(cluster));
        if let Some(earlier) = prefix_maxima[..count].last()
            && cluster.must_precede(earlier)
        {
            return Err(describe_conflict(earlier, cluster));
        }
        let previous = prefix_maxima.last().filter(|last| last.latest.start > cluster.latest.start);
        prefix_maxima.push(previous.copied().unwrap_or(cluster));
    }
    Ok(())
}

fn build_clusters<'a>(operations: &[&'a Operation]) -> Result<Vec<Cluster<'a>>, Violation> {
    let reject =
        |kind, operation: &Operation| Err(Violation { kind, operations: vec![*operation] });
    let mut clusters = FxHashMap::default();
    for &operation in operations {
        let (value, has_taken_effect) = match operation.action {
            Action::Write(value) => (value, true),
            Action::IndeterminateWrite(value) => (value, false),
            Action::Read(_) => continue,
            Action::TornRead => return reject(ViolationKind::TornBlock, operation),
        };
        let write = Some(operation);
        let cluster = Cluster { write, earliest: write, latest: operation, has_taken_effect };
        if value == INITIAL_VALUE || clusters.insert(value, cluster).is_some() {
            return reject(ViolationKind::DuplicateValue, operation);
        }
    }
    for &read in operations {
        let Action::Read(value) = read.action else { continue };
        if value == INITIAL_VALUE {
            let initial =
                Cluster { write: None, earliest: None, latest: read, has_taken_effect: true };
            clusters.entry(value).or_insert(initial);
        }
        let cluster = match clusters.get_mut(&value) {
            Some(cluster) if cluster.write.is_none_or(|write| write.start <= read.end) => cluster,
            _ => return reject(ViolationKind::UnwrittenValue, read),
        };
        cluster.has_taken_effect = true;
        if cluster.earliest.is_some_and(|earliest| read.end < earliest.end) {
            cluster.earliest = Some(read);
        }
        if read.start > cluster.latest.start {
            cluster.latest = read;
        }
    }
    Ok(clusters.into_values().filter(|cluster| cluster.has_taken_effect).collect())
}

fn describe_conflict(first: &Cluster, second: &Cluster) -> Violation {
    let is_lost = first.was_read_after(second) || second.was_read_after(first);
    let kind = if is_lost { ViolationKind::LostWrite } else { ViolationKind::NotLinearizable };
    let mut operations: Vec<Operation> = [first, second]
        .into_iter()
        .flat_map(|cluster| [cluster.write, cluster.earliest, Some(cluster.latest)])
        .flatten()
        .copied()
        .collect();
    operations.sort_by_key(|operation| (operation.start, operation.end));
    operations.dedup();
    Violation { kind, operations }
}
