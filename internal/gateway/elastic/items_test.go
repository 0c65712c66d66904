package elastic

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/eventtest"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// The shortcuts for an action and its reply must do what encoding/json does.
func FuzzAction(f *testing.F) {
	for _, line := range []string{
		`{"index":{}}`, `{"create": {"_index": "logs", "_id": "a\"b", "routing": [1]}} `, `{"index":{"_INDEX":"other","_id":7,"_id":null}}`,
		`{"index":{"_index":null,"_id":{"a": "<"}}}`, `{"index":{},"create":{}}`, `{"index":{"_index":5}}`, `{"index":{}}x`, `{"index":{"_index":"l\u006fgs"}}`,
	} {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		got := item{action: "delete", index: "logs", id: []byte("1")}
		want, valid := parseAction(line)
		if usualAction(line, &got) && (!valid || !reflect.DeepEqual(got, want)) {
			t.Fatalf("got %+v, want %+v (%t)", got, want, valid)
		}
		if !valid || writer.CheckName(want.index) != nil {
			return
		}
		var reply map[string]struct {
			Index  string `json:"_index"`
			ID     any    `json:"_id"`
			Status int
		}
		var id any
		text := want.appendReply(nil)
		if json.Unmarshal(want.id, &id) != nil && want.id != nil { // a number past float64
			return
		}
		if err := json.Unmarshal(text, &reply); err != nil || reply[want.action].Index != want.index || reply[want.action].Status != 201 || !reflect.DeepEqual(reply[want.action].ID, id) {
			t.Fatalf("the reply is %s: %v", text, err)
		}
	})
}

func TestABodyGoesAsItWasSentOnlyIfItIsJustItsDocuments(t *testing.T) {
	const action, document = `{"index":{"_index":"d"}}`, `{"time":1772359200,"n":1}`
	const one = action + "\n" + document + "\n"
	for body, want := range map[string]bool{
		one + one: true, one + one + "\n": true, one + action + "\r\n" + document: true, event.ByteOrderMark + one + `{"create":{}}` + "\n{}\r\n": true,
		one + "\n" + one: false, one + " ": false, one + action + "\n": false, one + action + "\n{}\u00a0": false, one + `{"delete":{}}` + "\n" + one: false,
		one + `{"index":{"_index":"e"}}` + "\n{}": false, one + action + "\n" + `{"a":"` + "\xff" + `"}`: false, one + action + "\n" + `{"a":"\ud83d"}`: false,
	} {
		whole := intake.Plain(event.Bulk, []byte(body))
		b := &request{memory: intake.New(nil, 1<<20, nil, nil).Reserve(ingest.Tenant{}), whole: &whole}
		items, err := b.parse(whole.Text, "d")
		if err != nil || (b.whole != nil) != want {
			t.Fatalf("%q goes whole: %t (%v)", body, b.whole != nil, err)
		}
		if want && !eventtest.WantRowsOf(t, ingest.BodyOf(event.Bulk, whole.Text), linesOf(byIndex(items)["d"])) {
			t.Errorf("%q has no rows", body)
		}
	}
}

func TestALargeBodyGoesAsItWasSentIfItsActionsAreLittleOfIt(t *testing.T) {
	for textBytes, want := range map[int]bool{200: false, 2000: true} {
		lines := `{"index":{}}` + "\n" + `{"m":"` + strings.Repeat("x", textBytes) + `"}` + "\n"
		whole := intake.Plain(event.Bulk, []byte(strings.Repeat(lines, mostAsSentBytes/len(lines)+1)))
		b := &request{memory: intake.New(nil, 64<<20, nil, nil).Reserve(ingest.Tenant{}), whole: &whole}
		if _, err := b.parse(whole.Text, "d"); err != nil || (b.whole != nil) != want {
			t.Errorf("texts of %d bytes go whole: %t (%v)", textBytes, b.whole != nil, err)
		}
	}
}
