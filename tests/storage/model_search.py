"""Two searches through the states of `model_suspending.py`. Each returns a count, and a failure's steps."""

import random
from collections import defaultdict, deque

from tests.storage.model_raft import Violation


def breadth_first(model, needs_progress):
    """Every state within the model's budget. A counter-example is a shortest one."""
    came_from = {(first := model.nameless(model.first_state())): None}
    queue = deque([first])
    while queue:
        state = queue.popleft()
        try:
            for _, after in model.steps(state):
                if after != state and (after := model.nameless(after)) not in came_from:
                    came_from[after] = state
                    queue.append(after)
            if needs_progress:
                model.require_progress(state)
        except Violation as violation:
            way = [state]
            while came_from[way[0]]:
                way.insert(0, came_from[way[0]])
            return len(came_from), [*told(model, way[1:]), str(violation)]
    return len(came_from), None


def told(model, way):
    """The steps to these states, with each node under one name throughout."""
    state = model.first_state()
    for wanted in way:
        words, after = next(step for step in model.steps(state) if model.nameless(step[1]) == wanted)
        state = model.tidy(after)
        yield words


def at_random(model, seeds, length, needs_progress):
    """One order of events for each seed. A seed also favours some kinds of step over others."""
    count = 0
    for seed in seeds:
        chance, state, story = random.Random(seed), model.first_state(), [f"seed {seed}"]
        weights = defaultdict(lambda chance=chance: chance.choice((0.2, 1, 1, 4)))
        try:
            for _ in range(length):
                kinds = defaultdict(list)
                for words, after in model.steps(state):
                    if after != state:
                        kinds["".join(filter(str.isalpha, words))].append((words, after))
                [kind] = chance.choices(names := sorted(kinds), [weights[name] for name in names])
                words, state = chance.choice(sorted(kinds[kind]))
                state, count = model.tidy(state), count + 1
                story.append(words)
                if needs_progress:
                    model.require_progress(state)
        except Violation as violation:
            return count, [*story, str(violation)]
    return count, None
