package kv

import (
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// ifAhead makes UNAVAILABLE of a failed read at a timestamp that came from one holder, if another
// found it too far ahead of its clock. The caller named no time, so NOT_COVERED would mislead it. at is
// zero if the timestamp has only just been picked.
func ifAhead(err error, at hlc.Timestamp) error {
	if !api.HasCode(err, api.Code_NOT_COVERED) {
		return err
	}
	if windows := api.AsError(err).Windows; at != 0 && len(windows) > 0 && at < windows[0].Start {
		return err
	}
	return api.Errorf(api.Code_UNAVAILABLE, "the nodes' clocks are too far apart; check them, and try again: %v", err)
}
