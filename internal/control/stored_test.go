package control

import (
	"errors"
	"fmt"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// recordsOfVersion1 has every op, spelled as it is stored. Never edit them.
var recordsOfVersion1 = []string{
	`{"version":1,"request":"a","after":0,"op":"put_tenant","tenant":"acme","limits":{"events_per_second":7,"concurrent_queries":3,"query_memory_bytes":1000000}}`,
	`{"version":1,"request":"b","after":0,"op":"put_tenant","tenant":"gone"}`,
	`{"version":1,"request":"c","after":0,"op":"add_token","tenant":"acme","token_id":"t1","token_hash":"h1","scopes":["ingest","query","manage"]}`,
	`{"version":1,"request":"d","after":0,"op":"add_token","tenant":"acme","token_id":"t2","token_hash":"h2","scopes":["query"]}`,
	`{"version":1,"request":"e","after":0,"op":"revoke_token","tenant":"acme","token_id":"t2"}`,
	`{"version":1,"request":"f","after":0,"op":"drop_tenant","tenant":"gone"}`,
	`{"version":1,"request":"g","after":0,"op":"add_token","tenant":"gone","token_id":"t3","token_hash":"h3","scopes":["query"]}`,
	`{"version":1,"request":"h","after":0,"op":"set_member","member":{"name":"query-3","role":"query","host":"c","rpc":"c:1","http":"c:2","postgres":"c:3","status":"active"}}`,
	`{"version":1,"request":"i","after":0,"op":"set_loads","loads":{"3":9}}`,
	`{"version":1,"request":"j","after":0,"op":"set_busy","host":"c","percent":80}`,
	`{"version":1,"request":"k","after":0,"op":"move_shards"}`,
}

// Replicas compare their verdicts, so those must keep their bytes, like the state that the records build.
func TestStoredRecordsOfVersion1(t *testing.T) {
	m := NewMachine()
	var verdicts []string
	for i, record := range recordsOfVersion1 {
		verdict, err := m.Apply(logtypes.Position(i+1), logtypes.Time(1.8e18), []byte(record))
		if err != nil {
			t.Fatalf("%s: %v", record, err)
		}
		verdicts = append(verdicts, fmt.Sprintf("%d %s", i+1, verdict))
	}
	fixture.Lines(t, "v1.verdicts", verdicts)

	restored := NewMachine()
	err := restored.Restore(fixture.File(t, "v1.snapshot", func() []byte { return m.Snapshot(nil) }))
	if err != nil || string(restored.Snapshot(nil)) != string(m.Snapshot(nil)) {
		t.Fatalf("the stored snapshot is not the state that its records build: %v\n%s\n%s", err, restored.Snapshot(nil), m.Snapshot(nil))
	}
}

func TestStoredTokenWithANameAndAnExpiry(t *testing.T) {
	m := NewMachine()
	for i, record := range []string{
		recordsOfVersion1[0],
		`{"version":1,"request":"b","after":0,"op":"add_token","tenant":"acme","token_id":"t1","token_hash":"h1","scopes":["query"],"token_name":"grafana","token_lifetime":3600000000000}`,
	} {
		_, err := m.Apply(logtypes.Position(i+1), logtypes.Time(1.8e18), []byte(record))
		if err != nil {
			t.Fatal(err)
		}
	}
	fixture.Lines(t, "named-token.snapshot", []string{string(m.Snapshot(nil))})
}

// The records are dated around their stamp, with a life of 2 minutes.
func TestStoredCalls(t *testing.T) {
	const date = `"earliest":1799999999000000000,"latest":1800000000000000000,"life":120000000000`
	m := NewMachine()
	var lines []string
	for i, step := range []struct{ record, refusal string }{
		{`"after":0,"op":"put_tenant","tenant":"acme","call":{` + date + `,"key":"k","content":"c"}`, ""},
		{`"after":1,"op":"put_tenant","tenant":"acme","call":{` + date + `,"key":"k","content":"other"}`, "key_reused"},
		{`"after":2,"op":"drop_tenant","tenant":"acme","call":{"earliest":1799999990000000000,"latest":1799999991000000000,"life":120000000000}`, "unavailable"},
		{`"after":3,"op":"drop_tenant","tenant":"none","call":{` + date + `,"key":"l","content":"c"}`, "not_found"},
		{`"after":4,"op":"set_member","member":{"name":"query-3","role":"query","status":"active"},"call":{` + date + `,"unchanged":true}`, ""},
		{`"after":5,"op":"add_token","tenant":"acme","token_id":"t","token_hash":"h","scopes":["query"],"token_lifetime":60000000000,"call":{"earliest":0,"latest":1800000500000000000,"life":0}`, ""},
		// An arrival that is years ahead overtakes only the calls that were not alive after it was recorded.
		{`"after":6,"op":"put_tenant","tenant":"acme","call":{"earliest":1900000000000000000,"latest":1900000000000000000,"life":120000000000}`, ""},
		{`"after":6,"op":"put_tenant","tenant":"acme","call":{` + date + `}`, "unavailable"},
		{`"after":7,"op":"put_tenant","tenant":"acme","call":{` + date + `}`, ""},
	} {
		record := fmt.Sprintf(`{"version":1,"request":"%d",%s}`, i, step.record)
		stored, err := m.Apply(logtypes.Position(i+1), logtypes.Time(1.8e18), []byte(record))
		var v verdict
		err = errors.Join(err, decodeStrictly(stored, &v))
		if err != nil || string(v.Code) != step.refusal {
			t.Fatalf("%s: %s, %v", record, stored, err)
		}
		lines = append(lines, string(stored))
	}
	snapshot, restored := m.Snapshot(nil), NewMachine()
	fixture.Lines(t, "calls.history", append(lines, string(snapshot)))
	if err := restored.Restore(snapshot); err != nil || string(restored.Snapshot(nil)) != string(snapshot) {
		t.Errorf("the snapshot reads back as %s, %v", restored.Snapshot(nil), err)
	}
}

func TestStoredNotesOfBackups(t *testing.T) {
	m := NewMachine()
	for i, note := range []string{`"place":"A","backup":2`, `"place":"B","backup":1`, `"place":"A","backup":1`} {
		record := fmt.Sprintf(`{"version":1,"request":"%d","after":0,"op":"note_backup",%s}`, i, note)
		if _, err := m.Apply(logtypes.Position(i+1), logtypes.Time(1.8e18), []byte(record)); err != nil {
			t.Fatal(err)
		}
	}
	fixture.Lines(t, "backups.snapshot", []string{string(m.Snapshot(nil))})
	if number, _, err := NotedBackups(m.Snapshot(nil), "A"); number != 2 || err != nil {
		t.Errorf("after a late note, the latest backup is %d: %v", number, err)
	}
}

func TestStoredNotesOfRuns(t *testing.T) {
	m := NewMachine()
	for i, note := range []string{`"run":"A"`, `"run":"B","follows":"A"`, `"run":"C","follows":"A"`, `"run":"D","follows":"unknown"`} {
		record := fmt.Sprintf(`{"version":1,"request":"%d","after":0,"op":"note_backup","place":"A","backup":%[1]d,%s}`, i+1, note)
		if _, err := m.Apply(logtypes.Position(i+1), logtypes.Time(1.8e18), []byte(record)); err != nil {
			t.Fatal(err)
		}
	}
	fixture.Lines(t, "backup-runs.snapshot", []string{string(m.Snapshot(nil))})
	if _, runs, err := NotedBackups(m.Snapshot(nil), "A"); fmt.Sprint(runs) != "[B A C D]" || err != nil {
		t.Errorf("the runs are %v: %v", runs, err)
	}
}

func TestStoredRenumbering(t *testing.T) {
	m := NewMachine()
	for i, step := range []struct {
		record string
		want   logtypes.Position
	}{
		{`"op":"renumber_members","above":100`, 101},
		{`"op":"renumber_members","above":50`, 101},
		{`"op":"set_member","member":{"name":"query-3","role":"query","status":"active"},"members_seen":101`, 102},
	} {
		_, err := m.Apply(logtypes.Position(i+1), logtypes.Time(1.8e18), fmt.Appendf(nil, `{"version":1,"request":"%d","after":0,%s}`, i, step.record))
		if err != nil || m.MembersVersion != step.want {
			t.Fatalf("after %s the version is %d: %v", step.record, m.MembersVersion, err)
		}
	}
	m.NoteLoss(3, 64)
	if m.MembersVersion != 103 {
		t.Errorf("after a loss the version is %d", m.MembersVersion)
	}
}

func TestStoredTwins(t *testing.T) {
	const date = `"earliest":1799999999000000000,"latest":1800000000000000000,"life":120000000000`
	m := NewMachine()
	for i, step := range []struct{ op, outset, refusal string }{
		{"put", `"reached":0`, ""},
		{"put", `"reached":0`, ""}, // it changes nothing
		{"drop", `"reached":2`, ""},
		{"put", `"reached":1`, "unavailable"},
		{"put", `"reached":3,"held_up":true`, "unavailable"},
		{"put", `"reached":3`, ""},
	} {
		record := fmt.Sprintf(`{"version":1,"request":"%d","after":%[1]d,"op":"%s_tenant","tenant":"acme","call":{%s,"twins":%[2]q,"outset":{"earliest":1799999999000000000,%[4]s}}}`,
			i, step.op, date, step.outset)
		stored, err := m.Apply(logtypes.Position(i+1), logtypes.Time(1.8e18), []byte(record))
		var v verdict
		err = errors.Join(err, decodeStrictly(stored, &v))
		if err != nil || string(v.Code) != step.refusal {
			t.Fatalf("%s: %s, %v", record, stored, err)
		}
	}
	fixture.Lines(t, "twins.snapshot", []string{string(m.Snapshot(nil))})
}
