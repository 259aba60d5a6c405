// What a word is: letters, with a joint such as an apostrophe between them. See also training_words.py.
#pragma once
#include "tokenizer.h"

namespace layerfold {

class Words {
  public:
    /// How some bytes begin.
    struct Start {
        size_t word_bytes;  ///< 0 if not with a word.
        bool may_go_on;     ///< Nothing follows the word but a joint, or part of a character.
    };
    /// Typed text, cut where the word at its end begins.
    struct Typed {
        std::string_view before, begun;
        bool is_spaced;  ///< A space belongs between the two, and neither has it.
    };

    Words();

    Start start_of(std::string_view bytes) const;
    /// `text` is UTF-8.
    Typed cut(std::string_view text) const;
    /// As `lf_text` has them.
    std::vector<uint8_t> lengths(const Tokens&, const Tokenizer&) const;

  private:
    Pattern first_, open_, last_, opening_, spaced_;
};

}  // namespace layerfold
