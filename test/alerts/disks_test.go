package alerts

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func (me tenant) awaitUnlisted() {
	me.t.Helper()
	harness.Eventually(me.t, "the deletes leave the list", func() error {
		listed, err := me.Unerased(me.t.Context(), "d")
		if len(listed) > 0 {
			return fmt.Errorf("it has %+v", listed)
		}
		return err
	})
}

// V1. The other dataset keeps the segments mostly live, so that they are not simply removed.
func TestADeleteIsListedUntilItsBytesHaveLeftTheDisks(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "2", "--query", "1", "--hurry", "--no-restart")
	me := newTenant(t, c, "acme")
	for _, away := range []bool{false, true} {
		var padding strings.Builder
		for range 2000 {
			fmt.Fprintf(&padding, "{\"pad\": %q}\n", rand.Text())
		}
		_, err := me.Send(t.Context(), "other", client.Batch{Body: []byte(padding.String())})
		me.must(err)
		card, node := rand.Text(), c.Node("blob-1")
		me.send(`{"id": 1, "card": "`+card+`"}`, `{"id": 2}`)
		harness.Eventually(t, "the node has its copy", func() error {
			if fileOf(node, card) == "" {
				return fmt.Errorf("no file has %s", card)
			}
			return nil
		})
		if away {
			node.Kill()
		}
		_, err = me.Delete(t.Context(), "d", "id = 1", "")
		me.must(err)
		if away {
			harness.Eventually(t, "the other nodes erase it", func() error {
				if path := fileOf(c.Node("blob-2"), card) + fileOf(c.Node("blob-3"), card); path != "" {
					return fmt.Errorf("%s has it", path)
				}
				return nil
			})
			if listed, err := me.Unerased(t.Context(), "d"); len(listed) != 1 {
				t.Errorf("while a node with a copy is away, the list is %+v, %v", listed, err)
			}
			node.Start()
		}
		me.awaitUnlisted()
		if path := fileWith(c, card); path != "" {
			t.Errorf("the delete has left the list, and %s has its event", path)
		}
	}
}

func TestADeleteReachesValuesInFieldNames(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "2", "--hurry", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1")
	me := newTenant(t, c, "acme")
	wantFields := func(want string) {
		t.Helper()
		dataset, err := me.Describe(t.Context(), "d")
		var got []string
		for _, f := range dataset.Fields {
			got = append(got, f.Name)
		}
		if err != nil || strings.Join(got, " ") != want {
			t.Errorf("the fields are %q, want %s: %v", got, want, err)
		}
	}
	const ada = `{"id": 1, "error_code": 5, "seen": {"ada@example.org": 1}}`
	me.send(ada, `{"id": 2, "seen": {"bob@example.org": 1}}`)
	_, err := me.Delete(t.Context(), "d", "id = 1", "")
	me.must(err)
	me.awaitUnlisted()
	wantFields("time error_code id n seen.bob@example.org service status")
	awaitErased(t, c, "ada@example.org")
	me.send(ada)
	wantFields("time error_code id n seen.ada@example.org seen.bob@example.org service status")
}
