# Some copies of a write got another answer than the first

**Found by** a model that checked its record of clients' requests against the promises.

| how it showed | cause | fix |
|---|---|---|
| The copy of a conditional change of lifecycle rules got 412, although the first had made the change. | The server judged the condition before it asked the log. | The log refuses it, unless it remembers a copy. |
| The copy of a part or a completion got 404 once the bucket was gone. | Only a missing upload was put to the log. | A missing bucket is too. |
| `private`, with the id of an earlier `public-read`, got 200 and changed nothing. | The id was tied to the body, and this value is in a header. | It is tied to `x-amz-acl` too, so the second gets 409. |
| A copy just after `cluster upgrade` lacked its version id. | At level 12 the server trusted the remembered answer to have the id, but one from level 11 has none. | The id is looked up whenever it is missing. That removes the question of the level. |

A sibling, found by reading: `public-read` for a bucket that an earlier release had opened wrote nothing to the log, so a late copy could undo a later `private`. It now uses up its id. [Its copy then got another answer.](copy-of-needless-acl-is-refused.md)

**Cost.** A conditional change of rules that fails takes a round of the log.

**Tests.** `a_copy_of_a_conditional_change_of_rules_gets_the_first_answer`, `copies_of_a_part_and_a_completion_get_the_first_answers_although_the_bucket_is_gone`, `another_acl_is_no_copy` and “a copy is recognised after cluster upgrade however its query is spelled” (since removed or renamed).
