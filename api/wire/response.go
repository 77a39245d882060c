package wire

import (
	"errors"
	"fmt"

	"github.com/tallowmere/waybill/api"
)

// WantsRoom is the error for a request that did nothing, because its values take this many bytes, which is more
// than its room. It may be sent again with more.
type WantsRoom int

func (n WantsRoom) Error() string {
	return fmt.Sprintf("the answer needs room for %d bytes of values", int(n))
}

// Unwrap returns the error as it is sent.
func (n WantsRoom) Unwrap() error { return api.Errorf(api.Code_REFUSED, "%s", n.Error()) }

// Failure returns the response that carries an error.
func Failure(err error) *Response {
	wanted, _ := errors.AsType[WantsRoom](err)
	lacking, _ := errors.AsType[LacksEntries](err)
	return &Response{Error: api.AsError(err), WantsRoom: uint32(wanted), LacksEntries: lacking}
}

// Err returns the response's error, or nil.
func (r *Response) Err() error {
	switch {
	case r.Error == nil:
		return nil
	case r.WantsRoom != 0:
		return WantsRoom(r.WantsRoom)
	case len(r.LacksEntries) > 0:
		return LacksEntries(r.LacksEntries)
	}
	return r.Error
}

// ValueBytes returns how much of a request's room its first rows take.
func (r *Response) ValueBytes(rows int) (n int) {
	for _, row := range r.Rows[:min(rows, len(r.Rows))] {
		n += len(row.Value)
	}
	return n
}
