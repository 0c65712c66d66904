package launch

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/cluster"
)

// With one replica there is no peer to say that the disk has forgotten something.
func TestInitRefusesAReplacedDiskThoughNoNodeAnswers(t *testing.T) {
	data, path := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "cluster.json")
	plan := func() error {
		file := cluster.New(cluster.Shape{Shards: 1, Replicas: 1, KeyWindow: time.Hour, Counts: map[cluster.Role]int{cluster.Log: 1, cluster.Blob: 1}}, data)
		file.Spread([]string{"127.0.0.1"}, nil, 1)
		return file.Save(path)
	}
	if err := cmp.Or(plan(), Init(t.Context(), path, "127.0.0.1"), os.RemoveAll(data)); err != nil {
		t.Fatal(err)
	}
	if err := Init(t.Context(), path, "127.0.0.1"); err == nil || !strings.Contains(err.Error(), "formatted before") {
		t.Errorf("init on the replaced disk got %v", err)
	}
	if err := cmp.Or(plan(), Init(t.Context(), path, "127.0.0.1")); err != nil {
		t.Errorf("a new cluster in its place got %v", err)
	}
}
