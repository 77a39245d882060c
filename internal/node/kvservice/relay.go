package kvservice

import (
	"github.com/tallowmere/waybill/api/wire"
)

// passedOn reports whether a get has gone on to its holder. It takes none of this node's budget, since it waits for the holder's credit.
func (st *stream) passedOn(encoded []byte) bool {
	get := wire.ParseGet(encoded)
	// The directory may take half a second to hear of a lease that has come here.
	s := st.server
	return peekable(wire.PlainGet{Key: get.Key}) && s.store.Lookup(get.Key, false).GetHolder() != s.node.Self && s.router.PassGet(get, st)
}

// Passed implements [route.GetSource]. Without an answer, the client is sent to the holder itself.
func (st *stream) Passed(id uint64, answer wire.Answer) {
	if answer.IsFound && !st.out.overflows(len(answer.Bytes)) {
		st.out.addPassed(id, answer.Found())
		return
	}
	resp := &wire.Response{}
	switch {
	case answer.IsFound:
		resp.Error = errOverflow
	case answer.Bytes == nil || resp.UnmarshalVT(answer.Bytes) != nil:
		resp = &wire.Response{Redirect: true}
	}
	st.respond(id, true, share{}, resp)
}
