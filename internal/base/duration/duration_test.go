package duration

import "testing"

func TestParseAndFormat(t *testing.T) {
	for text, want := range map[string]string{
		"30d": "720h", "1d12h": "36h", "0.5d": "12h", "90s": "1m30s", "90m": "1h30m", "0s": "0s", "1d1s": "24h0m1s",
		"d": "", "-1d": "", "1d-1h": "", "1h1d": "", "1dd": "", "1e3d": "", "200000d": "", "106751d24h": "", "": "",
	} {
		d, err := Parse(text)
		if (err != nil) != (want == "") || err == nil && Format(d) != want {
			t.Errorf("%q: got %v, %v; want %q", text, d, err, want)
		}
	}
}
