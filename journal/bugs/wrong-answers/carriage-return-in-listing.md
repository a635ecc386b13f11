# A listing turned a carriage return into a line feed

**How it showed.** Without `encoding-type`, a client listed the key `Icon\r` as `Icon\n`, and so read or deleted the wrong key.

**Cause.** The XML library writes a carriage return as it is, and XML parsers must read that as a line feed.

**Fix.** Every XML answer that names keys writes it as `&#13;`.

**Cost.** One more pass over each such answer.

**Test.** `a_carriage_return_in_a_key_is_written_so_that_an_xml_parser_keeps_it`.

**Tried against it.** It held in every kind of listing, in markers and delimiters, in batch deletes and in lifecycle rules.
