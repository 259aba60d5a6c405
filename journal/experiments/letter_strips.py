"""Word 1 and Word 3 of a model of letters, by each strip, against its truly likeliest words.

python journal/experiments/letter_strips.py
"""

import heapq
import re
import string
from pathlib import Path

import torch
import transformers
from tokenizers import Tokenizer, decoders, models, pre_tokenizers

from layerfold.client import training_words

torch.manual_seed(0)
torch.set_num_threads(1)
core = Tokenizer(models.Unigram([(each, -1.0) for each in ("▁", *string.ascii_lowercase)], 1))
core.pre_tokenizer, core.decoder = pre_tokenizers.Metaspace(), decoders.Metaspace()
tokenizer = transformers.PreTrainedTokenizerFast(tokenizer_object=core)
text = " ".join(path.read_text() for path in sorted(Path(__file__).parents[1].glob("*.md")))
ids = torch.tensor(tokenizer(" ".join(re.findall("[a-z]+", text.lower()))).input_ids)
held, taught = ids[-4000:], ids[:-4000]
table, memory, head = parts = torch.nn.ModuleList(
    [torch.nn.Embedding(27, 32), torch.nn.GRU(32, 192), torch.nn.Linear(192, 27)]
)
optimiser = torch.optim.Adam(parts.parameters(), 4e-3)
for _ in range(1000):
    batch = taught[torch.randint(len(taught) - 65, (32,)) + torch.arange(65)[:, None]]
    logits = head(memory(table(batch[:-1]))[0])
    torch.nn.functional.cross_entropy(logits.flatten(0, 1), batch[1:].flatten()).backward()
    optimiser.step(), optimiser.zero_grad()
torch.set_grad_enabled(False)
states, tokens = memory(table(held))[0], held.tolist()


def likeliest(state):
    """A best-first search, which is exact."""
    open_ones, found = [(0.0, (0,), None)], []
    while len(found) < 3:
        nats, word, before = heapq.heappop(open_ones)
        if word[1:] and not word[-1]:
            found.append(word)
            continue
        now = state if before is None else memory(table(torch.tensor(word[-1:])), before[None])[0][0]
        for token, log in enumerate(head(now).log_softmax(0).tolist()):
            heapq.heappush(open_ones, (nats - log, (*word, token), now))
    return found


def show(name, ranks):
    print(name, len(ranks), *(f"{sum(rank <= most for rank in ranks) / len(ranks):.1%}" for most in (1, 3)))


spaces = [place for place, token in enumerate(tokens) if place and not token]
words = [(at, tuple(tokens[at : tokens.index(0, at + 1) + 1])) for at in spaces[:-1]]
show("search", [[*likeliest(states[at]), word].index(word) + 1 for at, word in words])
for training_words._NATS_A_PLACE in 0.5, 1, 2, 3, 99:
    ranks = training_words.Words(tokenizer).ranks(head(states).log_softmax(1), tokens, set())
    show(training_words._NATS_A_PLACE, list(ranks))
