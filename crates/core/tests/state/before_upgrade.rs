//! The same tests, for a cluster whose level has yet to be raised.

#[path = "main.rs"]
mod stories;

use shardwright_core::model::stored::Format;

use self::stories::*;

const LEVEL: Format = Format::BASE;
