//! A record of reads and writes of single blocks, and its verdict.

use std::{
    fmt,
    fs::File,
    io::{BufRead, BufReader, BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

/// What every block holds before the first operation. No write may use it.
pub const INITIAL_VALUE: u64 = 0;
/// The `end` of an indeterminate write that may take effect at any later time.
pub const UNBOUNDED: u64 = u64::MAX;

const FILE_HEADER: &str = r#"{"format":"qvol-history","version":1}"#;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Read(u64),
    /// A read that returned data which no single write produced.
    TornRead,
    /// An acknowledged write. The values written to one block must be distinct.
    Write(u64),
    /// A write that failed or was never answered. It took effect before `end`, or never.
    IndeterminateWrite(u64),
}

/// One block's part of a request. An operation precedes another if its `end` is below the other's
/// `start`. Times are in any unit of one clock; `qvol check` uses nanoseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    /// Identifies the sender in reports. It does not affect the verdict.
    pub client: u32,
    pub volume: u32,
    pub block: u64,
    pub action: Action,
    pub start: u64,
    pub end: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History {
    pub operations: Vec<Operation>,
}

impl History {
    /// Writes a header line and then one JSON object for each operation.
    pub fn save(&self, file: File) -> Result<()> {
        let mut writer = BufWriter::new(file);
        writeln!(writer, "{FILE_HEADER}")?;
        for operation in &self.operations {
            serde_json::to_writer(&mut writer, operation)?;
            writeln!(writer)?;
        }
        Ok(writer.flush()?)
    }

    pub fn load(path: &Path) -> Result<Self> {
        let mut lines = BufReader::new(File::open(path)?).lines();
        let header = lines.next().transpose()?;
        ensure!(header.as_deref() == Some(FILE_HEADER), "line 1 is not {FILE_HEADER}");
        let operations = lines.zip(2u64..).map(|(line, line_number)| {
            let operation: Operation = serde_json::from_str(&line?)
                .with_context(|| format!("line {line_number} is not an operation"))?;
            ensure!(operation.start <= operation.end, "line {line_number}: end is below start");
            Ok(operation)
        });
        Ok(Self { operations: operations.collect::<Result<_>>()? })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// A read returned data that no single write produced.
    TornBlock,
    /// A read returned a value that nobody had begun to write.
    UnwrittenValue,
    /// A read returned a value that an acknowledged write had replaced.
    LostWrite,
    /// No order of two writes agrees with all reads of their values.
    NotLinearizable,
    /// The history is malformed: a value was written twice to one block.
    DuplicateValue,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub kind: ViolationKind,
    /// The operations, all of one block, that contradict each other.
    pub operations: Vec<Operation>,
}

/// The counts are of operations on single blocks.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    pub block_count: u64,
    pub read_count: u64,
    pub write_count: u64,
    pub indeterminate_write_count: u64,
    /// At most one for each block.
    pub violations: Vec<Violation>,
}

impl Verdict {
    /// A history without both a read and an acknowledged write proves nothing, so it fails.
    pub fn has_passed(&self) -> bool {
        self.violations.is_empty() && self.read_count > 0 && self.write_count > 0
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{} reads, {} acknowledged and {} indeterminate writes of {} blocks",
            self.read_count, self.write_count, self.indeterminate_write_count, self.block_count
        )?;
        for Violation { kind, operations } in self.violations.iter().take(5) {
            writeln!(formatter, "{kind:?}:")?;
            for Operation { client, volume, block, action, start, end } in operations {
                let location = format!("volume {volume} block {block} client {client}");
                writeln!(formatter, "  {location}: {action:?} from {start} to {end}")?;
            }
        }
        match self.violations.len() {
            0 if self.has_passed() => {
                write!(formatter, "linearizable; no lost write or torn block")
            }
            0 => write!(formatter, "inconclusive: it takes a completed read and a completed write"),
            count => write!(formatter, "{count} blocks violate linearizability"),
        }
    }
}
