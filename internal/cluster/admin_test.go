package cluster

import (
	"slices"
	"testing"
)

func TestANewAdminTokenEndsTheRestoredOnes(t *testing.T) {
	f := File{AdminToken: "own", AdminTokenHashes: []string{HashToken("restored"), HashToken("own")}}
	if got := f.AdminHashes(); len(got) != 2 {
		t.Errorf("at first it takes %v", got)
	}
	f.AdminToken = "new"
	if got := f.AdminHashes(); !slices.Equal(got, []string{HashToken("new")}) {
		t.Errorf("then it takes %v", got)
	}
}
