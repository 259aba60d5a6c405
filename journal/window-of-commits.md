# A window at the door of commits

The door of 0.7.0 told slow storage from chance by correlation and regression, and starved rounds whose commits were uneven. A window of uploads has replaced it. The rivals are in [`experiments/doors/`](experiments/doors/quick.py).
