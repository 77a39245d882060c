package gateway

import (
	"cmp"
	"encoding/hex"
	"net/http"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// idSpaceHeader names whose own transaction IDs a request means, and in an answer those of the connection's certificate.
const idSpaceHeader = "Waybill-Id-Space"

var errIDSpace = api.Errorf(api.Code_REFUSED, "%s", auth.OtherIDs)

func idSpaceOf(caller auth.Caller) string {
	return cmp.Or(hex.EncodeToString(caller.IDSpace()), "shared")
}

// NameIDSpace tells a caller over TLS whose own transaction IDs its certificate has. Without TLS all callers have the same.
func NameIDSpace(w http.ResponseWriter, r *http.Request) {
	if r.TLS != nil {
		w.Header().Set(idSpaceHeader, idSpaceOf(auth.CallerOn(r.TLS)))
	}
}

// checkIDSpace refuses a request whose ID would name another transaction than its caller means.
func checkIDSpace(r *http.Request) error {
	if meant := r.Header.Get(idSpaceHeader); meant != "" && meant != idSpaceOf(auth.CallerOf(r.Context())) {
		return errIDSpace
	}
	return nil
}
