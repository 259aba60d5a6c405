# Keyrings and tokens name their cluster

## The problem

A model that tried a first deployment endorsed two clusters with one root key. A phone of A that once reached B saved B's keyring, whose number was higher, and refused A for good. B's keys were also good for A's phones, so a test cluster could speak for the real one. And a token worked on both clusters if both trusted the maker's key.

## The id

| Choice | Why not |
|---|---|
| A name that the operator types | Two clusters set up from one script get the same one. |
| The storage nodes' cluster id | A restore changes it. |
| A random id in the ledger | Stored clusters need a migration, and the keyrings that phones have saved say nothing. |
| **The start of the first manifest key** | Chosen. It outlives restores and changes of keys, and every keyring ever signed holds it, as the first earlier key. |

The first plan stopped there, with no new field. But a thief who writes to the ledger can change the first key, and the keyring that should shut the thief out would then look like another cluster's. So new keyrings state the id, and each takes it from the one before. If the thief deletes that too, the note beside the root key makes `keys replace` stop and ask for `--cluster`.

## The phone

A phone could have kept a highest number for each cluster, and followed both. That ends the lock-out, but a leaked key of B would then be good for a phone that has only known A. So it stays with one cluster: the app's, or else the first that it sees. Phones of 0.4.0 cannot tell, so `keys endorse` refuses a root's second cluster by default. One that the root already vouches for only gets a warning, since `keys replace` must work in an emergency.

## Tokens

A server refuses a token that names another cluster, and takes one that names none, as all existing ones do. Refusing those would stop every phone at the upgrade. The safe default is therefore in the signer: `layerfold token` does not make a maker's token without an id unless given `--cluster any`. An operator's token is named when an aggregator answers, and is made anyway when none does, because `certs` gives each cluster its own operator key.

The tokens that commands make for one call are not named. Their only source for the id would be the server that they are about to be sent to.
