package protocol

import (
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/log/placement"
)

// A read is fresh if, at some moments after it began, a majority of the voters had promised no later epoch than the
// sequencer's. The sequencer can ask them itself, which takes a second round trip. Or the client asks them
// while it asks the sequencer. They are then its witnesses. See journal/reads-with-witnesses.md.

// A Standing is a hash of what a replica believes: the log's epoch, its sequencer, its voters, and which run of each is current.
// Two replicas have the same one only if the follower would confirm a round of the sequencer's, and the sequencer would count that.
type Standing uint64

// Testimony is a follower's answer to OpWitness.
type Testimony struct {
	From     placement.NodeID
	Standing Standing
}

// Append encodes the testimony, as the payload of a reply.
func (t Testimony) Append(dst []byte) []byte {
	return wire.AppendUint64(wire.AppendUint64(dst, uint64(t.From)), uint64(t.Standing))
}

// ParseTestimony decodes the testimony in a reply, if it has one.
func ParseTestimony(p *Reply) (Testimony, bool) {
	r := wire.NewReader(p.Payload)
	t := Testimony{From: placement.NodeID(r.Uint64()), Standing: Standing(r.Uint64())}
	return t, p.Status == StatusOK && r.Done() == nil
}

// maxWitnesses is the most followers that an Assertion can name.
const maxWitnesses = 7

// An Assertion is a sequencer's word that it still leads.
type Assertion struct {
	Standing  Standing
	count     uint8
	witnesses [maxWitnesses]placement.NodeID
}

// IsSet reports whether there is an assertion.
func (c *Assertion) IsSet() bool { return c.count > 0 }

// AddWitness names one of the other voters, and reports whether there was room for it. All of them must be named.
func (c *Assertion) AddWitness(id placement.NodeID) bool {
	if c.count == maxWitnesses {
		return false
	}
	c.witnesses[c.count] = id
	c.count++
	return true
}

// Witnesses returns the voters but the sequencer.
func (c *Assertion) Witnesses() []placement.NodeID { return c.witnesses[:c.count] }

// NeededOf returns how many of so many witnesses make a majority with the sequencer.
func NeededOf(witnesses int) int { return (witnesses + 1) / 2 }

// Lacks returns how many more witnesses must bear the assertion out. All testimony must have been asked for after the read began.
func (c *Assertion) Lacks(heard []Testimony) int {
	lacks := NeededOf(int(c.count))
	for _, id := range c.Witnesses() {
		for _, t := range heard {
			if t.From == id && t.Standing == c.Standing {
				lacks--
				break
			}
		}
	}
	return max(lacks, 0)
}

func (c *Assertion) append(dst []byte) []byte {
	dst = append(wire.AppendUint64(dst, uint64(c.Standing)), c.count)
	for _, id := range c.Witnesses() {
		dst = wire.AppendUint64(dst, uint64(id))
	}
	return dst
}

func readAssertion(r *wire.Reader) Assertion {
	c := Assertion{Standing: Standing(r.Uint64())}
	for range r.Byte() {
		if !c.AddWitness(placement.NodeID(r.Uint64())) {
			r.Fail()
		}
	}
	if !c.IsSet() {
		r.Fail()
	}
	return c
}
