package holder

import (
	"time"

	"github.com/tallowmere/waybill/internal/ranges/command"
)

// A long run may itself keep its holder so busy that the lease lapses, and would then lose its locks each time (X10). So while
// any are being renewed, the holder notes them in the log. Whichever replica follows it begins with the last note.

// noteEvery is no shorter since a note takes a look at every lock, and those may be a million.
const noteEvery = time.Second

// noteLocks proposes a note if one is due. The last one is empty.
func (h *core) noteLocks(mono time.Duration) {
	if mono < h.noteDue || h.pause != nil {
		return
	}
	if locks := h.txns.Carried(mono, false); locks != nil {
		h.noteDue = mono + noteEvery
		h.propose(&proposal{command: &command.Command{Locks: locks}})
	} else if h.noteDue != 0 && !h.txns.HasInherited(mono) {
		h.noteDue = 0
		h.propose(&proposal{command: &command.Command{Locks: &command.Locks{}}})
	}
}
