# A later leak of the seal key undid past rounds' noise

**Found by** a model that listed the known bugs. The manual had stated it as a limit.

**How it showed.** An unmasked private round's noise followed from the seal key and the `noise_id` in its manifest. Every aggregator and the operator hold that key, so one leak, at any later time, took the noise out of every version.

**Cause.** A layer that is computed again must get the same noise, and the key was the one secret that all aggregators shared.

**Fix.** From ledger format 8, the noise of layers and scores also takes a secret that is a hash of the round's salt. Only the round's record in the ledger has the salt, and no backup does. The next round takes most of the noise back, so its record keeps that hash, and drops it when it is published in turn. A period's last round leaves none.
The hash is kept and not the salt, so stray logs of the earlier round stay unreadable.

| Option | What became of it |
|---|---|
| Drop the secret with its own round | Nothing could be taken back, which [halved the gain](../holders-noise.md#what-it-costs) where it was tried. |
| A chain, with each secret the hash of the last | One old copy of the ledger would give all later noise. |
| Keep the secret only in aggregators' memory | After a crash of all of them, a layer would be released twice with different noise. |

Rounds with `simulated_phones` still draw from the key alone. They have no text to hide, and the audit and the chaos checker work out their noise from outside. The simulation's checker reads the ledger, and so checks the new noise exactly.

**Test.** `test_a_key_that_leaks_later_gives_no_old_noise_even_with_all_that_is_stored` in `tests/simulation/test_privacy.py`.

**Cost.** One field in the round's record.

**What remains.** The key with the ledger gives the open round's noise and the last one's. A ledger's files keep old records until they are overwritten, so a node's disk can reach further back. The key also still lets a thief test a guess against a blinded digest, since servers must answer old tickets.
