package slab

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlicesNeverOverlap(t *testing.T) {
	filled := func(n int) []byte { return bytes.Repeat([]byte{byte(n)}, n) }
	clones := make([][]byte, 2*largest)
	for n := range clones {
		clones[n] = Clone(filled(n))
	}
	require.Nil(t, clones[0])
	for n, clone := range clones {
		_ = append(clone, 0xff)
		require.Equal(t, n, cap(clone))
	}
	for n, clone := range clones {
		require.True(t, bytes.Equal(filled(n), clone), n)
	}
}
