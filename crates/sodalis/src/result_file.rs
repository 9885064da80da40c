//! Reading saved results: JSON objects, each on one line or indented over many.

use std::io::{BufRead, BufReader, Read};

use anyhow::{bail, ensure};
use sodalis_protocol::ledger::EpochResult;

const READ_BUFFER_BYTES: usize = 1 << 20;
/// A result with a million hosts has under a tenth of this, also if it is indented.
const MAX_RESULT_BYTES: usize = 1 << 30;

/// Parses from memory, where `serde_json` is faster than on a reader. It holds the text of one
/// result at a time, or up to twice that if results span lines.
pub struct ResultReader<R> {
    input: BufReader<R>,
    /// Whole lines that have been read but not parsed.
    text: String,
    max_text_bytes: usize,
}

impl<R: Read> ResultReader<R> {
    pub fn new(input: R) -> Self {
        let input = BufReader::with_capacity(READ_BUFFER_BYTES, input);
        Self { input, text: String::new(), max_text_bytes: MAX_RESULT_BYTES }
    }

    /// Appends lines until `text` has doubled, which keeps repeated parsing linear. Returns
    /// whether there were any.
    fn read_lines(&mut self) -> anyhow::Result<bool> {
        let (length, max_length) = (self.text.len(), self.max_text_bytes);
        ensure!(length < max_length, "it has over {max_length} bytes");
        let mut input = (&mut self.input).take((max_length - length) as u64);
        while self.text.len() <= 2 * length && input.read_line(&mut self.text)? > 0 {}
        Ok(self.text.len() > length)
    }

    fn read_result(&mut self) -> anyhow::Result<Option<EpochResult>> {
        loop {
            if self.text.trim_start().starts_with('[') {
                bail!(
                    "expected one JSON object per epoch, not an array; convert it with jq -c '.[]'"
                );
            }
            let mut results = serde_json::Deserializer::from_str(&self.text).into_iter();
            let (parsed, parsed_length) = (results.next().transpose(), results.byte_offset());
            // This includes leading whitespace, so that an error's line counts from the result.
            self.text.drain(..parsed_length);
            let is_incomplete =
                parsed.as_ref().map_or_else(|error| error.is_eof(), Option::is_none);
            if !is_incomplete || !self.read_lines()? {
                return Ok(parsed?);
            }
        }
    }
}

impl<R: Read> Iterator for ResultReader<R> {
    type Item = anyhow::Result<EpochResult>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_result().transpose()
    }
}

#[cfg(test)]
mod tests {
    use sodalis_protocol::ledger::Outcome;
    use sodalis_protocol::testing::TestConsortium;
    use sodalis_sketch::Findings;

    use super::*;

    fn read_results(text: &str) -> anyhow::Result<Vec<EpochResult>> {
        ResultReader::new(text.as_bytes()).collect()
    }

    #[test]
    fn result_without_an_end_is_refused() {
        let input = "{\"contributors\": [\"".as_bytes().chain(std::io::repeat(b'm').take(10_000));
        let mut reader = ResultReader { max_text_bytes: 1000, ..ResultReader::new(input) };
        assert_eq!(reader.next().unwrap().unwrap_err().to_string(), "it has over 1000 bytes");
    }

    #[test]
    fn whitespace_is_ignored_and_a_partial_result_is_an_error() {
        let keys = TestConsortium::new(5);
        let entry = keys.create_entry(keys.consortium.get_genesis(), Outcome::Failed);
        let result = EpochResult::new(&entry, Findings::default(), &keys.consortium);
        let compact = serde_json::to_string(&result).unwrap();
        let indented = serde_json::to_string_pretty(&result).unwrap();
        for object in [&compact, &indented] {
            for separator in ["\n", "\r\n\r\n", ""] {
                let text = [object.as_str(); 3].join(separator);
                assert_eq!(read_results(&text).unwrap(), vec![result.clone(); 3]);
                assert_eq!(read_results(&format!("\n{text}\n\n")).unwrap().len(), 3);
                let error = read_results(&text[..text.len() - 1]).unwrap_err();
                assert!(error.to_string().contains("EOF"), "{error}");
            }
        }
        let (key, signature) =
            ("\"signatures\":{", serde_json::json!(entry.signatures.values().last()));
        let repeated = compact.replace(key, &format!("{key}\"a\":{signature},"));
        let error = read_results(&repeated).unwrap_err();
        assert!(error.to_string().contains("duplicate field"), "{error}");
        let error = read_results(&format!("[{compact}]")).unwrap_err();
        assert!(error.to_string().contains("not an array"), "{error}");
    }
}
