# RF2: A test of paused writers failed now and then on busy cores

- Status: fixed
- Kind: test
- Test: `TestAPausedWriterHoldsUpNoOther` in internal/rpc
- Cost: none

**How it showed.** Once, on busy cores: "during the upload, a small request got code 0 and a large one 0". 200 more runs passed.

**Cause.** A write to a pipe returns when the server has read the frame, which is before it counts the upload's bytes. The test's other requests could get in between.

**Fix.** The test waits until the server is idle. It asserts the same.
