//! Spoils a sound document a little, so that a parser gets far into it.

use rand::seq::IndexedRandom;

use super::random::{Seeded, within};

const NUMBERS: &str = "0 1 -1 2 255 65536 2147483648 4294967296 9007199254740993 \
    9223372036854775807 18446744073709551615 99999999999999999999 0.0000001 1e308 NaN inf 9999";
const ODDITIES: [&str; 24] = [
    "\"", "'", "\\", "\n", "\r", "\r\n", "\0", "\u{feff}", "é", "🎬", "%", "%00", "&", "&#0;", "$",
    "*", "<", "[", "{", "=", ",", ";", "../", "--",
];

/// Makes one or two changes to its numbers, words and signs. It grows by at most 40 kB.
pub fn mangle(text: &str) -> String {
    let kind = |it: &char| (it.is_ascii_digit(), it.is_alphabetic());
    let characters = Vec::from_iter(text.chars());
    let words = characters.chunk_by(|a, b| a.is_alphanumeric() && kind(a) == kind(b));
    let mut words = Vec::from_iter(words.map(String::from_iter));
    for _ in 0..within(1..=2) {
        let at = within(0..words.len());
        let stretch = at..words.len().min(at + within(1..30));
        match within(0..8) {
            0 => words[at].clear(),
            1 => words[stretch].fill(String::new()),
            2 => words[at] += ODDITIES.choose(&mut Seeded).unwrap(),
            3 => words[at] = words.choose(&mut Seeded).unwrap().clone(),
            4 => {
                let repeated = words[stretch].concat();
                words[at]
                    .insert_str(0, &repeated.repeat(within(0..=20_000 / (repeated.len() + 1))));
            }
            _ => {
                let numbers = Vec::from_iter(NUMBERS.split(' '));
                let is_number = |it: &&mut String| it.starts_with(|it: char| it.is_ascii_digit());
                let next = words[at..].iter_mut().find(is_number);
                next.into_iter()
                    .for_each(|it| *it = numbers.choose(&mut Seeded).unwrap().to_string());
            }
        }
    }
    words.concat()
}
