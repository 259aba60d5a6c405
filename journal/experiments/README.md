# Experiments

These scripts import or patch the product as it was when they were written. Run one at the commit that last changed it:

```sh
git worktree add ../then $(git log -1 --format=%h -- journal/experiments/SCRIPT)
```
