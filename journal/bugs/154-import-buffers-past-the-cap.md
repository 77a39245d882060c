# Bug 154: an import's windows and buffers took no account of the node's cap

**Seen as** three nodes under `ulimit -d` of 1 GiB that all died of one import of twelve files packed by `zstd --long`. Found by an independent trial of the clients.

**Cause.** Each file got a new zstd decoder, with a window of up to 128 MiB, and a node ran four sorts of 160 MiB, whatever its cap. Under `ulimit -d` there is a second cause:
an allocation that fits no hole in the heap maps more memory, which counts for good.

**Fix.** Imports have shares of the heap's limit: a third for sorts' buffers, a quarter for zstd's windows and an eighth for [parsing](155-import-wide-records.md). Work waits for its share.
Each decoder counts as the largest window, since any later frame may ask for it, and decoders are used again. Under a `ulimit -d` of less than 2 GiB no buffer or window is over 16 MiB.

**What failed on the way.** The shares alone let the trial's import through. But after other imports had spread over the heap, one window of 128 MiB took what was mapped from 1,010 to 1,145 MB.
Fewer sorts would have been simpler than shared workers, but one slow upload would then hold up all others.

**Cost.** Under such a `ulimit -d`, an `s3://` file with a larger window is refused; the message names the ways on. Small nodes sort with fewer workers. A zstd file is decoded on one core.

**Not shown.** Twelve imports at once of 150 MB each, of several kinds, left up to 1,002 of 1,049 MB mapped. The limit on data stays a tight cap.

**Tests.** `TestFilesTakeTurnsWhereTheRoomHoldsOne`, `TestOneWindowServesFileAfterFile`, `TestWindowThatIsTooLargeAPieceIsRefusedInAnyFrame`, `TestSortersShareTheirWorkers`.
