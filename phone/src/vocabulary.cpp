#include "vocabulary.h"

#include <cmath>

namespace layerfold {
namespace {

constexpr size_t MOST_START_TOKENS = 64;

/// The end of text may stand for unknown words too. If it stands for none here, it is scored.
void settle_ends(Vocabulary& vocabulary, const lf_task& task) {
    if (!task.text_count) return;
    for (const lf_text* text = task.texts; text != task.texts + task.text_count; text++)
        for (size_t i = 0; text->tokens && i + 1 < text->count; i++)
            if (vocabulary.is(text->tokens[i], ENDS_TEXT)) return;
    for (uint8_t& kind : vocabulary.kinds)
        if (kind & ENDS_TEXT) kind &= ~LF_UNKNOWN;
}

/// A word that was left out shows only by its space, which no word follows.
double stray_spaces_per_token(const Vocabulary& vocabulary, const lf_task& task) {
    double spaces = 0, tokens = 0;
    for (const lf_text* text = task.texts; text != task.texts + task.text_count; text++) {
        tokens += text->count;
        for (size_t i = 0; text->tokens && i + 1 < text->count; i++)
            spaces += vocabulary.is(text->tokens[i], LF_LONE_SPACE) &&
                      vocabulary.is(text->tokens[i + 1], LF_LONE_SPACE | LF_BEGINS_WORD | int(ENDS_TEXT));
    }
    return spaces / std::max(1.0, tokens);
}

}  // namespace

Vocabulary::Vocabulary(const lf_task& task, const std::map<std::string, Stored>& kit, size_t words)
    : kinds(words), dropped_per_token(task.vocabulary.dropped_per_token) {
    require(dropped_per_token >= 0 && std::isfinite(dropped_per_token), LF_BAD_ARGUMENT,
            "dropped_per_token must be 0 or more");
    if (kit.count("kinds") && kit.count("tokenizer")) {
        std::string own = kit.at("kinds").bytes();
        std::copy_n(own.begin(), std::min(words, own.size()), kinds.begin());
        has_kinds = true;
        settle_ends(*this, task);
        read_json(kit.at("tokenizer").bytes(), "the kit", LF_UNUSABLE, [&](const Json& json) {
            for (const Json& each : list(json.at("start"), MOST_START_TOKENS))
                start.push_back(whole(each, 0, words - 1));
            if (json.at("drops_letters") == true && !dropped_per_token)
                dropped_per_token = stray_spaces_per_token(*this, task);
        });
    }
    const lf_vocabulary& given = task.vocabulary;
    for (size_t i = 0; i < std::min(words, given.kind_count); i++) kinds[i] |= given.kinds[i];
    has_kinds |= given.kind_count > 0;
    if (given.start_count) start.assign(given.start, given.start + given.start_count);
}

}  // namespace layerfold
