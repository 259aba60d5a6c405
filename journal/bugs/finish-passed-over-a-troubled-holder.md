# `upgrade finish` passed over an old key holder that answered with some trouble

- **Found by** a model testing the operator's tools.
- **How it showed.** A holder of the previous release had a new identity that the operator had not listed yet. `finish --yes` called it silent, and ended the way back.
- **Cause.** `Holders.greetings` dropped a greeting with any trouble, and the holder's release with it.
- **Fix.** It keeps those greetings apart, and `status` takes the release from them. A holder under another name still counts as silent.
- **Test.** `test_finish_refuses_beside_an_old_holder_that_answers_with_some_trouble`.
- **Cost.** None.
