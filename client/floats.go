package client

import (
	"bytes"
	"encoding"
	"encoding/json"
	"reflect"
	"regexp"
)

// encoding/json writes a whole float below 1e21 as plain digits. The server takes those for an integer,
// and saves one past int64 as a string rather than round it.

var stringOrNumber = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*`)

// markLargeFloats gives such floats a decimal point in the JSON of an event. Integers keep their digits.
func markLargeFloats(line []byte, event any) []byte {
	if !hasDigitsPastInt64(line) {
		return line
	}
	floats := map[string]bool{}
	findLargeFloats(reflect.ValueOf(event), floats, 0)
	if len(floats) == 0 {
		return line
	}
	return stringOrNumber.ReplaceAllFunc(line, func(token []byte) []byte {
		if floats[string(token)] {
			return []byte(string(token) + ".0")
		}
		return token
	})
}

// hasDigitsPastInt64 spares nearly all events the rest, also those with a time in nanoseconds.
func hasDigitsPastInt64(line []byte) bool {
	const int64Digits = 19
	run := 0
	for i, c := range line {
		run++
		if c < '0' || c > '9' {
			run = 0
		} else if run > int64Digits || run == int64Digits && line[i+1-run] == '9' {
			return true
		}
	}
	return false
}

func writesItself(v reflect.Value) bool {
	t := v.Type()
	if v.CanAddr() && v.Kind() != reflect.Pointer {
		t = reflect.PointerTo(t)
	}
	return t.Implements(reflect.TypeFor[json.Marshaler]()) || t.Implements(reflect.TypeFor[encoding.TextMarshaler]())
}

// findLargeFloats notes the JSON of each such float that encoding/json reaches from v.
func findLargeFloats(v reflect.Value, found map[string]bool, depth int) {
	const deepest = 1000 // ends a cycle that encoding/json did not follow
	if !v.IsValid() || depth > deepest || writesItself(v) {
		return
	}
	switch v.Kind() {
	case reflect.Float32, reflect.Float64:
		if f := max(v.Float(), -v.Float()); f >= 1<<63 && v.CanInterface() {
			text, _ := json.Marshal(v.Interface()) // it has been written once
			found[string(text)] = !bytes.ContainsRune(text, 'e')
		}
	case reflect.Pointer, reflect.Interface:
		findLargeFloats(v.Elem(), found, depth+1)
	case reflect.Slice, reflect.Array, reflect.Map:
		for _, element := range v.Seq2() {
			findLargeFloats(element, found, depth+1)
		}
	case reflect.Struct:
		for field, member := range v.Fields() {
			if (field.IsExported() || field.Anonymous) && field.Tag.Get("json") != "-" {
				findLargeFloats(member, found, depth+1)
			}
		}
	}
}
