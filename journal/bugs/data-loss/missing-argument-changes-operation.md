# An abort without its upload's id deleted the object, and a copy without its source emptied it

**How it showed.** The JavaScript SDK sends a request even if a required argument is `undefined` or empty. AbortMultipartUpload without `UploadId` then deleted the key's object, and UploadPart replaced it with the part. CopyObject without `CopySource`
replaced it with nothing, and DeleteObject with an empty key deleted the bucket if that had no objects. Each got a 2xx answer.

**Cause.** Such a request is a valid one for another operation. Only its parameter `x-id` says what was meant, and we ignored that.

**Fix.** If `x-id` names an operation, the request must have that operation's key, `uploadId` and source. Otherwise it gets 400.

**Cost.** None. A client that sends no `x-id` cannot be helped.

**Test.** `an_operation_that_lacks_an_argument_is_not_taken_for_another`.
