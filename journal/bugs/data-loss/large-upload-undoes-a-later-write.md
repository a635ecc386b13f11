# An upload that the spool cannot keep undoes a later write

**Found by** a model, as a tester.

**How it showed.** The link to a server dropped packets for 11 s as an upload of 260 MiB ended. The key's next write got 200, and seconds later the key held the upload again.

**Cause.** With no start left on its tape, the front gave the write up although a copy could still take effect, and that freed the key. It did the same when one copy was refused and another lost. Copies, completions, forms and batches of deletes did not wait for spooled writes at all.

**Fix.** A write that is in doubt, and is not to be sent again, is called off before its key is freed. That needs no body. A copy or a completion waits for its key's earlier writes. A copy also waits for its source's, and has a place ahead of later ones. A form or a batch of deletes waits for its bucket's whole writes that no client waits for. The front's connections to servers end with a reset, so its kernel sends no more of an attempt that was given up.

No call-off is possible if the credential is refused by then, or if a signature covers a body that is gone and whose hash was not declared. A client with a write id of its own settles its write itself. A copy or a completion has no id, so one that a frozen server keeps cannot be called off.

**Cost.** Such a write gets its answer only once a server can be reached.

**Test.** `an_upload_that_the_spool_cannot_keep_is_called_off_before_its_keys_next_write`, `a_tokens_copy_follows_the_earlier_writes_of_its_source_and_key_and_precedes_the_later` and `a_copy_waits_until_an_abandoned_write_of_its_key_has_been_called_off`.
