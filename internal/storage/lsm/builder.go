package lsm

import (
	"bytes"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
)

const (
	// maxTableKeys bounds the memory that a table's filter takes to make.
	maxTableKeys = 2 << 20
	// Syncing as a table grows keeps one large sync from holding up those of others.
	bytesPerSync = 1 << 20
)

// These are the categories with which compactions create their tables. A disk may refuse them before others.
const (
	CompactionWrites vfs.DiskWriteCategory = "compaction"
	// ReclaimWrites is for those that rewrite one table or slice only to free space.
	ReclaimWrites vfs.DiskWriteCategory = "reclaim"
)

// Builder writes entries to new tables, which are no part of the tree until Replace takes them.
type Builder struct {
	db         *DB
	tableBytes int64
	blockBytes int
	// folders has the filters list those. The lowest run has nearly every folder that is asked for, so its filters do not.
	folders  bool
	category vfs.DiskWriteCategory
	made     []slice

	// The rest describes the table that is being written, if w is not nil.
	w      *table.Writer
	file   vfs.File
	raw    *diskspace.DoublingFile
	number uint64
	first  []byte
}

// NewBuilder returns an empty builder. The caller must Discard it.
func (db *DB) NewBuilder() *Builder {
	return &Builder{db: db, tableBytes: min(db.opts.BufferBytes, db.rewritable.Load()), blockBytes: db.BlockBytes(), category: vfs.WriteCategoryUnspecified}
}

// Add copies an entry, which must sort after all before it. Only Discard may follow an error.
func (b *Builder) Add(e entry.Entry) error {
	if err := b.prepare(e.Key()); err != nil {
		return err
	}
	b.w.Add(e)
	return b.w.Err()
}

// prepare makes sure of a table that has room for key.
func (b *Builder) prepare(key []byte) error {
	if b.w != nil && (b.w.Size() >= b.tableBytes || b.w.Keys() >= maxTableKeys) && !bytes.Equal(b.w.LastKey(), key) {
		if err := b.Finish(); err != nil {
			return err
		}
	}
	if b.w == nil {
		b.number = b.db.lastFile.Add(1)
		file, err := b.db.opts.FS.Create(b.db.tablePath(b.number), b.category)
		if err != nil {
			return err
		}
		if b.raw = (&diskspace.DoublingFile{File: file}); b.category == CompactionWrites || b.category == ReclaimWrites {
			b.raw.Disk = b.db.opts.Disk
		}
		b.file = vfs.NewSyncingFile(b.raw, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
		b.w, b.first = table.NewWriter(b.file, b.blockBytes), bytes.Clone(key)
		if b.folders {
			b.w.ListFolders()
		}
	}
	return nil
}

// Finish makes what has been added durable.
func (b *Builder) Finish() error {
	if b.w == nil {
		return nil
	}
	keys := span.Span{Start: b.first, End: span.Next(b.w.LastKey())}
	info, err := b.w.Finish()
	if err == nil {
		err = b.file.SyncData()
	}
	f := b.db.newFile(b.number, info)
	f.made, b.w, b.made = time.Now(), nil, append(b.made, slice{keys, f, info.DataBytes})
	return errors.Join(err, b.file.Close())
}

// take hands over the finished tables.
func (b *Builder) take() (made []slice) {
	made, b.made = b.made, nil
	return made
}

// Discard removes the tables that the tree has not taken.
func (b *Builder) Discard() {
	if b.w != nil {
		_ = b.file.Close() // its content no longer matters
		b.w, b.made = nil, append(b.made, slice{file: b.db.newFile(b.number, table.Info{FileBytes: b.raw.Bytes})})
	}
	for _, s := range b.take() {
		b.db.remove(s.file)
	}
}
