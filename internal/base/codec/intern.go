package codec

import (
	"sync"
	"unsafe"
	"weak"

	"github.com/zeebo/xxh3"
)

// A delete's text is in every shard of its dataset, and a process may follow them all.
// So long texts are shared. This changes no state, and the table keeps no text alive.

// MinSharedBytes is the length from which equal decoded texts share their memory.
const MinSharedBytes = 256

var sharedTexts struct {
	sync.Mutex
	slots [4096]struct {
		data   weak.Pointer[byte]
		length int
	}
}

// sharedText returns a string equal to s, which must be on the heap.
func sharedText(s string) string {
	if len(s) < MinSharedBytes {
		return s
	}
	slot := &sharedTexts.slots[xxh3.HashString(s)%uint64(len(sharedTexts.slots))]
	sharedTexts.Lock()
	defer sharedTexts.Unlock()
	if data := slot.data.Value(); data != nil && unsafe.String(data, slot.length) == s {
		return unsafe.String(data, slot.length)
	}
	slot.data, slot.length = weak.Make(unsafe.StringData(s)), len(s)
	return s
}
