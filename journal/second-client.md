# A second client, from the document alone

## The problem

Phone teams will not read Python. The Python client shares its message types with the server, so it cannot show that the
document is enough.

## What was done

`examples/java/` was written from the first draft of `docs/protocol.md`, before reading the protocol's source and before
a server existed. It has its own BLAKE3, JSON and safetensors code. It completed a round, unchanged, the first time that it
met a server. The draft had still left these open, and the document now answers them:

| Gap | What a client would have done |
|---|---|
| safetensors was named, but not described or linked. | Guessed whether the header needs padding. The Java client sends none. |
| No test vectors. | Found a wrong hash only as `digest_mismatch`. |
| The encoding of the manifest key. | Java wants DER, and the document gave bare hex. |
| Nothing said to compare the manifest's version with the invitation's. | Accepted an old manifest with a good signature. |
| No wait was given for failures without `retry_after_s`, and no time to give up. | Retried in a tight loop, or for ever. |
| Without `Expect: 100-continue`, `too_large` may arrive as a broken connection. | Been told `not_received`, and sent it again. |
| After a cut, "ask any server". | Lost the bytes that the first server held. |
| The range of `budget`, and whether `Content-Type` is needed. | Guessed. |

## The one that it missed

The client held version numbers in an `int`, and passed its tests. The [rehearsal](operations-rehearsal.md) then restored a
backup, and printed version 1799161373665. The document had said that versions rise, but not how far. Every app with the
same guess would have broken on the day of a disaster recovery. The client now uses `long`, and a test runs it against a
restored cluster.

## Rules that came later

The protocol then gained a keyring and a precedence for resent uploads, and the Java client followed neither. Its tests now replace the keys twice in one round, replace the authority, and cut an upload twice before a server goes silent.

Writing them showed a gap in the document. It said to check in again after `key_revoked`, and not what to do with the update. Both clients kept asking with the old ticket until it was `stale`, so `keys replace` cost every
phone at work its update. They now send the same bytes under a new ticket. They check in only once, since an aggregator that did not invite the phone takes it for one that came early.

The [phone library](phone-protocol.md) has since replaced this client, which release 0.4.0 still has.

## The shell

`docs/curl.md` is a third client, which also signs its own token with OpenSSL. Its test runs the page's own code blocks,
so the page cannot drift from the server.
