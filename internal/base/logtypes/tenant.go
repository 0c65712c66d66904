package logtypes

// TenantID names a tenant, and stays below 2^53. The control log counts tenants, from the start of its current history.
//
// A log that goes back on old disks repeats its counts. So from cluster version 4 on, an id keeps only the count's low bits, and the
// rest is random. Such an id has randomMark, a bit that no count reaches.
type TenantID uint64

const (
	countBits           = 20
	randomMark TenantID = 1 << (historyShift - 1)
	// lowRandomBits lie between the count and the mark.
	lowRandomBits = historyShift - 1 - countBits
)

// Randomized returns the id for a count and a random number.
func (t TenantID) Randomized(random uint32) TenantID {
	low, high := TenantID(random)%(1<<lowRandomBits), TenantID(random)>>lowRandomBits
	return high<<historyShift | randomMark | low<<countBits | t%(1<<countBits)
}

// IsRandom reports whether the id comes from Randomized, and so has never had another owner.
func (t TenantID) IsRandom() bool { return t&randomMark != 0 }

// Seed is what placement hashes. It leaves out the random bits, so that clusters which are set up alike place their datasets alike.
func (t TenantID) Seed() uint64 {
	if t.IsRandom() {
		return uint64(t % (1 << countBits))
	}
	return uint64(t)
}
