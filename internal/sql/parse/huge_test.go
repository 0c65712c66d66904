package parse

import (
	"strings"
	"testing"
)

func TestAHugeTextIsJudgedByItsBeginningOnlyIfThatSettlesIt(t *testing.T) {
	padding := strings.Repeat(" ", hugeTextBytes)
	// Reading it all would end at the open quote.
	if _, err := Query("SELECT " + strings.Repeat("(", 2*maxBrackets) + padding + "'"); err == nil || !strings.Contains(err.Error(), "nested too deeply") {
		t.Errorf("too many brackets give %v", err)
	}
	if _, err := Query("SELECT '" + strings.Repeat("(", 2*longTextBytes) + "'" + padding); err != nil {
		t.Errorf("brackets in a string give %v", err)
	}
}
