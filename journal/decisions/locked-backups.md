# Backups that the cluster's credentials cannot destroy

## The problem

Whoever has a node's credentials can delete its backups. A bucket's default retention does not suffice: a full backup's lock ends while later links still need it.
And a lock keeps only bytes. The same credentials can hide a locked file behind a delete marker, put a new version over it, or add a marker of expiry, a base or a note of damage.

## Locking

| Option | Verdict |
|---|---|
| A header on each upload | It saves one request a file. But a failed job's objects would stay for years, and the date could not follow a chain that goes on |
| Lock each new link for `D`, and extend all before it | A million requests for each link of a 40 TB chain |
| **After publishing, lock the link to its chain's one date,** which allows for 1.25 times `--full-every` | Chosen. A file is usually locked once. A chain that outlives the allowance, or a longer `--lock`, has all its files locked again |

The schedule's row notes which links are locked. Reading that from the manifests' own locks was the first idea, but a bucket's default retention locks a manifest for longer than its objects, and would pass for ours.

A link is unlocked between its publication and the end of its job, and so is a joined link (bug 4080). Merged links are not locked, since no time needs them.
At 64 requests at once and 30 ms each, a full backup of 600,000 objects takes five minutes to lock. That is arithmetic, and was not measured.

## Reading

| Option | Verdict |
|---|---|
| Look behind a delete marker whenever a file is missing | It does nothing against a new version or a forged marker, and brings back notes of damage that was mended |
| Always read a name's first version | A URL that was emptied and used again would mix two chains. Forged files are first versions too |
| **Read the bucket as it stood at a time,** `stored_at` | Chosen. The server stamps each version, so nothing later can change that view, and it is a state that readers really saw |

The price is that an operator must name the time, and that each object takes one more request, for its versions.

`test/locks` runs against MinIO with compliance locks. With all rights it deletes every version that it can, overwrites or hides the rest, and marks both chains as expired. Each time then restores exactly.
Amazon's own S3 was not tried.
