# A replaced file that could not be copied at once was closed

**How it showed.** By reading, and then in a test. If the file that had taken its name could not be opened, or the disk had no room for a copy, the bytes that only the descriptor held went with it.

**Cause.** Any failed check of a name ended the watch over that file.

**Fix.** Such a file stays open. Each second the server tries to give it its name back, or else to save it as `NAME.displaced-1`, for as long as it lacks only room, descriptors or memory.

**Cost.** The file keeps its blocks or [its memory](no-room-to-rescue.md) until it has been saved.

**Test.** `a_file_that_cannot_be_given_its_name_back_is_saved_before_it_is_closed`.
