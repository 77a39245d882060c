package dev

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

func TestDelayedWritesOverlapAndKeepTheirOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var got bytes.Buffer
		began, buffer := time.Now(), make([]byte, 1)
		to, flush := Delayed(&got, time.Second)
		for _, buffer[0] = range []byte("abc") {
			_, err := to.Write(buffer)
			require.NoError(t, err)
		}
		flush()
		require.Equal(t, "abc", got.String())
		require.Equal(t, time.Second, time.Since(began))
	})
}
