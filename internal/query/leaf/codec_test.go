package leaf

import (
	"reflect"
	"testing"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// A coordinator reads for itself what another node refuses, so no answer would show a request that arrives damaged.
func TestARequestKeepsItsStatement(t *testing.T) {
	params := []value.Value{value.Int(1), value.String("a")}
	for _, want := range []Request{
		{Op: Describe},
		{Op: Scan, SQL: "SELECT $1, $2", Params: params, Now: 7},
		{Op: Scan, Fragment: parse.Fragment{Code: "\x01d\x00"}},
		{Op: Scan, Fragment: parse.Fragment{Code: "\x01d\x00", Times: []string{"2027-01-04", "2027-01-05"}}, Params: params, Now: 7},
	} {
		want.Priority = admit.New
		got, err := DecodeRequest(want.Append(nil))
		if err != nil || got.SQL != want.SQL || got.Now != want.Now || !reflect.DeepEqual(got.Fragment, want.Fragment) || !reflect.DeepEqual(got.Params, want.Params) {
			t.Errorf("got %+v, %v, want %+v", got, err, want)
		}
	}
}
