# A saved home that refused the phone was asked first for good

**Found by** a model testing the clients.

**How it showed.** A model's home left the cluster, and its address then served another. Each of 20 check-ins began there and was refused, in both clients.

**Cause.** `homes` was replaced only by an answer, and a check-in believed any server's final refusal.

**Fix.** A check-in checks the keyring of a server that refuses it, as an upload does, and goes on to the next address if that is another cluster's. A check-in that fails forgets `homes`.

**Test.** The transcript `a_home_that_refuses_is_believed_only_if_it_is_of_the_cluster`, and the histories of `tests/phone/test_never_stuck.py`.

**Cost.** One more request for each check-in that is refused for good.

**What did not work.** Forgetting `homes` alone was dropped unbuilt: a phone's random order would still begin at that address in one call of three.
