package otlp

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	traces "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternwatch/shardlog/internal/event"
)

// No exporter sends a request again after a 400. So whatever one record can hold must cost
// that record at most, or whoever gets a value into a log line can make its neighbours vanish.

// maxJSONNesting is in brackets, of which a level of an attribute takes up to four. What lies
// deeper is cut off, and the flattener rejects its record for the levels that are left.
const maxJSONNesting = 24 + 4*event.MaxDepth

// eachBracket visits those outside strings, with the depth inside each and the last string before it.
func eachBracket(text []byte, visit func(at, depth int, opens bool, lastString []byte)) {
	var lastString []byte
	for i, depth := 0, 0; i < len(text); i++ {
		switch text[i] {
		case '"':
			start := i + 1
			for i++; i < len(text) && text[i] != '"'; i++ {
				if text[i] == '\\' {
					i++
				}
			}
			lastString = text[start:min(i, len(text))]
		case '{', '[':
			depth++
			visit(i, depth, true, lastString)
		case '}', ']':
			visit(i, depth, false, lastString)
			depth--
		}
	}
}

// cutDeepJSON empties, in place, each object or array at maxJSONNesting.
func cutDeepJSON(text []byte) {
	start := 0
	eachBracket(text, func(at, depth int, opens bool, _ []byte) {
		if depth == maxJSONNesting && opens {
			start = at + 1
		} else if depth == maxJSONNesting {
			for i := start; i < at; i++ {
				text[i] = ' '
			}
		}
	})
}

// intValue can't match inside a string, where a quote has a backslash before it.
var intValue = regexp.MustCompile(`"int(?:Value|_value)"\s*:\s*("?([-+.\deE]+)"?)`)

// widenIntegers makes a double of each intValue past int64, which is how JavaScript's SDK writes 1e19.
// One that a double would round becomes the string of its digits.
func widenIntegers(text []byte) []byte {
	return intValue.ReplaceAllFunc(text, func(member []byte) []byte {
		parts := intValue.FindSubmatch(member)
		_, notInt := strconv.ParseInt(string(parts[2]), 10, 64)
		number, err := strconv.ParseFloat(string(parts[2]), 64)
		oneQuote := len(parts[1]) == len(parts[2])+1 // which is not JSON, though the product took it
		if oneQuote || notInt == nil || err != nil || math.Abs(number) < 0x1p63 {
			return member
		}
		if _, exact := event.ExactFloat(string(parts[2])); !exact && !bytes.ContainsAny(parts[2], ".eE") {
			return fmt.Appendf(nil, `"stringValue":"%s"`, parts[2])
		}
		return append([]byte(`"doubleValue":`), parts[1]...)
	})
}

var namedEnum = regexp.MustCompile(`"(kind|code|severityNumber|severity_number)"\s*:\s*"(\w+)"`)

// numberEnums reads the names that people write where OTLP has numbers, such as "ERROR" or "2" for a status.
func numberEnums(text []byte) []byte {
	return namedEnum.ReplaceAllFunc(text, func(member []byte) []byte {
		parts := namedEnum.FindSubmatch(member)
		prefix, numbers := "SEVERITY_NUMBER_", logs.SeverityNumber_value
		switch string(parts[1]) {
		case "kind":
			prefix, numbers = "SPAN_KIND_", traces.Span_SpanKind_value
		case "code":
			prefix, numbers = "STATUS_CODE_", traces.Status_StatusCode_value
		}
		if n, known := numbers[prefix+strings.ToUpper(string(parts[2]))]; known {
			return fmt.Appendf(nil, `"%s":%d`, parts[1], n)
		}
		if n, err := strconv.ParseInt(string(parts[2]), 10, 32); err == nil {
			return fmt.Appendf(nil, `"%s":%d`, parts[1], n)
		}
		return member
	})
}

// dropUnreadable blanks, in place, each record that can't be decoded alone. It reports
// how many it kept and dropped, and why it dropped the first.
func dropUnreadable(text []byte, request protoreflect.MessageDescriptor) (kept, dropped int, reason error) {
	const recordDepth = 7 // {"resourceLogs": [{"scopeLogs": [{"logRecords": [{
	var list, separator string
	// The product also counted bad records that lay under an unknown name.
	junk, path := false, [4]protoreflect.MessageDescriptor{request}
	var start, previousEnd, keptInList int
	eachBracket(text, func(at, depth int, opens bool, lastString []byte) {
		if level := depth / 2; opens && depth%2 == 0 && level > 0 && level < len(path) {
			path[level] = innerMessage(path[level-1], string(lastString))
		}
		switch {
		case depth == recordDepth-1 && opens:
			list, separator, previousEnd, keptInList = string(lastString), "", at+1, 0
		case depth != recordDepth || path[3] == nil || path[3].Name() != "LogRecord" && path[3].Name() != "Span":
		case opens:
			start = at
		default:
			err := checkRecord(text[start:at+1], list == "spans")
			blank := text[previousEnd:start] // the comma before it
			// The product would blank anything there, and so pass over it in silence.
			junk = junk || string(bytes.Trim(blank, " \t\r\n")) != separator
			separator = ","
			switch {
			case err != nil:
				blank = text[previousEnd : at+1]
				dropped++
				if reason == nil {
					reason = err
				}
			case keptInList > 0:
				blank = nil
			}
			if err == nil {
				kept, keptInList = kept+1, keptInList+1
			}
			copy(blank, bytes.Repeat([]byte{' '}, len(blank)))
			previousEnd = at + 1
		}
	})
	if junk {
		return -1, 0, nil
	}
	return kept, dropped, reason
}

func checkRecord(text []byte, isSpan bool) error {
	record, span := new(logs.LogRecord), new(traces.Span)
	var into, request proto.Message = record, &logs.LogsData{
		ResourceLogs: []*logs.ResourceLogs{{ScopeLogs: []*logs.ScopeLogs{{LogRecords: []*logs.LogRecord{record}}}}},
	}
	if isSpan {
		into, request = span, &traces.TracesData{
			ResourceSpans: []*traces.ResourceSpans{{ScopeSpans: []*traces.ScopeSpans{{Spans: []*traces.Span{span}}}}},
		}
	}
	if err := jsonDecoder.Unmarshal(text, into); err != nil {
		return err
	}
	return readHexIDs(request)
}

func innerMessage(outer protoreflect.MessageDescriptor, name string) protoreflect.MessageDescriptor {
	if outer != nil {
		if f := cmp.Or(outer.Fields().ByJSONName(name), outer.Fields().ByTextName(name)); f != nil {
			return f.Message()
		}
	}
	return nil
}
