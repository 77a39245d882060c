package member

import "github.com/tallowmere/waybill/internal/base/run"

// Run returns the cluster's run, or none while this node cannot be sure of it. It is cheap enough for every request.
func (t *Table) Run() run.Run {
	if r := t.run.Load(); r != nil {
		return *r
	}
	return run.Run{}
}

// SetRun makes r the node's run.
func (t *Table) SetRun(r run.Run) { t.run.Store(&r) }
