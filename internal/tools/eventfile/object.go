package eventfile

import "github.com/lanternwatch/shardlog/internal/base/value"

func appendString(dst []byte, text string) []byte { return value.AppendJSON(dst, value.String(text)) }

// keyOf spells a name as it stands before a value.
func keyOf(name string) []byte { return append(appendString(nil, name), ':') }

// appendComma separates what comes next from the members or items that an open object or array has.
func appendComma(dst []byte) []byte {
	if last := dst[len(dst)-1]; last != '{' && last != '[' {
		return append(dst, ',')
	}
	return dst
}

func appendKey(object, key []byte) []byte { return append(appendComma(object), key...) }
