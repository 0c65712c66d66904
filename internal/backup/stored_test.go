package backup

import (
	"encoding/json"
	"testing"
	"time"
)

// A restore that overlooked the field would bring back the stamps that the backup was made to escape.
func TestStoredManifestWithARewind(t *testing.T) {
	var m Manifest
	err := json.Unmarshal([]byte(`{"version":1,"rewind_to":"2027-01-05T06:00:00Z"}`), &m)
	if err != nil || !m.RewindTo.Equal(time.Date(2027, 1, 5, 6, 0, 0, 0, time.UTC)) {
		t.Errorf("it reads as %+v, %v", m, err)
	}
}

func TestStoredManifestWithANote(t *testing.T) {
	var m Manifest
	if err := json.Unmarshal([]byte(`{"version":1,"place":"A","noted":3}`), &m); err != nil || m.Place != "A" || m.Noted != 3 {
		t.Errorf("it reads as %+v, %v", m, err)
	}
}

func TestStoredManifestWithANotedRun(t *testing.T) {
	var m Manifest
	if err := json.Unmarshal([]byte(`{"version":1,"place":"A","noted":3,"noted_run":"B"}`), &m); err != nil || m.NotedRun != "B" {
		t.Errorf("it reads as %+v, %v", m, err)
	}
}
