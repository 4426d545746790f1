//! Finds keywords in the text of a statement.

use std::iter;

/// Returns the words of `sql` outside its comments, literals and quoted names.
pub fn iter_words(mut sql: &[u8]) -> impl Iterator<Item = &[u8]> {
    let is_in_word =
        |byte: &u8| byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 128..);
    iter::from_fn(move || {
        loop {
            let (start, terminator): (usize, &[u8]) = match sql {
                [] => return None,
                // SQLite takes a byte order mark at the start of a token for a space.
                [0xef, 0xbb, 0xbf, rest @ ..] => {
                    sql = rest;
                    continue;
                }
                [b'-', b'-', ..] => (2, b"\n"),
                [b'/', b'*', ..] => (2, b"*/"),
                [b'[', ..] => (1, b"]"),
                [b'\'' | b'"' | b'`', ..] => (1, &sql[..1]),
                [byte, rest @ ..] if !is_in_word(byte) => {
                    sql = rest;
                    continue;
                }
                _ => return sql.split_off(..sql.iter().take_while(|it| is_in_word(it)).count()),
            };
            let position = sql[start..].windows(terminator.len()).position(|it| it == terminator);
            sql = position.map_or(&[], |position| &sql[start + position + terminator.len()..]);
        }
    })
}

pub fn starts_with_keyword(sql: &[u8], keyword: &str) -> bool {
    iter_words(sql).next().is_some_and(|word| word.eq_ignore_ascii_case(keyword.as_bytes()))
}

pub fn contains_keyword(sql: &[u8], keyword: &str) -> bool {
    iter_words(sql).any(|word| word.eq_ignore_ascii_case(keyword.as_bytes()))
}

/// Ignores the case, like SQLite.
pub fn contains_text(sql: &[u8], text: &str) -> bool {
    sql.windows(text.len()).any(|bytes| bytes.eq_ignore_ascii_case(text.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_keyword_follows_spaces_and_comments() {
        for sql in ["UPDATE t", "\u{feff}UPDATE t", " update\"t\"", "/* a */ -- b\n/**/Update t"] {
            assert!(starts_with_keyword(sql.as_bytes(), "update"), "{sql}");
        }
        for sql in ["", "updated", "-- update", "/*/ update", "/* update */ SELECT 1"] {
            assert!(!starts_with_keyword(sql.as_bytes(), "update"), "{sql}");
        }
    }

    #[test]
    fn a_quoted_word_is_no_keyword() {
        assert!(contains_keyword(b"ATTACH 'it''s' /* ' */ AS a Key'b'", "key"));
        assert!(!contains_keyword(b"ATTACH 'key' || \"key\" || [key] AS a_key -- key", "key"));
    }
}
