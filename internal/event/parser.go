package event

import (
	"encoding/binary"
	"fmt"

	"github.com/lanternwatch/shardlog/internal/base/intern"
	"github.com/lanternwatch/shardlog/internal/block"
)

// maxKeys also counts the keys of objects and of nulls, which make no field.
const maxKeys = 4 * MaxBatchFields

// keyID numbers a key within a given parent. Zero is the event itself.
type keyID uint32

// key is what the parser knows of one key. It is learnt anew for each block, so
// nothing passes from one tenant's request to another's.
type key struct {
	literal
	// next is what has followed it, and first what has come first inside it.
	next, first guess
	parent      keyID
	// seen is one more than the last row that gave this key.
	seen       uint32
	timeSource timeSource
	// stage holds so many values of a kind that are not in field yet. It is set unless kind is noStage.
	kind   stageKind
	staged uint8
	stage  *stage
	// field is nil until the key has had a value.
	field *block.Field
}

// parser holds the rules that all formats share. Its methods that can fail set
// reason, and return false or a negative index.
type parser struct {
	builder *block.Builder
	// arrival and firstRow are those of the body being read.
	arrival  int64
	firstRow uint32
	reason   string

	// ids numbers each pair of parent and key. It indexes keys and names, which
	// has the dotted names.
	ids   intern.Table
	keys  []key
	names intern.List
	// aliased is set once two keys have flattened to the same name.
	aliased bool

	// These describe the event being read.
	row    uint32
	values int
	time   int64
	// timeSource says where time came from.
	timeSource timeSource
	doubtful   doubtfulTime

	jsonState
	window  windowState
	records Records
	clock   clock
	scratch []byte
}

func (p *parser) start(b *block.Builder) {
	p.builder, p.reason, p.aliased = b, "", false
	p.row, p.values, p.spellings = 0, 0, p.spellings[:0]
	p.window.start()
	p.ids.Reset()
	p.names.Reset()
	p.keys, p.stagedKeys = p.keys[:0], p.stagedKeys[:0]
	p.ids.Intern(nil)
	p.addKey(nil)
}

func (p *parser) release() {
	const maxPooledBytes = 2 << 20
	clear(p.keys)
	p.builder, p.data = nil, nil
	p.records.reset()
	if cap(p.text)+cap(p.spellings)+p.ids.Size()+p.names.Size()+p.records.pooledBytes()+p.window.values.size() <= maxPooledBytes {
		parsers.Put(p)
	}
}

func (p *parser) fail(format string, args ...any) int {
	p.reason = fmt.Sprintf(format, args...)
	return -1
}

func (p *parser) name(id keyID) []byte { return p.names.At(uint32(id)) }

func (p *parser) addKey(name []byte) {
	p.names.Add(name)
	p.keys = append(p.keys, key{literal: noLiteral, timeSource: timeSourceOf(name)})
}

// child finds or adds a key, which may move p.keys. It returns 0 on failure.
func (p *parser) child(parent keyID, text []byte) keyID {
	prefix := 0
	if parent != 0 {
		prefix = len(p.name(parent)) + 1
	}
	if prefix+len(text) > block.MaxNameBytes {
		p.fail("a field name is longer than %d bytes", block.MaxNameBytes)
		return 0
	}
	// 0xff is in no valid key, so a nested key cannot pass for a plain one, nor
	// the empty key for the event itself.
	pair := text
	if parent != 0 || len(text) == 0 {
		p.scratch = binary.LittleEndian.AppendUint16(append(p.scratch[:0], 0xff), uint16(parent))
		p.scratch = append(p.scratch, text...)
		pair = p.scratch
	}
	id := keyID(p.ids.Intern(pair))
	if int(id) < len(p.keys) {
		return id
	}
	if id > maxKeys {
		p.tooManyNames()
		return 0
	}
	if parent != 0 {
		p.scratch = append(append(append(p.scratch[:0], p.name(parent)...), '.'), text...)
		text = p.scratch
	}
	p.addKey(text)
	p.keys[id].parent = parent
	return id
}

func (p *parser) tooManyNames() {
	p.fail("the batch has more than %d distinct field names: keep changing parts in values, or send smaller batches", MaxBatchFields)
}

func (p *parser) givenTwice(id keyID) int { return p.fail("the name %q is given twice", p.name(id)) }

// fieldFor counts a value of this event, and returns where it goes, or nil.
func (p *parser) fieldFor(id keyID) *block.Field {
	p.values++
	k := &p.keys[id]
	if k.field == nil {
		known := p.builder.Fields()
		f, err := p.builder.Field(p.name(id))
		if err != nil {
			p.fail("%v", err)
			return nil
		}
		if p.builder.Fields() > MaxBatchFields {
			p.tooManyNames()
			return nil
		}
		k.field = f
		if p.builder.Fields() == known && !p.aliased {
			p.aliased = true
			p.flushAll()
		}
	}
	if p.aliased && k.field.Has(p.row) {
		p.givenTwice(id)
		return nil
	}
	return k.field
}

func (p *parser) endEvent() bool {
	if p.values > MaxEventFields {
		p.fail("the event has %d fields, and may have %d", p.values, MaxEventFields)
		return false
	}
	p.builder.EndRow(p.time)
	p.row, p.values, p.time = p.row+1, 0, p.arrival
	p.timeSource = fromArrival
	return true
}

func (p *parser) tooDeep() int { return p.fail("nested more than %d levels deep", MaxDepth) }
