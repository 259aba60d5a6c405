# A saved body showed the size of the text in a private round

**Found by.** A model testing the clients.

**How it showed.** Phones that followed the manual's way to survive a restart sent 5,096 bytes with held-out text and 5,056 without. One with no text was refused as `bad_examples`.

**Cause.** The private rules were only in `submit`, and the manual told apps to call `encode_update` and `upload`.

**Fix.** `Client.encode` gives the body that `submit` sends, and the manual uses it. For programs that follow the old manual, `upload` reads from the ticket that the round is private, and gives the body's header `examples` 1 and a score. A saved ticket of a round without privacy now raises `NotPrivate` under `max_epsilon`.

Refusing such a body was considered. It would have stopped those programs, and which phones stayed away would have depended on their text. Changing a body changes its digest, though. So `upload` also looks under the digest that it was given before it reports a `conflict`, and `receipt` in a private round reports a conflict as "counted under another digest".

**Test.** The three tests of private bodies and saved tickets in `tests/client/test_bodies.py`.

**Cost.** `upload` cannot add a layer that the body lacks, since a ticket has no layout. `follow` and `encode` always give every layer.
