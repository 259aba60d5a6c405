"""What hiding a phone's kind of report would cost: python -m journal.experiments.blank_reports

Every phone sends the fullest report. One without a score sends a count of 0, and noise of mean zero.
That must be as wide as honest scores may be, or nine blanks would bare the tenth phone's score.
"""

import numpy as np

PHONES, TRIALS = 60, 20_000
"""One maker's in a comparison."""


def main():
    rng = np.random.default_rng(0)
    print("blank  scores' spread  blanks' noise  margin over today's  a guess's error")
    for share in 0.1, 0.5:
        for spread, width in (1.0, 1.0), (0.3, 0.3), (0.02, 0.3), (0.3, 0.02):
            is_real = rng.random((TRIALS, PHONES)) >= share
            scores, noise = (
                spread * rng.standard_normal(is_real.shape),
                width * rng.standard_normal(is_real.shape),
            )
            today = (scores * is_real).sum(axis=1) / is_real.sum(axis=1)
            hidden = np.where(is_real, scores, noise).sum(axis=1) / is_real.sum(axis=1)
            opened = scores[:, 0] + noise[:, 1:10].sum(axis=1)
            guess = opened * spread**2 / (spread**2 + 9 * width**2)
            error = (guess - scores[:, 0]).std() / spread
            print(f"{share:5.0%} {spread:15} {width:14} {hidden.std() / today.std():20.2f} {error:12.2f}")


if __name__ == "__main__":
    main()
