package upload

import (
	"bytes"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
	"github.com/tallowmere/waybill/test/bubble"
)

func TestUploadOverALongLinkTakesFewRoundTripsAndKeepsEachInputsOrder(t *testing.T) {
	const inputs, lines, valueBytes = 3, 16_000, 1000
	bubble.Test(t, func(t *testing.T) {
		b := newBacklog()
		var reading sync.WaitGroup
		for input := range uint32(inputs) {
			reading.Go(func() {
				batcher := source.NewBatcher(source.Input{Index: input, Emit: b.add})
				for line := range uint64(lines) {
					assert.NoError(t, batcher.Add([]byte{byte(input)}, bytes.Repeat([]byte{byte(line)}, valueBytes), line))
				}
				assert.NoError(t, batcher.Flush())
			})
		}
		go func() { reading.Wait(); b.end() }()
		var next [inputs]uint64
		trips := 0
		require.True(t, b.sendAll(func(batch *api.ImportRows) error {
			trips++
			time.Sleep(40 * time.Millisecond)
			require.LessOrEqual(t, (&api.RunImportRequest{Rows: batch}).SizeVT(), 4<<20)
			return source.Unpack(batch, func(key, value []byte, _ bool, line uint64) error {
				next[batch.Input]++
				if line+1 != next[key[0]] || value[valueBytes-1] != byte(line) {
					return errors.New("a row is out of place")
				}
				return nil
			})
		}))
		require.Equal(t, [inputs]uint64{lines, lines, lines}, next)
		require.Less(t, trips, inputs*lines*valueBytes/2_500_000)
	})
}

func TestBrokenUploadStopsItsInput(t *testing.T) {
	b := newBacklog()
	go b.sendAll(func(*api.ImportRows) error { return errStreamBroke })
	var err error
	for err == nil {
		err = b.add(&api.ImportRows{Data: make([]byte, 1<<20)})
	}
	require.ErrorIs(t, err, errStreamBroke)
}
