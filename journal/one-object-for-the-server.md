# One object for what a server's models share

**Problem.** The first model stood for the whole server. Each later model was built `beside` it, and nine classes reached into that neighbour's private fields for the state to share. The server then assigned more than a dozen callbacks to each finished model. What belonged to the server could not be told from what belonged to the first model, and a callback that nobody assigned did nothing, silently.

**Chosen.** `aggregator/commons.py`. `Commons` owns the shared state: links, memory, room for uploads, the rhythm of commits, the queue of closes and what is known of the key holders. Each piece is a small class next to the per-model class that draws on it. `Host` extends it with the list of models and their placement. `Front` names what a server with ports adds, and `Host.run` takes it. A lone model, as in the simulation, makes a `Commons` of its own. A trouble of the whole server is noted once, by `Host.note`, and reaches models that begin later.

**Not chosen.** Building the `Front` before any model would leave nothing to attach later. But the door is built from the first model's `Load`, and the routes from the `Host`.

**Still the first model's.** Its members are the list of servers, its polls bring the list of models, and its leader writes the table. Those are stored formats, which the previous release reads.

No behaviour changed, and nothing was timed.
