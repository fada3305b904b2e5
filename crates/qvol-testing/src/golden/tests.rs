use serde::Deserialize;

use super::*;

/// Returns the result of a check of `Record` with these items, against `golden`.
macro_rules! check_version {
    ($golden:expr, {$($field:tt)*}, {$($variant:tt)*}) => {{
        #[derive(Serialize, Deserialize)]
        struct Record { states: Vec<State>, $($field)* }
        #[derive(Serialize, Deserialize)]
        enum State { $($variant)* }
        find_new_lines($golden, list_json_records::<Record>(), check_json_record::<Record>)
    }};
}

#[test]
fn an_addition_needs_a_new_line_and_any_other_change_fails() {
    let golden = &check_version!("", { size: Option<u32> }, { Up, Down(u8) }).unwrap();
    assert_eq!(check_version!(golden, { size: Option<u32> }, { Down(u8), Up }).unwrap(), "");

    let new_variant = check_version!(golden, { size: Option<u32> }, { Up, Down(u8), Slow });
    assert!(new_variant.unwrap().starts_with("State::Slow\t"));
    let new_field =
        check_version!(golden, { size: Option<u32>, #[serde(default)] age: u8 }, { Up, Down(u8) });
    assert!(new_field.unwrap().starts_with("Record.age:u8\t"));

    let incompatible = [
        check_version!(golden, { size: Option<u32>, age: u8 }, { Up, Down(u8) }),
        check_version!(golden, {}, { Up, Down(u8) }),
        check_version!(golden, { #[serde(alias = "size")] bytes: Option<u32> }, { Up, Down(u8) }),
        check_version!(golden, { size: Option<u64> }, { Up, Down(u8) }),
        check_version!(golden, { size: u32 }, { Up, Down(u8) }),
        check_version!(golden, { size: Option<u32> }, { Up }),
        check_version!(golden, { size: Option<u32> }, { Up, Down(u8, u8) }),
    ];
    assert!(incompatible.iter().all(Result::is_err), "{incompatible:?}");
}
