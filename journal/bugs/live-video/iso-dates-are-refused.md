# Some valid dates stopped a channel

A model, as a tester, took `07:00:00.000-06` from a public report about a hardware encoder. `join` and `clip` said that it was not a date.

Only RFC 3339 and ffmpeg's `+0000` were read, though HLS names ISO 8601. All of that is now read, with offsets in whole hours, decimal commas and the basic form, at no cost.

The test is `a_date_may_be_in_any_form_of_iso_8601`.
