# A restarted holder's noise died with its identity

**Found by.** The model that built the holders' noise, by reasoning.

**How it showed.** A holder restarted between its offer and its noise. Its phones got receipts. It was then replaced with a new identity, and the others restarted without the old pin. All its maker's buckets were dropped as `no_key`.

**Cause.** Noise is signed by the key in the offer, which a restart destroys, and by the identity. Holders judged a stored envelope anew after each restart, by pins that can change after the receipt.

| Fix | Verdict |
|---|---|
| Such a maker's phones sit out | One restart could keep a round from ever filling. |
| Sign with the box key, which is on disk | Fails if the restart had an empty disk. |
| Each holder notes on its disk what it took, or gives a tag that only it can check | Two holders may be down at that moment. Lose three of the other seven, and four shares are left. |
| Holders sign that they took it | Their identities can be replaced too. |
| **Each holder tags it for every other, under the secret of their two box keys** | Chosen. A holder that can open its box can check the tags. |

The tags are stored behind the envelope before any phone is invited. A holder believes five of nine, who could open any update anyway. Aggregators cannot check a tag, so they ask seven.

**Test.** `tests/simulation/test_noised.py::test_noise_that_only_an_identity_signed_outlasts_that_identity`, and too few, borrowed and reflected tags in `tests/privacy/test_holders_noise.py`.

**Cost.** 1,296 bytes on such an envelope with nine holders, and nine X25519 exchanges for each noise that a holder hears.
