# Certificates from outside issuers were misjudged

**Found by.** A model reading what public authorities and OpenSSL do.

| How it showed | Cause | Fix |
|---|---|---|
| A public certificate of 45 days was warned of from its first hour, with the advice to run `certs`, which leaves it alone. | The notice was 60 days for every certificate, in `status` and in both alerts. | Another issuer's certificate is due when a quarter of its life is left, and at most 60 days before its end. Its warning sends the operator to that issuer. Servers export the date from which each is due, so the alerts hold no second copy of the rule. |
| An operator who silenced that alert also silenced the one for the cluster's own certificate. | A server reported only its earliest end. | It reports the cluster's certificates and the others apart, and each kind has an alert. |
| `status` said that apps could not connect, where the system's trust store was a folder with no bundle. A private authority with a public one's name would have passed. | It looked for the issuer's name in `get_ca_certs`, which lists nothing of a folder. | It makes a TLS handshake in memory with the system's store, and so lets OpenSSL judge the chain. Dates are left out, since they have their own warning. |

**Why a quarter.** Clients that renew by themselves usually do so with a third of the life left. A notice of a third would then flicker in a sound cluster. The cluster's own certificates keep their 60 days, since a person renews them.

**Test.** `tests/trust/test_outside_certificates.py` and `deploy/alerts_test.yml`.

**Cost.** One handshake on the aggregator's loop, which loads the system's store, each time that its certificate's files change. Only a certificate that the keyring does not cover needs it.
A key holder of 0.6.0 tells only its first end, so it is judged as if the cluster had issued that certificate.
