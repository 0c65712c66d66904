package flight

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedOutputDropsLinesAndCountsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		output := NewOutput(writer)
		const lines = 50_000
		line := func(i int) string { return fmt.Sprintf("%099d", i) }
		for i := range lines { // Nobody reads, so a Write that waited would deadlock.
			fmt.Fprintln(output, line(i))
		}
		output.Flush(time.Second)

		var text strings.Builder
		go io.Copy(&text, reader)
		output.Flush(time.Second)
		fmt.Fprintln(output, "later")
		output.Flush(time.Second)
		writer.Close()
		synctest.Wait()

		got := strings.Split(strings.TrimSuffix(text.String(), "\nlater\n"), "\n")
		accounted := 0
		for _, l := range got {
			if _, count, isNote := strings.Cut(l, `lines were dropped" lines=`); isNote {
				var dropped int
				fmt.Sscan(count, &dropped)
				accounted += dropped
			} else if l == line(accounted) {
				accounted++
			} else {
				t.Fatalf("line %d is %q", accounted, l)
			}
		}
		if accounted != lines || text.Len() > 3*maxQueuedBytes {
			t.Errorf("%d of %d lines were written or counted, in %d bytes", accounted, lines, text.Len())
		}
	})
}
