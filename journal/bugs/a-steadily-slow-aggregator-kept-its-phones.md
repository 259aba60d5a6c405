# A steadily slow aggregator kept its phones

Found by a model testing overload.

## How it showed

An aggregator that ran for 40 ms in every 400 stepped aside only after 11 s, when its backlog had made long stalls. The slowest 1% of its open uploads waited 24 s.

## The cause

Only stalls of 0.7 s counted. And other servers passed look-ups on to it for 5 s, while a phone gives a server 4.

## The fix

Stalls of over 0.1 s add up, apart from the longest and from time spent computing. Looks are 0.43 s apart, since a period of 0.5 s hid stalls with the same period. A home that has stepped aside is asked last, and a look-up that is passed on gets 3 s.
On real servers it noticed after 4 s, in two runs, to which the wait below has since added 2.5 s. In the second the wait was 11 s, but that server had also been fenced, so [the gain](../a-kills-recovery.md#what-it-gains) is not this rule's alone.

## A try that failed

The first rule let two servers that were both held to 6% of a core step aside in turn under overload, 4 to 12 times a run. The one that refused everything stopped stalling, and so looked well.
A server now gives the others 2.5 s to say that they stall too, and for a minute counts on none that has. The same sweep then had one such step, and no fence. That was one run, before two long stalls were exempted from the wait.

## The tests, and the cost

`test_one_that_is_steadily_slow_steps_aside_too` and `test_servers_that_stall_in_turn_do_not_take_turns_stepping_aside`. With the wait, the first allows 9 virtual seconds.
The first of several equally slow servers may still step aside once. A server that is slow within a minute of another's stalls may keep its phones.
