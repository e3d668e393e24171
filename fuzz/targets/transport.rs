#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| cartwheel_transport::fuzz::transport(input));
