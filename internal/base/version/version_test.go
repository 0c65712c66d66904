package version

import (
	"runtime/debug"
	"testing"
)

// TG3. The last is what Go records for source in a folder that another repository ignores.
func TestAStampedVersionDoesNotHideThatTheRevisionIsAnothers(t *testing.T) {
	for _, test := range []struct {
		version, modified string
		want              bool
	}{{"v1.2.3", "false", false}, {"v0.0.0-20270105163008-a312fa9ec1ed", "false", false}, {"v1.2.3+dirty", "true", true}, {"(devel)", "false", true}} {
		info := &debug.BuildInfo{Main: debug.Module{Version: test.version},
			Settings: []debug.BuildSetting{{Key: "vcs.revision", Value: "a312fa9ec1ed"}, {Key: "vcs.modified", Value: test.modified}}}
		if got := describe(info, "v1.2.3"); got.Modified != test.want || got.Version != "v1.2.3" {
			t.Errorf("%+v is described as %+v", test, got)
		}
	}
}
