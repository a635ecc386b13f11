# A temporary key's id filled a server's memory, or got another key's uploads refused

**Found by** a model, as a tester.

**How it showed.** A customer derived 80,000 temporary keys with ids of 12,000 bytes, and sent a put that was cut short with each. The server grew from 48 to 1,008 MiB, and stayed so. With another customer's id in its key, it got up to 19 of that one's 20 puts refused.

**Cause.** [The porch](../../../crates/s3/src/budget/porch.rs) kept an account under the id in `Authorization`, which a parent chooses freely. Only a new plain connection that began with an upload removed old accounts, so over HTTPS ordinary temporary keys stayed too.

**Fix.** An account's name is a keyed hash of the id and the session token. The token names the parent, and only that can sign for it, so no account is ever shared between parents. Opening an account removes those whose debts are paid, which takes 40 ms for each wasted upload.

Two other fixes were rejected. An id that is a hash of the terms would end the keys that are in use. One account for a parent and all its temporary keys would let any browser that holds one hold up the parent and its other users.

**Cost.** A temporary key whose session token ends beyond a request's first 2 KiB does not wait in the porch.

**Tests.** `temporary_keys_whose_uploads_have_failed_are_not_kept`, `a_temporary_key_with_anothers_id_does_not_get_that_ones_uploads_refused` and `accounts_end_with_their_debts_though_no_connection_waits`.
