package event

import (
	"bytes"
	"testing"
)

func TestANameIsNotTakenForTheGuessedOneThatItResembles(t *testing.T) {
	_, err := Lines(Body{Decoder: func(_ []byte, r *Records) error {
		for length := range 2 * sampleBytes {
			for at := range length {
				guessed := bytes.Repeat([]byte("a"), length)
				other := bytes.Clone(guessed)
				other[at] = 'b'
				for _, key := range [][]byte{guessed, other, guessed, guessed[:at]} {
					if got := r.Name(nil, key).Bytes(); !bytes.Equal(got, key) {
						t.Errorf("%s was taken for %s", key, got)
					}
					r.End()
				}
			}
		}
		return nil
	}}, func([]byte) error { return nil })
	if err != nil {
		t.Error(err)
	}
}
