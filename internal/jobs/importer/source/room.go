package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/api"
)

const (
	// maxZstdWindow is what the zstd command accepts by default.
	maxZstdWindow = 128 << 20
	// keepDecoders is how long zstd decoders outlast their last file.
	keepDecoders = time.Minute
)

// Room is the memory that files which are read at the same time share. It is safe for concurrent use.
type Room struct {
	parseBytes, windowBytes int64
	parsing                 *semaphore.Weighted
	// own says that only one file uses the room, which is then no node's.
	own bool
	// Each zstd decoder counts as the largest window, since any later frame of its file may ask for that.
	decoding *semaphore.Weighted

	// Decoders are used again, since a heap has little chance of finding a new window's worth in one piece.
	mu     sync.Mutex
	idle   []*zstd.Decoder
	forget *time.Timer
}

// NewRoom returns room for parsing and for decompressing. Work that needs more runs alone. A zstd file is refused if its window is
// over pieceBytes, unless that is zero.
func NewRoom(parseBytes, decodeBytes, pieceBytes int64) *Room {
	window := min(cmp.Or(pieceBytes, maxZstdWindow), maxZstdWindow)
	return &Room{
		parseBytes: parseBytes, parsing: semaphore.NewWeighted(parseBytes),
		windowBytes: window, decoding: semaphore.NewWeighted(max(decodeBytes/window, 1)),
	}
}

func (r *Room) toParse(ctx context.Context, bytes int64) (release func(), err error) {
	bytes = min(bytes, r.parseBytes)
	if err := r.parsing.Acquire(ctx, bytes); err != nil {
		return nil, api.AsError(err)
	}
	return func() { r.parsing.Release(bytes) }, nil
}

// unzstd waits for a decoder, which Close gives back.
func (r *Room) unzstd(ctx context.Context, packed io.Reader) (_ io.ReadCloser, err error) {
	if err := r.decoding.Acquire(ctx, 1); err != nil {
		return nil, api.AsError(err)
	}
	decoder := r.takeIdle()
	if decoder == nil {
		decoder, err = zstd.NewReader(nil, zstd.WithDecoderMaxWindow(uint64(r.windowBytes)), zstd.WithDecoderConcurrency(1))
	}
	if err == nil {
		err = decoder.Reset(packed)
	}
	if err != nil {
		r.decoding.Release(1)
		return nil, err
	}
	return lentDecoder{decoder, r}, nil
}

func (r *Room) takeIdle() (decoder *zstd.Decoder) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if last := len(r.idle) - 1; last >= 0 {
		decoder, r.idle[last], r.idle = r.idle[last], nil, r.idle[:last]
	}
	return decoder
}

type lentDecoder struct {
	*zstd.Decoder
	room *Room
}

func (d lentDecoder) Read(p []byte) (int, error) {
	n, err := d.Decoder.Read(p)
	if errors.Is(err, zstd.ErrWindowSizeExceeded) || errors.Is(err, zstd.ErrDecoderSizeExceeded) {
		err = fmt.Errorf("its zstd window is over %d MiB; pack it without --long and --ultra", d.room.windowBytes>>20)
		if d.room.windowBytes < maxZstdWindow {
			err = fmt.Errorf("%w, import it as a local file, or raise the nodes' ulimit -d", err)
		}
	}
	return n, err
}

func (d lentDecoder) Close() error {
	r := d.room
	defer r.decoding.Release(1)
	err := d.Reset(nil)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.forget == nil {
		r.forget = time.AfterFunc(keepDecoders, r.dropIdle)
	}
	r.forget.Reset(keepDecoders)
	r.idle = append(r.idle, d.Decoder)
	return err
}

// dropIdle leaves the decoders to the collector. They have no goroutines.
func (r *Room) dropIdle() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.forget != nil {
		r.forget.Stop()
	}
	r.idle = nil
}
