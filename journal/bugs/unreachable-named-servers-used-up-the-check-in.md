# Named servers that could not be reached used up the check-in

**Found by** a model testing the clients.

**How it showed.** A phone's network reached only the front end. Every turn of the library was invited, and ended after 71 s with no manifest.

**Cause.** The manifest had 70 s in all, and six silent servers took them before the app's own address was tried.

**Fix.** In both clients the named servers get half of that time. The turn then goes on at the address that gave the invitation, with the whole time.

**Test.** The transcript `the_inviter_is_asked_for_the_manifest_if_no_named_server_can_be_reached`.

**Cost.** Such a phone still loses 35 s in each turn. A check-in whose manifest never comes takes 35 s longer to fail.
