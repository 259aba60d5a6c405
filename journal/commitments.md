# Commitments to a bucket's figures

**The problem.** A bucket's key proves itself by opening its sum. Its figures, which are its norms and scores, had only the shares that agree. Two holders among the six asked could add a polynomial that vanishes at the other four, and three could outvote six.
So two makers could move the scores on which a rival's release rests, or the length of its bucket. A test showed it.

| Option | What became of it |
|---|---|
| Always ask all nine | With two down, two liars still have six backers against five. Reasoned. |
| A tag under a secret that a maker's phones share | A rival that buys one phone has the secret. Reasoned. |
| A public checksum over key and figures | Liars move the figures within its kernel. A report also has no key. Reasoned. |
| A lattice commitment in the shares' own field | By a rough estimate it needs 160 words, and 400 more to hide, beside a key of 171. Not built. |
| Pedersen's commitment modulo a 3,072-bit prime | The least code, but 384 bytes a row for every holder, where nearly half of them get only a seed. Not built. |
| Pedersen's commitment on the curve of Ed25519 | Built. |

**Who adds the commitments up.** We first thought that receipts would have to carry them, which was why it had been put off. They need not. The commitments are in the head that every holder checks, so each holder adds them up beside its shares.
A sum that five give is true, since at most four lie, and five are needed for the row anyway. So the ledger's records did not change, and no more holders must be up.

**The blinds** are shared like any other word, so their sums must not wrap the field. Ten of 40 bits, each with a base of its own, leave room for a million phones. By the leftover hash lemma a point is within 2^-74 of uniform, if the bases behave as random ones.
Secrecy therefore does not rest on discrete logarithms. Only honesty does.

**Squares** are withheld from the smallest buckets, and a commitment cannot be checked in part. So a report has two, and holders withhold the second one's blinds with the squares.

**Our own arithmetic.** Phones have libcrypto, which does not offer this group, and Python's libraries offer no sums on P-256. The alternative was a new dependency in every app.
About 120 lines of C serve both clients. `tests/masks/test_commitments.py` holds them against libsodium, and `test_native.py` shows that no branch or address follows a secret.

**Cost.** On one loaded core a commitment took 0.7 ms for a layer and 1.3 ms for the longest group, the 26 bases took 9 ms, and a holder's addition 1 µs. Servers make one commitment for each bucket and group.
The envelope of four layers and a report has 32,253 bytes, where it had under 30,000.
