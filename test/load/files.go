package load

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/history"
)

const (
	// shelfRows is how many keys a shelf has. A shelf is a span that only imports of files write.
	shelfRows = 120
	// importsPerShelf is about how many imports go by before the shelves in use move on.
	importsPerShelf = 3
)

// importFiles imports several files from blob storage, which different nodes read, and whose keys
// interleave and repeat. Their shelf is empty, or has seen other imports, aborted ones among them.
func (c *client) importFiles(ctx context.Context) {
	ctx, cancel := c.job(ctx)
	defer cancel()
	op := c.recorder.Begin(history.Import, "import-files")
	options := waybill.ImportOptions{Hold: !c.oneIn(3), OnExisting: waybill.ReplaceExisting, OnDuplicate: waybill.KeepFirst}
	if op.OnExisting = history.ReplaceExisting; c.oneIn(2) {
		op.OnExisting, options.OnExisting = history.SkipExisting, waybill.SkipExisting
	}
	files := c.planFiles(op)
	if c.oneIn(2) {
		options.OnDuplicate = waybill.KeepLast
		slices.Reverse(files)
	}
	var urls []string
	for i, lines := range files {
		url, err := c.Wide.Upload(ctx, fmt.Sprintf("%d-%d.csv", op.ID, i), append([]byte("key,value\n"), lines...))
		if err != nil {
			c.end(op, 0, err)
			return
		}
		urls = append(urls, url)
	}
	c.Before(Moment{Step: Decision, Key: op.Writes[0].Key})
	result, err := c.db.ImportFiles(ctx, urls, options)
	c.endImport(ctx, op, options, result, err)
}

// planFiles deals rows out to files. The first row is a sentinel, and a key's first file has the value that counts.
func (c *client) planFiles(op *history.Op) [][]byte {
	shelf := c.shelf(c.shelved.Add(1)/importsPerShelf + c.Uint64N(2))
	keys := []string{fmt.Sprintf("%simport-%d", shelf, op.ID)}
	for _, n := range c.Perm(shelfRows)[:1+c.IntN(shelfRows)] {
		keys = append(keys, fmt.Sprintf("%s%03d", shelf, n))
	}
	files, longest := make([][]byte, 2+c.IntN(6)), 400
	if c.oneIn(5) {
		longest = 32 << 10 // so that the nodes store the rows as files
	}
	for i, key := range keys {
		w := history.Write{Verb: history.Put, Key: key, Value: c.padded(value(op, i), 1+c.IntN(longest))}
		op.Writes = append(op.Writes, w)
		n := c.IntN(len(files))
		files[n] = fmt.Appendf(files[n], "%s,%s\n", key, w.Value)
		if n += 1 + c.IntN(len(files)); n < len(files) {
			files[n] = fmt.Appendf(files[n], "%s,repeat of %s\n", key, value(op, i))
		}
	}
	return files
}

func (c *client) shelf(n uint64) string { return fmt.Sprintf("%sshelf/%05d/", c.keys.data().From, n) }

// restoreShelves restores the shelves that were in use lately.
func (c *client) restoreShelves(ctx context.Context) {
	ctx, cancel := c.job(ctx)
	defer cancel()
	if at, next := c.coveredTime(), c.shelved.Load()/importsPerShelf+2; at != 0 {
		_ = c.restoreWith(ctx, history.Span{From: c.shelf(max(next, 6) - 6), To: c.shelf(next)}, at, c.oneIn(2)) // the record has the error
	}
}
