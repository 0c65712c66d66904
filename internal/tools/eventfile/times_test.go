package eventfile

import (
	"os"
	"strings"
	"testing"
	_ "time/tzdata"

	"github.com/lanternwatch/shardlog/test/isolate"
)

func TestTimesInFiles(t *testing.T) {
	const at = `"time":"2026-01-06T09:00:00Z"`
	field := func(names ...string) Options { return Options{TimeField: names} }
	try(t, "in.csv", map[string]sample{
		"psql's":               {content: "time\n2026-01-06 09:00:00+00", events: `{"time":"2026-01-06 09:00:00+00"}`},
		"TIME":                 {content: "n,TIME\n1,2026-01-06 09:00", events: `{` + at + `,"n":1}`},
		"Timestamp":            {content: "Timestamp\n1767690000", events: `{` + at + `,"Timestamp":1767690000}`},
		"time is a duration":   {content: "time,Timestamp\n0.042,1767690000", events: `{` + at + `,"shardlog.time":0.042,"Timestamp":1767690000}`},
		"Time is a duration":   {content: "Time\n0.042", events: `{"Time":0.042}`, warning: "the time of arrival"},
		"only a duration":      {content: "time\n0.042", events: `{"time":0.042}`, warning: "in 1970"},
		"Date":                 {content: "Date\n2026-01-06 09:00:00", refusal: `give --time-field "Date"`},
		"Date, named":          {content: "Date,time\n2026-01-06 09:00,3", options: field("date"), events: `{` + at + `,"Date":"2026-01-06 09:00","shardlog.time":3}`},
		"Date, not wanted":     {content: "Date,time\n2026-01-06,x", options: field("none"), events: `{"Date":"2026-01-06","shardlog.time":"x"}`},
		"Date and Time":        {content: "Date,Time\n2026-01-06,09:00:00", refusal: "a time of day"},
		"Date and Time named":  {content: "Date,Time\n2026-01-06,09:00:00", options: field("Date", "Time"), events: `{` + at + `,"Date":"2026-01-06","Time":"09:00:00"}`},
		"no such field":        {content: "a\n1", options: field("b"), refusal: `there is no field "b"`},
		"a lookup table":       {content: "plan,since\nfree,2026-01-06", events: `{"plan":"free","since":"2026-01-06"}`, warning: `--time-field "since"`},
		"a gap":                {content: "time,n\n1767690000,1\n,2", events: `{"time":1767690000,"n":1} {"n":2}`, warning: "1 of the events have no time"},
		"day or month first":   {content: "timestamp\n06/01/2026 09:00", refusal: "--time-format"},
		"day first":            {content: "time\n06/01/2026 10:00 +0100", options: Options{TimeFormat: "%d/%m/%Y %H:%M %z"}, events: `{` + at + `}`},
		"Excel's":              {content: "time\n1/6/2026 9:00 AM", options: Options{TimeFormat: "%m/%d/%Y %I:%M %p"}, events: `{` + at + `}`},
		"a zone's name":        {content: "time\n2026-01-06 CST", options: Options{TimeFormat: "%F %Z"}, refusal: "several offsets"},
		"date's zone":          {content: "time\nTue Jan  6 01:00:00 PST 2026", options: Options{TimeFormat: "%+"}, refusal: "several offsets"},
		"date's and an offset": {content: "time\nTue Jan  6 11:00:00 UTC 2026 +0200", options: Options{TimeFormat: "%+ %z"}, events: `{` + at + `}`},
		"UTC and an offset":    {content: "time\n2026-01-06 11:00 UTC+0200", options: Options{TimeFormat: "%F %R %Z%z"}, events: `{` + at + `}`},
		"GMT and no offset":    {content: "time\n2026-01-06 09:00 GMT+00:00", options: Options{TimeFormat: "%F %R %Z%:z"}, events: `{` + at + `}`},
		"an offset's name":     {content: "time\n2026-01-06 01:00 -0800 PST", options: Options{TimeFormat: "%F %R %z %Z"}, events: `{` + at + `}`},
		"no such day":          {content: "time\n31/02/2026", options: Options{TimeFormat: "%d/%m/%Y"}, refusal: "line 2"},
	})
	try(t, "in.json", map[string]sample{
		"a date in digits":   {content: `{"time":20260106}`, refusal: "20260106 may be a date (--time-format %Y%m%d)"},
		"minutes in digits":  {content: `{"timestamp":"202601060900"}`, refusal: "may be a date (--time-format %Y%m%d%H%M)"},
		"digits, as a date":  {content: `{"time":2026010609}`, options: Options{TimeFormat: "%Y%m%d%H"}, events: `{` + at + `}`},
		"digits, as seconds": {content: `{"time":20260106}`, options: Options{TimeFormat: "unix"}, events: `{"time":"1970-08-23T11:48:26Z"}`},
		"a node's to settle": {content: `{"time":"09:00","@timestamp":"1767690000000"}`, events: `{"time":"09:00","@timestamp":"1767690000000"}`},
		"nested":             {content: `{"a":{"ts":1767690000}}`, options: field("a.ts"), events: `{` + at + `,"a":{"ts":1767690000}}`},
	})
}

func TestDigitsOfAnHourAreNotTakenForAFarFutureTime(t *testing.T) {
	f := open(t, "in.json", `{"time":2026010609}`, Options{})
	f.times.horizon = 1800000000e9 // as in 2026, whenever this runs
	if got, err := eventsOf(f); err == nil {
		t.Errorf("got %s", got)
	}
}

func TestAPipeIsWarnedOfTimesThatAFileIsRefusedFor(t *testing.T) {
	for _, line := range []string{`{"ts":1767690000.5}`, `{"timestamp":"Jan  6 09:00:00"}`} {
		in, out, err := os.Pipe()
		must(0, err)
		defer in.Close()
		must(out.WriteString(line))
		out.Close()
		f, warning := must(Open(in, Options{})), ""
		f.Warn = func(w string) { warning = w }
		if got, err := eventsOf(f); got != line || err != nil || !strings.Contains(warning, "--time-field") {
			t.Errorf("got %s, %v and the warning %q", got, err, warning)
		}
		if _, err := eventsOf(open(t, "in.json", line, Options{})); err == nil {
			t.Errorf("a file with %s was accepted", line)
		}
	}
}

func TestNoTimeGivesWayToThatOfArrivalInSilence(t *testing.T) {
	samples := map[string]sample{}
	for line, field := range map[string]string{
		`{"time_local":"05/Jan/2026:09:00:00 +0000"}`: "time_local",
		`{"meta":{"ts":"2026-01-05T09:00:00Z"}}`:      "meta.ts",
		`{"t":{"$date":"2026-01-05T09:00:00Z"}}`:      "t.$date",
		`{"timeMillis":1767600000123}`:                "timeMillis",
		`{"__REALTIME_TIMESTAMP":"1767600000123456"}`: "__REALTIME_TIMESTAMP",
	} {
		samples[field] = sample{content: line, refusal: `give --time-field "` + field}
	}
	for _, value := range []string{`"01/05/2026 09:00"`, `"Mon, 05 Jan 2026 09:00:00 GMT"`, `"Jan  5 09:00:00"`, `"January 5, 2026"`, `"5.1.2026"`, `"20260105T090000Z"`, `20260105`, `1767600000`, `{"seconds":1767600000}`} {
		line := `{"created":` + value + `}`
		samples[value] = sample{content: line, events: line, warning: `--time-field "created`}
	}
	const none = `{"time_ms":2012.5,"v":"1.2.26","ip":"10.1.20.19","body":"may 2026 be better than the last"}`
	samples["none"] = sample{content: none, events: none}
	samples["late"] = sample{content: strings.Repeat("{}\n", 150) + strings.Repeat(`{"ts":1767600000}`+"\n", 150), refusal: "--time-field"}
	try(t, "in.json", samples)
}

// DRV7. A process reads its zone once.
func TestTheSendersZoneDoesNotMatter(t *testing.T) {
	t.Setenv("TZ", "Europe/London")
	isolate.Run(t, isolate.Limits{}, func(t *testing.T) {
		named := Options{TimeFormat: "%F %R %Z"}
		try(t, "in.csv", map[string]sample{
			"GMT in summer": {content: "time\n2026-07-21 10:00 GMT", options: named, events: `{"time":"2026-07-21T10:00:00Z"}`},
			"BST in winter": {content: "time\n2026-01-21 10:00 BST", options: named, refusal: "several offsets"},
		})
	})
}
