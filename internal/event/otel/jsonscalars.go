package otel

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternwatch/shardlog/internal/event"
)

func (t *transcoder) invalid(f *field, text []byte) {
	t.Fail("%.64q is not a valid %s", text, f.JSONName())
}

func (t *transcoder) putBytes(f *field, content []byte) {
	t.tag(f)
	t.out = protowire.AppendBytes(t.out, content)
}

func (t *transcoder) putNumber(f *field, n uint64) {
	t.tag(f)
	switch f.wire {
	case protowire.Fixed64Type:
		t.out = protowire.AppendFixed64(t.out, n)
	case protowire.Fixed32Type:
		t.out = protowire.AppendFixed32(t.out, uint32(n))
	default:
		t.out = protowire.AppendVarint(t.out, n)
	}
}

func (t *transcoder) scalar(f *field) {
	switch f.kind {
	case protoreflect.StringKind:
		t.putBytes(f, t.String())
	case protoreflect.BytesKind:
		t.bytes(f, t.String())
	case protoreflect.BoolKind:
		text := t.Raw(0)
		if string(text) != "true" && string(text) != "false" {
			t.invalid(f, text)
		}
		t.putNumber(f, protowire.EncodeBool(string(text) == "true"))
	default:
		if t.Peek() != '"' {
			t.number(f, t.Raw(0))
		} else if text := t.String(); f.kind == protoreflect.EnumKind {
			t.enum(f, string(text))
		} else {
			t.number(f, text)
		}
	}
}

// bytes reads base64. Ids are hex, which is the one way in which OTLP's JSON is not protobuf's,
// but one in base64 is taken if that gives it its right length.
func (t *transcoder) bytes(f *field, text []byte) {
	var scratch [traceIDBytes]byte
	if f.idBytes > 0 && len(text) == 2*f.idBytes {
		if id, err := hex.AppendDecode(scratch[:0], text); err == nil {
			t.putBytes(f, id)
			return
		}
	}
	encoding := [...][2]*base64.Encoding{{base64.StdEncoding, base64.RawStdEncoding}, {base64.URLEncoding, base64.RawURLEncoding}}
	content, err := encoding[protowire.EncodeBool(bytes.ContainsAny(text, "-_"))][min(len(text)%4, 1)].AppendDecode(nil, text)
	if err == nil && f.idBytes > 0 && len(content) != f.idBytes {
		content, err = hex.DecodeString(base64.StdEncoding.EncodeToString(content))
	}
	if err != nil && f.idBytes > 0 {
		t.Fail("a trace or span id is not hex")
	} else if err != nil {
		t.invalid(f, text)
	}
	t.putBytes(f, content)
}

// enum also reads the names that people write where OTLP has numbers, such as "ERROR" or "2" for a status.
func (t *transcoder) enum(f *field, name string) {
	values := f.Enum().Values()
	named := values.ByName(protoreflect.Name(name))
	if named == nil && len(name) < 32 {
		zero := string(values.Get(0).Name()) // such as STATUS_CODE_UNSET
		named = values.ByName(protoreflect.Name(zero[:strings.LastIndexByte(zero, '_')+1] + strings.ToUpper(name)))
	}
	if named != nil {
		t.putNumber(f, uint64(named.Number()))
	} else if n, err := strconv.ParseUint(name, 10, 31); err == nil {
		t.putNumber(f, n)
	} else if t.ignored == "" {
		t.ignored = fmt.Sprintf("unknown %s %.100q", f.JSONName(), name)
	}
}

var notFinite = map[string]float64{"NaN": math.NaN(), "Infinity": math.Inf(1), "-Infinity": math.Inf(-1)}

// number takes what may be a JSON number, which may have been in quotes.
func (t *transcoder) number(f *field, literal []byte) {
	if n, plain := event.PlainInteger(literal); plain && (f.kind == protoreflect.Int64Kind || f.kind == protoreflect.Fixed64Kind) {
		t.putNumber(f, uint64(n))
		return
	}
	text := unsafe.String(unsafe.SliceData(literal), len(literal))
	digits, valid := wholeDigits(text)
	var n uint64
	err := strconv.ErrSyntax
	switch {
	case f.kind == protoreflect.DoubleKind:
		var v float64
		if valid {
			v, err = strconv.ParseFloat(text, 64)
		} else if named, ok := notFinite[text]; ok {
			v, err = named, nil
		}
		n = math.Float64bits(v)
	case !valid:
	case f.kind == protoreflect.Fixed64Kind || f.kind == protoreflect.Uint64Kind:
		n, err = strconv.ParseUint(digits, 10, 64)
	case f.kind == protoreflect.Fixed32Kind || f.kind == protoreflect.Uint32Kind:
		n, err = strconv.ParseUint(digits, 10, 32)
	case f.kind == protoreflect.Int64Kind || f.kind == protoreflect.Sfixed64Kind:
		signed, failure := strconv.ParseInt(digits, 10, 64)
		if failure != nil && f.exclusive && t.wideInteger(text) {
			return
		}
		n, err = uint64(signed), failure
	default:
		signed, failure := strconv.ParseInt(digits, 10, 32)
		n, err = uint64(signed), failure
	}
	if err != nil {
		t.invalid(f, literal)
	}
	t.putNumber(f, n)
}

// wideInteger makes a double of an intValue past int64, which is how JavaScript's SDK writes 1e19.
// One that a double would round becomes the string of its digits.
func (t *transcoder) wideInteger(text string) bool {
	v, err := strconv.ParseFloat(text, 64)
	if err != nil || math.Abs(v) < 0x1p63 {
		return false
	}
	if _, exact := event.ExactFloat(text); exact || strings.ContainsAny(text, ".eE") {
		t.putNumber(anyValue.byNumber[doubleValue], math.Float64bits(v))
	} else {
		t.putBytes(anyValue.byNumber[stringValue], []byte(text))
	}
	return true
}

func cutDigits(s string) (digits, rest string) {
	i := 0
	for i < len(s) && s[i]-'0' < 10 {
		i++
	}
	return s[:i], s[i:]
}

// wholeDigits reports whether text is a JSON number. If it is a whole one, such as 1.5e3, and
// not far past 64 bits, it returns that as a plain integer.
func wholeDigits(text string) (digits string, valid bool) {
	const mostDigits = 20
	unsigned := strings.TrimPrefix(text, "-")
	whole, rest := cutDigits(unsigned)
	if whole == "" || whole[0] == '0' && len(whole) > 1 {
		return "", false
	}
	if rest == "" && text != "-0" {
		return text, true
	}
	var fraction string
	if strings.HasPrefix(rest, ".") {
		fraction, rest = cutDigits(rest[1:])
		if fraction == "" {
			return "", false
		}
	}
	var exponent int64
	if rest != "" {
		power, after := cutDigits(strings.TrimLeft(rest[1:], "+-"))
		if rest[0]|0x20 != 'e' || power == "" || after != "" || len(rest) > len(power)+2 {
			return "", false
		}
		exponent, _ = strconv.ParseInt(rest[1:], 10, 32) // out of range gives the nearest
	} else if fraction != "" && fraction[len(fraction)-1] != '0' {
		return "", true
	}
	digits = strings.TrimLeft(whole+fraction, "0")
	significant := strings.TrimRight(digits, "0")
	zeros := exponent + int64(len(digits)-len(significant)-len(fraction))
	switch {
	case digits == "":
		return "0", true
	case zeros < 0 || zeros > mostDigits:
		return "", true
	}
	return text[:len(text)-len(unsigned)] + significant + strings.Repeat("0", int(zeros)), true
}
