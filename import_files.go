package waybill

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/input"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
)

// ImportFiles is [DB.ImportRows] for Parquet files, and for CSV and JSON Lines, plain or compressed. This program reads
// local files, and the cluster reads those named by an s3:// URL, with its own credentials.
// A file that changes before its last reading has ended fails the import.
//
// A pipe ends alike whether its producer has finished or died, so it is refused without [ImportOptions.Rows],
// [ImportOptions.Hold] or [ImportOptions.TrustPipe]. [DB.ImportCommand] needs none of them.
func (db *DB) ImportFiles(ctx context.Context, files []string, opts ImportOptions) (ImportResult, error) {
	spec := opts.spec()
	format, err := source.NewFormat(spec.Format)
	if err != nil {
		return ImportResult{}, err
	}
	var read produceRows
	var pipes []os.FileInfo
	found := map[string]os.FileInfo{}
	opts.Repeatable = true
	for _, name := range files {
		local := !strings.Contains(name, "://")
		spec.Inputs = append(spec.Inputs, &api.ImportSpec_Input{Name: strings.ToValidUTF8(name, "\uFFFD"), Streamed: local})
		if !local {
			continue
		}
		info, err := os.Stat(name)
		if err != nil {
			return ImportResult{}, api.Errorf(api.Code_INVALID, "%v", err)
		}
		found[name] = info
		if mayBeCut(info, spec) && opts.Rows == nil && !opts.TrustPipe && !opts.DryRun {
			return ImportResult{}, api.Errorf(api.Code_INVALID, "%s is a pipe, whose end does not show that its producer finished; run the producer with --from-command CMD, "+
				"give the number of rows with --rows N, pass --hold and commit once the producer has succeeded, or take the risk with --trust-pipe", name)
		}
		// A pipe cannot be read twice, and two readers would each get pieces of it.
		if !info.Mode().IsRegular() || strings.HasPrefix(name, "/dev/") {
			if slices.ContainsFunc(pipes, func(other os.FileInfo) bool { return os.SameFile(other, info) }) {
				return ImportResult{}, api.Errorf(api.Code_INVALID, "%s is named twice, and can be read only once", name)
			}
			pipes, opts.Repeatable = append(pipes, info), false
		}
		read = counted(opts.Rows, func(ctx context.Context, emit emitRows) error {
			return readFiles(ctx, files, found, spec, format, emit)
		})
	}
	if opts.Rows != nil && spec.HasURL() {
		return ImportResult{}, api.Errorf(api.Code_INVALID, "--rows cannot count the rows of a URL, which the nodes read; pass --hold, and check the count before you commit")
	}
	return db.runImport(ctx, spec, opts, read)
}

// ImportCommand is [DB.ImportFiles] for the standard output of a program, which it starts. The import fails unless the
// program succeeds, and kills it if it fails first. The job's record does not have the arguments, which may be secret.
func (db *DB) ImportCommand(ctx context.Context, cmd *exec.Cmd, opts ImportOptions) (ImportResult, error) {
	const name = "the command's output"
	spec := opts.spec(&api.ImportSpec_Input{Name: name, Streamed: true})
	format, err := source.NewFormat(spec.Format)
	if err != nil {
		return ImportResult{}, err
	}
	opts.Repeatable = false
	return db.runImport(ctx, spec, opts, counted(opts.Rows, func(ctx context.Context, emit emitRows) error {
		ctx, kill := context.WithCancel(ctx)
		defer kill()
		output := input.Command(ctx, cmd)
		defer output.Close()
		return format.Read(source.Input{Name: name, Emit: emit}, output)
	}))
}

// mayBeCut reports whether an import would commit a file whose writer may have died. Whoever commits a held one vouches for that.
func mayBeCut(file os.FileInfo, spec *api.ImportSpec) bool {
	return !file.Mode().IsRegular() && !file.IsDir() && !spec.Hold
}

// counted fails an input that has not exactly the wanted number of rows, unless that is nil.
func counted(want *uint64, produce produceRows) produceRows {
	if want == nil {
		return produce
	}
	return func(ctx context.Context, emit emitRows) error {
		var rows atomic.Uint64
		err := produce(ctx, func(batch *api.ImportRows) error {
			rows.Add(uint64(len(batch.Lines)))
			return emit(batch)
		})
		if err == nil && rows.Load() != *want {
			return api.Errorf(api.Code_INVALID, "the input has %d rows, and --rows says %d, so nothing was imported; a header is no row", rows.Load(), *want)
		}
		return err
	}
}

// readFiles reads the local files, each of which must still be as it was found.
func readFiles(ctx context.Context, files []string, found map[string]os.FileInfo, spec *api.ImportSpec, format *source.Format, emit emitRows) error {
	const filesAtOnce = 4
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(filesAtOnce)
	for i, in := range spec.Inputs {
		if !in.Streamed {
			continue
		}
		group.Go(func() error {
			file := input.OpenUnchanged(ctx, files[i], found[files[i]])
			defer file.Close()
			return format.Read(source.Input{
				Index: uint32(i), Name: in.Name, Emit: emit, MayBeCut: mayBeCut(found[files[i]], spec), Seek: input.Seeker(ctx, files[i], found[files[i]]),
			}, file)
		})
	}
	return group.Wait()
}
