package server

import "context"

// ClearToGiveUp asks as a node with a damaged store does, but then does not go.
func (n *Node) ClearToGiveUp(ctx context.Context) error { return n.current().admin.ClearToGiveUp(ctx) }
