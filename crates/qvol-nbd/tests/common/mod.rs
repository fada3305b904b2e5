use proptest::test_runner::{Config, RngSeed};
use qvol_nbd::{Input, Output};

/// Set `PROPTEST_RNG_SEED` and `PROPTEST_CASES` to fuzz with other inputs.
pub fn build_config() -> Config {
    let mut config = Config { failure_persistence: None, ..Config::default() };
    if config.rng_seed == RngSeed::Random {
        config.rng_seed = RngSeed::Fixed(10_809);
    }
    config
}

/// Appends `bytes` as a socket would: never beyond the spare capacity.
pub fn feed_input(input: &mut Input, mut bytes: &[u8]) {
    while !bytes.is_empty() {
        let buffer = input.get_receive_buffer();
        let length = bytes.len().min(buffer.capacity() - buffer.len());
        assert!(length > 0, "the receive buffer has no spare capacity");
        buffer.extend_from_slice(bytes.split_off(..length).unwrap());
    }
}

/// Returns the output, written in pieces of at most `piece_bytes`.
pub fn drain_output(output: &mut Output, piece_bytes: usize) -> Vec<u8> {
    let mut bytes = vec![0; output.len()];
    let total_bytes = bytes.len();
    while !output.is_empty() {
        let start = total_bytes - output.len();
        output.write_to(&mut &mut bytes[start..total_bytes.min(start + piece_bytes)]).unwrap();
    }
    bytes
}
