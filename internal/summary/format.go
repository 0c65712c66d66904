package summary

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	formatVersion = 2
	// prefixBytes has the directory's checksum and length.
	prefixBytes = 8
	// maxSectionBytes bounds one once it is unpacked.
	maxSectionBytes = 1 << 28
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	edition    = crc32.Checksum(fmt.Append(nil, formatVersion, engine.Meaning()), castagnoli)
)

func appendSection(dst, plain []byte) []byte {
	start := len(dst)
	dst = block.AppendPlane(wire.AppendUvarint(wire.AppendUint32(dst, 0), len(plain)), plain)
	binary.LittleEndian.PutUint32(dst[start:], crc32.Checksum(dst[start+4:], castagnoli))
	return dst
}

func readSection(section []byte) (plain []byte, _ error) {
	r := wire.NewReader(section)
	checksum, length := r.Uint32(), r.Uvarint()
	if r.Err() != nil || length > maxSectionBytes || crc32.Checksum(section[4:], castagnoli) != checksum {
		return nil, ErrUnreadable
	}
	plain = make([]byte, length)
	return plain, block.ReadPlane(plain, r.Rest())
}

// A Directory says which tables a summary has, and where they lie. It is immutable.
type Directory struct {
	// Times are those of the summary's events.
	Times  sql.Range
	Tables []Table
}

// A Table is one in a Directory.
type Table struct {
	*Spec
	// Width is that of its cells, which start at its multiples. It is zero if the table is missing.
	Width   int64
	Classes int
	// Keys has the classes' rows, and States has each measure's.
	Keys   Section
	States []Section
}

// A Section is some of a summary's bytes. It has no length if it is missing.
type Section struct{ Offset, Length int64 }

func (d *Directory) append(dst []byte, set Set) []byte {
	dst = set.append(append(dst, make([]byte, prefixBytes)...))
	dst = wire.AppendVarint(wire.AppendVarint(dst, d.Times.Min), d.Times.Max)
	for _, t := range d.Tables {
		dst = wire.AppendVarint(wire.AppendUvarint(wire.AppendVarint(dst, t.Width), t.Classes), t.Keys.Length)
		for _, s := range t.States {
			dst = wire.AppendVarint(dst, s.Length)
		}
	}
	binary.LittleEndian.PutUint32(dst[4:], uint32(len(dst)))
	binary.LittleEndian.PutUint32(dst, crc32.Checksum(dst[4:], castagnoli))
	return dst
}

// ReadDirectory takes a summary's first bytes, or all of them. It fails with ErrUnreadable.
func ReadDirectory(data []byte) (*Directory, error) {
	prefix := wire.NewReader(data)
	checksum, length := prefix.Uint32(), int64(prefix.Uint32())
	if length < prefixBytes || length > int64(len(data)) || crc32.Checksum(data[4:length], castagnoli) != checksum {
		return nil, ErrUnreadable
	}
	r := wire.NewReader(data[prefixBytes:length])
	set := readSet(r)
	d := &Directory{Times: sql.Range{Min: r.Varint(), Max: r.Varint()}, Tables: make([]Table, len(set))}
	next := func() Section {
		s := Section{length, r.Varint()}
		if s.Length < 0 || s.Length > maxSectionBytes {
			r.Fail()
		}
		length += s.Length
		return s
	}
	for i := range set {
		t := &d.Tables[i]
		t.Spec, t.Width, t.Classes, t.Keys = &set[i], r.Varint(), int(r.Uvarint32()), next()
		for range t.Measures {
			t.States = append(t.States, next())
		}
		if t.Width < 0 {
			r.Fail()
		}
	}
	if r.Done() != nil {
		return nil, ErrUnreadable
	}
	return d, nil
}

// Size is about the memory that the directory holds, in bytes.
func (d *Directory) Size() (bytes int) {
	for _, t := range d.Tables {
		bytes += 256 + 64*(len(t.Spec.Keys)+len(t.Measures))
	}
	return bytes
}

func (t *Table) hasMeasure(i int) bool { return t.Classes == 0 || t.States[i].Length > 0 }

// A Choice is a table that answers a need.
type Choice struct {
	*Table
	Match Match
}

// Sections returns those that must be read: the keys', and then the states' of each aggregate that has any.
func (c Choice) Sections() []Section {
	if c.Classes == 0 {
		return nil
	}
	sections := []Section{c.Keys}
	for _, m := range c.Match {
		if m != FromKeys && !slices.Contains(sections, c.States[m]) {
			sections = append(sections, c.States[m])
		}
	}
	return sections
}

// Work is about how many events could be scanned in the time that reading the table takes. Fetching and decoding a byte is about as dear as one.
func (c Choice) Work() int64 {
	work := int64(c.Classes)
	for _, s := range c.Sections() {
		work += s.Length
	}
	return work
}

// Choices returns the tables that answer a need: the cheapest, and then each that has finer cells than all before it.
func (d *Directory) Choices(n *Need) (choices []Choice) {
	for i := range d.Tables {
		t := &d.Tables[i]
		if t.Width == 0 {
			continue
		}
		if match := n.match(t.Spec, t.Width, t.hasMeasure); match != nil {
			choices = append(choices, Choice{t, match})
		}
	}
	slices.SortStableFunc(choices, func(a, b Choice) int { return cmp.Compare(a.Work(), b.Work()) })
	finer := choices[:0]
	for _, c := range choices {
		if len(finer) == 0 || c.Width < finer[len(finer)-1].Width {
			finer = append(finer, c)
		}
	}
	return finer
}

// Rows is a table's classes without their states. It is immutable.
type Rows struct {
	header  *block.Header
	columns []*block.Column
	events  []uint64
}

// Column implements engine.Columns.
func (r *Rows) Column(i int) (*block.Column, error) { return r.columns[i], nil }

// Size is the memory that the rows hold, in bytes.
func (r *Rows) Size() int {
	bytes := r.header.Size() + 8*len(r.events)
	for _, c := range r.columns {
		bytes += c.Size()
	}
	return bytes
}

// With returns the classes with states for some aggregates, as in engine.Classes.
func (r *Rows) With(states []*engine.States) *engine.Classes {
	return &engine.Classes{Block: engine.Block{Header: r.header, Columns: r}, Events: r.events, States: states}
}

// ReadRows decodes the section of the table's keys. It fails with ErrUnreadable.
func (t *Table) ReadRows(section []byte) (*Rows, error) {
	data, err := readSection(section)
	if err != nil {
		return nil, ErrUnreadable
	}
	r := wire.NewReader(data)
	b, err := block.Open(r.Bytes())
	if err != nil || b.Rows != t.Classes || r.Len() < t.Classes {
		return nil, ErrUnreadable
	}
	// A header refers to the bytes that it was read from.
	rows := &Rows{events: make([]uint64, t.Classes)}
	rows.header, err = block.ReadHeader(slices.Clone(b.Data()[:b.Info(block.TimeColumn).Offset]))
	r.Uvarints(rows.events)
	for i := 0; i < b.NumColumns() && err == nil; i++ {
		var c *block.Column
		c, err = b.Column(i)
		rows.columns = append(rows.columns, c)
	}
	if err != nil || r.Done() != nil || slices.Contains(rows.events, 0) {
		return nil, ErrUnreadable
	}
	return rows, nil
}

// ReadStates decodes the section of one of the table's measures. It fails with ErrUnreadable.
func (t *Table) ReadStates(measure int, section []byte) (*engine.States, error) {
	data, err := readSection(section)
	if err != nil {
		return nil, ErrUnreadable
	}
	// Only whether the argument is a formula decides how its states are laid out.
	m, arg := t.Measures[measure], &sql.Expr{Op: sql.OpSlot}
	if m.Formula != "" {
		arg.Op = sql.OpConst
	}
	states, err := engine.ReadStates(&sql.Agg{Func: m.Func, Arg: arg}, data, t.Classes)
	if err != nil {
		return nil, ErrUnreadable
	}
	return states, nil
}
