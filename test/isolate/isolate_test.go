package isolate

import (
	"bytes"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"
)

func TestTheChildsVerdictIsSeen(t *testing.T) {
	for name, c := range map[string]struct {
		body func(*testing.T)
		want string
	}{
		"passes": {func(*testing.T) {}, ""},
		"fails":  {func(t *testing.T) { t.Error("wrong") }, "exit status 1"},
		"panics": {func(*testing.T) { panic("crash") }, "exit status 2"},
		"grows": {func(*testing.T) {
			held := bytes.Repeat([]byte{1}, 400<<20)
			time.Sleep(time.Minute)
			runtime.KeepAlive(held)
		}, "MiB of memory"},
	} {
		t.Run(name, func(t *testing.T) {
			if name == "grows" && runtime.GOOS != "linux" {
				t.Skip("needs /proc")
			}
			if os.Getenv(childOf) == t.Name() {
				c.body(t)
				return
			}
			output, err := runChild(t, Limits{Memory: 256 << 20})
			if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
				t.Fatalf("got %v, want %q:\n%s", err, c.want, output)
			}
		})
	}
}
