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
    /// What comes before a word.
    struct Context {
        std::string_view before;
        bool is_spaced;  ///< A space belongs between it and the word, and it has none.
    };

    Words();

    Start start_of(std::string_view bytes) const;
    /// The word that `text` ends in, if any. Texts are UTF-8.
    std::string_view begun(std::string_view text) const;
    Context context(std::string_view before, bool has_begun) const;
    /// As `lf_text` has them.
    std::vector<uint8_t> lengths(const Tokens&, const Tokenizer&) const;

  private:
    Pattern first_, open_, last_, opening_, spaced_;
};

}  // namespace layerfold
