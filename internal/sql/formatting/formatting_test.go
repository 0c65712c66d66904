package formatting

import (
	"testing"
	"time"
)

// The wanted texts are PostgreSQL's. test/reference compares many more with a running one.

func TestTimesAreWritten(t *testing.T) {
	moment := time.Date(2027, time.March, 2, 15, 4, 5, 678_000_000, time.UTC)
	for template, want := range map[string]string{
		"YYYY-MM-DD HH24:MI:SS.MS": "2027-03-02 15:04:05.678",
		"Month DDth":               "March     02nd",
		"FMMonth FMDDth":           "March 2nd",
		"Dy HH12 AM":               "Tue 03 PM",
		`YYYY-"Q"Q`:                "2027-Q1",
	} {
		f, err := CompileTime(template)
		if err != nil {
			t.Fatal(err)
		}
		if got := f.Format(moment, true); got != want {
			t.Errorf("%s gives %q, want %q", template, got, want)
		}
	}
}

func TestOnlyWholeAndRealTimesAreRead(t *testing.T) {
	f, err := CompileTime("YYYY-MM-DD HH24:MI")
	if err != nil {
		t.Fatal(err)
	}
	got, offset, ok := f.Parse("2028-02-29 23:59")
	if !ok || offset != 0 || !got.Equal(time.Date(2028, time.February, 29, 23, 59, 0, 0, time.UTC)) {
		t.Errorf("got %v at offset %v, %t", got, offset, ok)
	}
	for _, text := range []string{"", "2027-02-29 10:00", "2027-13-01 10:00", "2027-01-01 10:61", "2027-01-01"} {
		if got, _, ok := f.Parse(text); ok {
			t.Errorf("%q is read as %v", text, got)
		}
	}
}

func TestNumbersAreWritten(t *testing.T) {
	for _, c := range []struct{ template, decimal, want string }{
		{"999,990.00", "1234.50", "   1,234.50"},
		{"FM999,990.00", "-0.25", "-0.25"},
		{"000", "7", " 007"},
		{"99", "123", " ##"},
	} {
		f, err := CompileNumber(c.template)
		if err != nil {
			t.Fatal(err)
		}
		if got := f.Format(c.decimal); got != c.want {
			t.Errorf("%s in %s gives %q, want %q", c.decimal, c.template, got, c.want)
		}
	}
}
