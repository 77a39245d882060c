package server

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"path"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/statefile"
	"github.com/tallowmere/waybill/internal/network/auth"
)

const (
	// ordersFile, in a store, has the events of orders that are not in the cluster's table yet (W5).
	ordersFile    = "orders"
	ordersVersion = 1
	// A node whose disk hangs must still take orders, such as to drain it.
	orderSavedWithin = 2 * time.Second
)

// beginOrder saves a call's event before the call is carried out, so that no crash leaves the order without one.
func (n *Node) beginOrder(ctx context.Context, method string, req any) (end func()) {
	if record := ruleFor(method).record; record != recorded && record != polled || n.current() == nil {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, orderSavedWithin)
	defer cancel()
	return n.events.Begin(ctx, auth.CallerOf(ctx).Name, describeDoubtful(path.Base(method), req))
}

func describeDoubtful(name string, req any) string {
	return name + describe(req.(proto.Message).ProtoReflect()) + ", which may or may not have taken effect"
}

func (inc *incarnation) keepOrders(root string) func(context.Context) {
	file := inc.cfg.FS.PathJoin(root, ordersFile)
	return func(ctx context.Context) {
		var saved []*api.ClusterEvent
		content, err := statefile.Read(inc.cfg.FS, file, ordersVersion)
		for rest := bytes.NewReader(content); err == nil && rest.Len() > 0; {
			e := &api.ClusterEvent{}
			if err = protodelim.UnmarshalFrom(rest, e); err == nil {
				saved = append(saved, e)
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			inc.log.Warn("cannot read the events of the last orders", "error", err)
		}
		inc.events.Keep(ctx, saved, func(orders []*api.ClusterEvent) {
			var content bytes.Buffer
			for _, e := range orders {
				_, _ = protodelim.MarshalTo(&content, e) // Its text is valid, and a buffer takes all.
			}
			if err := statefile.Write(inc.cfg.FS, file, ordersVersion, content.Bytes()); err != nil {
				inc.log.Warn("cannot save the events of the last orders", "error", err)
			}
		})
	}
}
