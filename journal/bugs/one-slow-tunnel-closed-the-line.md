# One slow tunnel closed a line for every model

**Found by** a model reviewing the design. It was not shown on real servers.

**How it showed.** In a test, one upload's failed tunnel ended the line that every model's check-ins and closes use.

**Cause.** A tunnel that got no answer was taken for a server that was gone.

**Fix.** A slow tunnel only has the line probed, and the line ends if it is silent itself.

**Test.** `test_a_tunnel_that_fails_leaves_a_sound_line_to_the_other_models`.

**Cost.** A frozen home is found 0.25 s later.
