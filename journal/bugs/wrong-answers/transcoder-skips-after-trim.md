# The example transcoder skipped segments after a trim

**Who found it.** A model that tested a user's daily work.

**How it showed.** It called 27 of 30 segments "gone already", and saved its position past them. All existed.

**Cause.** A server answers `Gone` for a trimmed position as for a deleted value. The lines were already in the transcoder's pipe.

**Fix.** After `Gone`, `log get` asks for the position's line, and so says `Trimmed`. The answers of the server and of the library stay, since programs may match them.

**Cost.** One more request for each value that is gone.

**Test.** `a_value_whose_line_is_trimmed_is_not_called_gone`, `a_transcoder_that_a_trim_overtakes_stops_and_skips_nothing`.
