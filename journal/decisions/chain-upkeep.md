# Looking after chains: holds, expiry, stripes and keys

The options on this page were reasoned, not measured.

## The hold of a running backup

A chain was protected only once a link was published. A full backup starts at the oldest time that the cluster has, so
any collection during it would fail it.

| Option | Verdict |
|---|---|
| Hold from each running job's creation | Misses just this case: a full backup reads from far below its creation |
| A row for each running backup | An owner that was replaced can write it after the job has ended, and then it never goes |
| The draft in the job's checkpoint | Chosen. It is fenced already, and ends with the job |

A collection may have read the holds just before one was saved. Closing that would take a handshake with every range.
Instead the export fails, as it must anyway, and the full backup picks a later start.

After seven days a chain's hold slides forward and does not end. Ending it would free space sooner, but an outage of eight
days would then leave a gap of seven days and not one. A running backup's hold does not slide, or it would overtake itself.

## Resuming

The receipts of 60,000 ranges do not fit a checkpoint, which is one row. The owner saves them beside the objects once a
second, so a short backup saves none.

That made an old rule unsafe: the loser of a race deleted its own attempt's objects. Now two owners share one attempt, and
the winner's manifest may refer to objects that the loser wrote. So a manifest lists its writers, and objects are deleted
only by that list, after publication.

That was still wrong, and the fault suite found it. An owner was paused with its manifest in flight, another backup started a new
chain, and the adopter published there and deleted the job's other objects. Then the first manifest landed, and its link was
damaged for good. We had assumed that a job leaves a place only when that is taken. Now it must: once a manifest may have been
sent, the job keeps to that place until put-if-absent has decided it.

## Expiry

At first chains went whole, because merged links are safe to use precisely in that nothing depends on them. But then a
chain that is never renewed frees nothing, and a weekly one keeps up to a week too much.

| To drop a chain's early links | Verdict |
|---|---|
| Republish the later links as a new chain | Every hash changes under running restores, and a backup can add a link to the old one meanwhile |
| Keep all manifests, and mark a merged link as the floor | Hourly links leave 8,760 manifests a year for every reader to load. A merged link may also have rotted unseen |
| A *base*: a new manifest with the last dropped link's number and hash | Chosen. The next link's `parent` still matches, so nothing else is rewritten |

A base is always written afresh, which checks every block that it takes. At first its upload was trusted as a backup's is, but
a backup that was stored badly destroys nothing. Now an expiry reads back the chain that takes over before it gives anything up. It does not
read later chains: nothing that it deletes could help them, and each has its turn.

A base's head marker stays, or a lost base that no link
follows would make an older chain the latest. Deleting manifests frees their names, so a slow backup could publish into an
expired place and report a link that no reader sees. Its pin therefore names that place.

The list of running jobs cannot protect a restore, which usually runs in another cluster. So a job puts a pin beside the
backup. There is no lock: each side writes its own file and then looks for the other's. If both see each other, the chain is
marked but keeps its files, and the job fails cleanly. Taking the marker back was rejected, since a second expiry may already be
deleting.

"Delete what no manifest refers to" would destroy the objects of a link whose manifest is lost and could be put back, and of
one whose manifest is still on its way. A grace period only makes the second rare. Objects go when their job has failed
without ever sending a manifest, or another link holds the place that it aimed at. That is why a failed job keeps its checkpoint.

## A compaction's late manifest

A compaction that failed, was cancelled or changed owner deleted the objects that no merged link referred to. A manifest still
on its way then landed without them. With bases, the same race would lose data.

Sparing all of such a job's objects until the name is taken would keep a copy of the whole chain for good, since the same
run may never be merged again. So the job finishes what it began: it stores a copy of the manifest, notes that in its checkpoint,
and publishes from the copy. A new owner, or the undoing of the job, publishes every noted copy before it deletes anything.

Reading the code for this showed a second way. An owner that was paused after loading the chain could wake and delete what its
successor had published since. A sweep now lists the objects, then proves by a save that it still owns the job, and deletes only those.

## Stripes

A reference could have named its server. Then a chain could never be moved, or copied into one directory. The object's name
picks the server instead, and a reader asks the others only after a sure "absent".

## Encryption

| Option | Verdict |
|---|---|
| A streaming format such as age for whole objects | A ranged read needs the object's header and size first, and a long chain's restore makes thousands of them |
| One key for all blocks | Every reader and worker must be handed the key, and nonces must be managed |
| A random key for each block, kept in its reference | Chosen. Only manifests need the user's key. It costs 50 bytes a block |

The cipher is the standard library's AES-GCM. Encryption is asked for in the URL and not recorded on the server, so whoever
controls the server cannot turn it off.

## A real S3 server

The tests of `archive`, `restore` and the command line passed against versitygw 1.8.0, behind a proxy that fails one request
in 29. The one failure was a test's own: it counted the new progress files as exports, and only the slower server made a
backup last long enough to write one.

A second conditional write being refused does not show that it is atomic. The project's survey found a server that passes
that check and lets several racing writes win in 29 rounds of 30. So a URL's first backup runs three races of eight.
