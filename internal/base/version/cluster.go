package version

import (
	"fmt"
	"strconv"
)

// Cluster is a cluster version. It covers everything that nodes say to each other or store.
// A change that the build before could misread takes a new one, and is used only once that is
// active (control.View.ClusterVersion). See docs/internals/formats.md.
type Cluster uint32

// Baseline is the version of a cluster that records none. Builds before it had no version, and can't run beside it.
const Baseline Cluster = 2

// V3 is the version of the release c1638c7. This build never runs below it, so only code that applies stored records may test for it.
const V3 Cluster = 3

// V4 is the version of the release fe104f07. This build never runs below it either.
const V4 Cluster = 4

// V5 is the version after that. docs/internals/formats.md lists what it adds.
const V5 Cluster = 5

// latest is a variable only so that test/upgrade can link a build that has another.
var latest = "5"

// Latest is the newest version that this build speaks.
func Latest() Cluster {
	v, err := strconv.ParseUint(latest, 10, 32)
	if err != nil {
		panic(err)
	}
	return Cluster(v)
}

// Range is the versions that a node speaks.
type Range struct {
	// Oldest and Latest are its build's.
	Oldest Cluster `json:"oldest"`
	Latest Cluster `json:"latest"`
	// Floor is the highest version that the cluster may be using, as far as the node knows.
	Floor Cluster `json:"floor"`
}

// Spoken returns the range of a node of this build. A build runs beside the one before, and no older.
func Spoken(floor Cluster) Range {
	oldest := max(Baseline, Latest()-1)
	return Range{Oldest: oldest, Latest: Latest(), Floor: max(floor, oldest)}
}

// CheckPeer returns an error unless two nodes can work together. It is symmetric.
func (r Range) CheckPeer(peer Range) error {
	older, newer := r, peer
	if older.Latest > newer.Latest {
		older, newer = newer, older
	}
	switch floor := max(r.Floor, peer.Floor); {
	case older.Latest < floor:
		return fmt.Errorf("one node's build speaks cluster versions up to %d, and another needs %d: run the newer build on every node", older.Latest, floor)
	case older.Floor < newer.Oldest:
		return fmt.Errorf("one node is at cluster version %d, and another's build needs %d: run 'shardlog upgrade finalize' before the next upgrade", older.Floor, newer.Oldest)
	}
	return nil
}

// CheckRunnable returns an error if this build is too old for what is at version v.
func CheckRunnable(what string, v Cluster) error {
	if v > Latest() {
		return fmt.Errorf("%s is at cluster version %d, and this build speaks only up to %d: there is no way back from a finalized upgrade, so run the newer build", what, v, Latest())
	}
	return nil
}
