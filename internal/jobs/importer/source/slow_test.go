package source

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/test/bubble"
)

// A node gives up an input that sends nothing for a minute, and the head of a slow one can take longer to fill.
func TestSlowInputShowsThatItIsComing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		text, producer := io.Pipe()
		go func() {
			defer producer.Close()
			for range 100 {
				_, _ = io.WriteString(producer, `{"key":"k","value":"v"}`+"\n")
				time.Sleep(time.Second)
			}
		}()
		format, err := NewFormat(nil)
		require.NoError(t, err)
		last, longest, rows := time.Now(), time.Duration(0), 0
		require.NoError(t, format.Read(Input{Emit: func(batch *api.ImportRows) error {
			last, longest, rows = time.Now(), max(longest, time.Since(last)), rows+len(batch.Lines)
			return nil
		}}, text))
		require.Equal(t, 100, rows)
		require.Less(t, longest, 10*time.Second)
	})
}
