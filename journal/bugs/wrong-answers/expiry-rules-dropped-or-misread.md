# `bucket expire` dropped rules, or misread them, in silence

**How it showed.** A second `bucket expire` removed the first one's rules. `*/seg-=2s` was confirmed, but its star was taken literally, and nothing expired.
Looking for more of the kind, we found two that delete too much: in `1d clips/=7d` the clips last one day, and `$unset=90s` empties the bucket.

**Fix.** The command adds its rules to the others, and prints all. `--replace` does what it did before. It refuses wildcards, a leading slash, an empty prefix before `=`, and an age that a wider rule would cut short.
That last check also protects a script that narrowed a rule by replacing it.

That check at first looked only one way: `clips/=30d` and then `1h` was taken, and said that the clips last 30 days. That is refused too, and so is `bucket keep` with a wildcard or a leading slash that no rule has.

Two such commands at once could still have dropped a rule. So a PUT or DELETE of `?lifecycle` may have a condition, which is decided at its place in the order, and the command tries again.

| other options | why not |
|---|---|
| Go on replacing, and print what was dropped | Nobody reads a script's output. |
| Merge in the state machine | It would have to invent ids, and could not refuse with a useful message. |

**Tests.** `no_expiry_rule_is_dropped_by_another_even_if_they_are_given_at_once`, `an_expiry_rule_that_would_not_do_what_it_says_is_refused`.
