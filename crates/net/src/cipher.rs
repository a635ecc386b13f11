//! AES-128-GCM, from the library that is faster on this processor. See journal/decisions/cipher.md.

use ::ring::aead as ring;
use aws_lc_rs::aead as aws_lc;

pub(crate) const TAG_BYTES: usize = 16;

/// It must never be used twice with one key.
pub(crate) type Nonce = [u8; 12];

#[derive(Clone, Copy)]
pub(crate) enum Library {
    /// It copies while it encrypts, which hides the wait for memory.
    AwsLc,
    /// It uses vector AES even without AVX-512.
    Ring,
}

impl Library {
    pub fn fastest() -> Library {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
            return Library::Ring;
        }
        Library::AwsLc
    }
}

pub(crate) enum Cipher {
    AwsLc(aws_lc::LessSafeKey),
    Ring(Box<ring::LessSafeKey>),
}

impl Cipher {
    /// `None` if the key has the wrong length.
    pub fn new(library: Library, key: &[u8]) -> Option<Cipher> {
        Some(match library {
            Library::AwsLc => {
                let key = aws_lc::UnboundKey::new(&aws_lc::AES_128_GCM, key).ok()?;
                Cipher::AwsLc(aws_lc::LessSafeKey::new(key))
            }
            Library::Ring => {
                let key = ring::UnboundKey::new(&ring::AES_128_GCM, key).ok()?;
                Cipher::Ring(Box::new(ring::LessSafeKey::new(key)))
            }
        })
    }

    /// Encrypts `buffer` but for its last [`TAG_BYTES`], which get the tag. If there is a `source`, it
    /// stands for all but the last byte of the text.
    pub fn seal(
        &self,
        nonce: Nonce,
        aad: &[u8],
        source: Option<&[u8]>,
        buffer: &mut [u8],
    ) -> Option<()> {
        let text_bytes = buffer.len() - TAG_BYTES;
        match self {
            Cipher::AwsLc(key) => {
                let (nonce, aad) =
                    (aws_lc::Nonce::assume_unique_for_key(nonce), aws_lc::Aad::from(aad));
                let (text, trailer) = buffer.split_at_mut(text_bytes - 1);
                let last = [trailer[0]];
                match source {
                    Some(source) => {
                        key.seal_out_of_place_scatter(nonce, aad, source, text, &last, trailer).ok()
                    }
                    None => key.seal_in_place_scatter(nonce, aad, text, &last, trailer).ok(),
                }
            }
            Cipher::Ring(key) => {
                let (nonce, aad) =
                    (ring::Nonce::assume_unique_for_key(nonce), ring::Aad::from(aad));
                let (text, tag) = buffer.split_at_mut(text_bytes);
                if let Some(source) = source {
                    text[..text_bytes - 1].copy_from_slice(source);
                }
                let made = key.seal_in_place_separate_tag(nonce, aad, text).ok()?;
                tag.copy_from_slice(made.as_ref());
                Some(())
            }
        }
    }

    /// Decrypts a text and its tag in place. Returns the text, if it is genuine.
    pub fn open<'a>(&self, nonce: Nonce, aad: &[u8], sealed: &'a mut [u8]) -> Option<&'a mut [u8]> {
        match self {
            Cipher::AwsLc(key) => {
                let nonce = aws_lc::Nonce::assume_unique_for_key(nonce);
                key.open_in_place(nonce, aws_lc::Aad::from(aad), sealed).ok()
            }
            Cipher::Ring(key) => {
                let nonce = ring::Nonce::assume_unique_for_key(nonce);
                key.open_in_place(nonce, ring::Aad::from(aad), sealed).ok()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_libraries_make_the_same_bytes_and_refuse_altered_ones() {
        let ciphers = [Library::AwsLc, Library::Ring].map(|it| Cipher::new(it, &[7; 16]).unwrap());
        for len in [1, 2, 16, 17, 777, 16_385] {
            let text = Vec::from_iter((0..len).map(|at| at as u8 ^ 0x5a));
            let seal = |cipher: &Cipher, source: Option<&[u8]>| {
                let mut buffer = [&text[..], &[0; TAG_BYTES]].concat();
                buffer[..source.map_or(0, <[u8]>::len)].fill(0);
                cipher.seal([9; 12], b"head", source, &mut buffer).unwrap();
                buffer
            };
            let sealed = seal(&ciphers[0], None);
            for cipher in &ciphers {
                assert_eq!(seal(cipher, None), sealed);
                assert_eq!(seal(cipher, Some(&text[..len - 1])), sealed);
                assert_eq!(cipher.open([9; 12], b"head", &mut sealed.clone()).unwrap(), text);
                assert_eq!(cipher.open([9; 12], b"heap", &mut sealed.clone()), None);
                let mut altered = sealed.clone();
                altered[len / 2] ^= 1;
                assert_eq!(cipher.open([9; 12], b"head", &mut altered), None);
            }
        }
    }
}
