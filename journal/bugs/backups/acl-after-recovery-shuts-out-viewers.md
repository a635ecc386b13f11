# After a recovery, setting `public-read` again shut out the viewers

**Who found it.** A model that tested the latest fixes against each other.

**How it showed.** A bucket had got that ACL before level 12. After a recovery it was set again, with 200, and anonymous reads got 403, even after `key confirm --all`.

**Cause.** While its ACL is suspended, a bucket is private. So it got the new meaning of `public-read`, which replaced the suspended one.

**Fix.** The request looks at the suspended settings too, and puts the earlier meaning back in force.

**Cost.** One more read of the keyring. If a request for `private` overlaps this one and loses, the bucket is open, not just listable.

**Test.** “a bucket that an earlier release opened is opened again by its acl” (since removed or renamed).
