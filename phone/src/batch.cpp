#include "batch.h"

namespace layerfold {

Batch::Batch(const lf_batch& given, const Plan& plan)
    : plan(plan), length(given.length - 1), tokens(plan.places()), values(plan.slots.size()) {
    require(given.tokens && given.sequences >= 1 && given.sequences <= plan.sequences && length >= 1 &&
                length <= plan.window,
            LF_BAD_ARGUMENT,
            "with this kit a batch has 1 to " + std::to_string(plan.sequences) + " sequences of 2 to " +
                std::to_string(plan.window + 1) + " tokens");
    for (size_t i = 0; i < given.sequences * given.length; i++) {
        int32_t token = given.tokens[i];
        if (token < 0 || size_t(token) >= plan.words)
            throw Failure(LF_BAD_ARGUMENT, "a token is not from 0 to " + std::to_string(plan.words - 1) +
                                               ": the tokenizer is for another model");
        if (i % given.length < length) tokens[i / given.length * plan.window + i % given.length] = token;
        if (i % given.length == 0) continue;
        targets.push_back(token);
        if (given.word_lengths) word_lengths.push_back(given.word_lengths[i]);
    }
}

Rows Batch::rows(const Floats& all, size_t width) const {
    size_t count = all.size() / width;
    return {all, plan.sequences == 1 && count == plan.window ? length : count, width};
}

Rows Batch::new_rows(size_t slot, size_t width) const {
    Rows made = rows(Floats(plan.slots[slot]), width);
    std::fill(made.row(made.count), made.values.data() + made.values.size(), 0.0f);
    return made;
}

}  // namespace layerfold
