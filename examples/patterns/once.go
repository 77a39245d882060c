package main

import (
	"context"
	"errors"

	"github.com/tallowmere/waybill"
)

// charge applies once, however often it is called with one request's ID while that is remembered.
func charge(ctx context.Context, db *waybill.DB, request, account string, cents int64) error {
	_, err := db.Exec(ctx, waybill.NewTxn().WithID(request).Add([]byte("balance/"+account), cents))
	return err
}

// chargeInvoice applies once for good, since the invoice's own row says that it has.
func chargeInvoice(ctx context.Context, db *waybill.DB, invoice, account string, cents int64) error {
	key := []byte("invoice/" + invoice)
	_, err := db.Exec(ctx, waybill.NewTxn().IfAbsent(key).Put(key, []byte(account)).Add([]byte("balance/"+account), cents))
	if errors.Is(err, waybill.ErrConditionFailed) {
		return nil
	}
	return err
}
