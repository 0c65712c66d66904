package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"
)

// member is a field of an event. Its value is a string, int64, float64, bool, []string or []member.
type member struct {
	name  string
	value any
}

// record is an event, apart from any protocol.
type record struct {
	time time.Time
	// origin describes the process that it came from: OTLP's resource, and Loki's labels.
	origin  []member
	message string
	fields  []member
}

// shape says how to draw a schema. Names, types and the numbers of distinct values follow from the seed.
type shape struct {
	name                         string
	fields, levels, messageBytes int
}

var shapes = []shape{{"narrow", 10, 1, 30}, {"wide", 100, 1, 30}, {"nested", 8, 3, 30}, {"text", 6, 1, 700}}

// checkedField is in every event, with one of checkedValues.
const checkedField = "outcome"

var checkedValues = []string{"failed", "done", "done", "retried"}

type drawer struct {
	*rand.Rand
	words []string
}

func newDrawer(seed uint64) *drawer {
	d := &drawer{Rand: rand.New(rand.NewPCG(seed, 0))}
	for range 5000 {
		var word strings.Builder
		for range 1 + d.IntN(4) {
			word.WriteByte("bcdfghklmnprstvz"[d.IntN(16)])
			word.WriteByte("aeiou"[d.IntN(5)])
		}
		d.words = append(d.words, word.String())
	}
	return d
}

// skewed draws a number below n, mostly a small one.
func (d *drawer) skewed(n int) int { return int(math.Pow(float64(n+1), d.Float64())) - 1 }

func (d *drawer) word() string { return d.words[d.skewed(len(d.words))] }

func (d *drawer) sentence(bytes int) string {
	var text strings.Builder
	for goal := bytes/2 + d.IntN(bytes); text.Len() < goal; {
		switch n := d.IntN(200); {
		case n == 0:
			text.WriteString("größe\n")
		case n < 5:
			fmt.Fprintf(&text, "%q ", d.word())
		case n < 20:
			fmt.Fprintf(&text, "%d ", d.skewed(1e6))
		default:
			text.WriteString(d.word() + " ")
		}
	}
	return text.String()
}

// column returns the source of one field's values.
func (d *drawer) column(kind int) func() any {
	prefix, distinct := d.word(), 2+d.skewed(100_000)
	switch kind % 10 {
	case 0, 5:
		return func() any { return int64(d.skewed(distinct)) }
	case 2:
		return func() any { return math.Round(d.ExpFloat64()*30_000) / 1000 }
	case 4:
		return func() any { return fmt.Sprintf("%016x", d.Uint64()) }
	case 7:
		return func() any { return fmt.Sprintf("/api/v2/%s/items/%d", prefix, d.skewed(distinct)) }
	case 8:
		return func() any { return d.IntN(5) == 0 }
	}
	return func() any { return fmt.Sprint(prefix, "-", d.skewed(distinct)) }
}

// object returns a source of objects. One field in five is in only half of them.
func (d *drawer) object(fields, levels int) func() []member {
	names, columns := make([]string, fields), make([]func() any, fields)
	for i, kind := range d.Perm(fields) {
		names[i], columns[i] = fmt.Sprint(d.word(), "_", d.word(), i), d.column(kind+levels)
		if levels > 1 && kind < 2 {
			inner := d.object(4, levels-1)
			columns[i] = func() any { return inner() }
		} else if levels > 2 && kind == 2 {
			columns[i] = func() any { return []string{d.word(), d.word(), d.word()}[d.IntN(3):] }
		}
	}
	return func() (members []member) {
		for i, name := range names {
			if i%5 != 4 || d.IntN(2) == 0 {
				members = append(members, member{name, columns[i]()})
			}
		}
		return members
	}
}

// draw returns events in which runs of 50 share an origin.
func (s shape) draw(seed uint64, events int) []record {
	d := newDrawer(seed)
	fields, start := d.object(s.fields, s.levels), time.Now()
	records := make([]record, events)
	var origin []member
	for i := range records {
		if i%50 == 0 {
			origin = []member{{"service", d.words[d.skewed(30)]}, {"host", fmt.Sprintf("ip-10-0-%d.internal", d.skewed(500))}}
		}
		outcome := member{checkedField, checkedValues[d.IntN(len(checkedValues))]}
		records[i] = record{start.Add(time.Duration(i*50+d.IntN(5000)) * time.Microsecond).Truncate(time.Microsecond).UTC(), origin, d.sentence(s.messageBytes), append(fields(), outcome)}
	}
	return records
}
