package otel

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/protobuf"
)

var (
	tooManyFields = fmt.Sprintf("it has more than %d fields", event.MaxEventFields)
	nameTooLong   = fmt.Sprintf("a name is longer than %d bytes", block.MaxNameBytes)
)

// hasCapacity reports whether the record should get another field.
func (d *decoder) hasCapacity() bool {
	if d.Fields() >= event.MaxEventFields {
		d.reject(tooManyFields)
	}
	return d.reason == ""
}

// usualPairs adds those that the kernel takes of some KeyValues, or has begun to, and returns the rest.
func (d *decoder) usualPairs(fallback string, parent *event.Name, pairs []byte, number protowire.Number) []byte {
	if len(pairs) == 0 || !d.going() {
		return pairs
	}
	d.pairs.Tag, d.pairs.Parent, d.pairs.Levels = byte(number<<3|2), parent, event.MaxDepth-1-d.maps
	rest, taken, bytes := d.AddPairs(&d.pairs, pairs, event.MaxEventFields-d.Fields())
	d.messages += 2*taken + 3*d.pairs.Maps - d.pairs.Depth // restOfMap counts a list
	d.spend(bytes + taken + d.pairs.Maps)
	if d.pairs.Depth > 0 {
		return d.leaveMaps(fallback, d.pairs, rest)
	}
	return rest
}

func (d *decoder) leaveMaps(fallback string, run event.Pairs, rest []byte) []byte {
	d.maps += run.Depth
	for ; run.Depth > 0; d.maps-- {
		d.restOfMap(fallback, run.Parent, rest)
		rest = d.Leave(&run)
	}
	return rest
}

func (d *decoder) restOfMap(fallback string, name *event.Name, data []byte) {
	if rest := d.items(mapValue, data); len(rest) > 0 {
		d.otherPairs(fallback, name, rest, listValues)
	}
}

// attributes adds a repeated field of KeyValues. A name that is taken gets fallback before it.
func (d *decoder) attributes(fallback string, pairs []byte, number protowire.Number) {
	if rest := d.usualPairs(fallback, nil, pairs, number); len(rest) > 0 {
		d.otherPairs(fallback, nil, rest, number)
	}
}

// otherPairs goes on from one that usualPairs has left.
func (d *decoder) otherPairs(fallback string, parent *event.Name, pairs []byte, number protowire.Number) {
	prefix := 0
	if parent != nil {
		prefix = len(parent.Bytes()) + 1
	}
	var v datum
	for ; len(pairs) > 0 && d.going(); pairs = d.usualPairs(fallback, parent, pairs, number) {
		var data []byte
		data, pairs = d.nextItem(pairs, number)
		key := d.pair(data, &v)
		d.spend(prefix + len(key) + 1)
		if v.kind == 0 {
			continue
		}
		if prefix+len(key) > block.MaxNameBytes {
			d.reject(nameTooLong)
			return
		}
		n := d.Name(parent, key)
		if v.kind == mapValue {
			n.HasMaps = true
			d.flatten(fallback, n, v.bytes)
			continue
		}
		if d.Taken(n) || n.Mark == d.reserved || prefix+len(key) == 0 {
			n = d.rename(fallback, n)
		}
		if !d.hasCapacity() {
			return
		}
		d.add(n, &v)
	}
}

// rename puts fallback before a name. If that is taken too, it also gets a number after it.
func (d *decoder) rename(fallback string, n *event.Name) *event.Name {
	d.text = append(append(d.text[:0], fallback...), n.Bytes()...)
	taken := len(d.text)
	n = d.Name(nil, d.text)
	for i := int64(2); d.Taken(n); i++ {
		d.text = strconv.AppendInt(append(d.text[:taken], '_'), i, 10)
		n = d.Name(nil, d.text)
		d.work += len(d.text)
	}
	if len(d.text) > block.MaxNameBytes {
		d.reject(nameTooLong)
	}
	return n
}

// flatten gives a map's values dotted names.
func (d *decoder) flatten(fallback string, name *event.Name, data []byte) {
	d.maps++
	d.checkLevel(d.maps + 1)
	d.restOfMap(fallback, name, d.usualPairs(fallback, name, data, listValues))
	d.maps--
}

// items returns those of an array or a map.
func (d *decoder) items(kind int, data []byte) []byte {
	if len(protobuf.SkipRun(data, listValues<<3|2)) == 0 {
		d.messages++
		return data
	}
	var parts [fieldNumbers]part
	d.split(anyValue.inner(kind), data, parts[:])
	return parts[listValues].bytes
}

func (d *decoder) checkLevel(level int) {
	if level > event.MaxDepth {
		d.reject(tooDeep)
	}
}

const tooDeep = "a value is nested too deeply"

var null = []byte("null")

// add adds a value that is not a map.
func (d *decoder) add(n *event.Name, v *datum) {
	switch v.kind {
	case stringValue:
		d.work += len(v.bytes)
		d.Text(n, v.bytes)
	case boolValue:
		d.Bool(n, v.number != 0)
	case intValue:
		d.Int(n, int64(v.number))
	case doubleValue:
		if f := math.Float64frombits(v.number); f-f == 0 {
			d.Float(n, f)
			return
		}
		fallthrough
	case bytesValue, arrayValue:
		d.text = d.text[:0]
		d.appendValue(v, 2)
		d.work += len(d.text)
		if d.going() && v.kind == arrayValue {
			d.List(n, d.text)
		} else if d.going() {
			d.Text(n, d.text[1:len(d.text)-1])
		}
	default:
		d.JSON(n, null)
	}
}

// The functions below append JSON to d.text.

func (d *decoder) ensureCapacity(n int) bool {
	d.text = d.Extend(d.text, n)
	return d.Err() == nil
}

func (d *decoder) appendRaw(text string) {
	if d.ensureCapacity(len(text)) {
		d.text = append(d.text, text...)
	}
}

func (d *decoder) appendString(text []byte) {
	if !event.IsPlain(text) {
		d.text = d.AppendQuoted(d.text, d.Repaired(text))
	} else if d.ensureCapacity(len(text) + 2) {
		d.text = append(append(append(d.text, '"'), text...), '"')
	}
}

func (d *decoder) appendScalar(v value.Value) {
	const mostBytes = 32
	if d.ensureCapacity(mostBytes) {
		d.text = value.AppendJSON(d.text, v)
	}
}

// appendValue takes a value that, if it is an array or a map, is at the given level of its event.
func (d *decoder) appendValue(v *datum, level int) {
	switch v.kind {
	case stringValue:
		d.appendString(v.bytes)
	case boolValue:
		d.appendScalar(value.Bool(v.number != 0))
	case intValue:
		d.appendScalar(value.Int(int64(v.number)))
	case doubleValue:
		f := math.Float64frombits(v.number)
		number := value.Float(f)
		if number.IsNull() { // NaN and the infinities are no numbers here
			number = value.String(strconv.FormatFloat(f, 'g', -1, 64))
		}
		d.appendScalar(number)
	case bytesValue:
		if d.ensureCapacity(base64.StdEncoding.EncodedLen(len(v.bytes)) + 2) {
			d.text = append(base64.StdEncoding.AppendEncode(append(d.text, '"'), v.bytes), '"')
		}
	case arrayValue:
		d.checkLevel(level)
		d.appendItems("[]", d.items(arrayValue, v.bytes), listValues, func(data []byte) {
			var item datum
			d.value(data, &item)
			d.appendValue(&item, level+1)
		})
	case mapValue:
		d.appendObject(d.items(mapValue, v.bytes), listValues, level)
	default:
		d.appendRaw("null")
	}
}

func (d *decoder) appendObject(pairs []byte, number protowire.Number, level int) {
	d.checkLevel(level)
	if d.sortsKeys && d.going() {
		pairs = d.sorted(pairs, number)
	}
	d.appendItems("{}", pairs, number, func(data []byte) {
		var v datum
		d.appendString(d.pair(data, &v))
		d.appendRaw(":")
		d.appendValue(&v, level+1)
	})
}

// sorted returns a repeated field of KeyValues in the order of their keys.
func (d *decoder) sorted(pairs []byte, number protowire.Number) []byte {
	const bytesPerPair = 96
	type keyed struct{ key, data []byte }
	var all []keyed
	d.spend(len(pairs))
	for rest := pairs; len(rest) > 0 && d.Hold(bytesPerPair); {
		var pair keyed
		pair.data, rest = d.nextItem(rest, number)
		pair.key = d.pair(pair.data, new(datum))
		all = append(all, pair)
	}
	if !d.Hold(len(pairs)) {
		return nil
	}
	slices.SortStableFunc(all, func(a, b keyed) int { return bytes.Compare(a.key, b.key) })
	out := make([]byte, 0, len(pairs))
	for _, pair := range all {
		out = protowire.AppendBytes(protowire.AppendTag(out, number, protowire.BytesType), pair.data)
	}
	return out
}

func (d *decoder) appendItems(brackets string, items []byte, number protowire.Number, each func(item []byte)) {
	d.appendRaw(brackets[:1])
	for len(items) > 0 && d.going() {
		var item []byte
		item, items = d.nextItem(items, number)
		each(item)
		if len(items) > 0 {
			d.appendRaw(",")
		}
	}
	d.appendRaw(brackets[1:])
}
