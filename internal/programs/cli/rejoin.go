package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/statefile"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

func (a *app) rejoin(ctx context.Context, db *waybill.DB, url, file string) error {
	var options waybill.RejoinOptions
	if file != "" {
		// A path that cannot be written fails before any write is stopped.
		draft, err := os.CreateTemp(filepath.Dir(file), filepath.Base(file)+".*.partial")
		if err != nil {
			return api.Errorf(api.Code_INVALID, "the file for --given-up cannot be made: %v", err)
		}
		defer os.Remove(draft.Name())
		defer draft.Close()
		if _, err := os.Lstat(file); err == nil && !follows(ctx, db) {
			return api.Errorf(api.Code_ALREADY_EXISTS, "%s exists, and may be the only copy of what an earlier rejoin gave up: name another file", file)
		}
		options.Save = func(givenUp iter.Seq2[waybill.Event, error]) error { return saveFeed(draft, file, givenUp) }
	}
	r, err := db.Rejoin(ctx, url, options)
	if err != nil {
		return err
	}
	text := "nothing was given up"
	if r.GivenUp > 0 {
		text = fmt.Sprintf("%d later versions were given up, and are in %s", r.GivenUp, either(r.Repeated, "the file of the first order", file))
	}
	return a.print(apijson.Object{}.With("job", r.Job).With("given_up", r.GivenUp).Time("shared", uint64(r.Shared)),
		"job %d follows the backup from %s; %s", r.Job, showTime(r.Shared), text)
}

// follows reports whether the cluster is known to be a standby. A rejoin is then a repeat, which saves nothing.
func follows(ctx context.Context, db *waybill.DB) bool {
	status, err := db.Standby(ctx)
	return err == nil && status.State != "promoted"
}

// saveFeed gives the draft its name only once it is whole and durable.
func saveFeed(draft *os.File, name string, events iter.Seq2[waybill.Event, error]) error {
	out := bufio.NewWriterSize(draft, 64<<10)
	for e, err := range events {
		if e.Resolved == 0 {
			e.Cursor = "" // It would take the version's place.
		}
		if err == nil {
			err = apijson.Write(out, changeObject(e))
		}
		if err != nil {
			return err
		}
	}
	if err := errors.Join(out.Flush(), draft.Sync()); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), name); err != nil {
		return err
	}
	return statefile.SyncDir(vfs.Default, filepath.Dir(name))
}
