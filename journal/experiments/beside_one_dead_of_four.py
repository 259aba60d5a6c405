"""Two more ways to restart beside one silent node of four, in the model of changing members.

python -m journal.experiments.beside_one_dead_of_four
"""

from tests.storage.model_members import Model


class Evicting(Model):
    """The others take a silent member's vote, so that two of the three can commit a barrier."""

    def mishaps(self, state, i):
        yield from super().mishaps(state, i)
        voters = [who for who, votes in self.members(state.history).items() if votes]
        if i == self.size - 1 and len(voters) == self.size:
            evictions = self.commits(state, self.leaders(state), "remove", max(voters))
            yield from (("evict", after) for after in evictions)


class AllCurrent(Model):
    """One of four starts only if all four count by the same members. Here it sees the silent one's disk."""

    def has_two_witnesses(self, state, i):
        lists = (self.members(state.history[: max(0, one.disk.applied)]) for one in state.nodes)
        return all(one == self.members(state.history) for one in lists) and super().has_two_witnesses(
            state, i
        )


for model in (
    Evicting(4, entries=2, losses=2),
    Evicting(4, entries=2),
    AllCurrent(4, entries=4, rule="one of four, with their members"),
):
    print(type(model).__name__, model, model.check(), flush=True)
