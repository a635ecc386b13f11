# A token outlasted its time while no majority of clocks agreed

**How it showed.** Two servers of three were restarted while the third was dead, and one of the two had a wrong clock. A token for 1 s then went on working, and so did a presigned URL.
A fast clock lengthened a token that was issued meanwhile, by up to 15 minutes. A slow one lengthened every token by its whole error.

**Cause.** The two servers cannot tell which clock is right. So [a token began by the later and ended by the earlier](wrong-clock-ends-tokens.md).

**A wrong guess.** We left this open because any rule that ends a token in time beside a slow clock ends it early beside a fast one. That holds only if the answer must be yes or no.

**Fix.** A token or URL is good if it ends after the later bound, gets 403 if it ends before the earlier, and gets 503 in between. No token with an expiry is issued while the bounds are over 2 s apart.
That replaces [letting the client's signature outvote a fast clock](fast-clock-lengthens-token.md).

| other options | why not |
|---|---|
| Refuse all tokens while in doubt | It stops encoders whose tokens surely have hours left. |
| Begin a new token by the earlier bound | Beside a slow clock it is dead as soon as the clocks agree, and gets a definite 403. |

**Cost.** A clock that is fast by more than a token has left stops that token with 503, if the servers that could outvote it have been down since a restart. Tokens without an expiry, and keys, go on working.

**Test.** `no_token_or_url_outlasts_its_time_or_ends_early_while_no_majority_of_clocks_agrees`. It replaces two tests that issued their tokens in doubt, which is now refused.
