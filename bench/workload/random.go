package workload

import (
	"math"
	"math/bits"
)

// mix is SplitMix64's finalizer. It is a bijection, so distinct inputs give distinct ids.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xBF58476D1CE4E5B9
	x = (x ^ x>>27) * 0x94D049BB133111EB
	return x ^ x>>31
}

// draw derives one field's random bits from its event's, so that a field can
// be computed without the others.
func draw(event, salt uint64) uint64 {
	hi, lo := bits.Mul64(event^salt, event^0x9E3779B97F4A7C15)
	return hi ^ lo
}

// A picker is an inverse distribution function in a table whose length is a power of two.
type picker []uint16

func newPicker(size int, weights []float64) picker {
	total := 0.0
	for _, w := range weights {
		total += w
	}
	p := make(picker, size)
	choice, upTo := 0, weights[0]
	for i := range p {
		for (float64(i)+0.5)/float64(size)*total > upTo {
			choice++
			upTo += weights[choice]
		}
		p[i] = uint16(choice)
	}
	return p
}

// zipfPickers lets fields share tables, which keeps them in the CPU's cache.
// It is written only while the package initializes.
var zipfPickers = map[[2]float64]picker{}

func zipfPicker(n int, skew float64) picker {
	key := [2]float64{float64(n), skew}
	if zipfPickers[key] == nil {
		weights := make([]float64, n)
		for i := range weights {
			weights[i] = math.Pow(float64(i+1), -skew)
		}
		zipfPickers[key] = newPicker(max(64, 8<<bits.Len(uint(n))), weights)
	}
	return zipfPickers[key]
}

func (p picker) of(random uint64) Code { return Code(p[random&uint64(len(p)-1)]) }

// A logNormal holds quantiles to interpolate between.
type logNormal [513]int32

func newLogNormal(median, sigma float64) *logNormal {
	var l logNormal
	for i := range l {
		p := min(max(float64(i)/float64(len(l)-1), 1e-4), 1-1e-4)
		l[i] = int32(max(1, median*math.Exp(sigma*math.Sqrt2*math.Erfinv(2*p-1))))
	}
	return &l
}

func (l *logNormal) of(random uint64) Code {
	i := random & 511
	return Code(l[i]) + Code(uint64(l[i+1]-l[i])*(random>>32)>>32)
}

// zipfUser picks one of a million users. Each power of two is equally likely,
// which is Zipf 1.0 in steps.
func zipfUser(random uint64) Code {
	octave := uint64(1) << ((random >> 32) * 20 >> 32)
	return Code(octave | random&(octave-1))
}
