# A completion without its upload's id replaced the object

**How it showed.** `POST /bucket/key?x-id=CompleteMultipartUpload` got 200, and its list of parts became the key's value.

**Cause.** A POST to a key had become a PUT, for encoders. The check for [missing arguments](../data-loss/missing-argument-changes-operation.md) knew no operation that is posted.

**Fix.** No SDK posts a value. So a POST with no subresource gets 400 if it has `x-id`, or the header `amz-sdk-invocation-id`.

**Test.** `an_sdks_post_that_lacks_an_argument_does_not_replace_the_object`.
