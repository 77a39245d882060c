package admin

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/apijson"
	"github.com/tallowmere/waybill/internal/network/auth"
)

func publicCertificates(expiries []auth.Expiry) (certificates []*api.Node_Certificate) {
	for _, e := range expiries {
		certificates = append(certificates, &api.Node_Certificate{Holder: e.Holder, Expires: apijson.FromTime(e.End), Urgent: e.Urgent, Serial: e.Serial})
	}
	return certificates
}

// judgeCertificates gives a sentence for each holder, since a cluster's certificates are often made together.
func (f findings) judgeCertificates(r report) {
	type ending struct {
		first  *api.Node_Certificate
		node   uint32
		nodes  int
		urgent bool
	}
	endings := map[string]ending{}
	for _, n := range f.nodes {
		for _, c := range n.Certificates {
			if c.Expires > hlc.Add(f.now, auth.ExpiryNotice) {
				continue
			}
			e := endings[c.Holder]
			if e.first == nil || c.Expires < e.first.Expires {
				e.first, e.node = c, n.Id
			}
			e.nodes, e.urgent = e.nodes+1, e.urgent || c.Urgent
			endings[c.Holder] = e
		}
	}
	for _, holder := range slices.Sorted(maps.Keys(endings)) {
		e, say := endings[holder], r.note
		if e.urgent {
			say = r.problem
		}
		end, now := hlc.Time(e.first.Expires), hlc.Time(f.now)
		verb := "expires"
		if end.Before(now) {
			verb = "expired"
		}
		when := fmt.Sprintf("%s at %s (%s)", verb, end.Format(time.RFC3339), humanize.RelTime(end, now, "ago", "from now"))
		switch holder {
		case auth.OwnHolder:
			say("The certificates of %s end within 30 days. Node %d's %s, and it can make no connection after that. "+
				"Replace them with 'waybill cert create --role node'; no restart is needed.", count(e.nodes, "node"), e.node, when)
		case auth.AuthorityHolder:
			say("The certificate authority %s, and all its certificates with it. Replace it as docs/tasks/secure.md describes.", when)
		default:
			say("The certificate %q, last seen by node %d, %s. Replace it with 'waybill cert create' if it is still in use.", holder, e.node, when)
		}
	}
}
