# 302. The headline restore had next to no increments, and did not say so

**How it showed.** The README said that 2 TB was restored from 170 links in six minutes. The 169 incrementals had 0.7 GB in all, on a full backup of 622 GB, and 2 TB counted replicas.
The chains that Waybill is meant for have increments that outweigh the full backup.

**Fix.** The README and the fleet's page give those sizes, and say that the estimate for 40 TB is of a full backup alone.
