// Finds the likeliest words after typed text. journal/runnable-model.md measures its limits.
#pragma once
#include "tree.h"
#include "words.h"

namespace layerfold {

struct Suggestion {
    std::string word;
    double chance;
};

class Suggester {
  public:
    Suggester(const OrtApiBase*, const std::string& path);

    /// The likeliest first. They depend only on `typed`, and earlier calls only save work.
    std::vector<Suggestion> suggest(std::string_view typed, size_t count);
    size_t begun_bytes(std::string_view typed) const;

  private:
    class Search;

    const Tokenizer& tokenizer() const { return *model_.tokenizer; }
    Tokens context_of(std::string_view before) const;

    Runnable model_;
    Tree tree_;
    Words words_;
    std::vector<int32_t> sorted_;  ///< The tokens that add bytes to a text, in the order of those.
    std::vector<float> ends_;      ///< By token: 1 if a word that it follows has ended, and otherwise 0.
};

}  // namespace layerfold
