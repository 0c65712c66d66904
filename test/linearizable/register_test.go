package linearizable

import (
	"encoding/json"
	"fmt"

	"github.com/anishathalye/porcupine"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
)

// register is a machine that holds one value. A record swaps in a new one,
// which is unique, so a repeat can be given the first try's verdict.
type register struct {
	Value    string
	Verdicts map[string]outcome
}

// outcome is the value that a call found, and where in the log.
type outcome struct {
	Value    string
	Position logtypes.Position
}

func newRegister(logtypes.Shard) log.Machine { return &register{Verdicts: map[string]outcome{}} }

func (r *register) Check([]byte) error { return nil }

func (r *register) Apply(pos logtypes.Position, _ logtypes.Time, record []byte) ([]byte, error) {
	value := string(record)
	if _, repeat := r.Verdicts[value]; !repeat {
		r.Verdicts[value], r.Value = outcome{r.Value, pos}, value
	}
	return json.Marshal(r.Verdicts[value])
}

func (r *register) Inspect([]byte) ([]byte, error) { return []byte(r.Value), nil }

func (r *register) Snapshot(dst []byte) []byte {
	b, _ := json.Marshal(r)
	return append(dst, b...)
}

func (r *register) Restore(snapshot []byte) error { return json.Unmarshal(snapshot, r) }

type verb int

const (
	swap verb = iota
	inspect
	committed
)

type input struct {
	shard logtypes.Shard
	verb  verb
	value string
}

// model is a register whose positions never fall, and rise at each swap.
var model = porcupine.Model{
	Partition: func(history []porcupine.Operation) (parts [][]porcupine.Operation) {
		parts = make([][]porcupine.Operation, shards)
		for _, op := range history {
			shard := op.Input.(input).shard
			parts[shard] = append(parts[shard], op)
		}
		return parts
	},
	Init: func() any { return outcome{} },
	Step: func(state, in, out any) (bool, any) {
		s, call, got := state.(outcome), in.(input), out.(outcome)
		switch call.verb {
		case swap:
			return got.Value == s.Value && got.Position > s.Position, outcome{call.value, got.Position}
		case inspect:
			return got.Value == s.Value && got.Position >= s.Position, got
		default:
			return got.Position >= s.Position, outcome{s.Value, got.Position}
		}
	},
	DescribeOperation: func(in, out any) string { return fmt.Sprintf("%+v: %+v", in, out) },
}
