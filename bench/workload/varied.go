package workload

import (
	"math/rand/v2"
	"regexp"
)

// Vary gives the tenant field names of its own, a message in each event, and harder queries.
// Half of its producers then speak OTLP. Call it before any batch or query is made.
func (t *Tenant) Vary() {
	rng := t.Rand("names")
	invented := map[string]string{}
	taken := map[string]bool{"": true, "time": true, "name": true} // OTLP would rename these
	invent := func(word string) string {
		for invented[word] == "" {
			letters := make([]byte, max(len(word), 4))
			for i := range letters {
				letters[i] = oneOf(rng, []byte([]string{"bdfgklmnprstvz", "aeiou"}[i%2])...)
			}
			if !taken[string(letters)] {
				invented[word], taken[string(letters)] = string(letters), true
			}
		}
		return invented[word]
	}
	for _, f := range fields {
		t.names = append(t.names, nameParts.ReplaceAllStringFunc(f.Name, invent))
	}
}

var nameParts = regexp.MustCompile(`[a-z]+`)

func (t *Tenant) varied() bool { return t != nil && t.names != nil }

// nameOf returns what the tenant, which may be nil, calls a field.
func (t *Tenant) nameOf(f *Field) string {
	if !t.varied() || f == Time || f == Message {
		return f.Name
	}
	return t.names[f.index]
}

// column is nameOf for SQL. An invented name may be a keyword.
func (t *Tenant) column(f *Field) string {
	if t.varied() {
		return `"` + t.nameOf(f) + `"`
	}
	return f.Name
}

// harden gives a third of a varied tenant's queries a pattern, or a filter or groups with many values.
func (t *Tenant) harden(rng *rand.Rand, q *Query) {
	if t.varied() && rng.IntN(3) == 0 {
		hardenBy(rng, q, rng.IntN(waysToHarden))
	}
}

const waysToHarden = 4

func hardenBy(rng *rand.Rand, q *Query, way int) {
	route := shapes[0][2]
	switch way {
	case 0, 1:
		word, other := oneOf(rng, vocabulary...), oneOf(rng, vocabulary...)
		q.Kind += " by pattern"
		q.Where = append(q.Where, oneOf(rng,
			Condition{Field: Message, Op: Contains, Text: word},
			Condition{Field: Message, Op: ContainsFolded, Text: word},
			Condition{Field: Message, Op: Matches, Pattern: regexp.MustCompile("(" + word + "|" + other + ") .*[0-9]{4} ms")},
			Condition{Field: route, Op: Matches, Pattern: regexp.MustCompile("^/api/v1/resource-[0-9]+" + oneOf(rng, "0", "[1-3]", "7") + "$")},
		))
	case 2:
		among := Condition{Field: oneOf(rng, User, Host), Op: In}
		for range 20 + rng.IntN(80) {
			code := zipfUser(rng.Uint64())
			if among.Field == Host {
				code = Host.pick.of(rng.Uint64())
			}
			among.Values = append(among.Values, code)
		}
		q.Kind, q.Where = q.Kind+" among many", append(q.Where, among)
	default:
		q.Kind, q.Bucket, q.By = q.Kind+" by many", 0, oneOf(rng, Host, route)
		if q.Top > 0 {
			q.By = oneOf(rng, User, Bytes)
		}
	}
}
