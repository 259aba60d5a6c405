// The texts that an app's strings make, by the kit's tokenizer.
#pragma once
#include <list>

#include "stored.h"
#include "words.h"

namespace layerfold {

class Tokenized {
  public:
    /// Adds the strings of `reading` to its texts, which then last as long as this does. It tries every string,
    /// and then throws the first failure, if there was one.
    void add_strings(lf_reading& reading, const std::map<std::string, Stored>& kit, const Cancellation&);

  private:
    struct Made {
        Tokens tokens;
        std::vector<uint8_t> word_lengths;
    };

    std::list<Made> made_;
    std::vector<lf_text> texts_;
};

}  // namespace layerfold
