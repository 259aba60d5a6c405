# A new kit was not refilled

A model testing the storage nodes stored a kit, and then replaced each disk in turn before the round ended. Every node said ready, the kit was gone, and invitations went on naming it. Backups then failed too. No release had this.

Nodes learned of a kit only from a version's entry. I had known of the gap, and took a round for minutes. But a first round or a paused one stays open for days, and that is just when a kit is set.

A node now reads the config whenever it reads the open round's sums, and is not ready without that kit. A backup goes on without a lost one. `tests/operator/test_kits.py` has both.

**Cost.** It was not recorded.
