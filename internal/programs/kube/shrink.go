package kube

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/tallowmere/waybill"
)

// Shrink decommissions the nodes of all pods but those to keep, and deletes their volumes, whose stores could not be started again.
// It opens the cluster only if a pod is to go, so that a cluster which is down can still be updated.
func (r *Release) Shrink(ctx context.Context, keep []string, open func(context.Context) (*waybill.DB, error), report func(string)) error {
	sets, err := list[statefulSet](ctx, r, apps, "statefulsets")
	if err != nil {
		return err
	}
	var leaving []string
	for _, set := range sets {
		for _, name := range set.pods() {
			if !slices.Contains(keep, name) {
				leaving = append(leaving, name)
			}
		}
	}
	if len(leaving) == 0 {
		return nil
	}
	db, err := open(ctx)
	if err != nil {
		return err
	}
	defer db.Close()
	nodes, err := db.Nodes(ctx)
	if err != nil {
		return err
	}
	var ids []int
	var claims []string
	for _, node := range nodes {
		name, rest, _ := strings.Cut(node.Address, ".")
		if slices.Contains(leaving, name) && strings.HasPrefix(rest, r.name+"-nodes."+r.namespace+".") {
			ids, claims = append(ids, node.ID), append(claims, "data-"+name)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	if err := db.DecommissionAll(ctx, ids, func(node int, left string) { report(fmt.Sprintf("node %d: %s", node, left)) }); err != nil {
		return err
	}
	// A volume whose node was no member before this call stays, since it may hold what a recovery gave up.
	for _, claim := range claims {
		if err := r.call(ctx, http.MethodDelete, core, "persistentvolumeclaims/"+claim, nil, nil); err != nil {
			return fmt.Errorf("the nodes are decommissioned, so delete %s yourself: %w", strings.Join(claims, ", "), err)
		}
		report("deleted " + claim)
	}
	return nil
}
