package admin

import (
	"fmt"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/jobs/fence"
)

// judgeStop calls the writes stopped only once every range has said so. The cluster cannot know whether a fence's promotion has ended.
func (f findings) judgeStop(r report) {
	// A standby that has taken over may have handed on, and says "following" too, but of another backup.
	unlessPromoted := fmt.Sprintf("Run 'waybill standby status' on that cluster. If it says promoted, or names another cluster's backup, "+
		"it has taken over, and this one must stay fenced. If it still has this cluster's backup, %s, no cluster takes writes: "+
		"order the promotion again or, if it is following that backup, run 'waybill standby unfence' here.", f.stop.GetUrl())
	switch stop, word := f.stop, f.stop.GetWord(); {
	case stop.GetPhase() == wire.Stop_LIFTED:
	case stop.Phase != wire.Stop_FENCED:
		r.note("This cluster takes no writes: %s. That ends within %v, if the storage at %s answers. If it is lost, and 'waybill standby status' "+
			"on that standby says that it is following that backup and no other, run 'waybill standby unfence'.", fence.Describe(stop), fence.SwitchWithin, stop.Url)
	case fence.ForRejoin(stop):
		r.problem("This cluster takes no writes: %s. Finish that with 'waybill standby start --rejoin'. "+
			"Only if no other cluster has taken over from this one, 'waybill standby unfence' may call it off.", fence.Describe(stop))
	case stop.LastCommit == 0:
		r.problem("This cluster is stopping its writes, but not all ranges have confirmed that: %s.", fence.Describe(stop))
	case word.Whole || stop.LastCommit <= word.End:
		r.note("This cluster is fenced, and takes no writes. Its standby, cluster %.16q, has all of them, as of %s. Reads here show none of its later writes. %s",
			word.Standby, hlc.Format(word.End), unlessPromoted)
	default:
		r.problem("This cluster is fenced, and takes no writes. Its standby, cluster %.16q, has them as of %s. Reads here show writes "+
			"that it lacks, which 'waybill changes --since %d --unproven' lists, and none of its own. "+
			"To make it that one's standby, see 'waybill standby start --help'. %s", word.Standby, hlc.Format(word.End), word.End, unlessPromoted)
	}
}
