# Retries' handshakes took the processor

**Found by** a model testing overload, which traced the README's "overloaded aggregators can count far fewer phones".

**How it showed.** Two aggregators that could count 31 phones a second counted 6 at twice that load, and 5 at four times. A minute after the load had fallen they still counted 6.

**Cause.** A refusal came after its handshake and closed the connection, and nothing bounded the handshakes' share. Four threads outweighed the loop two to one. When they fell behind too they reset connections, and phones came back after 0.1 s. Handshakes took 69% of the server, and connections rose from 1 a phone to over 13.

**Fix.** New connections wait in a lobby, and get few handshakes while the loop is behind and short of cores. A late check-in is told when to come back. Both clients pause once no server has said a word. [The decision](../handshakes-last.md) has the figures, and the tries that failed.

**Test.** `tests/aggregator/test_lobby.py`, and `test_once_no_server_has_said_a_word_each_turn_through_them_waits_seconds` in `tests/client/test_retry.py`. The recorded transcripts hold the phone library to the same waits.

**Cost.** A surplus phone at a server without spare cores hears nothing, where it sometimes heard `overloaded`. A late check-in waits up to 90 s and not 4, also when a stranger's flood made it late. After an outage of every server, a phone may come up to 6 s later. The lobby can hold a third of the descriptors.

**Still open.** With six models the count still fell to about half: `tests/known_issues/scripts/overload/several_models_count_half.py`.
