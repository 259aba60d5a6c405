# `keys replace-all` kept a leaked public certificate, and said that every key was new

- **Found by** a model testing the operator's tools.
- **How it showed.** An aggregator had a public certificate, named under `[tls]` as the manual says. After the whole procedure phones met the same key, and nothing had named it.
- **Cause.** `deployment._foreign` looked only at files called `cluster.crt` and `phones.crt`.
- **Fix.** It also reads what every folder's settings name, the holders' too, and `certs` and `keys replace-all` list those as the operator's to replace. The command cannot replace a certificate that others sign.
- **A twin, from reading.** If the operator's `ca` was a copy outside the folder, the leaked authority went from it into the new keyring. The command now refuses that before it changes anything.
- **Tests.** `test_a_certificate_that_only_the_settings_name_is_left_to_the_operator` and the test after it, in `tests/trust/test_certs.py`.
- **Cost.** None.
