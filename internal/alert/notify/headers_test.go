package notify

import (
	"strings"
	"testing"
)

func TestHeadersAreCheckedWithoutQuotingASecret(t *testing.T) {
	for written, want := range map[Headers]string{
		`{"x-key":"SECRET","authorization":"Bearer SECRET"}`:      `{"Authorization":"Bearer SECRET","X-Key":"SECRET"}`,
		`{"X-Key":"SECRET","x-key":"SECRET"}`:                     "twice",
		`{"X-Key":"SECRET\r\nHost: elsewhere"}`:                   "one line",
		`{"X-Key":"SECRET "}`:                                     "no space",
		`{"X-Key":""}`:                                            "needs a value",
		`{"X-Key: SECRET":"x"}`:                                   "without a colon",
		`{"host":"SECRET"}`:                                       "can't set the header Host",
		`{"shardlog-sender":"SECRET"}`:                            "can't set the header " + SenderHeader,
		Headers(`{"X":"` + strings.Repeat("SECRET", 2000) + `"}`): "at most",
	} {
		got, err := written.Normalized()
		if err == nil && string(got) != want || err != nil && (!strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "SECRET")) {
			t.Errorf("%.60s gives %s, %v, want %s", written, got, err, want)
		}
	}
}
