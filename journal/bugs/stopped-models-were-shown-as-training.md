# Stopped models were shown as training

**Found by.** A model testing the operators' page.

**How it showed.** With the ledger on its own nodes and two of three storage nodes down, the page's header said "stalled". Every row of the table of models said "training", in `status` too, and a maker's page said "live".

**Cause.** A model's state was worked out in three places, and only that of `status` asked the storage nodes. The metrics of other models were also kept for up to a minute, whatever happened to storage.

**Fix.** `reports/model_state.py` takes one look at the servers, and gives the state to `status`, the table, the makers and the metrics. The look uses the beats of the server's oldest model, since an idle younger one leaves it to that one to notice an outage.
While storage takes no writes, a paused model is called stalled too, since `resume` would not start it.

**Test.** `test_with_most_storage_down_no_model_is_shown_as_training` in `tests/operator/test_page_in_trouble.py`.

**Cost.** `/v1/models` and `/v1/maker` now ask every node how it is, so a silent node delays them by 2 s, as it does `status`. Requests that arrive together share one look.
While another aggregator's beat still shows no trouble, one that misses most nodes cannot know that it is not alone in that. Its page then names the nodes and says "training", until the others have noticed.
In one run each, with two aggregators on default settings, the table, `status` and a maker all said "stalled" within 6 s of killing two nodes. With the nodes frozen, the first two did within 17 s, and the maker got 503 until it did at 23 s.

**Not chosen.** The beats alone would need no call to the nodes. But the table would then lag the header by some seconds, and would be a second way to the same answer.
