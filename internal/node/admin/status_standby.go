package admin

import (
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// judgeStandby leaves it to an alert to say what lag is too much, since that goes by the primary's schedule.
func (f findings) judgeStandby(r report) {
	s := f.standby
	if s == nil || s.State == api.StandbyStatus_PROMOTED {
		return
	}
	lag := time.Duration(s.Lag).Round(100 * time.Millisecond)
	switch {
	case s.State == api.StandbyStatus_PROMOTING:
		r.note("This standby is being promoted, and has applied up to %s.", hlc.Format(s.Applied))
	case s.Applied == 0:
		r.note("This cluster is a standby of %s. It has been loading for %v, and can be neither read nor written yet.", s.Url, lag)
	default:
		r.note("This cluster is a standby of %s, and takes no writes. It has applied up to %s, and is %v behind.", s.Url, hlc.Format(s.Applied), lag)
	}
	if s.Problem.GetCode() == api.Code_READ_ONLY {
		r.problem("This cluster takes no writes, and its primary may take none: %s.", s.Problem.Message)
	} else if s.Problem != nil {
		r.problem("The standby cannot go on: %s. It keeps trying. If that cannot be mended, start a new standby, or take over "+
			"where it stands with 'waybill standby promote --as-applied'.", s.Problem.Message)
	}
}

// judgePurges finds no problem in a standby's schedules, since none is due before its promotion.
func (f findings) judgePurges(r report) {
	if f.standby != nil {
		r.Notes = append(r.Notes, f.purges...)
	} else {
		r.Problems = append(r.Problems, f.purges...)
	}
}
