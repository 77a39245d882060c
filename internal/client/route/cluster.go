package route

// Cluster returns the ID of the cluster that the router talks to.
func (r *Router) Cluster() string { return r.cluster }
