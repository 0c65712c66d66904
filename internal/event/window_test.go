package event

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
)

func withWindowsFrom(rows int, do func()) {
	defer func(usual int) { minWindowRows = usual }(minWindowRows)
	minWindowRows = rows
	do()
}

// withSlack lets a window take the last lines too. What lies past the body would be valid after any value.
func withSlack(body []byte) []byte {
	return slices.Concat(body, []byte(strings.Repeat("}\n", windowSlack/2)))[: len(body) : len(body)+windowSlack]
}

// shapedLines returns events of a few layouts, with optional members, values that change their kind, and members that swap places.
func shapedLines(r *rand.Rand, lines int) (out []string) {
	pick := func(s ...string) string { return s[r.IntN(len(s))] }
	number := func() string { return pick("", "", "-") + fmt.Sprint(r.Int64()>>r.IntN(64)) }
	values := []func() string{
		number,
		func() string {
			return number() + ".01234567890123456"[:2+r.IntN(1+r.IntN(16))] + pick("", "", "", "e5", "E-12")
		},
		func() string { return `"` + strings.Repeat("ab !#}, ", 10)[:r.IntN(1+r.IntN(80))] + `"` },
		func() string { return fmt.Sprintf(`"%x"`, r.Uint64()>>4) },
		func() string { return pick(`"x"`, `""`, `"é"`, `"a\"b"`, `"\n"`, `"\u00e9 and a good deal more"`) },
		func() string { return pick("true", "false") },
		func() string { return pick("null", "[]", `[1, {"a": "}"}]`, "{}", "{ }", "0", "-0", "-0.0") },
		func() string { return `{"x":` + number() + pick("}", `,"y":{"z":true}}`, ` , "y" : { } } `) },
	}
	times := []string{`"2027-01-04T08:11:00.059Z"`, `"2027-01-04T08:11:59Z"`, `"2027-01-04T08:12:01+01:00"`, "1799000000123", "null"}
	keys := []string{"time", "a", "b", "@timestamp", "c", strings.Repeat("k", 28), strings.Repeat("k", 29), strings.Repeat("k", 70), "timestamp", `\u0064`}
	kinds, space := r.Perm(len(keys)), pick("", " ")
	for range lines {
		var members []string
		for i, key := range keys {
			if r.IntN(30) == 0 {
				kinds[i] = r.IntN(len(values))
			}
			value := values[kinds[i]%len(values)]()
			if strings.Contains(key, "time") && (key == "time" || r.IntN(4) > 0) {
				value = pick(times...)
			}
			if r.IntN(5) > 0 {
				members = append(members, `"`+key+`":`+pick(space, space, space, "  ")+value)
			}
		}
		if len(members) > 1 && r.IntN(50) == 0 {
			members[0], members[1] = members[1], members[0]
		}
		out = append(out, "{"+strings.Join(members, ","+space)+"}"+pick("\n", "\n", "\r\n"))
	}
	return out
}

// parseBodies also reports whether windows were still being tried at the end, as they are unless one was dropped.
func parseBodies(t *testing.T, format Format, bodies [][]byte) (rows []block.Row, stillTried bool, err error) {
	var b block.Builder
	p := NewParser(&b)
	defer p.Close()
	for i, body := range bodies {
		if err := p.Add(Body{Format: format, Data: withSlack(body), Arrival: arrival + int64(i)}); err != nil {
			return nil, false, err
		}
	}
	return rowsOf(t, &b), p.p.window.minRows <= windowRows, nil
}

func TestWindowsGiveTheSameRowsAndErrorsAsSingleLines(t *testing.T) {
	if !hasKernels {
		t.Skip("this processor reads lines one by one")
	}
	const rounds, alphabet = 800, "\"\\{}[],:.-e019tfn \n\x1f\x80"
	r, byWindows := rand.New(rand.NewPCG(6, 6)), 0
	for round := range rounds {
		format, bodies := NDJSON, make([][]byte, 1+r.IntN(3))
		for i := range bodies {
			lines := shapedLines(r, 1+r.IntN(1+600>>r.IntN(8)))
			switch line := &lines[r.IntN(len(lines))]; r.IntN(8) {
			case 0, 1:
				at := r.IntN(len(*line))
				*line = (*line)[:at] + alphabet[r.IntN(len(alphabet)):][:1] + (*line)[at+r.IntN(2):]
			case 2:
				extras := []string{`"a":null`, `"a":{"q":1}`, `"a.x":1`, `"d":1`, `"time":5`, `"time":{}`, `"n":1e999`, `"n":1` + strings.Repeat("0", 400) + ".0",
					`"n":` + nested(MaxDepth-r.IntN(3), `{"a":`, "}"), `"n":` + nested(MaxDepth-r.IntN(3), "[", "]"), `"n":` + wide(0, MaxEventFields-r.IntN(12))}
				*line = "{" + strings.TrimSpace(extras[r.IntN(len(extras))]) + "," + (*line)[1:]
			default:
				if len(bodies) == 1 && round%2 == 0 {
					format, lines = Bulk, []string{"{\"index\":{}}\n" + strings.Join(lines, "{\"index\":{}}\n")}
				}
			}
			bodies[i] = []byte(strings.Join(lines, ""))
		}
		var want []block.Row
		var wantErr error
		withWindowsFrom(math.MaxInt, func() { want, _, wantErr = parseBodies(t, format, bodies) })
		withWindowsFrom([]int{1, minWindowRows}[r.IntN(2)], func() {
			got, stillTried, err := parseBodies(t, format, bodies)
			if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(err, wantErr) {
				t.Fatalf("round %d: got %d rows and %v, want %d and %v", round, len(got), err, len(want), wantErr)
			}
			if stillTried {
				byWindows++
			}
		})
	}
	if byWindows < rounds/4 {
		t.Errorf("windows read only %d of %d rounds to their ends", byWindows, rounds)
	}
}
