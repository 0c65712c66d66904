package apierr

import (
	"os"
	"regexp"
	"slices"
	"testing"
)

func TestCodesListsEveryCode(t *testing.T) {
	source, err := os.ReadFile("apierr.go")
	declared := regexp.MustCompile(`Code = "(\w+)"`).FindAllSubmatch(source, -1)
	if len(declared) == 0 {
		t.Fatalf("found no codes: %v", err)
	}
	for _, match := range declared {
		if !slices.Contains(Codes, Code(match[1])) {
			t.Errorf("Codes lacks %s", match[1])
		}
	}
}
