package event

import (
	"math"

	"github.com/lanternwatch/shardlog/internal/base/intern"
	"github.com/lanternwatch/shardlog/internal/block"
)

// The hot loop does not add values to their fields. It sets them aside in their key's stage, which
// takes a few stores, and they are added a stage at a time. Strings are so looked up many at once.
// One at a time, each would wait for its field's table to come back into the cache.
//
// A field must get its values in the order of their rows. So a stage is flushed before anything
// else adds to its field, and all are flushed when two keys turn out to share a field.

const (
	stageValues = 64
	// maxStages bounds a parser's memory. Further keys are left to the general code.
	maxStages = 1024
	// maxStagedKeyBytes is the longest spelling of a key that the hot loop compares.
	maxStagedKeyBytes = 32
)

// stageKind says which values a stage takes. It follows the key's last value.
type stageKind uint8

const (
	noStage stageKind = iota
	// shortTexts have up to intern.MaxShort bytes. anyTexts may be longer.
	shortTexts
	anyTexts
	decimals
	booleans
	// floats are finite, and only a Name has them.
	floats
)

// stage holds the first key.staged values of its key's kind.
type stage struct {
	shorts [stageValues]intern.Short
	// numbers has a decimal's digits, a float's bits, 1 for true, or where a text begins in the body and, 32 bits higher, where it ends.
	numbers [stageValues]int64
	rows    [stageValues]uint32
	places  [stageValues]uint8
}

// expect has the hot loop take a key's next values if they are of a kind. Its stage must be empty.
func (p *parser) expect(id keyID, kind stageKind) {
	k := &p.keys[id]
	if k.stage == nil {
		if k.timeSource != fromArrival || k.length == 0 || k.length > maxStagedKeyBytes || len(p.stagedKeys) == maxStages {
			return
		}
		if len(p.stagedKeys) == len(p.stages) {
			p.stages = append(p.stages, new(stage))
		}
		k.stage = p.stages[len(p.stagedKeys)]
		p.stagedKeys = append(p.stagedKeys, id)
	}
	if k.kind != anyTexts || kind != shortTexts {
		k.kind = kind
	}
}

func (p *parser) flush(k *key) {
	if k.staged == 0 {
		return
	}
	k.stage.addTo(k.field, k.kind, int(k.staged), p.data)
	k.staged = 0
}

// addTo adds the first n values, whose long texts lie in data.
func (s *stage) addTo(f *block.Field, kind stageKind, n int, data []byte) {
	switch kind {
	case shortTexts:
		f.AddShorts(s.rows[:n], s.shorts[:n])
	case anyTexts:
		f.AddSpans(s.rows[:n], data, s.numbers[:n])
	case decimals:
		f.AddDecimals(s.rows[:n], s.numbers[:n], s.places[:n])
	case booleans:
		f.AddBools(s.rows[:n], s.numbers[:n])
	case floats:
		for i, bits := range s.numbers[:n] {
			f.AddFloat(s.rows[i], math.Float64frombits(uint64(bits)))
		}
	}
}

// flushAll must also be called at the end of each body, to which stages may refer.
func (p *parser) flushAll() {
	for _, id := range p.stagedKeys {
		p.flush(&p.keys[id])
	}
}
