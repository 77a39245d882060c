package admin

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/jobs/fence"
)

// judgeStop calls the writes stopped only once every range has said so.
func (f findings) judgeStop(r report) {
	switch stop, word := f.stop, f.stop.GetWord(); {
	case stop.GetPhase() == wire.Stop_LIFTED:
	case stop.Phase != wire.Stop_FENCED:
		r.note("This cluster takes no writes: %s. That ends within %v, if the storage at %s answers. If it is lost, and that standby has "+
			"not taken over, run 'waybill standby unfence'.", fence.Describe(stop), fence.SwitchWithin, stop.Url)
	case fence.ForRejoin(stop):
		r.problem("This cluster takes no writes: %s. Finish that with 'waybill standby start --rejoin', or call it off with 'waybill standby unfence'.", fence.Describe(stop))
	case stop.LastCommit == 0:
		r.problem("This cluster is stopping its writes, but not all ranges have confirmed that: %s.", fence.Describe(stop))
	case word.Whole:
		r.note("This cluster is fenced, and takes no writes. Its standby, cluster %.16q, was promoted as of %s, with all of them. Reads here show none of its later writes.",
			word.Standby, hlc.Format(word.End))
	default:
		r.problem("This cluster is fenced, and takes no writes. Its standby, cluster %.16q, was promoted as of %s. Reads here show writes "+
			"that it lacks, which 'waybill changes --since %d --unproven' lists, and none of its own. "+
			"To make it that one's standby, see 'waybill standby start --help'.", word.Standby, hlc.Format(word.End), word.End)
	}
}
