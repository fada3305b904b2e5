//! The history checker against known histories and against brute force.

use qvol_check::history::{
    Action::{self, IndeterminateWrite, Read, TornRead, Write},
    History, INITIAL_VALUE, Operation, UNBOUNDED,
    ViolationKind::{self, *},
};
use rand::{Rng, SeedableRng, rngs::SmallRng};

fn build_history(operations: &[(Action, u64, u64)]) -> History {
    let build =
        |&(action, start, end)| Operation { client: 0, volume: 0, block: 0, action, start, end };
    History { operations: operations.iter().map(build).collect() }
}

#[track_caller]
fn assert_violation(expected: Option<ViolationKind>, operations: &[(Action, u64, u64)]) {
    let verdict = build_history(operations).check();
    assert_eq!(verdict.violations.first().map(|violation| violation.kind), expected, "{verdict}");
}

#[test]
fn accepts_either_order_of_concurrent_writes() {
    for value in [1, 2] {
        assert_violation(None, &[(Write(1), 0, 5), (Write(2), 1, 4), (Read(value), 6, 7)]);
    }
}

#[test]
fn rejects_lost_writes() {
    assert_violation(Some(LostWrite), &[(Write(1), 0, 1), (Read(INITIAL_VALUE), 2, 3)]);
    assert_violation(Some(LostWrite), &[(Write(1), 0, 1), (Write(2), 2, 3), (Read(1), 4, 5)]);
}

#[test]
fn rejects_a_value_that_appears_and_reverts() {
    let operations = [(Write(1), 0, 1), (Write(2), 2, 20), (Read(2), 3, 4), (Read(1), 5, 6)];
    assert_violation(Some(NotLinearizable), &operations);
}

#[test]
fn rejects_torn_unwritten_and_duplicate_values() {
    assert_violation(Some(TornBlock), &[(Write(1), 0, 1), (TornRead, 2, 3)]);
    assert_violation(Some(UnwrittenValue), &[(Read(9), 0, 1)]);
    assert_violation(Some(UnwrittenValue), &[(Read(1), 0, 1), (Write(1), 2, 3)]);
    assert_violation(Some(DuplicateValue), &[(Write(1), 0, 1), (Write(1), 2, 3)]);
}

#[test]
fn lets_an_indeterminate_write_take_effect_once_or_never() {
    let write = (IndeterminateWrite(1), 0, UNBOUNDED);
    assert_violation(None, &[write, (Write(2), 1, 2), (Read(2), 3, 4)]);
    assert_violation(None, &[write, (Write(2), 1, 2), (Read(2), 3, 4), (Read(1), 5, 6)]);
    let twice = [write, (Read(1), 1, 2), (Write(2), 3, 4), (Read(1), 5, 6)];
    assert_violation(Some(LostWrite), &twice);
}

#[test]
fn rejects_a_zombie_write_after_its_bound() {
    let zombie = (IndeterminateWrite(1), 0, 2);
    assert_violation(None, &[zombie, (Read(INITIAL_VALUE), 3, 4)]);
    assert_violation(Some(LostWrite), &[zombie, (Write(2), 3, 4), (Read(1), 5, 6)]);
}

#[test]
fn checks_each_block_separately() {
    let mut history = build_history(&[(Write(1), 0, 1), (Read(0), 2, 3), (Read(0), 2, 3)]);
    history.operations[1].block = 1;
    history.operations[2].volume = 1;
    assert!(history.check().has_passed());
}

#[test]
fn fails_a_history_that_proves_nothing() {
    for operations in
        [&[][..], &[(Write(1), 0, 1)], &[(IndeterminateWrite(1), 0, 1), (Read(0), 2, 3)]]
    {
        assert!(!build_history(operations).check().has_passed());
    }
}

/// Tries every order of `remaining`, from a register that holds `value`.
fn search_linearization(remaining: &[Operation], value: u64) -> bool {
    remaining.is_empty()
        || remaining.iter().enumerate().any(|(index, operation)| {
            let rest = [&remaining[..index], &remaining[index + 1..]].concat();
            let can_be_first = rest.iter().all(|other| other.end >= operation.start);
            match operation.action {
                Read(read) => can_be_first && read == value && search_linearization(&rest, value),
                Write(written) => can_be_first && search_linearization(&rest, written),
                IndeterminateWrite(written) => {
                    can_be_first && search_linearization(&rest, written)
                        || search_linearization(&rest, value)
                }
                TornRead => false,
            }
        })
}

#[test]
fn agrees_with_brute_force_on_random_histories() {
    let mut random = SmallRng::seed_from_u64(1);
    let mut verdict_counts = [0; 2];
    for _ in 0..100_000 {
        let write_count = random.random_range(1..=4);
        let operations: Vec<_> = (1..=write_count + random.random_range(1..=4))
            .map(|number| {
                let start = random.random_range(0..12);
                let end = start + random.random_range(0..7);
                match random.random_range(0..6) {
                    _ if number > write_count => {
                        (Read(random.random_range(0..=write_count)), start + 3, end + 3)
                    }
                    0 => (IndeterminateWrite(number), start, end),
                    1 => (IndeterminateWrite(number), start, UNBOUNDED),
                    _ => (Write(number), start, end),
                }
            })
            .collect();
        let history = build_history(&operations);
        let expected = search_linearization(&history.operations, INITIAL_VALUE);
        assert_eq!(history.check().violations.is_empty(), expected, "{operations:?}");
        verdict_counts[usize::from(expected)] += 1;
    }
    assert!(verdict_counts.iter().all(|&count| count > 20_000), "{verdict_counts:?}");
}
