package route

// Cluster returns the ID of the cluster that the router talks to.
func (r *Router) Cluster() string { return r.cluster }

// CheckUnnamed is that of the node's [NodeConfig], if there is one.
func (r *Router) CheckUnnamed(at uint64) error {
	if r.node == nil || r.node.CheckUnnamed == nil {
		return nil
	}
	return r.node.CheckUnnamed(at)
}
