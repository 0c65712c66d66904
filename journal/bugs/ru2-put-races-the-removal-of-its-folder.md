# RU2: On an S3 server that keeps files, a put beside a delete failed, and a healthy node was unready

- Status: fixed
- Kind: test
- Test: `TestAPutSucceedsWhileItsNeighboursAreDeleted` in test/s3
- Cost: none

**How it showed.** `TestAPIOnARealS3Server` failed once in CI: a node was not ready, since its probe of the store had got "Existing Object is a directory". Nothing was lost.

**Cause.** All nodes put and delete a probe in one folder as they start. versitygw removes a folder with its last object, and fails a put that was making its file there, with a 409 that the S3 client does not repeat. With four such callers, the new test met it within some hundred puts in each of four runs. A block's put could meet it too, and its batch got 503.

**Fix.** A put that gets this error is made again, eight times in all. It is conditional and has the same bytes, so a repeat is safe. A name that really is a folder still fails.
