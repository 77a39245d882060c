package server

import (
	"context"
	"fmt"
	"path"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/eventlog"
	"github.com/tallowmere/waybill/internal/network/auth"
)

const (
	// An order's answer waits this long for its event to be stored.
	orderStoredWithin = 500 * time.Millisecond
	sweepEventsEvery  = 6 * time.Hour
	// An order's event has so many items of each list.
	itemsShown = 8
)

func (n *Node) noteRefusal(caller auth.Caller, reason error) {
	n.events.Count(eventlog.Refusal, caller.Name, "", reason.Error())
}

// noteOrder records a gRPC call that has been answered, if its rule says so (W5).
func (n *Node) noteOrder(ctx context.Context, method string, req any, failure error) {
	record := ruleFor(method).record
	if record == unrecorded {
		return
	}
	author, name := auth.CallerOf(ctx).Name, path.Base(method)
	switch code := api.AsError(failure).GetCode(); {
	case failure != nil && code != api.Code_UNAVAILABLE && code != api.Code_OUTCOME_UNKNOWN:
		// The request is left out, since it may have been refused for holding a secret.
		n.events.Count(eventlog.Order, author, name+" failed", fmt.Sprintf("%s failed with %s", name, strings.ToLower(code.String())))
	case failure != nil:
		n.events.Count(eventlog.Order, author, name+" unknown", describeDoubtful(name, req))
	case record == counted:
		n.events.Count(eventlog.Order, author, name, name+describe(req.(proto.Message).ProtoReflect()))
	default:
		message := name + describe(req.(proto.Message).ProtoReflect())
		if record == polled {
			if last := n.lastPolled.Swap(author + message); last == author+message {
				return
			}
		}
		n.events.Note(eventlog.Order, author, message)
		ctx, cancel := context.WithTimeout(ctx, orderStoredWithin)
		defer cancel()
		n.events.Await(ctx)
	}
}

// describe returns the fields that are set, each as a space and name=value. Protobuf's own text varies from build to build.
func describe(m protoreflect.Message) string {
	var text strings.Builder
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		if !m.Has(field) && (field.Enum() == nil || field.IsList()) || field.Name() == "next_revision" || field.IsMap() {
			continue
		}
		if !field.IsList() {
			text.WriteString(describeField(field, m.Get(field)))
			continue
		}
		list := m.Get(field).List()
		for j := range min(list.Len(), itemsShown) {
			text.WriteString(describeField(field, list.Get(j)))
		}
		if list.Len() > itemsShown {
			fmt.Fprintf(&text, " and %d more", list.Len()-itemsShown)
		}
	}
	return text.String()
}

func describeField(field protoreflect.FieldDescriptor, v protoreflect.Value) string {
	switch {
	case field.Message() != nil:
		return fmt.Sprintf(" %s={%s }", field.Name(), describe(v.Message()))
	case field.Kind() == protoreflect.StringKind && mayHoldSecret(field.Name(), v.String()):
		return fmt.Sprintf(" %s=invalid", field.Name())
	case field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind:
		return fmt.Sprintf(" %s=%.200q", field.Name(), v.Interface())
	case field.Kind() == protoreflect.Int64Kind: // Orders have signed numbers only for durations.
		return fmt.Sprintf(" %s=%s", field.Name(), time.Duration(v.Int()))
	case field.Enum() != nil && field.Enum().Values().ByNumber(v.Enum()) != nil:
		return fmt.Sprintf(" %s=%s", field.Name(), field.Enum().Values().ByNumber(v.Enum()).Name())
	}
	return fmt.Sprintf(" %s=%v", field.Name(), v.Interface())
}

// mayHoldSecret is for a request that has not been checked yet. A URL with credentials in it is not valid.
func mayHoldSecret(field protoreflect.Name, text string) bool {
	_, err := blob.ParseURL(text)
	return err != nil && (field == "url" || strings.Contains(text, "://"))
}

func (inc *incarnation) noteJob(job *api.Job, what string) {
	message := fmt.Sprintf("%s %d %s: %s", job.Kind, job.Id, what, job.Description)
	if job.Error != nil {
		message += ": " + job.Error.Message
	}
	if job.Kind == api.KindBackup {
		// A schedule may run one every few seconds. One that was asked for also has its order.
		inc.events.Count(eventlog.Job, job.Author, what+job.Description, message)
		return
	}
	inc.events.Note(eventlog.Job, job.Author, message)
}

// storeEvents begins once the node has been admitted.
func (inc *incarnation) storeEvents(ctx context.Context) {
	select {
	case <-inc.registered:
		inc.events.Run(ctx, inc.db, wire.NodeOf(inc.identity.Store))
	case <-ctx.Done():
	}
}

func (inc *incarnation) sweepEvents(ctx context.Context) {
	pace.Every(ctx, sweepEventsEvery, func() {
		if !inc.speaksForAll() {
			return
		}
		if err := eventlog.Sweep(ctx, inc.db); err != nil && ctx.Err() == nil {
			inc.log.Warn("cannot delete old events", "error", err)
		}
	})
}

// speaksForAll reports whether this is the live node with the lowest number, which does what one node should do for all.
func (inc *incarnation) speaksForAll() bool {
	for _, store := range inc.members.Stores() {
		if wire.NodeOf(store) < wire.NodeOf(inc.identity.Store) && inc.members.Live(store) {
			return false
		}
	}
	return true
}
