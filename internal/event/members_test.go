package event

import (
	"bytes"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
)

// The assembly has no bounds checks. Here each body ends just before a page that can't be read.
func TestTheHotLoopReadsNothingPastABody(t *testing.T) {
	size := 4 * os.Getpagesize()
	pages, err := syscall.Mmap(-1, 0, size+os.Getpagesize(), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err == nil {
		defer syscall.Munmap(pages)
		err = syscall.Mprotect(pages[size:], syscall.PROT_NONE)
	}
	if err != nil {
		t.Fatal(err)
	}
	line := `{"time":"2027-01-04T08:11:00.123456789Z", "a_key_that_is_as_long_as_any1": "fifteen bytes..", "n": 1234567.1234567,` +
		`"b":false,"o":{"text":"` + string(bytes.Repeat([]byte("x"), 150)) + `"}}` + "\n"
	whole := bytes.Repeat([]byte(line), 4)
	r := rand.New(rand.NewPCG(6, 6))
	for end := range whole {
		body := pages[size-end : size : size]
		copy(body, whole)
		if end > 0 && r.IntN(2) == 0 {
			body[r.IntN(end)] = 'x'
		}
		_ = Parse(new(block.Builder), Body{Data: body})
	}
}
