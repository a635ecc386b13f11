# `ls` printed the control characters of keys

**How it showed.** A key with a line feed and an escape sequence forged a line of `ls`, and steered the administrator's terminal.

**Cause.** `ls`, `lost` and `token list` printed keys and prefixes as they were. JSON output escaped only the first 32 control characters.

**Fix.** They escape every control character, and those that break or reorder a line. So do `log read` and error messages. The escapes are JSON's, so `--json` keeps its meaning.
The first fix missed the key that `put`, `get` and `rm` repeat from their arguments, which a script may have taken from a listing.

**Cost.** A script that needs such keys exactly must not take them from `ls`.

**Test.** `no_key_forges_a_line_or_steers_a_terminal`.
