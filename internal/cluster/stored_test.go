package cluster

import (
	"encoding/json"
	"testing"
)

// Backups name their cluster by this. After a change, a copy's would replace the original's.
func TestStoredLineageOfACopy(t *testing.T) {
	var f File
	if err := json.Unmarshal([]byte(`{"id":"original","copy":"-copy"}`), &f); err != nil || f.Lineage() != "original-copy" {
		t.Errorf("it reads as %q, %v", f.Lineage(), err)
	}
}
