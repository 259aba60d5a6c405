# A deleted model's release could be replayed

**Found by.** It was known from reading. A model testing the phones showed it.

**How it showed.** A front end replayed an answer, and a phone went from the new `de` back to the deleted one.

**Cause.** Marks are kept by scope, and scopes have no order.

**Fix.** A phone notes under which token it left a model for a namesake, and refuses that model's releases under that token. A release is signed for its token, so one for a later token is fresh. Refusing a model for good would have stranded phones after a restore that brings it back.

**Test.** The scene `a_deleted_models_release_is_not_taken_again`, which both clients replay.

**Cost.** After such a restore a phone needs a new token. An app that goes back to an older token can still be given that token's answers.
