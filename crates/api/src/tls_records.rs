//! Following where TLS records end. rustls keeps the start of a record to itself, and does not say that it has one.

const HEADER_BYTES: usize = 5;

#[derive(Default)]
pub struct TlsRecords {
    /// How much of the present header has come, and its last two bytes, which end as the record's length.
    header_bytes: usize,
    length: u16,
    /// What the present record has yet to bring after its header.
    owed: usize,
}

impl TlsRecords {
    pub fn is_mid_record(&self) -> bool {
        self.header_bytes + self.owed > 0
    }

    pub fn follow(&mut self, mut input: &[u8]) {
        loop {
            let skipped = self.owed.min(input.len());
            self.owed -= skipped;
            let Some((&byte, rest)) = input[skipped..].split_first() else {
                return;
            };
            input = rest;
            self.length = self.length << 8 | u16::from(byte);
            self.header_bytes = (self.header_bytes + 1) % HEADER_BYTES;
            if self.header_bytes == 0 {
                self.owed = self.length.into();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_records_last_byte_ends_it() {
        let mut records = TlsRecords::default();
        for length in [300u16, 0, 7] {
            let record = [
                &[23, 3, 3][..],
                &length.to_be_bytes(),
                &vec![1; length.into()],
            ]
            .concat();
            for cut in 1..record.len() {
                records.follow(&record[..cut]);
                assert!(records.is_mid_record());
                records.follow(&record[cut..]);
                assert!(!records.is_mid_record());
            }
        }
    }
}
