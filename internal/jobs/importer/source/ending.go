package source

import (
	"io"

	"github.com/tallowmere/waybill/api"
)

// ending remembers the last byte that was read.
type ending struct {
	io.Reader
	last byte
}

func (e *ending) Read(p []byte) (int, error) {
	n, err := e.Reader.Read(p)
	if n > 0 {
		e.last = p[n-1]
	}
	return n, err
}

// check fails for CSV that may have been cut short. A line of JSON would show that by itself.
func (e *ending) check(in Input) error {
	if !in.MayBeCut || e.last == '\n' || e.last == '\r' {
		return nil
	}
	return api.Errorf(api.Code_INVALID, "%s ends within a line, as when its producer has died; end the last line, or use --from-command", in.Name)
}
