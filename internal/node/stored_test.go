package node

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// A storage node compares this text with what it would write, so another wording would keep it from starting.
func TestStoredSettings(t *testing.T) {
	file := cluster.File{Shards: 8, Replicas: 3, KeyWindow: cluster.Duration(time.Hour)}
	fixture.Lines(t, settingsFile, strings.Split(strings.TrimSuffix(string(encodeSettings([]byte(file.FixedSettings()))), "\n"), "\n"))
}

// An older build finds the version by these words.
func TestStoredSettingsWithAVersion(t *testing.T) {
	stored := fixture.File(t, settingsFile+"-v2", func() []byte { return encodeSettings([]byte("shards 8" + versionSuffix + "2")) })
	if fixed, floor := splitSettings(decodeSettings(stored)); fixed != "shards 8" || floor != 2 {
		t.Errorf("got %q and version %d", fixed, floor)
	}
}
