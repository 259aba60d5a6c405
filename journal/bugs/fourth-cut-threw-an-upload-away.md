# The fourth cut threw an upload away

**Found by.** A model testing the phones.

**How it showed.** A link dropped each connection after a fifth of the body. With one address the phone was counted in five attempts. With three it left the server that held 84%, began again on each other one, and was never counted. Being offline for half a second after a cut did the same.

**Cause.** Both clients moved on after every fourth failure, however far each attempt had got, and their waits grew and their patience ran out too. And nothing remembered which server held the start.

**Fix.** An attempt that begins at least 16 KiB further on starts the count and the patience afresh, for up to four times the body's size.
Before the Python client begins again elsewhere, it asks the server that it was cut from once more, unless that was silent or refused it.

**Test.** Three in `tests/client/test_transfers.py`, from `test_an_upload_stays_with_its_server_while_each_cut_is_further_on`, and its like in `tests/trust/test_java.py`.

**Cost.** One more refused connection after a server is killed under an upload.

**Tries and wrong guesses.** At first that server's refusal was believed, as if the other had given it. A test with a server of another cluster caught that.
The Java phone first kept one furthest offset for all servers. A model restarted its server at 60%, and no later pass counted as getting further.

**What is left.** A phone that times out at its server cannot tell a tunnel from a freeze, and begins again at the next. The Java phone does so after any failed look-up, which `tests/known_issues/test_java_phone.py` shows.

**Since.** The Java phone and its tests went in `5f68bad1`, when the phone library took its place.
