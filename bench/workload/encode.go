package workload

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strconv"
	"time"

	"github.com/lanternwatch/shardlog/bench/zframe"
)

// An Encoder turns batches into zstd-compressed NDJSON. It remembers where in
// the body each key and each listed value last stood, and refers back to there.
// The zero value is ready. It is not safe for concurrent use.
type Encoder struct {
	w zframe.Writer
	// Positions count through all bodies, so that those below base are stale
	// and the tables need no clearing.
	base     int
	keyAt    []int // by Field.index
	choiceAt []int // by Field.firstSlot plus code

	phrases    [2048]phrase // runs of listed values, by hash
	phrase     [8]word
	held       int
	phraseHash uint64

	stamp, spare []byte // the previous event's text up to its milliseconds
	stampSecond  int64
	stampAt      int
	scratch      [32]byte

	varied variedEncoder
}

type word struct {
	field *Field
	code  Code
}

type phrase struct {
	hash       uint64
	at, length int
}

// Encode builds the body of a batch in buf's memory. It also returns the length of the text.
func (c *Encoder) Encode(buf []byte, b *Batch) (body []byte, textBytes int) {
	if b.Tenant.varied() {
		return c.varied.encode(buf, b)
	}
	if c.keyAt == nil {
		c.keyAt, c.choiceAt, c.base = make([]int, len(fields)), make([]int, slotCount), 1
	}
	c.w.Reset(buf)
	c.stamp, c.stampSecond = c.stamp[:0], -1
	region := Code(b.Producer % len(Region.choices))
	var e Event
	for row := range b.Rows {
		b.Event(row, &e)
		c.time(int64(e.time()))
		c.number(EventID, Code(e.id))
		c.hold(Region, region)
		c.hold(Service, Code(e.service))
		c.hold(Host, e.host())
		c.release()
		outcome := e.outcome()
		c.hold(statusSlots, outcome)
		c.hold(Level, statusLevel[outcome])
		c.hold(Shape, Code(e.shape))
		members := shapes[e.shape]
		c.hold(members[0], members[0].pick.of(draw(e.id, members[0].salt)))
		c.hold(members[1], members[1].pick.of(draw(e.id, members[1].salt)))
		c.release()
		c.choice(members[2], members[2].pick.of(draw(e.id, members[2].salt)))
		c.number(Duration, e.drawn(Duration))
		c.number(Bytes, e.drawn(Bytes))
		c.number(User, e.user())
		c.attributes(&e, b.Tenant.services[e.service].attributes[:])
		for extra := range slices.Chunk(extraFields[:b.Tenant.ExtraFields], len(c.phrase)) {
			c.attributes(&e, extra)
		}
		c.w.Boundary()
	}
	c.w.Literal([]byte(eventEnd))
	textBytes = c.w.Pos()
	c.base += textBytes
	return c.w.Finish(), textBytes
}

const eventEnd = "}\n"

func (c *Encoder) attributes(e *Event, some []*Field) {
	for _, f := range some {
		code := e.drawn(f)
		if code == Absent {
			continue
		}
		if f.Kind == KindChoice {
			c.hold(f, code)
			continue
		}
		c.release()
		c.number(f, code)
	}
	c.release()
}

// hold adds a listed value to the phrase that release will write.
func (c *Encoder) hold(f *Field, code Code) {
	c.phrase[c.held&7] = word{f, code}
	c.held++
	c.phraseHash = (c.phraseHash + uint64(f.firstSlot) + uint64(code) + 1) * 0x9E3779B97F4A7C15
	c.phraseHash ^= c.phraseHash >> 32
}

// release writes the phrase as one match if the body has it already. Phrases are
// told apart by a 64-bit hash, so fewer than one lookup in 10^15 could mistake one.
func (c *Encoder) release() {
	if c.held == 0 {
		return
	}
	seen, at := &c.phrases[c.phraseHash%uint64(len(c.phrases))], c.base+c.w.Pos()
	if seen.hash == c.phraseHash && seen.at >= c.base {
		c.w.Match(seen.at-c.base, seen.length)
	} else {
		for _, w := range c.phrase[:c.held] {
			c.choice(w.field, w.code)
		}
	}
	*seen = phrase{c.phraseHash, at, c.base + c.w.Pos() - at}
	c.held, c.phraseHash = 0, 0
}

// time ends the previous event and opens the next.
func (c *Encoder) time(ms int64) {
	at := c.w.Pos()
	if second := ms / 1000; second == c.stampSecond {
		c.w.Match(c.stampAt, len(c.stamp))
	} else {
		c.newSecond(second)
	}
	c.stampAt = at
	c.w.Literal(append(appendThousandths(c.scratch[:0], ms%1000), 'Z', '"'))
}

func (c *Encoder) newSecond(second int64) {
	stamp := append(c.spare[:0], eventEnd+`{"time":"`...)
	stamp = time.Unix(second, 0).UTC().AppendFormat(stamp, time.RFC3339)
	stamp[len(stamp)-1] = '.'
	if c.w.Pos() == 0 {
		c.w.Literal(stamp[len(eventEnd):])
		return
	}
	same := 0
	for same < len(c.stamp) && stamp[same] == c.stamp[same] {
		same++
	}
	if same > 0 {
		c.w.Match(c.stampAt, same)
	}
	c.w.Literal(stamp[same:])
	c.stamp, c.spare, c.stampSecond = stamp, c.stamp, second
}

func (c *Encoder) choice(f *Field, code Code) {
	token, slot, at := f.tokens[code], &c.choiceAt[f.firstSlot+int(code)], c.base+c.w.Pos()
	if *slot >= c.base {
		c.w.Match(*slot-c.base, len(token))
	} else {
		c.key(f, token[:len(f.key)])
		c.w.Literal(token[len(f.key):])
	}
	*slot = at
}

// key writes text that is the same each time for one field.
func (c *Encoder) key(f *Field, text []byte) {
	slot, at := &c.keyAt[f.index], c.base+c.w.Pos()
	if *slot >= c.base {
		c.w.Match(*slot-c.base, len(text))
	} else {
		c.w.Literal(text)
	}
	*slot = at
}

var (
	idKey   = []byte(`,"event_id":"`)
	userKey = []byte(`,"user_id":"user-`)
)

func (c *Encoder) number(f *Field, code Code) {
	key, text := f.key, c.scratch[:0]
	switch f.Kind {
	case KindID:
		key, text = idKey, append(appendHex(appendHex(text, uint32(code>>32)), uint32(code)), '"')
	case KindUser:
		key, text = userKey, append(appendNumber(text, uint64(code)), '"')
	case KindDecimal:
		text = appendThousandths(append(appendNumber(text, uint64(code)/1000), '.'), int64(code%1000))
	default:
		text = appendNumber(text, uint64(code))
	}
	c.key(f, key)
	c.w.Literal(text)
}

func appendThousandths(text []byte, n int64) []byte {
	return append(text, byte('0'+n/100), byte('0'+n/10%10), byte('0'+n%10))
}

// appendNumber writes up to eight digits without a branch on their count, which
// is random and so would be mispredicted.
func appendNumber(text []byte, n uint64) []byte {
	if n == 0 || n >= 1e8 {
		return strconv.AppendUint(text, n, 10)
	}
	x := n/1e4 | n%1e4<<32
	hundreds := x * 10486 >> 20 & 0x7F_0000007F
	x = hundreds | (x-100*hundreds)<<16
	tens := x * 103 >> 10 & 0x000F_000F_000F_000F
	x = tens | (x-10*tens)<<8
	zeros := bits.TrailingZeros64(x) / 8
	text = binary.LittleEndian.AppendUint64(text, (x+0x30303030_30303030)>>(8*zeros))
	return text[:len(text)-zeros]
}

// appendHex spreads the eight nibbles of v over eight bytes, and turns all into digits at once.
func appendHex(text []byte, v uint32) []byte {
	x := uint64(v)
	x = (x | x<<16) & 0x0000FFFF_0000FFFF
	x = (x | x<<8) & 0x00FF00FF_00FF00FF
	x = (x | x<<4) & 0x0F0F0F0F_0F0F0F0F
	letters := (x + 0x06060606_06060606) >> 4 & 0x01010101_01010101
	return binary.BigEndian.AppendUint64(text, x+0x30303030_30303030+letters*('a'-'0'-10))
}
