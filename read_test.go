package waybill

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// sounding is a context that notes where in its caller's stack it was last waited for.
type sounding struct {
	context.Context
	at atomic.Uintptr
}

func (s *sounding) Done() <-chan struct{} {
	s.at.Store(stackAddress())
	return s.Context.Done()
}

//go:noinline
func stackAddress() uintptr {
	var local byte
	return uintptr(unsafe.Pointer(&local))
}

// A new goroutine has about 1,100 bytes of stack for the program, the library and Go's select.
func TestGetWaitsWithLittleStack(t *testing.T) {
	ctx, _, db := startSmall(t, 1)
	_, err := db.Put(ctx, []byte("k"), []byte("v"))
	require.NoError(t, err)
	// A stack that moves meanwhile gives a large figure.
	least, s := uint64(math.MaxUint64), &sounding{Context: ctx}
	for range 20 {
		top := stackAddress()
		value, err := db.Get(s, []byte("k"))
		require.NoError(t, err)
		require.Equal(t, "v", string(value))
		least = min(least, uint64(top-s.at.Load()))
	}
	require.Less(t, least, uint64(500))
}
