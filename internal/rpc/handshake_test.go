package rpc

import (
	"bytes"
	"errors"
	"strings"
	"testing"
)

func TestOnlyThisVersionOfTheProtocolIsSpoken(t *testing.T) {
	nonce := newNonce()
	got, err := readChallenge(append([]byte(protocol), nonce...))
	if err != nil || !bytes.Equal(got, nonce) {
		t.Errorf("this version: %x, %v", got, err)
	}
	for spoken, want := range map[string]string{
		"shardlog-rpc/1": "run one build on every node",
		protocol + "0":   "run one build on every node",
		"SSH-2.0":        "does not speak",
		"":               "does not speak",
	} {
		_, err := readChallenge(append([]byte(spoken), nonce...))
		if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", spoken, err)
		}
	}
}
