package version

import (
	"fmt"
	"strings"
	"testing"
)

func TestWhichNodesWorkTogether(t *testing.T) {
	for _, c := range []struct {
		a, b Range
		want string
	}{
		{Range{2, 2, 2}, Range{2, 3, 2}, "<nil>"},
		{Range{2, 3, 2}, Range{2, 3, 3}, "<nil>"},
		{Range{2, 3, 3}, Range{3, 4, 3}, "<nil>"},
		{Range{2, 2, 2}, Range{2, 3, 3}, "run the newer build"},
		{Range{2, 2, 2}, Range{3, 4, 3}, "run the newer build"},
		{Range{2, 3, 2}, Range{3, 4, 3}, "finalize"},
	} {
		for _, got := range []error{c.a.CheckPeer(c.b), c.b.CheckPeer(c.a)} {
			if !strings.Contains(fmt.Sprint(got), c.want) {
				t.Errorf("%+v beside %+v: %v, want %s", c.a, c.b, got, c.want)
			}
		}
	}
}
