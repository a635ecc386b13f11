# An encoder's pipelined writes were dropped when it hung up

**How it showed.** Six whole writes were sent on one connection, which was then closed, as ffmpeg does with `-http_persistent`. Two were stored.

**Cause.** The first answer made the encoder's kernel reset the connection. Sending the second then failed, and the server gave up the requests that it had not read yet. With real segments there is a second loss:
the last ones are still in the encoder's kernel, which drops them with that reset.

**Fix.** A failure to send the answer to an encoder's write is ignored, so the server reads on to the end. And while more bytes are waiting on the connection, such answers are held back until it has been quiet for 250 ms (`s3/src/transport/socket.rs`).

**Cost.** A client that pipelines writes with a token, and does read the answers, gets them up to 250 ms after its last byte, or a hundred or so at a time. Each answer to an encoder takes one more system call.

**Tests.** `an_encoders_pipelined_writes_are_all_made_in_order_though_it_has_hung_up`, and `ffmpegs_hls_muxer_loses_nothing_to_a_paused_server_and_its_last_playlist_stays`.
