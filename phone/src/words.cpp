#include "words.h"

#include <algorithm>

namespace layerfold {
namespace {

constexpr size_t LONGEST_PART_BYTES = 3;

#define LETTER R"([\p{L}\p{M}\x{200C}\x{200D}])"
#define JOINT R"(['\x{2019}\-\x{2010}\x{2011}\x{AD}\x{B7}\x{5BE}\x{5F3}\x{5F4}])"
// A mark or a joiner that follows no letter begins no word. It may belong to an emoji.
#define WORD R"((?=\p{L}))" LETTER "++(?:" JOINT LETTER "++)*+"
#define UNSPACED \
    R"([\p{sc=Han}\p{sc=Hira}\p{sc=Kana}\p{sc=Thai}\p{sc=Lao}\p{sc=Khmer}\p{sc=Myanmar}\p{sc=Tibetan}])"

}  // namespace

Words::Words()
    : first_("^" WORD),
      open_("^" WORD JOINT "?\\z"),
      last_(WORD JOINT "?+(*SKIP)\\z"),
      opening_(R"((?:^|\s)[\p{Ps}\p{Pi}"'\x{BF}\x{A1}]++\z|[\s\x{3001}\x{3002}\x{FF01}-\x{FF1F}]\z)"),
      spaced_(R"(\p{Zs}(?!)" UNSPACED ")" WORD) {}

Words::Start Words::start_of(std::string_view bytes) const {
    std::string_view text = bytes.substr(0, whole_bytes(bytes)), rest = bytes.substr(text.size());
    auto word = first_.find(text);
    bool is_part = rest.empty() || (rest.size() <= LONGEST_PART_BYTES && uint8_t(rest[0]) >= 0xC2 &&
                                    std::all_of(rest.begin() + 1, rest.end(),
                                                [](uint8_t byte) { return byte >> 6 == 2; }));
    return {word ? word->end : 0, is_part && (text.empty() || open_.find(text))};
}

std::string_view Words::begun(std::string_view text) const {
    auto word = last_.find(text);
    return text.substr(word ? word->start : text.size());
}

Words::Context Words::context(std::string_view before, bool has_begun) const {
    if (!before.empty() && before.back() == ' ') return {before.substr(0, before.size() - 1), true};
    return {before, !has_begun && !before.empty() && !opening_.find(before)};
}

std::vector<uint8_t> Words::lengths(const Tokens& tokens, const Tokenizer& tokenizer) const {
    std::string text;
    std::vector<size_t> starts;
    std::vector<uint8_t> lengths(tokens.size());
    for (size_t i = 0; i < tokens.size(); i++) {
        const std::string& bytes = tokenizer.bytes_of(tokens[i]);
        starts.push_back(text.size());
        text += bytes.empty() ? "\n" : bytes;
        lengths[i] = tokenizer.is_unknown(tokens[i]) && !(i && tokens[i - 1] == tokens[i]);
    }
    for (size_t at = 0; (at += whole_bytes(std::string_view(text).substr(at))) < text.size();)
        text[at] = '\n';  // The vocabulary has dropped a byte.
    for (auto word = spaced_.find(text); word; word = spaced_.find(text, word->end)) {
        auto first = std::lower_bound(starts.begin(), starts.end(), word->start);
        size_t count = std::lower_bound(first, starts.end(), word->end) - first;
        if (count && *first == word->start && count <= UINT8_MAX) lengths[first - starts.begin()] = count;
    }
    return lengths;
}

}  // namespace layerfold
