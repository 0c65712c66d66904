package rpc

// # Frames between nodes
//
// Integers are low byte first, and CRC is CRC-32C. A frame is a 36-byte header and a body:
//
//	kind 2 | error code 2 | body size 4 | body CRC 4 | call id 8 | message size 4 | method 4 | timeout in ms 4 | header CRC 4
//
//   - 1: A step of the handshake, or a frame on a dedicated connection.
//   - 2, 3: The first frame of a request, or of a reply. `method` is the CRC-32 (IEEE) of its name. With an error
//     code, the body is the error's text.
//   - 4: More of either. Messages go in frames of at most 256 KiB, so that small calls can pass large ones.
//   - 5: The caller gave up.
//   - 6, 7: Ping, and its answer.
//
// A bad checksum, an unknown kind, or a size past 272 MiB (512 bytes in the handshake) closes the connection.
//
// The server opens with `shardlog-rpc/8` and a 16-byte nonce. The client sends its nonce, its proof and a request of
// four lines: the service, the name of the node that it wants, its cluster versions (oldest, floor, latest), and its
// `shards`, `replicas` and `key_window`. The server answers 1 and its own proof, or 0 and a reason, or 2 and a reason
// if it is another node or has other settings, or 3 and a reason if their versions don't fit. The caller then shows
// that reason in `status`. A proof is an HMAC-SHA256, under the cluster's secret, of the protocol, the side, the
// cluster's id, the request and both nonces. Calls between nodes over HTTP name the node in the header
// `Shardlog-Node`. The client hangs up on any other opening.
