package zone

import (
	"testing"
	"time"
)

// A scan evaluates a local time once for each Step, so the offset must not change within one.
func TestOffsetsChangeOnlyAtSteps(t *testing.T) {
	for name, load := range named() {
		z := load()
		step := int64(z.Step)
		for _, year := range []int{1971, 2026, 2028, 2200} {
			start := time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()
			for day := start; day < start+int64(366*24*time.Hour); day += int64(24 * time.Hour) {
				offset := z.Offset(day)
				if offset%step != 0 || time.Duration(offset).Abs() > MaxOffset {
					t.Fatalf("%s has the offset %v and the step %v", name, time.Duration(offset), z.Step)
				}
				if z.Offset(day+int64(24*time.Hour)) == offset {
					continue
				}
				for at := day; at < day+int64(24*time.Hour); at += step {
					if z.Offset(at) != z.Offset(at+step-1) {
						t.Fatalf("%s changes within the %v from %v", name, z.Step, time.Unix(0, at).UTC())
					}
				}
			}
		}
	}
	if step := Load("europe/BERLIN").Step; step != time.Hour {
		t.Errorf("Berlin's step is %v", step)
	}
}

func TestUnknownNames(t *testing.T) {
	for _, name := range []string{"", "Local", "Europe", "../etc/passwd", "Europe/Berlinn", "+99"} {
		if Load(name) != nil {
			t.Errorf("%q was loaded", name)
		}
	}
}
