package main

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"os"

	"github.com/tallowmere/waybill"
)

// purge imports rows and purges them, with no traffic. Their values are short, since those cost only the import.
func (b *bench) purge(ctx context.Context) error {
	w, err := b.StartWaybill(ctx, false)
	if err != nil {
		return err
	}
	defer w.Close()
	if err := withFile(func(file *bufio.Writer) {
		random := rand.New(rand.NewPCG(b.seed, 0))
		fmt.Fprintln(file, "key,value")
		for i := range b.rows {
			fmt.Fprintf(file, "%s,%s\n", bulkKey(bulkPrefix, i), bulkValue(random, 64))
		}
	}, func(file *os.File) error {
		return costed("waybill", "import", w, func() error {
			return errorOf(w.DB.ImportFiles(ctx, []string{file.Name()}, waybill.ImportOptions{}))
		})
	}); err != nil {
		return err
	}
	var purged waybill.ImportResult
	if err := costed("waybill", "purge", w, func() (err error) {
		purged, err = w.DB.Purge(ctx, waybill.Prefix(bulkPrefix), waybill.PurgeOptions{})
		return err
	}); err != nil {
		return err
	}
	left, err := w.DB.Count(ctx, waybill.Prefix(bulkPrefix))
	if err == nil && (left > 0 || purged.Deleted != uint64(b.rows)) {
		return fmt.Errorf("the purge deleted %d rows and left %d, so no figure counts", purged.Deleted, left)
	}
	return err
}
