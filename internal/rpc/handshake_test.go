package rpc

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"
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

func TestAConnectionIsMadeOnlyToTheNodeWantedAndWithItsSettings(t *testing.T) {
	cfg := testConfig
	cfg.Name, cfg.Settings = "blob-1", "shards 8"
	f := serve(t, cfg)
	for _, c := range []struct{ name, settings, want string }{
		{"blob-1", "shards 8", ""},
		{"blob-3", "shards 8", "the address of blob-3 leads to blob-1"},
		{"blob-1", "shards 4", "blob-1 has shards 8, and the caller shards 4"},
	} {
		caller, told := testConfig, make(chan error, 1)
		caller.Settings, caller.Mismatch, caller.DeadAfter = c.settings, func(err error) { told <- err }, time.Minute
		before := f.echoes.Load()
		_, err := newPool(t, caller).Call(t.Context(), Address(c.name, f.addr), "echo")
		if c.want == "" && err != nil {
			t.Errorf("%+v: %v", c, err)
		}
		if c.want != "" && (!errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), c.want) || len(told) != 1 || f.echoes.Load() != before) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
