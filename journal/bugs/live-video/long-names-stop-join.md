# A long name in another script stopped a joined stream

A model, as a tester, gave a channel a Russian name of 69 characters. The stream stopped at its first key, with `MetadataTooLarge`.

The playlist's note had its path once, and twice more for each map and key, at three bytes for each that is not ASCII. A note that would not fit now has digests of its names, and only the last word of each copy. The last release cannot go on from such a note, but could not have written it either.

The test is `a_long_name_in_another_script_is_joined_through_a_restart`.

The first fix shortened every name over 64 bytes. A model, as a tester, had the last release take over a stream with an ordinary name. It took a last word for a whole name, and published an `EXT-X-MAP` that did not exist. The test is `the_last_release_goes_on_from_any_stream_that_it_could_have_joined`.
