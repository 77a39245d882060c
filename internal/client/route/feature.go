package route

import "github.com/tallowmere/waybill/internal/base/protocol"

// Has reports whether the cluster is known to have a feature. Only a node's router can know.
func (r *Router) Has(f protocol.Feature) bool {
	if r.node == nil {
		return false
	}
	members, knows := r.node.Members.(interface{ Has(protocol.Feature) bool })
	return knows && members.Has(f)
}
