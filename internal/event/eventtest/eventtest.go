// Package eventtest compares a decoder with another that writes the same events as lines of JSON.
package eventtest

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
)

// Lines returns all that event.Lines gives.
func Lines(body event.Body) (lines []byte, notes event.Notes, err error) {
	notes, err = event.Lines(body, func(line []byte) error {
		lines = append(lines, line...)
		return nil
	})
	return lines, notes, err
}

// neighbour has nested and dotted names that a decoder's may coincide with.
const neighbour = `{"a":{"b":"x"},"body":1,"timestamp":"2026-01-01T00:00:00Z"}`

// Rows returns those of a block that has a body twice, and other events between, or else the body's fault.
func Rows(t testing.TB, body event.Body) ([]block.Row, error) {
	t.Helper()
	var builder block.Builder
	parser, sent := event.NewParser(&builder), bytes.Clone(body.Data)
	defer parser.Close()
	for _, b := range []event.Body{body, {Data: []byte(neighbour)}, body} {
		b.Arrival = 7
		if err := parser.Add(b); err != nil {
			return nil, err
		}
	}
	if !bytes.Equal(sent, body.Data) {
		t.Fatal("the body was changed")
	}
	data, err := builder.Encode(block.Fast)
	if err != nil {
		t.Fatal(err)
	}
	opened, err := block.Open(data)
	if err != nil {
		t.Fatal(err)
	}
	rows, err := opened.ReadRows()
	if err != nil {
		t.Fatal(err)
	}
	return rows, nil
}

// WantRowsOf fails the test unless a body gives the same rows as some lines of JSON, or both have a bad event.
// It reports whether there were rows.
func WantRowsOf(t testing.TB, body event.Body, lines []byte) bool {
	t.Helper()
	got, err := Rows(t, body)
	want, wantErr := Rows(t, event.Body{Data: lines})
	_, bad := errors.AsType[*event.Error](err)
	if bad != (wantErr != nil) || !reflect.DeepEqual(got, want) {
		t.Fatalf("%.2000q gives\n%v (%v), and should give\n%v (%v)", body.Data, got, err, want, wantErr)
	}
	return err == nil
}

// Damage returns data with a byte changed, or a piece left out or repeated.
func Damage(r *rand.Rand, data []byte) []byte {
	if len(data) == 0 {
		return data
	}
	from := r.IntN(len(data))
	to := min(len(data), from+1+r.IntN(12))
	switch r.IntN(6) {
	case 0:
		return slices.Concat(data[:from], data[to:])
	case 1:
		return slices.Concat(data[:to], data[from:])
	case 2:
		return slices.Concat(data[:from], data[to-1:to], data[from+1:])
	}
	return slices.Concat(data[:from], []byte{data[from] ^ 1<<r.IntN(8)}, data[from+1:])
}

// Pick returns one of some choices.
func Pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// Layout makes pairs of a name and a value that mostly repeat, as a real sender's do. Only those reach the quickest code.
type Layout struct {
	r     *rand.Rand
	names []string
	kinds []int
}

// NewLayout takes the names that may come up besides ordinary ones.
func NewLayout(r *rand.Rand, odd ...string) *Layout {
	l := &Layout{r: r}
	for i := range 1 + r.IntN(12) {
		name := fmt.Sprint(strings.Repeat("n", Pick(r, 0, r.IntN(20), 28+r.IntN(4), 59+r.IntN(5))), i)
		if r.IntN(12) == 0 {
			name = Pick(r, odd...)
		}
		l.names, l.kinds = append(l.names, name), append(l.kinds, r.IntN(5))
	}
	return l
}

// Record yields one record's pairs. A value is a string, an int64, a float64 or a bool.
func (l *Layout) Record(yield func(string, any) bool) {
	r := l.r
	for i, name := range l.names {
		kind := l.kinds[i]
		switch r.IntN(60) {
		case 0, 1, 2, 3:
			continue
		case 4:
			kind = r.IntN(5)
		case 5:
			name = Pick(r, l.names...)
		}
		text := []byte(strings.Repeat(Pick(r, "a", "b"), r.IntN(16+kind%2*120)))
		if len(text) > 0 && r.IntN(30) == 0 {
			text[r.IntN(len(text))] = 0xff
		}
		float := Pick(r, r.NormFloat64(), float64(r.IntN(1000))/8, float64(r.IntN(1000))/100, Pick(r, 1e300, 2, math.NaN(), math.Inf(-1)))
		if !yield(name, []any{string(text), string(text), int64(r.Uint64() >> r.IntN(64)), float, r.IntN(2) == 0}[kind]) {
			return
		}
	}
}

// WantStopWithoutMemory fails the test unless a decoder ends with the error of its Reserve, whichever call that is.
func WantStopWithoutMemory(t testing.TB, body event.Body) {
	t.Helper()
	errNoMemory := errors.New("no memory")
	for _, read := range []func() error{
		func() error { return event.Parse(new(block.Builder), body) },
		func() error { _, _, err := Lines(body); return err },
	} {
		for allowed, left := 0, -1; left < 0; allowed++ {
			left = allowed
			body.Reserve = func(int) error {
				left--
				if left < 0 {
					return errNoMemory
				}
				return nil
			}
			if err := read(); (err == errNoMemory) != (left < 0) {
				t.Fatalf("%q, with %d reservations allowed: %v", body.Data, allowed, err)
			}
		}
	}
}
