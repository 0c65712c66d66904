// Package duration reads and writes durations as the public API has them.
package duration

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// Parse is time.ParseDuration, with days of 24 hours as the first unit: "30d", "1d12h".
func Parse(text string) (time.Duration, error) {
	days, rest, hasDays := strings.Cut(text, "d")
	if !hasDays {
		return time.ParseDuration(text)
	}
	invalid := fmt.Errorf("invalid duration %q", text)
	if strings.Trim(days, "0123456789.") != "" || strings.ContainsAny(rest, "+-") {
		return 0, invalid
	}
	asHours, err := time.ParseDuration(days + "h")
	if err != nil || asHours > math.MaxInt64/24 {
		return 0, invalid
	}
	var remainder time.Duration
	if rest != "" {
		remainder, err = time.ParseDuration(rest)
	}
	if err != nil || remainder > math.MaxInt64-24*asHours {
		return 0, invalid
	}
	return 24*asHours + remainder, nil
}

// Format writes "336h", as people do, and not "336h0m0s". It never uses days, so
// that time.ParseDuration reads it.
func Format(d time.Duration) string {
	switch {
	case d == 0:
		return "0s"
	case d%time.Hour == 0:
		return strconv.FormatInt(int64(d/time.Hour), 10) + "h"
	case d%time.Minute == 0:
		return strings.TrimSuffix(d.String(), "0s")
	}
	return d.String()
}

// Forever stands for no limit, such as the retention of a dataset that has none.
const Forever = "forever"

// FormatLimit is Format for a limit, where zero means that there is none.
func FormatLimit(d time.Duration) string {
	if d == 0 {
		return Forever
	}
	return Format(d)
}
