# An unsigned version number shut a phone out

**Found by.** A model testing the clients.

**How it showed.** One invitation had `base.version` spoiled from 1 to 9. The download refused it, but the saved `seen_version` stayed 9, and every server then said `behind`.

**Cause.** `check_in`, `latest` and `version` raised the number before any signature was checked. Only the manifest is signed, and they did not fetch it.

**Fix.** They fetch and check it before they return, and ask again if it fails. Raising the number only at a later download was considered, but `latest` could then return 9 and after it 1. `version(n)` checks that the answer is for n, and `check_in` that the round and the ticket follow the base. At first the manifest got only a small call's patience, which would have cost a phone its invitation whenever downloads were busy for a minute. Giving it a download's [made another bug](check-in-waited-for-the-cdn.md). The Java phone now also asks again, where it used to exit.

**Test.** `test_a_version_number_counts_only_once_it_is_signed` and `test_an_invitation_is_for_the_round_after_its_base` in `tests/client/test_answers.py`.

**Cost.** `latest` and `version` fetch a manifest for each new version, and fail if it cannot be had. An invited phone needed it anyway. Simulated phones share their manifests.
