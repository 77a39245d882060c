package upload

import (
	"context"
	"os"
	"sync"

	"github.com/tallowmere/waybill/api"
)

// maxSpoolBytes bounds what a spool takes of the caller's temporary directory.
const maxSpoolBytes = 1 << 30

// spool makes an input that can be read only once, such as a pipe, repeatable. It keeps what has been read in a
// temporary file that has no name. An input that does not fit goes on without.
type spool struct {
	start, stop func()
	begun       bool
	// batches brings the input, encoded. It is closed once err is set.
	batches chan []byte
	err     error

	file  *os.File // nil once it lacks a batch
	sizes []int
	bytes int
}

func newSpool(ctx context.Context, input Produce) *spool {
	s := &spool{batches: make(chan []byte)}
	if s.file, _ = os.CreateTemp("", "waybill-import-"); s.file != nil {
		_ = os.Remove(s.file.Name()) // Where an open file cannot be removed, discard does so.
	}
	ctx, cancel := context.WithCancel(ctx)
	var reader sync.WaitGroup
	read := func() {
		defer close(s.batches)
		s.err = input(ctx, func(batch *api.ImportRows) error {
			encoded, err := batch.MarshalVT()
			if err != nil {
				return err
			}
			select {
			case s.batches <- encoded:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}
	s.start = sync.OnceFunc(func() { reader.Go(read) })
	s.stop = func() {
		cancel()
		reader.Wait()
	}
	return s
}

// produce is a Produce that starts from the beginning each time, for as long as the spool is whole.
func (s *spool) produce(ctx context.Context, emit Emit) error {
	if s.begun && !s.whole() {
		return api.Errorf(api.Code_UNAVAILABLE, "the import's input was lost with its connection or its node, and no temporary file had room for a copy; nothing was imported, so run it again")
	}
	s.begun = true
	s.start()
	var offset int64
	for _, size := range s.sizes {
		encoded := make([]byte, size)
		if _, err := s.file.ReadAt(encoded, offset); err != nil {
			return err
		}
		if err := emitEncoded(encoded, emit); err != nil {
			return err
		}
		offset += int64(size)
	}
	for {
		select {
		case encoded, more := <-s.batches:
			if !more {
				return s.err
			}
			s.keep(encoded)
			if err := emitEncoded(encoded, emit); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func emitEncoded(encoded []byte, emit Emit) error {
	batch := &api.ImportRows{}
	if err := batch.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	return emit(batch)
}

func (s *spool) keep(encoded []byte) {
	if s.bytes += len(encoded); !s.whole() || s.bytes > maxSpoolBytes {
		s.discard()
	} else if _, err := s.file.Write(encoded); err != nil {
		s.discard()
	} else {
		s.sizes = append(s.sizes, len(encoded))
	}
}

// whole reports whether the spool has all that has been read.
func (s *spool) whole() bool { return s.file != nil }

func (s *spool) discard() {
	if s.whole() {
		_, _ = s.file.Close(), os.Remove(s.file.Name()) // Nothing depends on its content any more.
		s.file, s.sizes = nil, nil
	}
}

func (s *spool) close() {
	s.stop()
	s.discard()
}
