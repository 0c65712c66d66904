package workload

import (
	"math/rand/v2"
	"strings"
)

// Message is the free text of a varied tenant's events. It has the name that OTLP gives it.
// It is not among fields, so that the standard load's data does not depend on it.
var Message = &Field{Name: "body", Kind: KindText, salt: mix(1 << 40), shape: -1}

var vocabulary = strings.Fields(`request response connection session handler worker upstream backend client cache token
order payment invoice cart account shard replica leader snapshot lease lock queue batch index segment schema certificate
started finished accepted rejected opened closed loaded stored flushed renewed expired skipped scheduled retrying refused
timeout deadline exceeded exhausted unavailable invalid missing stale slow failed reset denied throttled
for from to with after while in on by the`)

// A message follows one of many templates, a few far more often than the rest, as a program's log statements do.
// In a template, # stands for a number, @ for an address, $ for an id and ? for any word.
var templates, templatePick = newTemplates(400), zipfPicker(400, 1)

func newTemplates(n int) []string {
	rng := rand.New(rand.NewPCG(1, 2))
	all := make([]string, n)
	for i := range all {
		words := make([]string, 6+rng.IntN(14))
		for j := range words {
			words[j] = oneOf(rng, vocabulary...)
			if j > 1 && rng.IntN(4) == 0 {
				words[j] = oneOf(rng, "#", "# ms", "attempt #", "@", "id=$", "/v2/?/$", "?")
			}
		}
		all[i] = strings.ToUpper(words[0][:1]) + strings.Join(words, " ")[1:]
	}
	return all
}

func appendMessage(text []byte, code Code) []byte {
	random := uint64(code)
	for _, c := range []byte(templates[templatePick.of(random)]) {
		switch c {
		case '#':
			random = mix(random)
			text = appendNumber(text, uint64(Bytes.spread.of(random)))
		case '@':
			random = mix(random)
			text = appendNumber(append(appendNumber(append(text, "10.4."...), random&15), '.'), random>>8&255)
		case '$':
			random = mix(random)
			text = appendHex(text, uint32(random))
		case '?':
			random = mix(random)
			text = append(text, vocabulary[random%uint64(len(vocabulary))]...)
		default:
			text = append(text, c)
		}
	}
	return text
}
