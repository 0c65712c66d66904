package backup

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// OPS16 and OPS17.
func TestARunRemovesLeftoversFirstAndVerifiesEarlierBackups(t *testing.T) {
	t.Parallel()
	c, to := harness.Start(t, "--shards", "1", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--no-restart"), t.TempDir()
	c.Node("compactor-1").Kill()
	api, backup := c.Client(c.Tenant("acme")), []string{"backup", "--cluster", c.Dir, "--to", to, "--keep", "7"}
	_, err := api.Send(t.Context(), "gone", (&batch{id: 1}).request())
	must(t, err)
	succeed(t, backup...)
	old := files(t, filepath.Join(to, "blocks"))[0]
	must(t, api.DropDataset(t.Context(), "gone"))
	succeed(t, append(backup, "--verify")...)
	must(t, os.WriteFile(old, []byte("rot"), 0o600))
	fail(t, "backup 1 can't be restored", append(backup, "--verify")...)

	// A folder in the next block's place has its copy fail, as a full disk would.
	_, err = api.Send(t.Context(), "d", (&batch{id: 2}).request())
	must(t, err)
	elsewhere := t.TempDir()
	succeed(t, "backup", "--cluster", c.Dir, "--to", elsewhere)
	must(t, os.Mkdir(strings.Replace(files(t, filepath.Join(elsewhere, "blocks"))[0], elsewhere, to, 1), 0o700))
	leftover := old[:len(old)-8] + "00000000"
	must(t, os.WriteFile(leftover, nil, 0o600))
	fail(t, "no backup was made", backup...)
	if left := files(t, filepath.Join(to, "blocks")); !slices.Equal(left, []string{old}) {
		t.Errorf("the blocks are %v", left)
	}
}

// CLI5.
func TestTheDeleteCommandTakesItsOwnRepeat(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "1", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1")
	token := c.Tenant("acme")
	underKey := []string{"delete", "d", "id = 7", "--yes", "--url", c.URL, "--token", token, "--key"}
	for _, event := range []string{`{"id": 7}`, `{"id": "7"}`} {
		_, err := c.Client(token).Send(t.Context(), "d", client.Batch{Body: []byte(event)})
		must(t, err)
		succeed(t, append(underKey, "first")...)
	}
	fail(t, "--force", append(underKey, "another")...)
}
