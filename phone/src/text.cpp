#include "text.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <random>

namespace layerfold {
namespace {

constexpr size_t HASHED_TOKENS = 8, PASSAGE_TOKENS = 64, ONE_IN = 10, MESSAGE_TOKENS = 128;
/// The end-of-text token, and those before it that merge with added text.
constexpr size_t UNSETTLED_TOKENS = 3, UNDECIDED_TOKENS = HASHED_TOKENS - 1 + UNSETTLED_TOKENS;

/// Some short texts are held out whole, to make up for the first tokens of passages, which never are.
bool is_drawn(const lf_text& text) {
    if (!text.count || text.count > MESSAGE_TOKENS) return false;
    double lot = XXH3_64bits_withSeed(text.name, strlen(text.name), text.tokens[0]) * 0x1p-64;
    return lot < std::min(1.0, double(UNDECIDED_TOKENS) / text.count) / ONE_IN;
}

/// A hash of the next few tokens decides where a passage starts and whether it is held out, so nothing is
/// saved.
std::vector<bool> held_out_of(const lf_text& text) {
    std::vector<bool> marks(text.count, is_drawn(text));
    size_t start = 0;
    bool is_held = false;
    auto mark_until = [&](size_t end) {
        for (size_t i = start + UNDECIDED_TOKENS; i < end && is_held; i++) marks[i] = true;
    };
    for (size_t i = 0; i + HASHED_TOKENS + UNSETTLED_TOKENS <= text.count; i++) {
        int64_t run[HASHED_TOKENS];
        std::copy_n(text.tokens + i, HASHED_TOKENS, run);
        uint64_t hash = XXH3_64bits(run, sizeof run);
        if (i && hash % PASSAGE_TOKENS) continue;
        if (start) mark_until(i);  // A first passage may have lost its start, unless it is the only one.
        start = i, is_held = (hash >> 32) % ONE_IN == 0;
    }
    mark_until(text.count);
    return marks;
}

}  // namespace

/// Cuts the tokens that it is given into runs, and keeps a few of them, drawn evenly and in a random order.
class Text::Sample {
  public:
    Sample(const std::vector<int32_t>& start, size_t window, size_t most)
        : start_{start, std::vector<uint8_t>(start.size())}, open_(start_), window_(window), most_(most) {}

    void add(const lf_text& text, size_t index) {
        open_.tokens.push_back(text.tokens[index]);
        open_.word_lengths.push_back(text.word_lengths ? text.word_lengths[index] : 0);
        open_.places.push_back({&text, index});
        if (open_.tokens.size() < std::max(window_, start_.tokens.size() + 1)) return;
        end_run();
        if (start_.tokens.empty()) add(text, index);  // The next run predicts what follows it.
    }

    void end_run() {
        if (open_.tokens.size() > std::max<size_t>(1, start_.tokens.size())) {
            size_t place = std::uniform_int_distribution<size_t>(0, seen_++)(random_);
            if (runs.size() < most_) runs.push_back(place < runs.size() ? runs[place] : Run{});
            if (place < runs.size()) runs[place] = open_;
        }
        open_ = start_;
    }

    std::vector<Run> runs;

  private:
    Run start_, open_;
    size_t window_, most_, seen_ = 0;
    std::mt19937 random_{std::random_device()()};
};

Text::Text(const lf_task& task, const std::vector<int32_t>& start, size_t window, size_t steps,
           UsedText& used, const Cancellation& cancellation) {
    for (size_t i = 0; i < task.batch_count && batches_.size() < steps; i++)
        if (used.takes(task.batches[i])) batches_.push_back(task.batches[i]);
    for (size_t i = 0; i < task.held_out_count; i++)
        if (used.takes(task.held_out[i])) held_out_.push_back(task.held_out[i]);
    if (!task.text_count) return;
    require(!task.batch_count && !task.held_out_count, LF_BAD_ARGUMENT,
            "a task has texts or batches, and not both");
    std::vector<std::vector<bool>> marks;
    bool has_words = true;
    for (const lf_text* text = task.texts; text != task.texts + task.text_count; text++) {
        cancellation.check();
        require(text->name && (text->tokens || !text->count), LF_BAD_ARGUMENT, "a field of a text is NULL");
        marks.push_back(held_out_of(*text));
        has_words &= text->word_lengths || !text->count;
    }
    Sample training(start, window, steps), scoring(start, window, steps);
    for (size_t n = 0; n < task.text_count; n++) {
        std::vector<bool> is_used = used.of(task.texts[n]);
        for (size_t i = 0; i < marks[n].size(); i++) {
            bool is_held = marks[n][i];
            if (!is_used[i]) (is_held ? scoring : training).add(task.texts[n], i);
            if (!is_held || is_used[i]) scoring.end_run();
        }
    }
    batches_ = taken(training, has_words, used), held_out_ = taken(scoring, has_words, used);
}

std::vector<lf_batch> Text::taken(Sample& sample, bool has_words, UsedText& used) {
    sample.end_run();
    std::vector<lf_batch> batches;
    for (Run& each : sample.runs) {
        const Run& run = runs_.emplace_back(std::move(each));
        used.note(run.places);
        batches.push_back(
            {run.tokens.data(), 1, run.tokens.size(), has_words ? run.word_lengths.data() : nullptr});
    }
    return batches;
}

}  // namespace layerfold
