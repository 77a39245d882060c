package source

import (
	"bytes"
	"context"
	"io"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

func allocatedBy(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func readIn(ctx context.Context, room *Room, file string, emit func()) error {
	format, _ := NewFormat(nil) // The default is valid.
	return format.ReadIn(ctx, room, Input{Name: "file", Emit: func(*api.ImportRows) error { emit(); return nil }}, strings.NewReader(file))
}

// withWindow packs a text that is too long for the encoder to state a smaller window.
func withWindow(window int, text string) string {
	var out bytes.Buffer
	w, _ := zstd.NewWriter(&out, zstd.WithWindowSize(window), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithLowerEncoderMem(true))
	_, _ = io.WriteString(w, text+strings.Repeat("\n", 256<<10))
	_ = w.Close()
	return out.String()
}

func TestRecordThatWouldTakeTooMuchMemoryIsRefusedUnparsed(t *testing.T) {
	for name, test := range map[string]struct {
		file, want string
		format     *api.ImportFormat
	}{
		"cells":          {"key,value\nk,v\nk,v" + strings.Repeat(",", 7_000_000), "line 3: the record has too many cells", nil},
		"unquoted cells": {"key,value\nk,v" + strings.Repeat(",", 700_000), "too many cells", &api.ImportFormat{Quoting: quotingOff}},
		"stray quotes":   {"key\tvalue\n\"k\"k\t\"" + strings.Repeat("\t", 7_000_000) + "\"", "too many cells", nil},
		"members":        {`{"key":"k","value":"v"` + strings.Repeat(`,"":0`, 1_500_000) + "}", "too many cells or fields", nil},
		"escapes":        {"id,text\n1," + strings.Repeat("\x01", 3_000_000), "the cells have 3000001 bytes", &api.ImportFormat{KeyTemplate: "{id}"}},
		"template":       {"id\n" + strings.Repeat("k", 100_000), "is over the limit", &api.ImportFormat{KeyTemplate: strings.Repeat("{id}/", 5000)}},
	} {
		allocated := allocatedBy(func() {
			_, err := read(strings.NewReader(test.file), test.format)
			require.ErrorContains(t, err, test.want, name)
		})
		require.Less(t, allocated, uint64(100<<20), name)
	}
}

func TestLargestValueMayBeAllPunctuation(t *testing.T) {
	for _, file := range []string{
		"key,value\nk,\"" + strings.Repeat(",", api.MaxValueBytes) + "\"\n" + strings.Repeat("a,\n", 200_000),
		`{"key":"k","value":{"":0` + strings.Repeat(`,"":0`, api.MaxValueBytes/5-2) + "}}\n" + strings.Repeat(`{"key":1,"value":1}`+"\n", 30_000),
		"key,value" + strings.Repeat(",", 60_000) + "\n" + strings.Repeat("k,v"+strings.Repeat(",", 60_000)+"\n", 30),
	} {
		_, err := read(strings.NewReader(file), nil)
		require.NoError(t, err)
	}
}

func TestFilesTakeTurnsWhereTheRoomHoldsOne(t *testing.T) {
	const text = "key,value\nk,v\n"
	for name, test := range map[string]struct {
		room *Room
		file string
	}{"to parse": {NewRoom(1, 1<<30, 0), text}, "to decompress": {NewRoom(1<<30, 1, 0), zstdOf(text)}} {
		var inside atomic.Int32
		var readers sync.WaitGroup
		for range 4 {
			readers.Go(func() {
				assert.NoError(t, readIn(t.Context(), test.room, test.file, func() {
					assert.EqualValues(t, 1, inside.Add(1), name)
					time.Sleep(20 * time.Millisecond)
					inside.Add(-1)
				}))
			})
		}
		readers.Wait()

		// A file whose job ends does not wait for the one that has the room.
		require.NoError(t, readIn(t.Context(), test.room, test.file, func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			assert.Error(t, readIn(ctx, test.room, test.file, func() {}), name)
		}))
	}
}

func TestOneWindowServesFileAfterFile(t *testing.T) {
	const window = 32 << 20
	room, file := NewRoom(1<<30, 1, 0), withWindow(window, "key,value\nk,v\n")
	defer room.dropIdle()
	require.ErrorContains(t, readIn(t.Context(), room, file[:len(file)-3], func() {}), "cut off")
	require.Less(t, allocatedBy(func() { require.NoError(t, readIn(t.Context(), room, file, func() {})) }), uint64(window))
}

func TestWindowThatIsTooLargeAPieceIsRefusedInAnyFrame(t *testing.T) {
	room, narrow := NewRoom(1<<30, 1<<30, 1<<20), withWindow(1<<20, "key,value\nk,v\n")
	require.ErrorContains(t, readIn(t.Context(), room, narrow+withWindow(2<<20, "j,v\n"), func() {}), "window is over 1 MiB")
	require.NoError(t, readIn(t.Context(), room, narrow, func() {}))
}
