# A proxy without PATCH stranded an update

**Found by.** A model testing the phones.

**How it showed.** After one 502, both clients sent only PATCH, and the proxy gave 405 each time.

**Cause.** PATCH, even from 0, is how a phone says that it was cut off. Nothing went back to PUT.

**Fix.** A status of 400 to 405 or 501 with no reason makes that upload use PUT.

**Test.** The scene `a_proxy_that_refuses_patch`, which both clients replay.

**Cost.** Behind such a proxy a cut upload starts again.
