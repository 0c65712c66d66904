package event

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"math/rand/v2"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/block"
)

const arrival = 1_800_000_000_123_456_789

type fields = map[string]any

func parseRows(t testing.TB, format Format, body []byte) ([]block.Row, error) {
	t.Helper()
	var b block.Builder
	if err := Parse(&b, Body{Format: format, Data: body, Arrival: arrival}); err != nil {
		return nil, err
	}
	return rowsOf(t, &b), nil
}

func rowsOf(t testing.TB, b *block.Builder) []block.Row {
	t.Helper()
	data, err := b.Encode(block.Fast)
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
	return rows
}

func wantBad(t *testing.T, format Format, body string, line int, reason string) {
	t.Helper()
	_, err := parseRows(t, format, []byte(body))
	if bad, ok := errors.AsType[*Error](err); !ok || bad.Line != line || !strings.Contains(bad.Reason, reason) {
		t.Errorf("%.100q: got %v, want line %d: ...%s...", body, err, line, reason)
	}
}

func nested(levels int, open, shut string) string {
	return `{"a":` + strings.Repeat(open, levels-1) + "1" + strings.Repeat(shut, levels-1) + "}"
}

func wide(from, n int) string {
	var s strings.Builder
	for i := range n {
		fmt.Fprintf(&s, `,"f%d":1`, from+i)
	}
	return "{" + s.String()[1:] + "}"
}

func TestValues(t *testing.T) {
	for body, want := range map[string]fields{
		`{}`: {},
		`{"a":null,"b":{},"c":{"d":{}},"time":{}}`:     {},
		` { "a" : true , "b":false } `:                 {"a": true, "b": false},
		"\xef\xbb\xbf" + `{"a":""}`:                    {"a": ""},
		`{"h":{"s":200,"time":"x"},"":{"":1}}`:         {"h.s": int64(200), "h.time": "x", ".": int64(1)},
		`{"a.b":1,"a":{"b":{"c":2}}}`:                  {"a.b": int64(1), "a.b.c": int64(2)},
		`{"a.b":null,"a":{"b":2}}`:                     {"a.b": int64(2)},
		`{"a":[1, {"x":"\n"},[]],"b":[]}`:              {"a": `[1, {"x":"\n"},[]]`, "b": "[]"},
		`{"\u0061":"é\u00e9\ud83d\ude00\/\u0000\"x"}`:  {"a": "éé😀/\x00\"x"},
		`{"a":1.0,"b":-0,"c":-0.0,"d":1e3,"e":1e-999}`: {"a": int64(1), "b": int64(0), "c": int64(0), "d": int64(1000), "e": int64(0)},
		`{"a":9223372036854775807,"b":-9223372036854775808,"c":9223372036854775808}`: {
			"a": int64(math.MaxInt64), "b": int64(math.MinInt64), "c": float64(1 << 63),
		},
		`{"a":12345678901234567890,"b":-9223372036854775809,"c":10000000000000000000,"d":12345678901234567890.0}`: {
			"a": "12345678901234567890", "b": "-9223372036854775809", "c": 1e19, "d": 12345678901234567890.0,
		},
		`{"a":` + strings.Repeat("9", 900) + `}`:                       {"a": strings.Repeat("9", 900)},
		`{"a":9007199254740993,"b":9007199254740993.0,"c":0.1}`:        {"a": int64(1<<53 + 1), "b": int64(1 << 53), "c": 0.1},
		`{"a":9007199254740993` + strings.Repeat("0", 900) + `1e-901}`: {"a": int64(1<<53 + 2)},
		`{"a":0.` + strings.Repeat("0", 200_000) + `5e200000}`:         {"a": 0.5},
	} {
		for _, format := range []Format{NDJSON, JSON} {
			rows, err := parseRows(t, format, []byte(body))
			if err != nil || !reflect.DeepEqual(rows, []block.Row{{Time: arrival, Fields: want}}) {
				t.Errorf("%.100s: got %v, %v; want %v", body, rows, err, want)
			}
		}
	}
}

func TestTimes(t *testing.T) {
	for text, want := range map[string]string{
		`0`:                                 "1970-01-01T00:00:00Z",
		`-0.0`:                              "1970-01-01T00:00:00Z",
		`1799000000`:                        "2027-01-03T18:13:20Z",
		`1799000000.123456789`:              "2027-01-03T18:13:20.123456789Z",
		`1799000000123.4567899`:             "2027-01-03T18:13:20.123456789Z",
		`1.799e15`:                          "2027-01-03T18:13:20Z",
		`1799000000123456789`:               "2027-01-03T18:13:20.123456789Z",
		`9214646399`:                        "2261-12-31T23:59:59Z",
		`100000000000`:                      "1973-03-03T09:46:40Z",
		`1e14`:                              "1973-03-03T09:46:40Z",
		`100000000000000000`:                "1973-03-03T09:46:40Z",
		`"2027-01-04t09:00:00.5+05:30"`:     "2027-01-04T03:30:00.5Z",
		`"2028-02-29 00:00:00.0123456789z"`: "2028-02-29T00:00:00.012345678Z",
		`"1969-12-31T23:00:00-01:00"`:       "1970-01-01T00:00:00Z",
		`"2016-12-31T23:59:60Z"`:            "2017-01-01T00:00:00Z",
		`"2261-12-31T23:59:59.999999999Z"`:  "2261-12-31T23:59:59.999999999Z",
		`"1799000000"`:                      "2027-01-03T18:13:20Z",
		`"1799000000123.5"`:                 "2027-01-03T18:13:20.1235Z",
		`"2027-01-04"`:                      "2027-01-04T00:00:00Z",
		`"2027-01-04T09:00:00"`:             "2027-01-04T09:00:00Z",
		`"2027/01/04 09:00"`:                "2027-01-04T09:00:00Z",
		`"2027-01-04T09:00:00+0100"`:        "2027-01-04T08:00:00Z",
		`"2027-01-04 09:00:00.25+02"`:       "2027-01-04T07:00:00.25Z",
		`"2027-01-04 09:00:00,123"`:         "2027-01-04T09:00:00.123Z",
		`"2027-01-04 09:00:00 UTC"`:         "2027-01-04T09:00:00Z",
		`"2027-01-04 09:00:00 -0330 NST"`:   "2027-01-04T12:30:00Z",
		`"2027-01-04T09:00:00\u002b00:00"`:  "2027-01-04T09:00:00Z",
	} {
		rows, err := parseRows(t, NDJSON, []byte(`{"time":`+text+`}`))
		if err != nil || time.Unix(0, rows[0].Time).UTC().Format(time.RFC3339Nano) != want {
			t.Errorf("%s: got %v, %v; want %s", text, rows, err, want)
		}
	}
	for reason, texts := range map[string][]string{
		"1970 to 2261": {`-1`, `-1e-20`, `9214646400`, `99999999999`, `99999999999.5`, `9999999999999999999`, `18446744073709551617`,
			`1e30`, `"1969-12-31T23:59:59.9Z"`, `"2262-01-01T00:00:00Z"`, `"9999-01-01T00:00:00Z"`},
		"RFC 3339": {`true`, `[1]`, `{"a":1}`, `""`, `"20270104"`, `"01/04/2027"`, `"2027-01-04T09:00:00 CST"`, `"2027-02-29T00:00:00Z"`,
			`"2027-01-04T24:00:00Z"`, `"2027-01-04T09:00:00.Z"`, `"2027-01-04T09:00:00+010"`, `"2027-01-04 09:00:00 PM"`, `"2027-01-04T09"`, `"2027-13-01T09:00:00Z"`},
	} {
		for _, text := range texts {
			wantBad(t, NDJSON, `{"time":`+text+`}`, 1, reason)
		}
	}
}

func TestBadEventsNameTheirLine(t *testing.T) {
	long := strings.Repeat("n", 128)
	for reason, events := range map[string][]string{
		"invalid JSON": {`1`, `"a"`, `null`, `{"a":01}`, `{"a":1.}`, `{"a":.5}`, `{"a":+1}`, `{"a":-}`, `{"a":1e}`, `{"a":1,}`, `{a:1}`, `{"a" 1}`,
			`{"a":tru}`, `{"a":[1,]}`, `{"a":"\x"}`, `{"a":"\u12"}`, "{\"a\":\"\t\"}", `{"a":1`, `{"a":"`, `{"a":1}x`, `{}{}`, "{}\x00"},
		"infinities":    {`{"a":NaN}`, `{"a":-Infinity}`, `{"a":1e999}`},
		"UTF-8":         {"{\"a\":\"\xff\"}", "{\"\xc3\":1}", "{\"a\":[\"\xed\xa0\x80\"]}", `{"a":"\ud800"}`, `{"a":"\udc00\ud800"}`},
		"given twice":   {`{"a":1,"a":1}`, `{"a":null,"\u0061":1}`, `{"a.b":1,"a":{"b":"x"}}`, `{"a":{"b":1},"a":{"c":1}}`, `{"time":1,"time":1}`},
		"levels deep":   {nested(33, `{"a":`, "}"), nested(33, "[", "]"), nested(1e6, "[", "]")},
		"may have 1024": {wide(0, 1025)},
		"256 bytes":     {`{"` + long + long + `n":1}`, `{"` + long + `":{"` + long + `":1}}`},
	} {
		for _, event := range events {
			wantBad(t, NDJSON, "{\"a\":1}\r\n\n \t\n"+event+"\n{}", 4, reason)
			wantBad(t, JSON, "[{\"a\":1},\n\n"+event+",{}]", 2, reason)
		}
	}
	wantBad(t, NDJSON, "{\"a\":\n1}", 1, "event ends")
	wantBad(t, NDJSON, "[{}]", 1, "an object")
	wantBad(t, JSON, "{}\n{}", 1, "end of the body")
	wantBad(t, JSON, "[{},]", 2, "an object")
	for _, empty := range []string{"", " \n\n", "[ ]"} {
		wantBad(t, JSON, empty, 1, "no events")
	}
	wantBad(t, NDJSON, " \n\n", 1, "no events")
}

func TestLimitsAreInclusive(t *testing.T) {
	var many []string
	for i := 0; i < MaxBatchFields; i += MaxEventFields {
		many = append(many, wide(i, MaxEventFields))
	}
	all := strings.Join(many, "\n")
	for _, body := range []string{nested(32, `{"a":`, "}"), nested(32, "[", "]"), `{"` + strings.Repeat("n", 256) + `":1}`, all} {
		if _, err := parseRows(t, NDJSON, []byte(body)); err != nil {
			t.Errorf("%.50s: %v", body, err)
		}
	}
	wantBad(t, NDJSON, all+"\n"+`{"more":1}`, len(many)+1, "distinct field names")
	var nulls strings.Builder
	for i := range 2 * maxKeys {
		fmt.Fprintf(&nulls, "{\"f%d\":null}\n", i)
	}
	wantBad(t, NDJSON, nulls.String(), maxKeys+1, "distinct field names")
}

// reference applies the rules to one line with the standard library alone.
type reference struct {
	line []byte
	dec  *json.Decoder
	row  block.Row
}

var (
	errRefused = errors.New("refused")
	// errUnsure is for what the library reads otherwise, which other tests cover.
	errUnsure = errors.New("no opinion")
	unsure    = regexp.MustCompile(`(?i)\\ud[89a-f]|\de[+-]?\d{4}|\d{300}|\x{feff}`)
	dateTime  = regexp.MustCompile(`^(\d{4}-\d\d-\d\d|\d{4}/\d\d/\d\d)(?:[Tt ](\d\d:\d\d)(:\d\d(?:[.,]\d+)?)? ?(?:[Zz]|UTC|GMT|([+-](?:[01]\d|2[0-3]))(?::?([0-5]\d))?(?: [A-Z]+)?)?)?$`)
	unixText  = regexp.MustCompile(`^\d+(\.\d*)?$`)
)

func referenceRows(body []byte) (rows []block.Row, badLine int, err error) {
	if unsure.Match(body) {
		return nil, 0, errUnsure
	}
	for i, line := range bytes.Split(body, []byte("\n")) {
		line = bytes.Trim(line, " \t\r")
		if len(line) == 0 {
			continue
		}
		if !json.Valid(line) || !utf8.Valid(line) || line[0] != '{' {
			return nil, i + 1, errRefused
		}
		r := reference{line, json.NewDecoder(bytes.NewReader(line)), block.Row{Time: arrival, Fields: fields{}}}
		r.dec.UseNumber()
		_, _ = r.dec.Token()
		if err := r.object("", 1); err != nil {
			return nil, i + 1, err
		}
		rows = append(rows, r.row)
	}
	if len(rows) == 0 {
		return nil, 1, errRefused
	}
	return rows, 0, nil
}

func (r *reference) object(prefix string, depth int) error {
	seen := map[string]bool{}
	for r.dec.More() {
		key, _ := r.dec.Token()
		name := prefix + key.(string)
		if seen[name] || len(name) > 256 {
			return errRefused
		}
		seen[name] = true
		if err := r.value(name, depth); err != nil {
			return err
		}
	}
	_, _ = r.dec.Token()
	if depth > 32 {
		return errRefused
	}
	return nil
}

func (r *reference) value(name string, depth int) error {
	v, _ := r.dec.Token()
	switch {
	case v == nil:
		return nil
	case v == json.Delim('{') && (name != "time" || !r.dec.More()):
		return r.object(name+".", depth+1)
	case name == "time":
		return r.time(v)
	case v == json.Delim('['):
		start := r.dec.InputOffset() - 1
		for open := 1; open > 0; {
			if depth+open > 32 {
				return errRefused
			}
			switch t, _ := r.dec.Token(); t {
			case json.Delim('['), json.Delim('{'):
				open++
			case json.Delim(']'), json.Delim('}'):
				open--
			}
		}
		v = string(r.line[start:r.dec.InputOffset()])
	}
	if number, ok := v.(json.Number); ok {
		if n, err := number.Int64(); err == nil {
			v = n
		} else if wouldRound(number) {
			v = string(number)
		} else if f, err := number.Float64(); err != nil {
			return errRefused
		} else {
			v = f
			if f == math.Trunc(f) && f >= -(1<<63) && f < 1<<63 {
				v = int64(f)
			}
		}
	}
	if r.row.Fields[name] != nil {
		return errRefused
	}
	r.row.Fields[name] = v
	return nil
}

func wouldRound(number json.Number) bool {
	n, isInteger := new(big.Int).SetString(string(number), 10)
	if !isInteger {
		return false
	}
	_, accuracy := n.Float64()
	return accuracy != big.Exact
}

func (r *reference) time(v any) error {
	var t time.Time
	switch v := v.(type) {
	case json.Number:
		n, _ := new(big.Rat).SetString(string(v))
		unit := int64(1e9)
		for limit := int64(1e11); unit > 1 && n.Cmp(big.NewRat(limit, 1)) >= 0; limit *= 1000 {
			unit /= 1000
		}
		n.Mul(n, big.NewRat(unit, 1))
		ns := new(big.Int).Div(n.Num(), n.Denom())
		if !ns.IsInt64() {
			return errRefused
		}
		t = time.Unix(0, ns.Int64())
	case string:
		v = strings.TrimSpace(v)
		if unixText.MatchString(v) && r.time(json.Number(v)) == nil && r.row.Time >= Year2000 {
			return nil
		}
		m := dateTime.FindStringSubmatch(v)
		if m == nil {
			return errRefused
		}
		if strings.HasPrefix(m[3], ":60") {
			return errUnsure
		}
		t, _ = time.Parse(time.RFC3339Nano, strings.ReplaceAll(m[1], "/", "-")+"T"+cmp.Or(m[2], "00:00")+cmp.Or(m[3], ":00")+cmp.Or(m[4], "+00")+":"+cmp.Or(m[5], "00"))
	}
	if year := t.UTC().Year(); year < 1970 || year > 2261 {
		return errRefused
	}
	r.row.Time = t.UnixNano()
	return nil
}

// compareWithReference tries both forms of the hot loop, and windows. No test of this package runs in parallel.
func compareWithReference(t *testing.T, body []byte) (accepted bool) {
	portably = true
	withWindowsFrom(math.MaxInt, func() { compareOnce(t, body) })
	portably = false
	withWindowsFrom(math.MaxInt, func() { compareOnce(t, body) })
	withWindowsFrom(1, func() { compareOnce(t, withSlack(body)) })
	return compareOnce(t, body)
}

func compareOnce(t *testing.T, body []byte) (accepted bool) {
	got, err := parseRows(t, NDJSON, body)
	_, _ = parseRows(t, JSON, body)
	want, line, wantErr := referenceRows(body)
	bad, refused := errors.AsType[*Error](err)
	switch {
	case wantErr == errUnsure || refused && strings.Contains(bad.Reason, "may have"):
	case wantErr != nil && (!refused || bad.Line != line):
		t.Fatalf("%q: got %v, want line %d refused", body, err, line)
	case wantErr == nil && !reflect.DeepEqual(got, want):
		t.Fatalf("%q:\n got %v, %v\nwant %v", body, got, err, want)
	}
	return err == nil
}

func writeObject(w io.Writer, r *rand.Rand, depth int) {
	keys := []string{"a", "b", "a.b", "time", "", `\u0062`, "é", "a_name_longer_than_16_a", "a_name_longer_than_16_b", "exactly13byte"}
	pick := func(s ...string) string { return s[r.IntN(len(s))] }
	fmt.Fprint(w, "{")
	for i, k := range r.Perm(len(keys))[:r.IntN(6-depth)] {
		fmt.Fprint(w, ","[:min(i, 1)], pick("", "", "", " "), `"`, keys[k], pick(`":`, `":`, `": `, `" :`))
		switch n := r.IntN(8); {
		case keys[k] == "time":
			fmt.Fprint(w, pick(`"2027-01-04T08:11:00.059Z"`, `"2027-01-31T23:59:59-03:00"`, "1799000000.25", "1799000000123", "17.99e14"))
		case n == 0:
			writeObject(w, r, depth+1)
		case n == 1:
			fmt.Fprint(w, r.Int64()>>r.IntN(64))
		case n == 2:
			fmt.Fprintf(w, pick("%.1f", "%.3f", "%.12f", "%g", "%E"), r.NormFloat64()*math.Pow(10, float64(r.IntN(24)-6)))
		default:
			fmt.Fprint(w, pick("null", "true", "false", `"x"`, `"a longer string, with\t\"escapes\" \u00e9 é #!]"`, `[1,{"a":[]},"s"]`, "0", "-1.50"))
		}
	}
	fmt.Fprint(w, "}")
}

func randomBody(r *rand.Rand) []byte {
	var body bytes.Buffer
	for range 1 + r.IntN(12) {
		writeObject(&body, r, 0)
		body.WriteByte('\n')
	}
	return body.Bytes()
}

func TestAgreesWithReference(t *testing.T) {
	const bodies, alphabet = 10_000, "\"\\{}[],:.-+e019ab \n\x00\x1f\x7f\x80\xc3"
	r, accepted := rand.New(rand.NewPCG(1, 1)), 0
	for range bodies {
		body := randomBody(r)
		for range r.IntN(3) {
			body[r.IntN(len(body))] = alphabet[r.IntN(len(alphabet))]
		}
		if compareWithReference(t, body[:len(body)-r.IntN(2)]) {
			accepted++
		}
	}
	if accepted < bodies/10 || accepted > bodies*9/10 {
		t.Fatalf("%d of %d bodies were accepted, which tests only one side", accepted, bodies)
	}
}

func FuzzJSON(f *testing.F) {
	r := rand.New(rand.NewPCG(2, 2))
	for range 30 {
		f.Add(randomBody(r))
	}
	f.Fuzz(func(t *testing.T, body []byte) { compareWithReference(t, body) })
}

// TestUsualMembersAgreeWithReference repeats one layout, so that the damage falls
// in the hot loop.
func TestUsualMembersAgreeWithReference(t *testing.T) {
	const bodies, alphabet = 5000, "\"\\{},:.-eE019 \n\x1f\x80"
	keys := []string{"a", "exactly13byte", "fourteen_bytes", strings.Repeat("k", 29), strings.Repeat("k", 30), "z"}
	r, accepted := rand.New(rand.NewPCG(3, 3)), 0
	digits := func() string { return fmt.Sprint(r.Int64N(2e9) >> r.IntN(32)) }
	for n := range bodies {
		var body []byte
		space, rows := " "[:r.IntN(2)], 6
		if n%50 == 0 {
			rows = 400
		}
		for range rows {
			for i, key := range keys {
				value := [...]string{
					digits(), digits() + "." + digits(), "0.0" + digits(), digits() + "e1", "true", "false", "null",
					`"` + "abcdefghijklmnopqrstuvwxyz0123456789"[:r.IntN(36)] + `"`, `"u` + digits() + `"`, `"0123456789é"`,
				}[r.IntN(10)]
				if key == "z" && n%100 == 0 {
					value = fmt.Sprintf(`"%x"`, r.Uint64()>>(4*r.IntN(12)/10+4))
				}
				body = fmt.Appendf(body, `%c%s"%s":%s%s`, "{,"[min(i, 1)], space, key, space, value)
			}
			body = append(body, "}\n"...)
		}
		for range r.IntN(2) {
			body[r.IntN(len(body))] = alphabet[r.IntN(len(alphabet))]
		}
		if compareWithReference(t, body) {
			accepted++
		}
	}
	if accepted < bodies/2 || accepted > bodies*9/10 {
		t.Fatalf("%d of %d bodies were accepted, which tests only one side", accepted, bodies)
	}
}

// TestUsualTimesAndObjectsAgreeWithReference keeps times within a few minutes, at both ends of
// their range too, and puts nested objects first and last, so that the hot loop takes them.
func TestUsualTimesAndObjectsAgreeWithReference(t *testing.T) {
	const bodies, alphabet = 5000, "\"{},:.069Zz+ \n"
	minutes := []string{"2027-01-04T08:11", "2027-01-04T08:12", "1970-01-01T00:00", "2261-12-31T23:59"}
	r, accepted := rand.New(rand.NewPCG(4, 4)), 0
	for range bodies {
		var body []byte
		first := r.IntN(len(minutes))
		for range 8 {
			minute := minutes[first^r.IntN(8)/7]
			fraction := fmt.Sprintf(".%012d", r.Int64N(1e12))[:[]int{0, 2, 4, 7, 8, 9, 10, 11}[r.IntN(8)]]
			zone := []string{"Z", "Z", "Z", "z", "+00:00"}[r.IntN(5)]
			if first < 2 && r.IntN(5) == 0 {
				zone = "-07:30"
			}
			members := []string{
				fmt.Sprintf(`"time":"%s:%02d%s%s"`, minute, r.IntN(60), fraction, zone),
				fmt.Sprintf(`"a":{"b":%d,"c":{"time":"x"}}`, r.IntN(9)),
				[]string{`"d":{}`, `"d":1`, `"d":{"e":true}`, `"d":null`, `"d.e":false`}[r.IntN(5)],
			}
			if r.IntN(200) == 0 {
				members = append(members, []string{members[0], members[1], `"a.b":1`}[r.IntN(3)])
			}
			shift := r.IntN(8) / 6
			body = fmt.Appendf(body, "{%s}\n", strings.Join(slices.Concat(members[shift:], members[:shift]), ","))
		}
		for range r.IntN(2) {
			body[r.IntN(len(body))] = alphabet[r.IntN(len(alphabet))]
		}
		if compareWithReference(t, body) {
			accepted++
		}
	}
	if accepted < bodies/3 || accepted > bodies*9/10 {
		t.Fatalf("%d of %d bodies were accepted, which tests only one side", accepted, bodies)
	}
}

// TestStagedValuesKeepTheirRows gives each key long runs of one kind of value, so that stages fill,
// and breaks them with other kinds, with a second key for the same field, and with the ends of bodies.
func TestStagedValuesKeepTheirRows(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 5))
	values := []func() string{
		func() string { return fmt.Sprintf(`"s%d"`, r.IntN(20)) },
		func() string { return fmt.Sprintf(`"%x"`, r.Uint64()>>8) },
		func() string { return fmt.Sprintf(`"%s"`, strings.Repeat("é a"[2*min(r.IntN(30), 1):], r.IntN(40))) },
		func() string { return fmt.Sprint(r.IntN(2e8)>>r.IntN(28) - r.IntN(20)/19) },
		func() string { return fmt.Sprintf("%.*f", r.IntN(9), r.ExpFloat64()*100) },
		func() string { return fmt.Sprint(r.IntN(2) == 0) },
		func() string { return "null" },
		func() string { return "[1,2]" },
	}
	for range 100 {
		var bodies [3][]byte
		kinds, space := r.Perm(len(values)), " "[:r.IntN(2)]
		aliasFrom := r.IntN(1000)
		for row := range 500 {
			body := &bodies[row/170]
			*body = fmt.Appendf(*body, `{"time":%d`, 1_800_000_000+row)
			for key := range kinds {
				if r.IntN(100) == 0 {
					kinds[key] = r.IntN(len(values))
				}
				if r.IntN(4) > 0 {
					*body = fmt.Appendf(*body, `,%s"key%s":%s%s`, space, strings.Repeat("x", 4*key+key/7), space, values[kinds[key]]())
				}
			}
			if row >= aliasFrom && r.IntN(2) == 0 {
				*body = fmt.Appendf(*body, `,"a.b":%d}`+"\n", row)
			} else {
				*body = fmt.Appendf(*body, `,"a":{"b":%d}}`+"\n", row)
			}
		}
		whole := slices.Concat(bodies[:]...)
		if !compareWithReference(t, whole) {
			t.Fatalf("refused: %s", whole)
		}
		var together, apart block.Builder
		p := NewParser(&apart)
		err := errors.Join(Parse(&together, Body{Data: whole}), p.Add(Body{Data: bodies[0]}), p.Add(Body{Data: bodies[1]}), p.Add(Body{Data: bodies[2]}))
		p.Close()
		if err != nil || !reflect.DeepEqual(rowsOf(t, &apart), rowsOf(t, &together)) {
			t.Fatalf("three bodies differ from one (%v): %s", err, whole)
		}
	}
}
