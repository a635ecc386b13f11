# A server ended its own process while that had the only copy of a file

**How it showed.** An older copy was renamed over the Raft log, on a disk that took no byte. The next write could not be acknowledged, so the server restarted itself, and the acknowledged writes that the copy lacked were gone.
Room was made a moment later. A server that was told to stop likewise dropped a replaced segment, and exited with status 0.

**Cause.** [The bytes waited for room](no-room-to-rescue.md) only while the server ran. At its end it tried once more, for at most 3 s, so a slow disk would have done the same.

**Fix.** The process does not end while it knows of such a file. It tries four times a second, and logs `file_unsaved`.

**Cost.** In that state a server is down until its disk has room, and only SIGKILL ends it. systemd sends that 30 s into a stop.

**Tests.** `a_server_does_not_restart_itself_while_a_replaced_file_waits_for_room` and `a_server_that_is_told_to_stop_waits_for_room_for_a_replaced_file`.

**Tried against it.** A segment on a full drive was saved once room was made, and the process then ended. It [was not](failed-drive-drops-unsaved-file.md) if the drive had failed meanwhile.
