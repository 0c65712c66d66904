package parse

import (
	"strings"
	"testing"
)

func TestAHugeTextIsJudgedByItsBeginningOnlyIfThatSettlesIt(t *testing.T) {
	padding := strings.Repeat(" ", hugeTextBytes)
	// Reading it all ends at the open quote. The beginning's last token is not judged, since it may be cut short.
	for brackets, want := range map[int]string{maxBrackets: "unterminated", maxBrackets + 1: "nested too deeply"} {
		if _, err := Query("SELECT " + strings.Repeat("(", brackets) + "1" + padding + "'"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%d brackets give %v, want %s", brackets, err, want)
		}
	}
	if _, err := Query("SELECT '" + strings.Repeat("(", 2*longTextBytes) + "'" + padding); err != nil {
		t.Errorf("brackets in a string give %v", err)
	}
}
