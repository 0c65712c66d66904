package blobs3

// # Blobs in S3
//
// An object's key is the store's prefix and its name. Its body is its data, with a checksum after each chunk, so that
// one ranged request is enough to read and verify any range:
//
//	8,192 bytes | CRC 4 | 8,192 bytes | CRC 4 | … | the rest | CRC 4
//
// The CRCs are the entries of the checksum table in a blob node's records (package volume). An empty object has an
// empty body. `x-amz-meta-shardlog-size` gives the size of the data, so that a shortened body is noticed. A tool that
// copies the bucket must keep that metadata and the names, though it may change the prefix.
//
// An object is written by a single PUT, with `Content-MD5` and `If-None-Match: *`. If the name is taken, or no reply
// comes, the object is read back and compared. On a bucket with versioning, deleted bytes stay until a lifecycle rule
// removes them.
//
// From cluster version 3, an empty object `claims/TIME-RUN` stands for each of the latest claims on the store (package
// fence). Both are 16 hex digits.
