#![no_main]

use sodalis_sketch::Findings;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    _ = Findings::merge_encoded(&[bytes]);
    if let Ok(findings) = Findings::decode_bytes(bytes) {
        assert_eq!(findings.encode_bytes(), bytes);
    }
});
