//! No bytes make a decoder panic. Random bytes rarely get past the first, so these start from right
//! requests and damage them.

use cartwheel_api::fuzz::{http_request, redis_stream};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

const BODY: &str = r#"{"changes": [{"op": "add", "item": "mug", "quantity": 1}, {"op": "add", "item": "é", "quantity": 1e6}]}"#;
const QUERY: &str = "r=2&strict=true&after=AQ&page=00000000000000000000000000000001&w=%33";
const STREAM: &str =
    "*4\r\n$7\r\nHINCRBY\r\n$1\r\nk\r\n$3\r\nmug\r\n$2\r\n-1\r\nCART.WRITE k W 2 ADD mug 1\r\n";

const COMMANDS: &str = "cart.get cart.write cart.add obj.get obj.put obj.del hgetall hincrby hset hmset hdel del \
                        unlink hget hmget hkeys hvals hlen hexists exists cluster";
const WORDS: &str = "k add set remove clear context id w r strict after page slots keyslot 0 1 -1 4 1000001 \
                     -9223372036854775808 18446744073709551616 AQ é";

fn damaged(right: &'static str) -> impl Strategy<Value = Vec<u8>> {
    let patch = prop_oneof![
        vec(any::<u8>(), 0..3),
        "[-0-9*$%\\[\\]{}\",:=&\r\n]{0,20}".prop_map(String::into_bytes)
    ];
    vec((any::<Index>(), 0..4usize, patch), 1..4).prop_map(move |edits| {
        let mut bytes = right.as_bytes().to_vec();
        for (at, cut, patch) in edits {
            let at = at.index(bytes.len());
            bytes.splice(at..bytes.len().min(at + cut), patch);
        }
        bytes
    })
}

fn one_of(words: &'static str) -> impl Strategy<Value = &'static str> {
    select(words.split_whitespace().collect::<Vec<_>>())
}

#[test]
fn the_undamaged_requests_are_right() {
    assert!(http_request(BODY.as_bytes()));
    assert_eq!(redis_stream(STREAM.as_bytes()), 2);
}

#[test]
fn deep_nesting_does_not_overflow_the_stack() {
    assert!(!http_request(
        format!(
            r#"{{"changes": [{{"op": "add", "quantity": {}"#,
            "[".repeat(1 << 20)
        )
        .as_bytes()
    ));
    assert_eq!(redis_stream("*1\r\n".repeat(1 << 20).as_bytes()), 0);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(50_000))]

    #[test]
    fn damaged_http(bytes in prop_oneof![damaged(BODY), damaged(QUERY)]) {
        http_request(&bytes);
    }

    #[test]
    fn damaged_redis_frames(bytes in damaged(STREAM)) {
        redis_stream(&bytes);
    }

    #[test]
    fn any_words_after_any_command(name in one_of(COMMANDS), words in vec(one_of(WORDS), 0..9)) {
        redis_stream(format!("{name} {}\n", words.join(" ")).as_bytes());
    }
}
