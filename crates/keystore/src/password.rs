//! Passwords in the normal form of EIP-2335.

use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use crate::strip_byte_order_mark;

/// The limit of a password file.
pub const MAX_PASSWORD_BYTES: u64 = 4096;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PasswordError {
    #[error("it is empty, expected a password")]
    Empty,
    #[error("it has {0} lines of text, expected only the password")]
    LineCount(usize),
}

#[derive(Clone, PartialEq, Eq)]
pub struct Password(Zeroizing<String>);

impl Password {
    /// Converts `text` to NFKD and removes its control characters, which include line ends.
    pub fn new(text: &str) -> Self {
        Self(Zeroizing::new(text.nfkd().filter(|character| !character.is_control()).collect()))
    }

    /// Like `new`, for the contents of a password file. Spaces belong to the password.
    pub fn from_file_text(text: &str) -> Result<Self, PasswordError> {
        let lines = strip_byte_order_mark(text).split(['\r', '\n']).map(Self::new);
        let mut passwords = Vec::from_iter(lines.filter(|line| !line.0.trim().is_empty()));
        match passwords.len() {
            0 | 1 => passwords.pop().ok_or(PasswordError::Empty),
            line_count => Err(PasswordError::LineCount(line_count)),
        }
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }

    pub fn has_outer_space(&self) -> bool {
        self.0.trim() != *self.0
    }
}

impl std::fmt::Debug for Password {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Password(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn password_is_decomposed_and_loses_its_control_characters() {
        let password = Password::new("\u{fb01}n\u{e9}\u{7f}\u{85} \u{1d532}\t");
        assert_eq!(password.as_bytes(), "fine\u{301} u".as_bytes());
    }

    #[test]
    fn saved_forms_of_a_file_give_one_password() {
        for text in ["a b", "a b\n", "a b\r\n", "\u{feff}a b\r\n \r\n", "\na b"] {
            assert_eq!(Password::from_file_text(text).unwrap().as_bytes(), b"a b", "{text:?}");
        }
        assert_eq!(Password::from_file_text("\u{feff} \n"), Err(PasswordError::Empty));
        assert_eq!(Password::from_file_text("a\r\nb\r\n"), Err(PasswordError::LineCount(2)));
    }
}
