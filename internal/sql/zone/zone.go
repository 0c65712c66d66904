// Package zone converts between UTC and local times as PostgreSQL does.
//
// It reads only its own copy of the IANA database, never the host's. Two nodes
// that disagreed about a zone would put one event into different buckets.
package zone

import (
	"archive/zip"
	"crypto/sha256"
	_ "embed"
	"io"
	"math"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
)

//go:generate cp $GOROOT/lib/time/zoneinfo.zip .

//go:embed zoneinfo.zip
var database string

// Digest tells this copy of the database from others.
var Digest = sync.OnceValue(func() string {
	sum := sha256.Sum256([]byte(database))
	return string(sum[:])
})

// MaxOffset bounds how far any zone is from UTC.
const MaxOffset = 16 * time.Hour

// Zone is a time zone. Its times are nanoseconds since 1970, in UTC or by the local clock.
type Zone struct {
	location *time.Location
	// Step divides a day, each of the zone's offsets since 1970, and each instant at which one changed.
	Step time.Duration
}

// Fixed returns the zone that is always so many seconds ahead of UTC, or nil if that is too far.
func Fixed(seconds int) *Zone {
	offset := time.Duration(seconds) * time.Second
	if seconds != int(offset/time.Second) || offset.Abs() > MaxOffset {
		return nil
	}
	return &Zone{time.FixedZone("", seconds), gcd(24*time.Hour, offset)}
}

// abbreviations are fixed offsets in minutes, even those that also name a zone with summer time.
var abbreviations = map[string]int{
	"utc": 0, "gmt": 0, "z": 0, "uct": 0, "zulu": 0, "wet": 0, "bst": 60, "cet": 60, "cest": 120, "met": 60, "eet": 120, "eest": 180,
	"est": -300, "edt": -240, "cst": -360, "cdt": -300, "mst": -420, "mdt": -360, "pst": -480, "pdt": -420,
	"akst": -540, "akdt": -480, "hst": -600, "jst": 540, "kst": 540, "hkt": 480, "aest": 600, "aedt": 660, "nzst": 720, "nzdt": 780,
}

var posixOffset = regexp.MustCompile(`^(?:utc|gmt)?([+-]?)(\d\d?)(?::(\d\d))?$`)

// Load returns the zone with a name such as Europe/Berlin, PST or UTC-2, in any
// case, or nil. As POSIX and PostgreSQL have it, UTC-2 and -02 are ahead of UTC.
func Load(name string) *Zone {
	name = strings.ToLower(name)
	minutes, isAbbreviation := abbreviations[name]
	if isAbbreviation {
		return Fixed(minutes * 60)
	}
	match := posixOffset.FindStringSubmatch(name)
	if match != nil {
		hours, _ := strconv.Atoi(match[2])
		minutes, _ = strconv.Atoi(match[3])
		seconds := hours*3600 + minutes*60
		if match[1] != "-" {
			seconds = -seconds
		}
		return Fixed(seconds)
	}
	load := named()[name]
	if load == nil {
		return nil
	}
	return load()
}

// named has a function that loads each zone once, by its name in lower case.
var named = sync.OnceValue(func() map[string]func() *Zone {
	archive, err := zip.NewReader(strings.NewReader(database), int64(len(database)))
	must(err)
	zones := map[string]func() *Zone{}
	for _, file := range archive.File {
		zones[strings.ToLower(file.Name)] = sync.OnceValue(func() *Zone { return read(file) })
	}
	return zones
})

func read(file *zip.File) *Zone {
	reader, err := file.Open()
	must(err)
	defer reader.Close()
	data, err := io.ReadAll(reader)
	must(err)
	location, err := time.LoadLocationFromTZData(file.Name, data)
	must(err)
	return &Zone{location, stepOf(location)}
}

func must(err error) {
	if err != nil {
		panic("the embedded time zone database is damaged: " + err.Error())
	}
}

func stepOf(location *time.Location) time.Duration {
	step := 24 * time.Hour
	// Past 2100 every zone only repeats its yearly rule.
	for t := time.Unix(0, 0).In(location); t.Year() <= 2100; {
		_, offset := t.Zone()
		step = gcd(step, time.Duration(offset)*time.Second)
		_, end := t.ZoneBounds()
		if end.IsZero() {
			break
		}
		step = gcd(step, time.Duration(end.UnixNano()))
		if !end.After(t) {
			end = t.Add(24 * time.Hour) // ZoneBounds can stall on the last day of a leap year.
		}
		t = end
	}
	return step
}

func gcd(a, b time.Duration) time.Duration {
	for b != 0 {
		a, b = b, a%b
	}
	return a.Abs()
}

// Offset returns how many nanoseconds the zone is ahead of UTC at an instant.
func (z *Zone) Offset(utc int64) int64 { return z.offsetAt(time.Unix(0, utc)) }

// LastChange returns the latest instant, up to utc, at which the offset may have changed, or the least int64 if there is none.
func (z *Zone) LastChange(utc int64) int64 {
	start, _ := time.Unix(0, utc).In(z.location).ZoneBounds()
	if start.IsZero() {
		return math.MinInt64
	}
	return min(start.UnixNano(), utc)
}

func (z *Zone) offsetAt(t time.Time) int64 {
	_, seconds := t.In(z.location).Zone()
	return int64(seconds) * int64(time.Second)
}

// OffsetOfLocal returns the offset that a local time is read with. Where the
// clocks skipped that time or showed it twice, it is the lesser of the two.
func (z *Zone) OffsetOfLocal(local int64) int64 {
	t := time.Unix(0, local)
	before, after := z.offsetAt(t.Add(-24*time.Hour)), z.offsetAt(t.Add(24*time.Hour))
	low, high := min(before, after), max(before, after)
	fits := func(offset int64) bool { return z.offsetAt(t.Add(-time.Duration(offset))) == offset }
	if low != high && !fits(low) && fits(high) {
		return high
	}
	return low
}
