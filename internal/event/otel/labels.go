package otel

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/prometheus/otlptranslator"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/samples"
)

// labeler turns attributes into Prometheus's labels. Its strings may be parts of the request.
type labeler struct {
	d *decoder
	// names has the label for each key that has come, which is empty if it has none.
	names      map[string]string
	attributes []attribute
}

type attribute struct {
	key, text, label string
	kind             protowire.Number
}

//lint:ignore SA1019 Prometheus's default is set by the deprecated field alone.
var labelNamer = otlptranslator.LabelNamer{UnderscoreLabelSanitization: true, PreserveMultipleUnderscores: true}

// read returns a repeated field of KeyValues, which is good until the next call. It begins a record, whose fault it leaves in d.reason.
func (l *labeler) read(pairs []byte, number protowire.Number) []attribute {
	d := l.d
	d.reason, l.attributes = "", l.attributes[:0]
	for len(pairs) > 0 && d.Err() == nil {
		var data []byte
		var v datum
		data, pairs = d.nextItem(pairs, number)
		key := d.pair(data, &v)
		d.spend(len(data))
		if len(l.attributes) >= event.MaxEventFields {
			d.reject(tooManyFields)
			break
		}
		l.attributes = append(l.attributes, attribute{key: viewOf(key), text: l.textOf(&v), kind: v.kind})
	}
	return l.attributes
}

func viewOf(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }

func (l *labeler) textOf(v *datum) string {
	d := l.d
	switch v.kind {
	case 0:
		return ""
	case stringValue:
		if utf8.Valid(v.bytes) {
			return viewOf(v.bytes)
		}
		d.Hold(len(v.bytes))
		return string(d.Repaired(v.bytes))
	case doubleValue:
		f := math.Float64frombits(v.number)
		if text, err := json.Marshal(f); err == nil {
			return string(text)
		}
		return strconv.FormatFloat(f, 'g', -1, 64)
	}
	d.text = d.text[:0]
	d.appendValue(v, 2)
	d.Hold(len(d.text))
	if v.kind == bytesValue {
		return strings.Trim(string(d.text), `"`)
	}
	return string(d.text)
}

// labelsOf appends the labels of some attributes.
// The values of keys that give one label are joined by semicolons, in the order of the keys.
func (l *labeler) labelsOf(labels []samples.Label, attributes []attribute) []samples.Label {
	for i, a := range attributes {
		attributes[i].label = l.nameOf(a.key)
	}
	slices.SortFunc(attributes, func(a, b attribute) int {
		return cmp.Or(cmp.Compare(a.label, b.label), cmp.Compare(a.key, b.key))
	})
	for len(attributes) > 0 && l.d.going() {
		label, n := samples.Label{Name: attributes[0].label, Value: attributes[0].text}, 1
		for n < len(attributes) && attributes[n].label == label.Name {
			n++
		}
		if n > 1 {
			label.Value = l.join(attributes[:n])
		}
		attributes = attributes[n:]
		if label.Value != "" {
			labels = append(labels, label)
		}
	}
	return labels
}

func (l *labeler) join(attributes []attribute) string {
	var texts []string
	for _, a := range attributes {
		if l.d.Hold(len(a.text)) && (a.text != "" || len(texts) > 0) {
			texts = append(texts, a.text)
		}
	}
	return strings.Join(texts, ";")
}

func (l *labeler) nameOf(key string) string {
	const bytesPerEntry = 96
	if len(key) > block.MaxNameBytes {
		l.d.reject(nameTooLong)
		return ""
	}
	name, known := l.names[key]
	if !known && l.d.Hold(bytesPerEntry+len(key)) {
		name, _ = labelNamer.Build(key) // it is empty with an error
		l.names[key] = name
	}
	if name == "" {
		l.d.reject("an attribute's name has no letters or digits")
	}
	return name
}

// set gives a label a value, unless that is empty.
func set(labels []samples.Label, name, text string) []samples.Label {
	if text == "" {
		return labels
	}
	for i, label := range slices.Backward(labels) { // those that are set again were added last
		if label.Name == name {
			labels[i].Value = text
			return labels
		}
	}
	return append(labels, samples.Label{Name: name, Value: text})
}
