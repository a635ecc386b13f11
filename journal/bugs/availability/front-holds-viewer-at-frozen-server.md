# A front held a viewer at a frozen server

**How it showed.** A model that tested live video found it. The upload committed elsewhere in 1.1 s, but its viewer hung for 10.6 s.

**Cause.** A provisional answer cannot be continued elsewhere, and so got the patience of a long download.

**Fix.** It is cut off once its server has been silent for 1.5 s while another is healthy.

**Cost.** A viewer must ask again after a pause of about 2 s.

**Test.** `a_viewer_at_a_frozen_server_is_let_go_and_finds_the_upload_elsewhere`.
