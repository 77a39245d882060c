package run

import "github.com/tallowmere/waybill/api"

var (
	// ErrOther is the error of a request that goes on from an answer of another run.
	ErrOther = api.Errorf(api.Code_CONFLICT, "all nodes have been down since the first read, and their disks may have been put back: start again from a new read")
	// ErrNone is the error of a node that cannot tell.
	ErrNone = api.Errorf(api.Code_UNAVAILABLE, "this node has just started or is cut off, and is not in touch with its cluster yet")
)

// Check fails unless the run that a request names is the present one.
func Check(named, present ID) error {
	switch present {
	case 0:
		return ErrNone
	case named:
		return nil
	default:
		return ErrOther
	}
}
