package dev

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLagDoesNotAddUpOverPieces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		got, err := io.ReadAll(Lagging(t.Context(), iotest.OneByteReader(strings.NewReader("freight")), time.Second))
		require.NoError(t, err)
		require.Equal(t, "freight", string(got))
		require.Equal(t, time.Second, time.Since(began))
	})
}
