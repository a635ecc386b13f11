# Subtitles from a file put joined periods far ahead of the clock

A model, as a tester, gave Shaka Packager live video, and subtitles from a file. The video's period began 27 s in the future, and each change of encoder added more.

Shaka Packager lists a file's subtitles as fast as it reads them, and its first manifests have nothing else. `join` made a period of those, and began the next at its end.

A running manifest's period with only subtitles now begins none, unless it has three segments and is not ahead of its own clock. So a stream of nothing but subtitles begins two segments later, which is the cost.

The test is `subtitles_that_are_listed_long_before_any_video_do_not_delay_its_period`.
