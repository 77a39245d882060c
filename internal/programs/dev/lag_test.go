package dev

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

func TestLagDoesNotAddUpOverPieces(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		got, err := io.ReadAll(Lagging(t.Context(), iotest.OneByteReader(strings.NewReader("freight")), time.Second))
		require.NoError(t, err)
		require.Equal(t, "freight", string(got))
		require.Equal(t, time.Second, time.Since(began))
	})
}
