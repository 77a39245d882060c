package kv

import (
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// ifAhead makes UNAVAILABLE of a failed read at a timestamp that came from one holder, if another
// found it too far ahead of its clock, or of what it has as a standby. The caller named no time, so NOT_COVERED would mislead it. at is
// zero if the timestamp has only just been picked.
func ifAhead(err error, at hlc.Timestamp) error {
	if !api.HasCode(err, api.Code_NOT_COVERED) {
		return err
	}
	windows := api.AsError(err).Windows
	if at != 0 && len(windows) > 0 && at < windows[0].Start {
		return err
	}
	if len(windows) == 0 || strings.Contains(api.AsError(err).Message, wire.StandbyCovers) {
		return api.Errorf(api.Code_UNAVAILABLE, "not all ranges can be read at one time: %v", err)
	}
	return api.Errorf(api.Code_UNAVAILABLE, "the nodes' clocks are too far apart; check them, and try again: %v", err)
}
