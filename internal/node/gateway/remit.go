package gateway

import (
	"context"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// inspect sees every request that comes alone, once it is decoded, and returns when that may start.
func (s *service) inspect(ctx context.Context, caller auth.Caller, req proto.Message) error {
	if err := s.checkRemit(ctx, caller, req); err != nil {
		return err
	}
	return s.awaitTurn(ctx, req)
}

// checkRemit sees every request. It refuses one that names keys outside its caller's remit (W2).
func (s *service) checkRemit(ctx context.Context, caller auth.Caller, req proto.Message) error {
	s.sample(ctx, req)
	if caller.Remit == nil {
		return nil
	}
	return auth.Report(ctx, visitKeys(req.ProtoReflect(), caller.May))
}

var spanMessage = (*api.KeySpan)(nil).ProtoReflect().Descriptor()

// visitKeys takes every field of bytes but a value for a key, so a field that is added later is checked too. It ends at the first error.
func visitKeys(m protoreflect.Message, visit func(needed auth.Role, reach span.Span) error) (err error) {
	needed := auth.Read
	switch known := m.Interface().(type) {
	case *api.KeySpan:
		return visit(needed, keys.UserSpan(known.GetFrom(), known.GetTo()))
	case *wire.IndexQuery, *wire.RefreshLookup, *wire.KeepLookups: // They name no keys. The lookup asks about those of their index.
		return nil
	case *api.TxnRequest_Write:
		needed = auth.Write
	}
	fields := m.Descriptor().Fields()
	for i := 0; i < fields.Len() && err == nil; i++ {
		field := fields.Get(i)
		check := func(v protoreflect.Value) error { return visitKeys(v.Message(), visit) }
		if field.Kind() == protoreflect.BytesKind && field.Name() != "value" {
			check = func(v protoreflect.Value) error { return visit(needed, span.Span{Start: keys.User(v.Bytes())}) }
		} else if field.Message() == nil {
			continue
		}
		switch {
		case field.IsList():
			for list, j := m.Get(field).List(), 0; j < list.Len() && err == nil; j++ {
				err = check(list.Get(j))
			}
		case m.Has(field) || field.Message() == spanMessage && field.ContainingOneof() == nil: // An absent span is all keys.
			err = check(m.Get(field))
		}
	}
	return err
}
