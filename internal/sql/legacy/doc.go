// Package legacy holds what only stored deletes need: the functions and arithmetic of the dialects before sql.CurrentDialect.
//
// Nothing here may change a result, because it decides which events those deletes match. What their dialects refused is in
// no log, and is not checked for. The binder chooses among these definitions in bind/legacy.go.
package legacy

import "github.com/lanternwatch/shardlog/internal/base/value"

// Short names for signatures.
const tAny, tBool, tNumber, tString, tTime, tInterval = value.TypeAny, value.TypeBool, value.TypeNumber, value.TypeString, value.TypeTime, value.TypeInterval

func takes(types ...value.Type) []value.Type { return types }
