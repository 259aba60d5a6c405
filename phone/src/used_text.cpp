#include "used_text.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cstring>

#include "file.h"
#include "hashed_file.h"

namespace layerfold {
namespace {

constexpr size_t MARKED_TOKENS = 8, LAST_TOKENS = 4, MOST_MARKS = 1 << 17, NEW_BATCH_ONE_IN = 4;

uint64_t mark_of(const lf_text& text, size_t index) {
    uint64_t mark = index + 1 < MARKED_TOKENS ? XXH3_64bits(text.name, strlen(text.name)) : 1;
    for (size_t i = index + 1 - std::min(index + 1, MARKED_TOKENS); i <= index; i++)
        mark = (mark ^ uint64_t(text.tokens[i])) * 0x9E3779B97F4A7C15, mark ^= mark >> 32;
    return mark >> 16;
}

}  // namespace

UsedText::UsedText(std::string path, std::string turn) : path_(std::move(path)), turn_(std::move(turn)) {
    auto take = [&](const Json& saved) {
        for (auto& [key, marks] : saved.get<decltype(earlier_)>()) {
            if (key == turn_) own_.insert(marks.begin(), marks.end());
            if (key != turn_) earlier_.emplace_back(key, std::move(marks));
        }
    };
    try {
        read_replaceable(path_, [&] { read_hashed(path_, "the marks of used text", LF_DAMAGED, take); });
    } catch (const Failure& failure) {
        if (failure.status != LF_DAMAGED) throw;
        was_lost_ = true, turn_.clear();
    }
    for (const auto& [key, marks] : earlier_) known_.insert(known_.end(), marks.begin(), marks.end());
    std::sort(known_.begin(), known_.end());
}

std::vector<bool> UsedText::of(const lf_text& text) {
    if (!was_lost_) return covered(text);
    return note(text), std::vector<bool>(text.count, true);
}

std::vector<bool> UsedText::covered(const lf_text& text) const {
    std::vector<bool> used(text.count);
    for (size_t end = 1; end <= text.count && !known_.empty(); end++)
        if (std::binary_search(known_.begin(), known_.end(), mark_of(text, end - 1)))
            std::fill(used.begin() + (end - std::min(end, MARKED_TOKENS)), used.begin() + end, true);
    return used;
}

void UsedText::note(const std::vector<Place>& run) {
    auto leads_to = [&](size_t from, size_t to) {
        return to < run.size() && run[to].text == run[from].text &&
               run[to].index == run[from].index + (to - from);
    };
    for (size_t i = 0; i < run.size() && !path_.empty(); i++)
        if ((run[i].index + 1) % MARKED_TOKENS == 0 || !leads_to(i, i + LAST_TOKENS))
            own_.insert(mark_of(*run[i].text, run[i].index));
}

void UsedText::note(const lf_text& text) {
    std::vector<Place> run;
    for (size_t i = 0; i < text.count; i++) run.push_back({&text, i});
    note(run);
}

bool UsedText::takes(const lf_batch& batch) {
    if (path_.empty() || !batch.tokens) return true;
    Marks marks;
    size_t used_tokens = 0, text_tokens = 0;
    for (size_t i = 0; i < batch.sequences; i++) {
        const int32_t* tokens = batch.tokens + i * batch.length;
        lf_text row{"", tokens, batch.length, nullptr};
        std::vector<bool> used = covered(row);
        size_t start = batch.length, end = 0;
        for (size_t at = 0; at < batch.length; at++) {  // A run of one token is taken for padding.
            if ((at && tokens[at - 1] == tokens[at]) || (at + 1 < batch.length && tokens[at + 1] == tokens[at]))
                continue;
            text_tokens++, used_tokens += used[at];
            start = std::min(start, at), end = at + 1;
        }
        // A mark of a few tokens and padding would match other rows, so each has eight tokens, or all.
        for (size_t first = std::min(start + MARKED_TOKENS, end), at = first; end && at <= end; at++)
            if ((at - first) % MARKED_TOKENS == 0 || at + LAST_TOKENS > end)
                marks.push_back(mark_of(row, at - 1));
    }
    if (used_tokens * NEW_BATCH_ONE_IN > text_tokens) return false;
    own_.insert(marks.begin(), marks.end());
    return !was_lost_;
}

void UsedText::save() const {
    if (path_.empty()) return;
    auto first = earlier_.end();
    for (size_t count = own_.size(); first != earlier_.begin() && count < MOST_MARKS;)
        count += (--first)->second.size();
    Json saved = Json::array();
    for (; first != earlier_.end(); first++) saved.push_back(Json::array({first->first, first->second}));
    saved.push_back(Json::array({turn_, own_}));
    write_hashed(path_, saved);
}

}  // namespace layerfold
