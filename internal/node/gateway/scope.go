package gateway

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// checkScope refuses a request that names keys outside its caller's scope (W2). It takes every field of bytes but a value
// for a key, so a field that is added later is checked too.
func checkScope(ctx context.Context, req proto.Message) error {
	caller := auth.CallerOf(ctx)
	if caller.Scope == nil {
		return nil
	}
	return auth.Report(ctx, checkKeys(caller, req.ProtoReflect()))
}

var spanMessage = (*api.KeySpan)(nil).ProtoReflect().Descriptor()

func checkKeys(caller auth.Caller, m protoreflect.Message) (err error) {
	needed := auth.Read
	switch known := m.Interface().(type) {
	case *api.KeySpan:
		return caller.May(needed, keys.UserSpan(known.GetFrom(), known.GetTo()))
	case *api.TxnRequest_Write:
		needed = auth.Write
	}
	fields := m.Descriptor().Fields()
	for i := 0; i < fields.Len() && err == nil; i++ {
		field := fields.Get(i)
		check := func(v protoreflect.Value) error { return checkKeys(caller, v.Message()) }
		if field.Kind() == protoreflect.BytesKind && field.Name() != "value" {
			check = func(v protoreflect.Value) error { return caller.May(needed, span.Span{Start: keys.User(v.Bytes())}) }
		} else if field.Message() == nil {
			continue
		}
		switch {
		case field.IsList():
			for list, j := m.Get(field).List(), 0; j < list.Len(); j++ {
				err = cmp.Or(err, check(list.Get(j)))
			}
		case m.Has(field) || field.Message() == spanMessage && field.ContainingOneof() == nil: // An absent span is all keys.
			err = check(m.Get(field))
		}
	}
	return err
}
