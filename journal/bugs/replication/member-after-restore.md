# Members after a restore of the cluster

**Found by** a review of [model delivery](../../decisions/model-delivery.md). Neither case was changed.

**A running member refuses the restored cluster until it restarts.** It sees older versions, or other digests under known
numbers. A deposed leader or a cluster that lost its log sends the same, and refusing that is the promise that a member never
trains on an older version. Accepting it needs a statement that the operator signs, which is a new protocol.

**If the backup has no promotion, a member keeps the model file of the discarded history.** The member could delete the file
when its first linearizable read arrives without a promotion. But after the loss of every replica's disk, the members' files may
be the only copies, and their banks score with them. The next promotion replaces the file.

No rule at the member fixes this. A restore of a backup without a promotion looks the same whether the operator wanted to discard the model or has
lost it, and the protocol has no request that withdraws a promotion. Deleting or renaming the file stops the bank's scoring in the second case.
