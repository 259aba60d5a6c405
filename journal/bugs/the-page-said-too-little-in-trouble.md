# The page said too little in trouble

**Found by.** A model testing the operators' page in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| With three of nine holders down, the round's reason ended "Cannot connect to host 127.0.0.", and advised nothing. | The words were cut at 300 characters, to bound the beat that carries them. | The bound is 800. `wording.shortened` cuts between words, shows the cut, and keeps a last sentence that has a command. The list of awaited holders ends in advice. |
| A model that was deleted while the page was closed gave way to the first model without a word. So did one that was made again under its name. | The page compared names with its last list, which a new page lacks. | The tab keeps the chosen model's id beside its name. |
| Ledger nodes were called "storage". An aggregator without the ledger also counted both kinds as storage nodes. | Neither looked at what a node holds. | Both do. |
| Banners of an outage advised `layerfold status` without the model's name, and makers got them too. | Only a whole status had its commands named, and both pages shared their words. | Refusals and the command's own report of an outage name the model. A maker's page has words of its own. |
| An adoption just after a revert had no label in the charts. A change of recipe at a revert had none either. | A label within 48 pixels of the last was left out. | Marks that stand too close share one label, which names each kind. |
| Without the ledger, the page did not say which nodes were down. | [No token can be checked then](a-cut-off-aggregator-trusted-a-revoked-key.md), so the server gives one bit for each node and no name. | The browser keeps the names from its last status, and dates them. Without those it numbers the nodes in the order of their names. |

**Test.** `tests/operator/test_page_in_trouble.py` and `test_wording.py`.

**Cost.** The nodes' names stay in the browser's storage until "Forget token" is pressed or a token is refused. If a node was replaced since that browser's last visit, a row can have the wrong name, which is why the table gives the date.

**Not chosen.** Giving the names to a token that was good at the last read would let a revoked key read them.
