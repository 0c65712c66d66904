package formatting

import (
	"errors"
	"regexp"
	"strings"
)

// Number is a compiled template for numbers.
type Number struct {
	unpadded bool   // FM
	whole    string // of 9, 0 and commas
	point    bool
	fraction string // of 9 and 0
	suffix   string
}

var numberTemplate = regexp.MustCompile(`^(?i:(FM)?([90](?:[90,G]*[90])?)(?:([.D])([90]+))?)((?:[ %]|"[^"\\]*")*)$`)

// CompileNumber compiles a template such as FM999,990.00%.
func CompileNumber(template string) (*Number, error) {
	match := numberTemplate.FindStringSubmatch(template)
	if match == nil {
		return nil, errors.New(`for a number it takes FM, 9, 0, commas and a point, and then % or text in double quotes, as in 'FM999,990.00%'`)
	}
	return &Number{
		unpadded: match[1] != "",
		whole:    strings.NewReplacer("G", ",", "g", ",").Replace(match[2]),
		point:    match[3] != "",
		fraction: match[4],
		suffix:   strings.ReplaceAll(match[5], `"`, ""),
	}, nil
}

// Places returns the number of digits after the point.
func (f *Number) Places() int { return len(f.fraction) }

// Format writes a decimal number that has exactly Places digits after its point.
// One that is too long for the template comes out as # signs.
func (f *Number) Format(decimal string) string {
	decimal, negative := strings.CutPrefix(decimal, "-")
	whole, fraction, _ := strings.Cut(decimal, ".")
	if len(whole) > len(f.whole)-strings.Count(f.whole, ",") {
		hidden := strings.NewReplacer("9", "#", "0", "#")
		whole, fraction = hidden.Replace(f.whole), hidden.Replace(f.fraction)
	} else {
		if f.unpadded {
			required := strings.LastIndexByte(f.fraction, '0') + 1
			fraction = fraction[:required] + strings.TrimRight(fraction[required:], "0")
		}
		if whole == "0" && fraction != "" {
			whole = "" // unless the template asks for a zero
		}
		whole = f.group(whole)
	}
	width := len(f.whole) + 1 // for the sign
	if negative {
		whole = "-" + whole
	}
	if !f.unpadded {
		whole = strings.Repeat(" ", width-len(whole)) + whole
	}
	if f.point {
		whole += "." + fraction
	}
	return whole + f.suffix
}

// group fills the template's whole part from the right, as far as the digits or its first 0 reach.
func (f *Number) group(digits string) string {
	out := []byte(f.whole)
	firstZero := strings.IndexByte(f.whole, '0')
	i := len(out)
	for digits != "" || firstZero >= 0 && i > firstZero {
		i--
		switch {
		case out[i] == ',':
		case digits == "":
			out[i] = '0'
		default:
			out[i], digits = digits[len(digits)-1], digits[:len(digits)-1]
		}
	}
	return string(out[i:])
}
