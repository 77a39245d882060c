package rpc

import (
	"fmt"
	"runtime"
	"sort"
	"sync"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// Watched is an answer whose server must know when gRPC has let go of it, which can be long after its handler has returned.
type Watched struct {
	Message proto.Message
	Conn    *CallerConn
	// Encoded, unless nil, is told how many bytes gRPC keeps for it.
	Encoded func(bytes int)
	Freed   func()
}

// leastPooled is the capacity from which gRPC gives a buffer back to its pool.
var leastPooled = sort.Search(MaxMessageBytes, func(size int) bool { return !mem.IsBelowBufferPoolingThreshold(size) })

// onFree is a pool that only learns when its one buffer comes back.
type onFree func()

func (onFree) Get(size int) *[]byte { return new(make([]byte, size)) }
func (f onFree) Put(*[]byte)        { f() }

func (w Watched) marshal() (mem.BufferSlice, error) {
	data, err := encode(w.Message, leastPooled)
	if err != nil {
		w.Freed()
		return nil, err
	}
	if w.Encoded != nil {
		w.Encoded(len(data) + stateBytes)
	}
	// A connection that ends does not free the buffers that it had yet to write.
	release := w.Freed // and not w, which would keep the message beside its encoding
	stop := w.Conn.AfterClose(release)
	freed := func() {
		if stop() {
			release()
		}
	}
	// Nor does gRPC free one that comes just as its call is cancelled. Only the collector can tell of that.
	w.Conn.dropped.free()
	dropped := runtime.AddCleanup(&data, w.Conn.dropped.add, freed)
	return mem.BufferSlice{mem.NewBuffer(&data, onFree(func() {
		dropped.Stop()
		freed()
	}))}, nil
}

// dropped has the answers that the collector has found, until their connection is next used. Its own goroutine
// must not wait, and lies outside any simulated time.
type dropped struct {
	mu    sync.Mutex
	freed []func()
}

func (d *dropped) add(freed func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.freed = append(d.freed, freed)
}

func (d *dropped) free() {
	d.mu.Lock()
	all := d.freed
	d.freed = nil
	d.mu.Unlock()
	for _, freed := range all {
		freed()
	}
}

type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	switch m := v.(type) {
	case Watched:
		return m.marshal()
	case proto.Message:
		data, err := encode(m, 0)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	default:
		return nil, fmt.Errorf("cannot encode a %T", v)
	}
}

// encode returns a message in a new buffer of at least some capacity.
func encode(message proto.Message, capacity int) ([]byte, error) {
	m, generated := message.(Message)
	if !generated {
		return proto.MarshalOptions{}.MarshalAppend(make([]byte, 0, capacity), message)
	}
	size := m.SizeVT()
	data := make([]byte, size, max(size, capacity))
	_, err := m.MarshalToSizedBufferVT(data)
	return data, err
}

func (codec) Unmarshal(data mem.BufferSlice, v any) error {
	whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	switch m := v.(type) {
	case interface{ UnmarshalVT([]byte) error }:
		return m.UnmarshalVT(whole.ReadOnlyData())
	case proto.Message:
		return proto.Unmarshal(whole.ReadOnlyData(), m)
	default:
		return fmt.Errorf("cannot decode into a %T", v)
	}
}
