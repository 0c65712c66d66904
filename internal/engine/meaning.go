package engine

import (
	"fmt"
	"unicode"
)

// meaningVersion must rise with any change to what some plan's partial holds for some events: a repaired
// function or aggregate, another numbering of warnings. testdata/meaning pins it.
const meaningVersion = 7

// Meaning is equal in two builds only if each may take what the other's Append wrote, for a plan
// with the same fingerprint, in place of scanning the events. Results that are saved are keyed by it.
func Meaning() string {
	return fmt.Sprintf("meaning %d, format %d, Unicode %s", meaningVersion, formatVersion, unicode.Version)
}
