#include "tokenized.h"

namespace layerfold {

void Tokenized::add_strings(lf_reading& reading, const std::map<std::string, Stored>& kit,
                            const Cancellation& cancellation) {
    if (!reading.string_count) return;
    require(reading.strings && (reading.texts || !reading.text_count), LF_BAD_ARGUMENT,
            "a field of the reading is NULL");
    require(kit.count("rules") && kit.count("pieces"), LF_BAD_ARGUMENT,
            "the kit has no tokenizer for strings: `layerfold kit` adds one, or says why it cannot");
    Tokenizer tokenizer(kit.at("rules").bytes(), kit.at("pieces").bytes());
    Words words;
    std::exception_ptr failure;
    texts_.reserve(reading.text_count + reading.string_count);
    texts_.assign(reading.texts, reading.texts + reading.text_count);
    for (const lf_string* each = reading.strings; each < reading.strings + reading.string_count; each++) try {
            require(each->name && (each->utf8 || !each->size_bytes), LF_BAD_ARGUMENT, "a field of a string is NULL");
            Made& made = made_.emplace_back();
            made.tokens = tokenizer.encode({each->utf8, each->size_bytes}, true, cancellation);
            if (tokenizer.end && !made.tokens.empty()) made.tokens.push_back(*tokenizer.end);
            made.word_lengths = words.lengths(made.tokens, tokenizer);
            texts_.push_back({each->name, made.tokens.data(), made.tokens.size(), made.word_lengths.data()});
        } catch (const std::exception& cause) {
            if (status_of(cause) == LF_CANCELLED) throw;
            if (!failure) failure = std::current_exception();
        }
    reading.texts = texts_.data();
    reading.text_count = texts_.size();
    if (failure) std::rethrow_exception(failure);
}

}  // namespace layerfold
