//! Data directories that earlier versions wrote must stay readable.

use std::{fs, path::Path};

use qvol_core::{BlockContent, RecordKey, Storage};
use qvol_storage::{FORMAT_VERSION, FileDiskOptions, FileId};

use crate::{
    files::{MAY_FORMAT, create_directory, open_harness},
    harness::{FIRST, build_entry, build_write, build_zero},
};

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data");

#[test]
fn sample_of_format_1_is_readable() {
    let directory = create_directory();
    for entry in fs::read_dir(Path::new(SAMPLES).join("format-1")).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
    }
    let mut harness = open_harness(directory.path(), FileDiskOptions::default());
    assert_eq!(harness.list_records(), [(RecordKey::Replica(FIRST), "promise".into())]);
    assert_eq!(harness.get_progress(FIRST).unwrap().get_complete_index(), 4);
    assert_eq!(harness.get_tail(FIRST), [build_entry(9, build_write(20..21, 9))]);
    harness.assert_data(FIRST, 0..1, 4);
    harness.assert_data(FIRST, 1..2, 1);
    harness.assert_data(FIRST, 2..10, 2);
    let discarded = harness.read(FIRST, 600..601).remove(0);
    assert_eq!((discarded.version, discarded.content), (3, BlockContent::Zero));
    assert_eq!(harness.damaged, []);
}

#[test]
#[ignore = "run once for each new format version, and commit the result"]
fn write_sample_of_the_current_format() {
    let path = Path::new(SAMPLES).join(format!("format-{FORMAT_VERSION}"));
    fs::create_dir(&path).unwrap();
    let mut harness = open_harness(&path, MAY_FORMAT);
    harness.put_record(RecordKey::Replica(FIRST), "promise".into());
    harness.append_entry(FIRST, build_entry(9, build_write(20..21, 9))).unwrap();
    harness.write(FIRST, 0..4, 1);
    harness.checkpoint();
    harness.write(FIRST, 2..10, 2);
    harness.apply(FIRST, build_zero(500..2000)).unwrap();
    harness.checkpoint();
    harness.write(FIRST, 0..1, 4);
    assert!(harness.get_backlog_bytes() > 0, "the last write must be only in the WAL");
    fs::remove_file(path.join(FileId::Ballast.to_string())).unwrap();
}
