# `get` of a directory changed owners and modes, and could leave a file set-user-id root

**Found by** a model, as a tester of `f2a1a64e`.

**How it showed.** Root refreshed another user's files of modes 0600, 0664 and 4755. They became root's, with 0600, 0644 and 4755.

**Cause.** It had a second copy of the code that saves one file, without its change of owner and its mask.

**Fix.** One function saves a file.

**Cost.** None.

**Test.** `a_file_that_a_directorys_get_replaces_keeps_its_owner_and_mode_but_not_set_user_id`.
