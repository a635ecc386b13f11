# The move from MinIO keeps old bytes

**Found by** a model that reviewed the known issues.

**How it showed.** A client overwrote an object at the same size while `mc mirror` was reading it. The copy was then the newer by its date, so the second `mc mirror` skipped it, and `mc diff` printed nothing.

**Fix.** The move compares all headers, and then all contents with `rclone check --download`, and copies again what differs. ETags would be cheaper, but differ for objects in parts, which `mc` cuts anew.

**Cost.** The writers stay stopped while both stores are read.

**Test.** `the_move_from_minio_keeps_an_overwrite_of_the_same_size_during_the_copy`.
