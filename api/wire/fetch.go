package wire

import "context"

// FetchSource answers one Fetch. It gives send the answer in pieces, none of which is empty or kept.
type FetchSource func(req *Fetch, send func(piece []byte) error) error

// Fetcher gets the answer to a Fetch from a store. take must not keep the piece that it is given.
type Fetcher func(ctx context.Context, from StoreID, req *Fetch, take func(piece []byte) error) error
