# Long heads took several times a server's memory, or its processor

**Found by** a model, as a tester, with `memory_bytes` at 512 MiB and up to 10,000 connections.

| how it showed | cause | fix |
|---|---|---|
| Anonymous reads of an unfinished upload, with heads of 29 kB, held 1,036 MiB. | A long head was counted only until its request was authorised. | It then counts against its credential's share of 64 MiB. |
| Followers of the log with prefixes of 31 kB held 856 MiB. | A filter could have any length. | It may be as long as a key. |
| Made-up session tokens held 3,242 MiB. | Two bytes of a token became a pattern of 32, before the signature was checked. | A token may have no more patterns than a policy can name. |
| 19 MB of wrong signatures cost 6.6 s. | Each of 8,000 signed names was looked up 34 times. | A signature may not list more headers than the request can have had. |
| Unfinished TLS handshakes of 64 kB held 853 MiB. | Stalls were counted only from the handshake's end. | One that has read over 8 KiB counts as a stall. That alone left a peak of 641 MiB, so one of over 16 KiB is ended, at a front too. |
| One customer's forms took every server out of nginx. | Filling in a file's name could double a redirect, so that the answer's head passed nginx's 64 KiB. This came with that filling. | A redirect may have 8 KiB. |

**Cost.** One credential can have about 600 requests with heads of 29 kB under way at a server, or 2,000 with heads just over 8 KiB. Further ones get `SlowDown`.

**Tests.** `long_heads_count_against_their_own_credential_once_they_are_authorised`, `unfinished_handshakes_count_as_stalls`, `a_redirect_has_the_files_name`, `a_filter_or_a_list_of_signed_headers_that_nothing_could_match_is_refused`, and the forged patterns in `a_session_token_and_its_secret_are_as_they_always_were`.
