package stripe

// # Fragments
//
// An object is cut into `data` runs of one length, the last filled up with zeros. `parity` more of that length follow.
// They are a systematic Reed-Solomon code over GF(2^8), by klauspost/reedsolomon's Vandermonde matrix.
// The schemes are 4+2 and 6+3, and from cluster version 3 also 3+3 and 5+4.
//
// A blob node stores each as an object of its own, with its own checksums, under the name
//
//	object's name | # | data 1 | parity 1 | object's size 8 | object's sum 8 | index 1
//
// in hex digits. No client may use `#`. It sorts before all that they may, so fragments follow their object at once.
