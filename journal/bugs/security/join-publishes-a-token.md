# `join` gave an encoder's token to every viewer

A model, as a tester, ran ffmpeg with its token in its URL and `-hls_enc 1`. ffmpeg names the key by that whole URL. `join` kept every URI with a scheme, so the public playlist had the token, and a viewer could write to the input with it. Clips kept it too.

A key whose URL has a user or a password now counts as a file of the input, so it is copied and named anew. A playlist or manifest that would show a password or a token anywhere else is refused. The cost is that a key server's URL can no longer have a password. Segments that are already published keep their tag until they leave the playlist, so such a token must be revoked. A model, as a tester, found that an `EVENT` playlist thus keeps it for good, without a word, and that `record` and `clip` refuse such a playlist. `join` now logs an error when it finds one.

The tests are `a_key_that_is_named_with_a_password_is_copied_and_no_other_credential_is_published` and `a_stream_of_the_last_release_goes_on_with_its_names_and_numbers`.
