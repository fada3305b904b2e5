//! Pins formats with golden bytes, as `docs/wire.md` describes.
//!
//! A golden file only grows. Each line has the elements that it covers first, a tab, and a record.

mod samples;
#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, env, fs, path::Path};

use minicbor::{Decoder, data::Type};
use serde::{Serialize, de::DeserializeOwned};

pub use self::samples::{Layout, Sample, generate_samples};

const APPEND_VARIABLE: &str = "QVOL_APPEND_GOLDEN";

/// Returns the path of the calling crate's golden file `name`.
#[macro_export]
macro_rules! get_golden_path {
    ($name:literal) => {
        std::path::Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/golden/", $name, ".tsv"))
    };
}

/// Pins the JSON of `T`.
pub fn check_json<T: Serialize + DeserializeOwned>(path: &Path) {
    check_file(path, list_json_records::<T>(), check_json_record::<T>);
}

fn list_json_records<T: Serialize + DeserializeOwned>() -> Vec<Sample<String>> {
    let encode = |Sample::<T> { value, elements }| Sample {
        value: serde_json::to_string(&value).unwrap(),
        elements,
    };
    generate_samples(Layout::Named).into_iter().map(encode).collect()
}

fn check_json_record<T: Serialize + DeserializeOwned>(record: &str) -> Result<(), String> {
    let value: T = serde_json::from_str(record).map_err(|error| error.to_string())?;
    let expected: serde_json::Value = serde_json::from_str(record).unwrap();
    check_scalars(&encode_cbor(&expected), &encode_cbor(&serde_json::to_value(value).unwrap()))
}

/// Pins the CBOR of `T`.
pub fn check_cbor<T: Serialize + DeserializeOwned>(path: &Path) {
    let encode = |Sample::<T> { value, elements }| Sample {
        value: hex::encode(encode_cbor(&value)),
        elements,
    };
    let samples = generate_samples(Layout::Named).into_iter().map(encode).collect();
    check_file(path, samples, |record| {
        let expected = hex::decode(record).unwrap();
        let value: T = minicbor_serde::from_slice(&expected).map_err(|error| error.to_string())?;
        check_scalars(&expected, &encode_cbor(&value))
    });
}

/// Panics if `check_record` refuses a record of the file, or if the file's elements differ from those of
/// `samples`. With [`APPEND_VARIABLE`], it appends the samples that have new elements.
pub fn check_file(
    path: &Path,
    samples: Vec<Sample<String>>,
    check_record: impl Fn(&str) -> Result<(), String>,
) {
    let may_append = env::var_os(APPEND_VARIABLE).is_some();
    let golden = match fs::read_to_string(path) {
        Err(_) if may_append => String::new(),
        result => result.unwrap(),
    };
    let name = path.display();
    let new_lines = find_new_lines(&golden, samples, check_record)
        .unwrap_or_else(|error| panic!("{name}: the change is incompatible: {error}"));
    if let Some((elements, _)) = new_lines.split_once('\t') {
        assert!(may_append, "{name} lacks {elements}: run this test with {APPEND_VARIABLE}=1");
        fs::write(path, golden + &new_lines).unwrap();
    }
}

/// Returns the lines that `golden` lacks. Fails if one that it has is incompatible.
fn find_new_lines(
    golden: &str,
    mut samples: Vec<Sample<String>>,
    check_record: impl Fn(&str) -> Result<(), String>,
) -> Result<String, String> {
    let current = BTreeSet::from_iter(samples.iter().flat_map(|it| it.elements.iter().cloned()));
    let mut covered = BTreeSet::new();
    for (line, number) in golden.lines().zip(1..) {
        let (elements, record) = line.split_once('\t').unwrap();
        check_record(record).map_err(|error| format!("line {number}: {error}"))?;
        if let Some(element) = elements.split(' ').find(|it| !current.contains(*it)) {
            return Err(format!("line {number}: {element} no longer exists"));
        }
        covered.extend(elements.split(' ').map(str::to_owned));
    }
    samples.sort_by_key(|sample| sample.value.len());
    let mut new_lines = String::new();
    for Sample { value, elements } in samples {
        let elements = Vec::from_iter(elements.into_iter().filter(|it| covered.insert(it.clone())));
        if !elements.is_empty() {
            check_record(&value).map_err(|error| format!("{elements:?}: {error}"))?;
            new_lines += &format!("{}\t{value}\n", elements.join(" "));
        }
    }
    Ok(new_lines)
}

pub fn encode_cbor(value: &impl Serialize) -> Vec<u8> {
    minicbor_serde::to_vec(value).unwrap()
}

/// Fails if the CBOR `actual` lacks a scalar of `expected`. An earlier release ignores new fields, and
/// needs all of its own.
pub fn check_scalars(expected: &[u8], actual: &[u8]) -> Result<(), String> {
    match list_scalars(expected, "").difference(&list_scalars(actual, "")).next() {
        Some(scalar) => Err(format!("{scalar} is missing after a round trip")),
        None => Ok(()),
    }
}

fn take_item<'a>(decoder: &mut Decoder<'a>) -> &'a [u8] {
    let start = decoder.position();
    decoder.skip().unwrap();
    &decoder.input()[start..decoder.position()]
}

/// Returns each scalar of the CBOR `item`, after the keys and indexes that lead to it.
fn list_scalars(item: &[u8], path: &str) -> BTreeSet<String> {
    let mut decoder = Decoder::new(item);
    let is_map = match decoder.datatype().unwrap() {
        Type::Map | Type::MapIndef => decoder.map().map(|_| true).unwrap(),
        Type::Array | Type::ArrayIndef => decoder.array().map(|_| false).unwrap(),
        _ => return [format!("{path} = {}", item.escape_ascii())].into(),
    };
    let mut scalars = BTreeSet::new();
    for index in 0.. {
        if decoder.datatype().unwrap_or(Type::Break) == Type::Break {
            // An array may be a tuple, which cannot grow.
            scalars.extend((!is_map).then(|| format!("{path}/length = {index}")));
            break;
        }
        let key = match is_map {
            true => take_item(&mut decoder).escape_ascii().to_string(),
            false => format!("{index}"),
        };
        scalars.extend(list_scalars(take_item(&mut decoder), &format!("{path}/{key}")));
    }
    scalars
}
