package rpc

import (
	"encoding/binary"
	"io"
)

// NextSize waits for the next frame, and returns its size without reading it.
func (s *Stream) NextSize() (int, error) {
	s.releaseLarge()
	header, err := s.in.Peek(headerBytes)
	if err != nil {
		return 0, s.fail(err)
	}
	size := int(binary.BigEndian.Uint32(header) &^ failureBit)
	if size > MaxMessageBytes {
		return 0, s.fail(tooLarge(size))
	}
	return size, nil
}

// OnProgress has a function called whenever bytes come in, so that a large frame on a slow link need not be
// taken for silence. Only the goroutine that receives may call it, and only once.
func (s *Stream) OnProgress(progress func(bytes int)) { s.source.progress = progress }

type progressReader struct {
	io.Reader
	progress func(bytes int)
}

func (r *progressReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if n > 0 && r.progress != nil {
		r.progress(n)
	}
	return n, err
}
