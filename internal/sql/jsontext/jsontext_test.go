package jsontext

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
)

func TestCanonical(t *testing.T) {
	for text, want := range map[string]string{
		`{"bb":1,"c":[ 1 ,{}],"a":"\u00e9\/\n","c":[]}`: `{"a": "é/\n", "c": [], "bb": 1}`,
		`[1.50e1,1E+2,-1e-3,-0,0.10,12e-1,0e3]`:         `[15.0, 100, -0.001, 0, 0.10, 1.2, 0]`,
	} {
		got, ok := Canonical(text)
		if got != want || !ok {
			t.Errorf("%s became %s, want %s", text, got, want)
		}
	}
}

func TestLimits(t *testing.T) {
	for _, text := range []string{"1e99999999999", "[" + strings.Repeat("1e9999,", 1000) + "1]"} {
		if _, ok := Canonical(text); ok {
			t.Errorf("%.20s was written out", text)
		}
	}
	if Valid(strings.Repeat("[", MaxDepth+1) + strings.Repeat("]", MaxDepth+1)) {
		t.Error("deep nesting is valid")
	}
}

func FuzzCanonical(f *testing.F) {
	f.Add(` {"a":[1,"x\"]",{"b":null}],"":true, "a\u0000" : -1.5e3} `)
	f.Fuzz(func(t *testing.T, text string) {
		var before, after any
		if !Valid(text) || json.Unmarshal([]byte(text), &before) != nil || strings.ToValidUTF8(text, "") != text {
			return
		}
		canonical, ok := Canonical(Trim(text))
		if !ok {
			return
		}
		err := json.Unmarshal([]byte(canonical), &after)
		if err != nil || !reflect.DeepEqual(before, after) || !Contains(canonical, canonical) || compare(canonical, canonical) != 0 {
			t.Fatalf("%q became %q: %v", text, canonical, err)
		}
	})
}
