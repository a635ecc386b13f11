# Five small wrong answers in plain use

**Who found them.** A model that checked a record of requests against every promise.

| how it showed | cause | fix |
|---|---|---|
| A DeleteObjects with a used write id and more keys got 200, and its further keys were deleted. | Each key had an id of its own, and the request had none. | A write that changes nothing first ties the request's id to its body. Another body gets 409. This needs level 12. |
| The copy of a DeleteObjects whose id was forgotten got 200, with an error for each key. | The same. | It gets 503. |
| A redundant playlist was told `merged`, or nothing, and its copy `duplicate`. If the key had been deleted meanwhile, the copy also got another position. | The copy's merge lost to the first one's, and that looked like a loss to the other encoder. | The server asks the log whether the id has taken effect. |
| Under a rule in seconds, a lone marker stayed until midnight. | A search for markers reads all old versions, so the voters allow one a day unless the rule gives markers a lifetime. | The server that takes a rule in seconds gives them one. The voters' rules are unchanged, so both releases apply it alike. |
| Two different lines of `Content-Type` got 200, and both were stored. | Only the headers that are looked up by name were checked. | Every header with one value that is read or stored is checked. |

**Cost.** A DeleteObjects with a proxy's id takes two records. A bucket with versions has its old versions scanned once in each lifetime of a rule in seconds. A rule that an earlier release stored keeps to midnight until it is put again.
An object that was stored with two lines keeps them, and so does its CopyObject. Restores, mirrors and the commands send them as one line, joined with a comma, which is how S3 keeps them and how copies are compared.

**Tests.** `a_bulk_delete_with_a_used_id_and_other_keys_deletes_nothing`, `a_bulk_delete_whose_id_is_forgotten_gets_503`, “a late copy of a merged playlist does not replace a newer one” (since removed or renamed),
`no_lone_marker_waits_for_midnight_under_a_rule_in_seconds` and `a_list_may_come_on_several_lines_but_no_other_header_may_have_two_values`.

## No bug

`x-amz-acl: private` under an open prefix gets 200, and the object is public. S3 does the same, since an ACL only ever grants, and rclone sends that header with every put. [The manual](../../../docs/s3.md) now says so.
