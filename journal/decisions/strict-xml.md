# Reading XML strictly

**What holds now.** The front end rewrites every XML body in a canonical form before the library `s3s` parses it. If any part of
the document would have been ignored or misread, the request gets 400.

## The problem

Outside testing showed that `<Prefix><![CDATA[tmp/]]></Prefix>` and `<Filter>tmp/</Filter>` expired a whole bucket, and that
`<Days>1,000</Days>` was one day. The cause is in the deserializer of `s3s` 0.14.1. Reading it showed that it drops CDATA and
DOCTYPEs, skips text between elements, ignores attributes and unknown children of a root, and parses the leading digits of a
number. It also refuses character references from U+10000 to U+FFFFF, which includes emoji.

## Options

| option | why not, or why |
|---|---|
| Refuse CDATA and look for the known cases | It cannot tell `<Filter>tmp/</Filter>` from `<Prefix>tmp/</Prefix>` without a schema, and it refuses valid XML. |
| Patch `s3s` | We would have to maintain a fork of its generated code. |
| Parse into a tree, and build the requests ourselves | It repeats the typed requests of `s3s`, and a 4 MiB body of empty elements becomes a million nodes. |
| **Rewrite each document in a canonical form first** | One streaming pass with `quick-xml`, against a table of the six documents that we accept. Chosen. |

None of these was timed: no PUT or GET of an object has an XML body. The canonical form can be five times as long as its
source, if that is CDATA full of ampersands. It lives only until `s3s` has parsed it.

## Two departures from XML

XML turns a literal carriage return into a line feed. `s3s` kept it, and a client that does not escape it means it. Either
reading can delete the wrong key, so we refuse it. Control characters, which XML 1.0 forbids, are accepted: they have only one
reading, and a key may contain them.

## What else we looked at

We guessed that numbers in queries and headers were cut short too. They were not, and a test now says so. But a copy
ignored a condition whose date it could not parse, and a policy with two `Effect` fields was judged by the last. Both get 400.
