# Guessing how much another server's model needs a phone

## The problem

A phone that offers several models goes to the one that needs it most. For each model that lived elsewhere, the server asked that model's home (`Weigh`), with a task for each ask and one more to gather them. With 32 models and a third of the phones offering two, that was 0.44 asks for each counted phone, beside 0.17 check-ins that were passed on (`Admit`). Together they took about 600 of the loop's 3,557 µs.

A token's signature was also checked twice: once where the check-in arrived, and again at the home. A phone that offered several models had it checked twice even on one server.

## Options

| Option | Verdict |
|---|---|
| A home's last answer stands for every phone for 3 s | It took 8% off the loop in a prototype. But a phone that asks again may then meet another model, and a maker that is full hides the places of the others. |
| Homes tell every server whom they have invited | Not built. It needs a new message, and a phone that retries at once outruns the news. |
| One ask that weighs and admits | Not built. It is exact, but by our count it halves the asks at best, and 0.7.0 would not know it. |
| **The first model's home guesses, for phones that are new to it** | Chosen. It needs no new message. |

Each check-in of a phone reaches its first model's home: by itself, since [phones begin there](one-connection-a-turn.md), or as a `Weigh` from wherever it landed. So that server knows which phones another home may have invited, and asks about those as before.
For the rest it goes by the home's last answer about a new phone of the same maker, for 5 s. If a home turns away a phone that was sent on a guess, the guess ends.

A server that passes on a token which it has found genuine says so, [if the phone offered several models](bugs/an-old-home-took-a-visitors-word-for-a-token.md). The home then judges the claims, the date and the key by its own rules, and skips only the signature.

## Figures

`layerfold bench --models 32 --dark --aggregators 3 --phones 80000 --seconds 75 --processes 2 --kill none`, on four cores of a full host, with a probe in the loops. One run each, and both were verified. The cores were too few, and the rounds counted 8,923 and 8,534 of 10,000.

| For each counted phone | `Weigh` | `Admit` | Tasks | Passing on, µs | The loop, µs |
|---|---|---|---|---|---|
| Before | 0.32 | 0.15 | 6.9 | 366 | 6,319 |
| Now | 0.18 | 0.16 | 6.2 | 314 | 6,369 |

So the asks about needs nearly halved, and **we have shown no gain for the whole loop**: the host's noise is larger. We take it that the rest are first asks, of which each model and maker has one every 5 s, so a busier server should guess more. An `Admit` remains for each phone that its second model wins, since a phone can begin at only one home.

## What it costs

- A wrong "no place" keeps one server's phones from that model for up to 5 s, if they offer another. A wrong "has a place" costs one ask, and the model holds that phone to a time which it may not hear.
- A phone that was invited at a model's home, and then offers that model behind another, is new to the other's home. It may get the other model.
- Behind a balancer few check-ins land on the first model's home, so most are weighed as before.
