# A restored model's release was refused

**Found by.** A model testing the phones through a restore.

**How it showed.** A restore brought back a model that had been deleted and replaced. Both clients refused its releases until they had a new token.

**Cause.** [The guard against replays](a-deleted-models-release-could-be-replayed.md) refused every release of that model under the same token.

**Fix.** A restore numbers releases from the time in milliseconds, so one that is over 1,000 above the last seen is taken. Taking any higher number would let in a release from before the deletion that someone had held back.

**Test.** The scene `a_deleted_models_release_is_not_taken_again`, which both clients replay.

**Cost.** None.
