package topology

// Score ranks a node for a key, by rendezvous hashing: every node and client reaches the same
// order without a table, and a change of members moves little. Changing it moves all stored data.
func Score(node, key uint64) uint64 { return Mix(node + key*0x9e3779b97f4a7c15) }

// Mix is the finalizer of SplitMix64.
func Mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
