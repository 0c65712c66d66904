package workload

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// A Code stands for a field's value. Codes of numbers and times sort as the values do.
type Code int64

// Absent is the code of a field that an event does not have.
const Absent Code = math.MinInt64

// A Kind says what a field's codes mean.
type Kind uint8

const (
	KindChoice  Kind = iota // an index into a short list of JSON values
	KindInteger             // the number itself
	KindDecimal             // thousandths
	KindUser                // N in "user-N"
	KindID                  // 64 bits, written in hex
	KindTime                // Unix milliseconds
	KindText                // the seed of a message
)

// A Field is one name that events may have.
type Field struct {
	Name string
	Kind Kind

	index     int      // in fields
	firstSlot int      // of its choices, in an Encoder's table
	key       []byte   // the JSON from the previous value up to this one
	choices   []string // as JSON
	tokens    [][]byte // key and choice together
	pick      picker
	spread    *logNormal
	salt      uint64
	shape     int // the only shape that has the field, or -1
	attribute bool
	optional  bool // absent from half the events that could have it
}

// JSON returns the value of a code as an answer shows it. It is not for times.
func (f *Field) JSON(c Code) string { return string(f.AppendJSON(nil, c)) }

// AppendJSON appends what JSON returns. No string needs escapes.
func (f *Field) AppendJSON(text []byte, c Code) []byte {
	switch {
	case c == Absent:
		return append(text, "null"...)
	case f.Kind == KindChoice:
		return append(text, f.choices[c]...)
	case f.Kind == KindDecimal:
		return strconv.AppendFloat(text, float64(c)/1000, 'f', -1, 64)
	case f.Kind == KindUser:
		return append(strconv.AppendInt(append(text, `"user-`...), int64(c), 10), '"')
	case f.Kind == KindID:
		return append(hex.AppendEncode(append(text, '"'), binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(c))), '"')
	case f.Kind == KindText:
		return append(appendMessage(append(text, '"'), c), '"')
	}
	return strconv.AppendInt(text, int64(c), 10)
}

// MarshalText gives the field's name, so that a condition can be saved.
func (f *Field) MarshalText() ([]byte, error) { return []byte(f.Name), nil }

func (f *Field) literal(c Code) string { return strings.ReplaceAll(f.JSON(c), `"`, "'") }

var (
	fields    []*Field
	slotCount int
)

func newField(name string, kind Kind) *Field {
	f := &Field{Name: name, Kind: kind, index: len(fields), key: []byte(`,"` + name + `":`), shape: -1}
	f.salt = mix(uint64(f.index) + 1)
	fields = append(fields, f)
	return f
}

func (f *Field) among(choices []string, skew float64, closing string) *Field {
	f.choices, f.pick, f.firstSlot = choices, zipfPicker(len(choices), skew), slotCount
	slotCount += len(choices)
	for _, c := range choices {
		f.tokens = append(f.tokens, []byte(string(f.key)+c+closing))
	}
	return f
}

func (f *Field) around(median, sigma float64) *Field {
	f.spread = newLogNormal(median, sigma)
	return f
}

func words(list string) []string {
	out := strings.Fields(list)
	for i, w := range out {
		out[i] = `"` + w + `"`
	}
	return out
}

func numbered(format string, n int) []string {
	out := make([]string, n)
	for i := range out {
		out[i] = `"` + fmt.Sprintf(format, i) + `"`
	}
	return out
}

const (
	// Producers is how many producers each tenant has.
	Producers       = 20
	servicesPerFeed = 3 // services whose events one producer forwards
	hostsPerFeed    = 8 // hosts of each of those
	serviceCount    = 2 * Producers
	attributesEach  = 7 // fields that belong to one service; the last two are optional
)

// The fields that every event has.
var (
	Time     = newField("time", KindTime)
	EventID  = newField("event_id", KindID)
	Region   = newField("region", KindChoice).among(words("us-east-1 us-west-2 eu-west-1 eu-central-1 ap-south-1 ap-northeast-1 sa-east-1 ca-central-1"), 0, "")
	Service  = newField("service", KindChoice).among(numbered("service-%02d", serviceCount), 1.2, "")
	Host     = newField("host", KindChoice).among(numbered("host-%04d", Producers*servicesPerFeed*hostsPerFeed), 0, "")
	Shape    = newField("kind", KindChoice).among(words("request query message job page cache"), 0, "")
	Status   = newField("status", KindInteger)
	Level    = newField("level", KindChoice).among(words("info warn error"), 0, "")
	Duration = newField("duration_ms", KindDecimal).around(20_000, 1)
	Bytes    = newField("bytes", KindInteger).around(1500, 1.2)
	User     = newField("user_id", KindUser)
)

// Codes of Level.
const (
	levelInfo Code = iota
	levelWarn
	levelError
)

var (
	statuses    = []Code{200, 201, 204, 304, 404, 500, 502, 503}
	statusPick  = newPicker(1024, []float64{86.5, 3, 2, 3, 4, 0.9, 0.3, 0.3})
	statusLevel = []Code{levelInfo, levelInfo, levelInfo, levelInfo, levelWarn, levelError, levelError, levelError}
	statusSlots = newField("status", KindChoice).among(strings.Fields("200 201 204 304 404 500 502 503"), 0, "")
)

// shapes holds the members of the nested object that each shape of event has.
// The last member has the most values.
var shapes = [][]*Field{
	nested(0, "http", "route", numbered("/api/v1/resource-%03d", 500), "method", words("GET POST PUT DELETE PATCH"), "proto", words("h2 h1 h3")),
	nested(1, "db", "relation", numbered("public.table_%02d", 60), "op", words("SELECT UPDATE INSERT DELETE"), "system", words("postgres mysql")),
	nested(2, "queue", "topic", numbered("events.topic-%02d", 40), "op", words("receive publish ack"), "broker", words("kafka sqs nats")),
	nested(3, "job", "name", numbered("worker.task_%02d", 80), "state", words("done retry failed"), "lane", words("default bulk urgent")),
	nested(4, "page", "path", numbered("/shop/page-%03d", 200), "browser", words("chrome safari firefox edge"), "os", words("ios android mac linux")),
	nested(5, "cache", "prefix", numbered("cache:space-%02d", 30), "op", words("get set expire"), "result", words("hit miss stale")),
}

func nested(shape int, object, a string, as []string, b string, bs []string, c string, cs []string) []*Field {
	member := func(name, opening string, choices []string, skew float64, closing string) *Field {
		f := newField(object+"."+name, KindChoice)
		f.shape, f.key = shape, []byte(opening+`"`+name+`":`)
		return f.among(choices, skew, closing)
	}
	return []*Field{member(b, `,"`+object+`":{`, bs, 2, ""), member(c, ",", cs, 2.5, ""), member(a, ",", as, 1.1, "}")}
}

// attributes is the pool from which each service of a tenant gets fields of its own.
// The last third are optional.
var attributes = newAttributes()

func newAttributes() (pool []*Field) {
	count, score := newLogNormal(4, 0.9), newLogNormal(400, 0.5)
	flag := []string{"false", "true"}
	nouns := []struct {
		name    string
		choices []string
		skew    float64
		spread  *logNormal
		kind    Kind
	}{
		{name: "env", choices: words("prod canary"), skew: 5},
		{name: "build", choices: words("2.41.7 2.41.8 2.40.3"), skew: 4},
		{name: "tier", choices: words("free team pro corp"), skew: 1.5},
		{name: "state", choices: words("ok open idle held closed"), skew: 2.5},
		{name: "pool", choices: numbered("pool-%d", 6), skew: 2},
		{name: "locale", choices: words("en-US en-GB de-DE fr-FR pt-BR ja-JP es-ES hi-IN"), skew: 1.5},
		{name: "cached", choices: flag, skew: 2},
		{name: "live", choices: []string{"true", "false"}, skew: 5},
		{name: "mode", choices: words("sync async"), skew: 3},
		{name: "items", spread: count, kind: KindInteger},
		{name: "org", choices: numbered("org-%d", 120), skew: 1.2},
		{name: "zone", choices: words("a b c"), skew: 0.5},
		{name: "plan", choices: words("base plus max"), skew: 2},
		{name: "sdk", choices: words("go js java python"), skew: 3},
		{name: "retried", choices: flag, skew: 4},
		{name: "score", spread: score, kind: KindDecimal},
		{name: "variant", choices: words("control b c"), skew: 1},
		{name: "depth", spread: count, kind: KindInteger},
		{name: "reason", choices: words("none quota timeout denied"), skew: 2},
		{name: "source", choices: words("web app api cron"), skew: 1.5},
		{name: "beta", choices: flag, skew: 3},
	}
	prefixes := strings.Fields("app auth bill cart cdn chat crm doc edge feed geo iam lb mail map ml net pay risk rpc ship sms tax ui vm web")
	for i, noun := range nouns {
		for _, prefix := range prefixes {
			f := newField(prefix+"_"+noun.name, noun.kind)
			f.spread = noun.spread
			if f.spread == nil {
				f.among(noun.choices, noun.skew, "")
			}
			f.attribute, f.optional = true, i >= len(nouns)*2/3
			pool = append(pool, f)
		}
	}
	return pool
}

// MaxExtraFields bounds Tenant.ExtraFields.
const MaxExtraFields = 200

// extraFields widen events. They are of the attributes' kinds, and no query reads them.
var extraFields = func() (extra []*Field) {
	for i := range MaxExtraFields {
		model := attributes[i*29%len(attributes)]
		f := newField(fmt.Sprintf("%s_%d", model.Name, i), model.Kind)
		f.spread, f.attribute, f.optional = model.spread, true, i%4 == 3
		if f.spread == nil {
			f.among(model.choices, 1.5, "")
		}
		extra = append(extra, f)
	}
	return extra
}()
