# MRK1: A large `_bulk` without ids counts twice after the key window, on a node of another size

- Status: open
- Kind: wrong answer
- Test: `TestSlicesCountOnceAfterTheKeyWindowOnALargerNode`, which is expected to fail

A node that can't hold a request saves it in slices, each under a key of its own. A receipt under the request's key settles that way for all tries. Once the receipt is forgotten, a larger node saves the request whole. Its mark is that of the request's key, and the stored rows have those of the slices' keys. The same goes the other way round. Documents with ids are not affected, nor are clusters whose ingest nodes all have the same memory, as the manual advises.

One fix was worked through on paper, and not built: marks with a prefix for the request and a suffix for the slice. It fails because a slice's key leads to another shard than the request's, so the request's shard has no forgotten time that would call for a lookup. The receipt that says "in slices" would have to carry the request's latest time, which the small node does not know until it has read all slices.
