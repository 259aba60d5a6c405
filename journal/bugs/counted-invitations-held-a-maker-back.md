# A round stood short of its goal while a maker with free seats was not invited

**Found by.** A model testing whether one caller or one fault can shut the others out.

**How it showed.** All of one maker's phones returned, and 75% of the other's. 380 of 400 were counted, and then none for 55 s.

**Cause.** A maker may hold only its share of the open invitations. An invitation counted as open for `phone_s`, even after its receipt. The maker with more vanishing phones needed more than its share, and the other had no seat left.

**Fix.** A maker's counted phones no longer count against it. It may also take any places that no other maker could seat. The same case then counted 400.

**Test.** `test_a_maker_whose_phones_often_vanish_is_invited_again_once_the_other_is_full` in `tests/simulation/test_admission.py`.

**Cost.** Not measured. A maker that loses most of its phones can still wait up to `phone_s`, if a third has seats and sends nobody.

**Tries and wrong guesses.** The first guess was that counted phones were taken to be still busy. By the arithmetic, the round did want more phones, and the share refused them.
