// Text to tokens, as the model's Hugging Face tokenizer does it. SentencePiece finds each word's pieces.
// layerfold/kit/tokenizer.py writes the two things that this is made from, and defines them.
#pragma once
#include <map>
#include <vector>

#include "failure.h"
#include "unicode.h"

namespace sentencepiece {
class SentencePieceProcessor;
}

namespace layerfold {

using Tokens = std::vector<int32_t>;

class Tokenizer {
  public:
    using Added = std::map<std::string, int32_t, std::less<>>;

    Tokenizer(const std::string& rules, const std::string& pieces);

    /// Any bytes may be given, and a special token's name is text like any other.
    /// Unless it `is_start`, the text goes on from another, and gets no space before it.
    Tokens encode(std::string_view text, bool is_start, const Cancellation& = {}) const;
    /// In the form in which `encode` reads it.
    std::string normalised(std::string_view text) const;
    /// What a token adds to a text, which may be part of a character. A special token adds nothing.
    const std::string& bytes_of(int32_t token) const { return bytes_[token]; }
    size_t size() const { return bytes_.size(); }
    bool is_unknown(int32_t token) const { return token == unknown_; }
    bool adds_a_space() const { return prefix_ != Prefix::never; }

    Tokens start;                ///< What goes before a text.
    std::optional<int32_t> end;  ///< And after it.

  private:
    enum class Prefix { never, if_missing, always };

    void split(std::string_view text, size_t level, Tokens& tokens, const Cancellation&) const;
    void add_word(std::string_view word, Tokens& tokens) const;
    std::string decoded(int32_t token) const;

    std::shared_ptr<sentencepiece::SentencePieceProcessor> pieces_;
    std::string form_, space_;
    Prefix prefix_;
    bool is_byte_level_, takes_whole_words_, is_space_normalised_, prefixes_first_part_, prefixes_later_parts_;
    int32_t unknown_;
    Added raw_added_, normal_added_;
    std::vector<Pattern> splits_;
    std::vector<std::string> bytes_;
};

}  // namespace layerfold
