#include "used_text.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cstring>

#include "file.h"
#include "hashed_file.h"

namespace layerfold {
namespace {

constexpr size_t HASHED_TOKENS = 24, STEP_TOKENS = 8, LAST_TOKENS = 4;
constexpr size_t MOST_MARKS = 1 << 17, NEW_BATCH_ONE_IN = 4;
/// A mark covers its last eight tokens. With this bit flipped, it covers all.
constexpr uint64_t WHOLE = 1;
/// Stands for the turns of a damaged file. Each model's next turn then notes all of its text.
constexpr char LOST[] = "lost";

uint64_t mark_of(const lf_text& text, size_t index) {
    uint64_t mark = index + 1 < HASHED_TOKENS ? XXH3_64bits(text.name, strlen(text.name)) : 1;
    for (size_t i = index + 1 - std::min(index + 1, HASHED_TOKENS); i <= index; i++)
        mark = (mark ^ uint64_t(text.tokens[i])) * 0x9E3779B97F4A7C15, mark ^= mark >> 32;
    return mark >> 16;
}

/// Those whose marks have the name. None of a text so short that anyone would type it again.
size_t head_tokens(const lf_text& text) {
    return text.count < STEP_TOKENS ? 0 : std::min(text.count, HASHED_TOKENS - 1);
}

uint64_t hash_of(const int32_t* tokens, size_t count) {
    return XXH3_64bits(tokens, count * sizeof *tokens) >> 16;
}

/// It tells a text that was renamed.
uint64_t head_of(const lf_text& text) { return hash_of(text.tokens, head_tokens(text)); }

}  // namespace

UsedText::UsedText(std::string path, const std::string& model, std::string turn)
    : path_(std::move(path)), turn_(std::move(turn)) {
    auto take = [&](const Json& saved) { saved.get_to(earlier_); };
    try {
        read_replaceable(path_, [&] { read_hashed(path_, "the marks of used text", LF_DAMAGED, take); });
    } catch (const Failure& failure) {
        if (failure.status != LF_DAMAGED) throw;
        earlier_.assign(1, {LOST, {}});
    }
    std::string mended = "mended " + model + " ";
    for (const auto& [key, marks] : earlier_)
        was_lost_ = key == LOST || (was_lost_ && (key.rfind(mended, 0) || key == mended + turn_));
    if (was_lost_) turn_ = mended + turn_;
    auto own = std::find_if(earlier_.begin(), earlier_.end(), [&](auto& each) { return each.first == turn_; });
    if (own != earlier_.end()) own_.insert(own->second.begin(), own->second.end()), earlier_.erase(own);
    for (const auto& [key, marks] : earlier_) known_.insert(known_.end(), marks.begin(), marks.end());
    std::sort(known_.begin(), known_.end());
}

std::vector<bool> UsedText::of(const lf_text& text) {
    if (!was_lost_) return covered(text);
    return note(text), std::vector<bool>(text.count, true);
}

std::vector<bool> UsedText::covered(const lf_text& text) const {
    std::vector<bool> used(text.count);
    auto is_known = [&](uint64_t mark) { return std::binary_search(known_.begin(), known_.end(), mark); };
    bool has_its_name = false;
    for (size_t end = 1; end <= text.count && !known_.empty(); end++) {
        uint64_t mark = mark_of(text, end - 1);
        size_t count = is_known(mark ^ WHOLE) ? HASHED_TOKENS : is_known(mark) ? STEP_TOKENS : 0;
        std::fill(used.begin() + (end - std::min(end, count)), used.begin() + end, true);
        has_its_name |= count && end <= head_tokens(text);
    }
    if (head_tokens(text) && !has_its_name && is_known(head_of(text)))
        std::fill_n(used.begin(), head_tokens(text), true);
    return used;
}

void UsedText::note(const std::vector<Place>& run) {
    auto leads_to = [&](size_t from, size_t to) {
        return to < run.size() && run[to].text == run[from].text &&
               run[to].index == run[from].index + (to - from);
    };
    for (size_t i = 0; i < run.size() && !path_.empty(); i++) {
        auto [text, index] = run[i];
        bool is_whole = i + 1 >= HASHED_TOKENS && leads_to(i + 1 - HASHED_TOKENS, i);
        if ((index + 1) % STEP_TOKENS == 0 || !leads_to(i, i + LAST_TOKENS))
            own_.insert(mark_of(*text, index) ^ (is_whole ? WHOLE : 0));
        if (index < head_tokens(*text)) own_.insert(head_of(*text));
    }
}

void UsedText::note(const lf_text& text) {
    std::vector<Place> run;
    for (size_t i = 0; i < text.count; i++) run.push_back({&text, i});
    note(run);
}

bool UsedText::takes(const lf_batch& batch) {
    if (path_.empty() || !batch.tokens) return true;
    Marks marks;
    size_t used_tokens = 0;
    std::vector<int32_t> text, bag(batch.tokens, batch.tokens + batch.sequences * batch.length);
    for (size_t i = 0; i < batch.sequences; i++) {
        const int32_t* tokens = batch.tokens + i * batch.length;
        lf_text row{"", tokens, batch.length, nullptr};
        std::vector<bool> used = covered(row);
        size_t start = batch.length, end = 0;
        for (size_t at = 0; at < batch.length; at++) {  // A run of one token is taken for padding.
            if ((at && tokens[at - 1] == tokens[at]) || (at + 1 < batch.length && tokens[at + 1] == tokens[at]))
                continue;
            text.push_back(tokens[at]), used_tokens += used[at];
            start = std::min(start, at), end = at + 1;
        }
        // A mark of a few tokens and padding would match other rows, so each has 24 tokens, or all.
        for (size_t first = std::min(start + HASHED_TOKENS, end), at = first; end && at <= end; at++)
            if ((at - first) % STEP_TOKENS == 0 || at + LAST_TOKENS > end)
                marks.push_back(mark_of(row, at - 1) ^ WHOLE);
    }
    std::set<uint64_t> phrases;
    for (size_t at = 0; at + STEP_TOKENS <= text.size(); at++) {
        uint64_t phrase = *phrases.insert(hash_of(&text[at], STEP_TOKENS)).first;
        if (at % STEP_TOKENS == 0) marks.push_back(phrase);
    }
    for (const auto& [turn, its] : earlier_) {
        size_t hits = std::count_if(its.begin(), its.end(), [&](uint64_t mark) { return phrases.count(mark); });
        if (hits > 1) used_tokens = std::max(used_tokens, hits * STEP_TOKENS);
    }
    std::sort(bag.begin(), bag.end());
    marks.push_back(hash_of(bag.data(), bag.size()));
    if (used_tokens * NEW_BATCH_ONE_IN > text.size() ||
        std::binary_search(known_.begin(), known_.end(), marks.back()))
        return false;
    own_.insert(marks.begin(), marks.end());
    return !was_lost_;
}

void UsedText::save() const {
    if (own_.empty()) return;
    auto first = earlier_.end();
    for (size_t count = own_.size(); first != earlier_.begin() && count < MOST_MARKS;)
        count += (--first)->second.size();
    Json saved = Json::array();
    for (; first != earlier_.end(); first++) saved.push_back(Json::array({first->first, first->second}));
    saved.push_back(Json::array({turn_, own_}));
    write_hashed(path_, saved);
}

}  // namespace layerfold
