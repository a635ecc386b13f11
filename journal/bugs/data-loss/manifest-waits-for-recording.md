# At a front, a DASH manifest waited for a recording beside it

**Found by** a model that tested live video.

**How it showed.** One ffmpeg published `show/s.mpd` and `show/recording.ts` with one token. All segments were stored, but the manifest got 404 while the recording went on.

**Cause.** A manifest has templates in place of names. So the front made it wait for every earlier put that had begun in or below its directory.

**Fix.** It waits only for those whose file names fit one of its URLs, or begin and end as one of its templates does.
In doubt it still waits for all: if it cannot be parsed, has no URL, has a `BaseURL` that is no directory, or has an id with a slash.

**Cost.** The manifest is parsed once for each such put. A recording whose name fits a template, as `show.mp4` fits `$Number$.mp4`, still counts as a segment.

**Tests.** `a_dash_manifest_is_published_beside_a_long_recording` and `a_manifest_names_what_fits_its_urls_and_in_doubt_anything`.
