package otlp

import (
	"encoding/base64"
	"strconv"

	common "go.opentelemetry.io/proto/otlp/common/v1"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/event"
)

// ensureCapacity reports whether n bytes should be written, and makes space for them.
func (f *flattener) ensureCapacity(n int) bool {
	if f.err == nil && (len(f.out)+n > event.MaxBodyBytes || f.work > maxWorkBytes) {
		f.err = errTooLarge
	}
	if f.err != nil || f.reason != "" {
		return false
	}
	f.out, f.err = f.held.Extend(f.out, n)
	return f.err == nil
}

func (f *flattener) raw(text string) {
	if f.ensureCapacity(len(text)) {
		f.out = append(f.out, text...)
		f.work += len(text)
	}
}

func (f *flattener) write(v value.Value) {
	const scalarBytes, escapeBytes = 40, 6
	most := scalarBytes
	if v.Kind() == value.KindString && f.ensureCapacity(0) {
		for _, c := range []byte(v.Str()) {
			most++
			if c < ' ' || c == '"' || c == '\\' {
				most += escapeBytes - 1
			}
		}
	}
	if before := len(f.out); f.ensureCapacity(most) {
		f.out = value.AppendJSON(f.out, v)
		f.work += len(f.out) - before
	}
}

// anyValue writes a value, which if it is a list or a map is at the given level of its event.
func (f *flattener) anyValue(v *common.AnyValue, level int) {
	switch v := v.GetValue().(type) {
	case *common.AnyValue_StringValue:
		f.write(value.String(v.StringValue))
	case *common.AnyValue_BoolValue:
		f.write(value.Bool(v.BoolValue))
	case *common.AnyValue_IntValue:
		f.write(value.Int(v.IntValue))
	case *common.AnyValue_DoubleValue:
		number := value.Float(v.DoubleValue)
		if number.IsNull() { // NaN and the infinities are no numbers here
			number = value.String(strconv.FormatFloat(v.DoubleValue, 'g', -1, 64))
		}
		f.write(number)
	case *common.AnyValue_BytesValue:
		if f.ensureCapacity(base64.StdEncoding.EncodedLen(len(v.BytesValue)) + 2) {
			f.write(value.String(base64.StdEncoding.EncodeToString(v.BytesValue)))
		}
	case *common.AnyValue_ArrayValue:
		f.checkLevel(level)
		items := v.ArrayValue.GetValues()
		f.list('[', len(items), ']', func(i int) { f.anyValue(items[i], level+1) })
	case *common.AnyValue_KvlistValue:
		f.object(v.KvlistValue.GetValues(), level)
	default:
		f.raw("null")
	}
}

func (f *flattener) checkLevel(level int) {
	if level > event.MaxDepth {
		f.reject("a value is nested too deeply")
	}
}

func (f *flattener) object(pairs []*common.KeyValue, level int) {
	f.checkLevel(level)
	f.list('{', len(pairs), '}', func(i int) {
		f.write(value.String(pairs[i].Key))
		f.raw(":")
		f.anyValue(pairs[i].Value, level+1)
	})
}

func (f *flattener) list(open rune, n int, end rune, item func(i int)) {
	f.raw(string(open))
	for i := 0; i < n && f.ensureCapacity(0); i++ {
		if i > 0 {
			f.raw(",")
		}
		item(i)
	}
	f.raw(string(end))
}
