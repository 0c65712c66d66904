package elastic

import (
	"testing"
	"time"
)

func TestProcessorsComeQuicklyAndGoSlowly(t *testing.T) {
	p := policy{most: 16, current: 16}
	for _, step := range []struct {
		what          string
		periods, want int
		load          func() load
	}{
		{"a short calm", calmPeriods - 1, 16, func() load { return load{cores: 0.2} }},
		{"a long calm", 4 * calmPeriods, 1, func() load { return load{cores: 0.2} }},
		{"one long wait", 1, 1, func() load { return load{cores: 0.2, waits: 1, meanWait: time.Second} }},
		{"waits behind the disk", 2, 4, func() load { return load{cores: 0.1, waits: 20, meanWait: 10 * time.Millisecond} }},
		{"a flood", 2, 16, func() load { return load{cores: float64(p.current)} }},
		{"a steady load", 10 * calmPeriods, 3, func() load { return load{cores: 2} }},
	} {
		for range step.periods {
			p.next(step.load())
		}
		if p.current != step.want {
			t.Errorf("after %s there are %d processors, want %d", step.what, p.current, step.want)
		}
	}
}
