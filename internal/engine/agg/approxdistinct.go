package agg

import (
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sketch"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/zeebo/xxh3"
)

// approxDistinct is approx_count_distinct.
type approxDistinct struct {
	env      *Env
	arg      []*sql.Expr
	memo     vector.Memo
	sketches []sketch.Distinct
	bytes    int
}

func newApproxDistinct(env *Env, agg *sql.Agg) *approxDistinct {
	return &approxDistinct{env: env, arg: []*sql.Expr{agg.Arg}, memo: vector.NewMemo(agg.Arg)}
}

func (d *approxDistinct) Grow(n int) {
	from := len(d.sketches)
	d.sketches = extendEmptied(d.sketches, n)
	for i := from; i < n; i++ {
		d.sketches[i].Counted = d.env.Plan.Counted
	}
}

func (d *approxDistinct) Bind() { d.memo.Forget() }

func (d *approxDistinct) Reset() {
	for i := range d.sketches {
		d.sketches[i].Reset()
	}
	d.sketches, d.bytes = d.sketches[:0], 0
}

func (d *approxDistinct) Size() int {
	return len(d.sketches)*int(unsafe.Sizeof(sketch.Distinct{})) + d.bytes
}

func (d *approxDistinct) Append(dst []byte, how Encoding) []byte {
	for i := range how.Groups(len(d.sketches)) {
		dst = appendSketch(dst, &d.sketches[i], &how)
	}
	return dst
}

func appendSketch(dst []byte, d *sketch.Distinct, how *Encoding) []byte {
	if how.Counted {
		return d.AppendCounted(dst)
	}
	return d.Append(dst)
}

func (d *approxDistinct) Merge(in *Input, ids []uint32) {
	for i, g := range ids {
		if in.Counted {
			d.bytes += d.sketches[g].MergeCounted(&in.Reader)
		} else {
			d.bytes += d.sketches[g].Merge(&in.Reader)
		}
		if i%vector.BatchKeys == vector.BatchKeys-1 && !d.env.Charge(0) {
			return
		}
	}
}

func (d *approxDistinct) Result(g uint32, _ *sql.Warnings) (value.Value, error) {
	return value.Int(d.sketches[g].Estimate()), nil
}

// tokenOf hashes an encoded value that is not NULL. The hash is part of the format: all nodes must agree on it.
func tokenOf(key []byte) uint32 { return uint32(sketch.TokenOf(xxh3.Hash(key))) }

func tokensOf(scratch *vector.KeyBatch, strings *block.Strings, entries, tokens []uint32) {
	clear(tokens)
	places, keys := scratch.EncodeEntries(strings, entries)
	for i, key := range keys {
		tokens[places[i]] = tokenOf(key)
	}
}

func (d *approxDistinct) Add(s *vector.Scanner, rows vector.Selection, groupOf *vector.PerRow) {
	tokens := &s.ClassOf // by row, and zero for NULL
	unknown := rows
	if c := d.hashedColumn(s); c != nil {
		unknown = readOrWriteNotes(s, c, c.Hashes(), rows, tokens, tokensOf)
	}
	if s.Err != nil || len(unknown) > 0 && !d.hashByMemo(s, unknown, tokens) {
		return
	}
	sketches, groups := d.sketches, s.GroupsOf(groupOf, rows)
	if g, sole := s.SoleGroup(groups); sole {
		sketches, groups = sketches[g:], nil
	}
	d.bytes += sketch.AddAll(sketches, groups, tokens.Of(rows, s.Present[:]))
}

// hashedColumn returns the column that keeps its strings' tokens for every query, if the argument has one.
func (d *approxDistinct) hashedColumn(s *vector.Scanner) *block.Column {
	arg := d.arg[0]
	if arg.Op != sql.OpSlot || !s.Load(arg.Slots) {
		return nil
	}
	for _, c := range s.Fields[arg.Slot].Parts() {
		if c.HasNotes() && !c.Direct { // Values that never repeat gain nothing.
			return c
		}
	}
	return nil
}

// hashByMemo sets the rows' tokens, and reports whether the scan may go on.
func (d *approxDistinct) hashByMemo(s *vector.Scanner, rows vector.Selection, tokens *vector.PerRow) bool {
	return d.memo.Classify(s, rows, tokens, func(fresh vector.Selection) {
		for len(fresh) > 0 {
			keys := s.EncodeKeys(d.arg, fresh)
			for i, key := range keys {
				tokens[fresh[i]] = 0
				if value.Kind(key[0]) != value.KindNull {
					tokens[fresh[i]] = tokenOf(key)
				}
			}
			fresh = fresh[len(keys):]
		}
	})
}
