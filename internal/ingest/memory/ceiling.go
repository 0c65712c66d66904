package memory

import "sync/atomic"

// Ceiling bounds the sum of what a process's budgets and its tenants' connections hold. Each has a
// limit of its own, but those add up to more than the process has, so that any one of them can be used in full.
//
// Its last sixteenth is kept for tenants that hold little, and for usual work, which is what frees bodies.
type Ceiling struct {
	// FreeCapacity, if set, frees memory that no budget counts. It is called before a large allocation.
	FreeCapacity func()

	requestBytes, bytes int64
	used                atomic.Int64
	// overdrawn is the part of used that misjudged requests hold in the last sixteenth, or beyond it.
	// It does not count against those that the sixteenth is kept for, or one such request would shut them all out.
	overdrawn atomic.Int64
}

// NewCeiling returns a ceiling under which a request of that size fits beside some small ones.
func NewCeiling(requestBytes int64) *Ceiling {
	return &Ceiling{requestBytes: requestBytes, bytes: requestBytes + requestBytes/8}
}

// Within lowers a new ceiling to at most that many bytes, unless the largest request would then never fit. It returns c.
func (c *Ceiling) Within(bytes int64) *Ceiling {
	c.bytes = min(c.bytes, max(bytes, c.requestBytes+largeBytes))
	return c
}

// InUse returns the bytes that are held under the ceiling.
func (c *Ceiling) InUse() int64 { return c.used.Load() }

// RequestBytes is the most that a budget may allow one request.
func (c *Ceiling) RequestBytes() int { return int(c.requestBytes) }

// Take charges memory that is in no budget, for a tenant that holds so much of its kind
// already, and reports whether there was room. A nil ceiling always has room.
func (c *Ceiling) Take(bytes, held int) bool {
	return c == nil || c.reserve(bytes, c.limit(held+bytes <= largeBytes/4, 0))
}

// Return gives back what Take has charged.
func (c *Ceiling) Return(bytes int) {
	if c != nil {
		c.used.Add(-int64(bytes))
	}
}

// limit returns how full the ceiling may get for a request that would hold requestBytes.
// One of nearly the largest size can't leave a sixteenth, and leaves half of what it can.
func (c *Ceiling) limit(modest bool, requestBytes int) int64 {
	if modest {
		return c.bytes + c.overdrawn.Load()
	}
	return max(c.bytes-c.bytes/16, min(int64(requestBytes), c.requestBytes)+(c.bytes-c.requestBytes)/2)
}

// overdraft returns how many of that many more bytes would come out of the last sixteenth, or pass it.
func (c *Ceiling) overdraft(bytes int) int64 {
	return min(max(c.used.Load()+int64(bytes)-c.overdrawn.Load()-(c.bytes-c.bytes/16), 0), int64(bytes))
}

// reserve checks and charges in one step, since the budgets share no lock.
func (c *Ceiling) reserve(bytes int, limit int64) bool {
	for {
		used := c.used.Load()
		if used+int64(bytes) > limit {
			return false
		}
		if c.used.CompareAndSwap(used, used+int64(bytes)) {
			return true
		}
	}
}
