package blobtest

import "testing"

func TestContract(t *testing.T) { Contract(t, NewStore()) }
