# An escaped bucket name stripped the headers that keep a cache's answers apart

**How it showed.** `GET /%76ideo/live/1.ts` got 200 and `max-age=3600`, but neither `Vary` nor CORS headers, and a 404 lacked `no-store`. A cache that keys by the decoded path would have served that to every player.

**Cause.** Routing decoded the path. The code that adds a bucket's headers, and that which finds its default wait, split the path as it had come.

**Fix.** The router decodes the path once, and hands the result to all of them. An encoder's write is queued and given its media type before routing, and uses the same decoding. Every failure is now marked `no-store`, and not only a 404, since a stranger can provoke a 400 on any public object.

**Cost.** One small allocation for each request.

**Tests.** `every_spelling_of_a_path_gets_the_same_headers_and_no_failure_is_cached` and `an_encoders_playlist_is_known_for_one_however_its_name_is_spelled`.
