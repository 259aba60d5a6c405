// What the kit and the app say of the tokenizer. layerfold/kit/hub.py writes the kit's part.
#pragma once
#include "layerfold/trainer.h"
#include "stored.h"

namespace layerfold {

/// The kinds of token that only a kit gives, beside those in trainer.h.
enum {
    JOINS_WORD = 16,       ///< A lone apostrophe or hyphen.
    UNSPACED = 32,         ///< Of a script without spaces.
    NO_FIRST_LETTER = 64,  ///< It begins a word with only some of a letter's bytes.
    ENDS_TEXT = 128
};

struct Vocabulary {
    Vocabulary() = default;
    Vocabulary(const lf_task&, const std::map<std::string, Stored>& kit, size_t words);

    bool is(int32_t token, int kind) const { return size_t(token) < kinds.size() && kinds[token] & kind; }

    bool has_kinds = false;         ///< Without them, an unknown word would be scored as right.
    std::vector<uint8_t> kinds{0};  ///< One for each of the head's words.
    std::vector<int32_t> start;
    double dropped_per_token = 0;
};

}  // namespace layerfold
