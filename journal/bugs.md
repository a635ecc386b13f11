# Bugs

What was wrong, how it was found, and the test that now guards against it.

- **A leader with a stuck disk led for ever** (review). Its followers committed without it, so Raft
  saw nothing wrong, but it applied nothing: a wiped server was never seated, and the leader's log
  could not be compacted. It now resigns after ten seconds. No seed found this, since their faults
  end sooner. Test: `a_leader_whose_disk_stays_full_does_not_keep_a_server_from_rejoining`.
- **No read was answered over slow links** (review). A request for a read index takes two round
  trips, and was abandoned after a fixed 500 ms, every time. The wait now follows the answers. Test:
  `reads_are_answered_over_slow_links`.
- **A presigned URL's `X-Amz-Content-Sha256` was accepted and ignored** (review), so the URL stored
  any body. Test: `a_presigned_url_binds_the_body_whose_hash_it_names`.
