# The balancers repeated a change of tags

**How it showed.** A model that checked a record of requests against the promises found it. With one server frozen, the late copy undid a later change.

**Cause.** Both files took any PUT or DELETE with a token for a value's, whatever its query.

**Fix.** A write that names a subresource is not repeated.

**Cost.** Its client gets a 5xx if the server fails. That includes a token's parts of an upload.

**Test.** “only reads and encoders writes are sent twice” (since removed or renamed).
