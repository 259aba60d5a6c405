from layerfold.protocol.wording import shortened

REASONS = "; ".join(f"maker-{n}: Cannot connect to host 127.0.0.{n}:7500" for n in range(40))


def test_a_long_message_is_cut_between_words_and_keeps_its_advice():
    for most in range(100, 400):
        for advice in "", " Run `layerfold holders list`":
            text = shortened(f"{REASONS}.{advice}", most)
            start, mark, end = text.partition(" …")
            assert len(text) <= most and mark and end == advice and REASONS.startswith(start + " ")
    assert shortened("As  it is.", 10) == "As  it is."
