package backup

import (
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	feedcursor "github.com/tallowmere/waybill/internal/client/cursor"
)

// wentBackBefore reports whether so many disks have been put back to before a link that the cluster may lack its versions.
// The cluster's having no record of the link does not show that, since a job can end between publishing and recording one.
func (c Config) wentBackBefore(link *chainpb.Manifest) bool {
	proof, _ := feedcursor.DecodeProof(link.CursorProof) // The link of an earlier release has none.
	var disks feedcursor.Link
	for _, reached := range proof {
		runs := c.Runs(reached.Store)
		for i, run := range runs {
			at := &wire.Reached{Store: reached.Store, Incarnation: run.Incarnation, Position: run.Position}
			if i == len(runs)-1 { // The present run has no end yet.
				disks.Reached = append(disks.Reached, at)
			} else {
				disks.Ends.Add(at)
			}
		}
	}
	return proof.LostBy(disks, link.End)
}
