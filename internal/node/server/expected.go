package server

import (
	"cmp"
	"strconv"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/clusterid"
)

// givenUpHeader is where a node says how many stores recoveries have given up, and a caller the most that it has been told.
const givenUpHeader = "waybill-given-up"

var errMissedRecovery = api.Errorf(api.Code_UNAVAILABLE, "this node has missed a recovery that its caller has seen")

func (n *Node) givenUp() int {
	if inc := n.current(); inc != nil {
		return len(inc.members.GivenUp())
	}
	return 0
}

// checkExpected refuses a caller whose headers name another cluster, or a later history of this one (R22).
func (n *Node) checkExpected(cluster uint64, header func(name string) string) error {
	if err := clusterid.Check(header(clusterid.Header), cluster); err != nil {
		return err
	}
	seen, err := strconv.ParseUint(cmp.Or(header(givenUpHeader), "0"), 10, 31)
	if err != nil {
		return api.Errorf(api.Code_INVALID, "%s must be a number that a node has sent", givenUpHeader)
	}
	if n.current() != nil && int(seen) > n.givenUp() {
		return errMissedRecovery
	}
	return nil
}
