# A long name in another script stopped a joined stream

A model, as a tester, gave a channel a Russian name of 69 characters. The stream stopped at its first key, with `MetadataTooLarge`.

The playlist's note had its path once, and twice more for each map and key, at three bytes for each that is not ASCII. It now has a digest of any name over 64 bytes, and only the last word of such a copy. The cost is that the last release cannot go on from a playlist with such a name.

The test is `a_long_name_in_another_script_is_joined_through_a_restart`.
